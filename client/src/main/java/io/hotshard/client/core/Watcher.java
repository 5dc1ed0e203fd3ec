package io.hotshard.client.core;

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

    public Watcher(WatchListener<T> listener) {
        this.listener = listener;
    }

    @Override
    public long getLastPollStartNs() {
        WatchedRead<T> source = read;
        return source == null || !hasResult ? Long.MIN_VALUE : source.getLastSuccessStartNs();
    }

    @Override
    public void close() {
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

    void deliverResult(T result) {
        if (!hasResult) {
            hasResult = true;
        }
        WatchListener<T> target = listener;
        try {
            if (target != null) {
                target.handleResult(result);
            }
        } catch (Throwable failure) {
            logFailure(failure);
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
