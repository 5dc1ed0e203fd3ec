package io.hotshard.client.core;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.Decoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The watchers of one read and interval, and what they have last been given. The client's thread only, unless stated. */
final class WatchedRead<T> {
    final WatchTable.Key key;
    final EncodedCall call;
    /** Orders the reads whose polls are due at the same time. */
    final long sequence;

    /** Meaningless during a poll. */
    long nextPollNs;

    long pollStartNs;
    boolean isPolling;
    int failureCount;

    private final Decoder<T> decoder;
    private final Consumer<WatchedRead<?>> closeListener;
    /** They have been given the result of lastDigest, or an error with lastErrorCode. */
    private final List<Watcher<T>> currentWatchers = new ArrayList<>();
    /** They joined before the running poll began. */
    private final List<Watcher<T>> awaitingWatchers = new ArrayList<>();
    /** They wait for the next poll, since the running one can miss a write that preceded them. */
    private final List<Watcher<T>> newWatchers = new ArrayList<>();

    private @Nullable ResultDigest lastDigest;
    private @Nullable ErrorCode lastErrorCode;
    private volatile long lastSuccessStartNs = Long.MIN_VALUE;
    private volatile boolean hasClosedWatchers;

    /** closeListener gets this read after each closed watcher, on any thread. */
    WatchedRead(
            WatchTable.Key key,
            EncodedCall call,
            Decoder<T> decoder,
            long sequence,
            Consumer<WatchedRead<?>> closeListener) {
        this.closeListener = closeListener;
        this.key = key;
        this.call = call;
        this.decoder = decoder;
        this.sequence = sequence;
    }

    /** Any thread. */
    long getLastSuccessStartNs() {
        return lastSuccessStartNs;
    }

    /** Any thread. */
    void reportClosedWatcher() {
        hasClosedWatchers = true;
        closeListener.accept(this);
    }

    /** Discards the closed watchers that it visits, so that it takes constant amortized time. */
    boolean hasOpenWatcher() {
        for (List<Watcher<T>> watchers : List.of(newWatchers, awaitingWatchers, currentWatchers)) {
            while (!watchers.isEmpty()) {
                if (!watchers.get(watchers.size() - 1).isClosed()) {
                    return true;
                }
                watchers.remove(watchers.size() - 1);
            }
        }
        return false;
    }

    void addWatcher(Watcher<T> watcher) {
        watcher.bindRead(this);
        if (!watcher.isClosed()) {
            newWatchers.add(watcher);
        }
    }

    boolean hasNewWatchers() {
        return !newWatchers.isEmpty();
    }

    /** Returns false if no watcher is left. */
    boolean beginPoll(long nowNs) {
        if (hasClosedWatchers) {
            hasClosedWatchers = false;
            currentWatchers.removeIf(Watcher::isClosed);
            newWatchers.removeIf(Watcher::isClosed);
        }
        moveWatchers(newWatchers, awaitingWatchers);
        pollStartNs = nowNs;
        isPolling = !currentWatchers.isEmpty() || !awaitingWatchers.isEmpty();
        return isPolling;
    }

    /** An unchanged result is neither decoded nor delivered, except for the watchers that have none. */
    void deliverResult(byte[] bytes) {
        ResultDigest digest = new ResultDigest(bytes);
        boolean isChanged = lastDigest == null || !digest.hasSameResult(lastDigest);
        if (isChanged || !awaitingWatchers.isEmpty()) {
            T result;
            try {
                result = decoder.decode(new ByteReader(bytes));
            } catch (OutOfMemoryError e) {
                throw e;
            } catch (Throwable e) {
                deliverError(describeDecodingFailure(e));
                return;
            }
            int firstIndex = isChanged ? 0 : currentWatchers.size();
            moveWatchers(awaitingWatchers, currentWatchers);
            for (int index = firstIndex; index < currentWatchers.size(); index++) {
                currentWatchers.get(index).deliverResult(result, pollStartNs);
            }
        }
        // Another thread may rely on this time only once every listener has the result.
        lastSuccessStartNs = pollStartNs;
        lastDigest = digest;
        lastErrorCode = null;
        failureCount = 0;
    }

    void deliverError(CallException error) {
        int firstIndex = error.getErrorCode() == lastErrorCode ? currentWatchers.size() : 0;
        moveWatchers(awaitingWatchers, currentWatchers);
        lastDigest = null;
        lastErrorCode = error.getErrorCode();
        failureCount++;
        for (int index = firstIndex; index < currentWatchers.size(); index++) {
            currentWatchers.get(index).deliverError(error);
        }
    }

    /** Gives every watcher error, and closes it. */
    void closeWatchers(CallException error) {
        for (List<Watcher<T>> watchers : List.of(currentWatchers, awaitingWatchers, newWatchers)) {
            for (Watcher<T> watcher : watchers) {
                watcher.deliverError(error);
                watcher.close();
            }
        }
    }

    private static CallException describeDecodingFailure(Throwable failure) {
        return failure instanceof HotshardException error
                ? new CallException(error.getErrorCode(), Outcome.UNKNOWN, String.valueOf(error.getMessage()), null, 0)
                : new CallException(
                        ErrorCode.FUNCTION_FAILED, Outcome.UNKNOWN, PendingCall.RESULT_MISMATCH + failure, null, 0);
    }

    private static <T> void moveWatchers(List<Watcher<T>> source, List<Watcher<T>> target) {
        if (!source.isEmpty()) {
            target.addAll(source);
            source.clear();
        }
    }
}
