package io.hotshard.client.core;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All that one {@link Watch} adds to the {@link WatchedRead} that it shares with others. */
public final class Watcher<T> implements Watch {
    private static final Logger LOGGER = LoggerFactory.getLogger(Watcher.class);

    /** Null once it is closed. */
    private volatile @Nullable WatchListener<T> listener;

    private volatile @Nullable WatchedRead<T> read;
    private volatile boolean hasResult;

    /** The read continues for other watchers, so its time does not apply once this one is closed. */
    private volatile long closedPollStartNs = Long.MIN_VALUE;

    private final BooleanSupplier isClientThread;

    /** The start of the poll whose result the listener is handling, or Long.MIN_VALUE. The client's thread only. */
    private long deliveringPollStartNs = Long.MIN_VALUE;

    /** For a program whose only thread is the client's. */
    public Watcher(WatchListener<T> listener) {
        this(listener, () -> true);
    }

    public Watcher(WatchListener<T> listener, BooleanSupplier isClientThread) {
        this.listener = listener;
        this.isClientThread = isClientThread;
    }

    @Override
    public long getLastPollStartNs() {
        if (isClientThread.getAsBoolean() && deliveringPollStartNs != Long.MIN_VALUE) {
            return deliveringPollStartNs;
        }
        WatchedRead<T> source = read;
        long startNs = source == null || !hasResult ? Long.MIN_VALUE : source.getLastSuccessStartNs();
        return isClosed() ? closedPollStartNs : startNs;
    }

    @Override
    public void close() {
        closedPollStartNs = getLastPollStartNs();
        listener = null;
        WatchedRead<T> source = read;
        if (source != null) {
            source.reportClosedWatcher();
        }
    }

    /** Passes error to the listener, unless this watcher is closed. */
    public void deliverError(CallException error) {
        WatchListener<T> target = listener;
        try {
            if (target != null) {
                target.handleError(error);
            }
        } catch (Throwable failure) {
            logFailure(failure);
        }
    }

    void deliverResult(T result, long pollStartNs) {
        deliveringPollStartNs = pollStartNs;
        WatchListener<T> target = listener;
        try {
            if (target != null) {
                target.handleResult(result);
            }
        } catch (Throwable failure) {
            logFailure(failure);
        }
        deliveringPollStartNs = Long.MIN_VALUE;
        if (!hasResult) {
            hasResult = true;
        }
    }

    /** Either {@link #close} finds source, or the caller's later {@link #isClosed} is true. */
    void bindRead(WatchedRead<T> source) {
        read = source;
    }

    boolean isClosed() {
        return listener == null;
    }

    private static void logFailure(Throwable failure) {
        if (failure instanceof OutOfMemoryError error) {
            throw error;
        }
        LOGGER.error("a watch's listener threw", failure);
    }
}
