package io.hotshard.testkit;

import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.Watch;
import io.hotshard.client.core.WatchListener;
import io.hotshard.client.core.WatchTable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Presents a watch as a sequence of reads, which a history check can order. Each result must be as new as the start of the
 * watch, the previous result and the poll that the watch reports. So must its last result when it closes.
 */
final class SimulatedWatch<V extends Record> implements WatchListener<Result<V>> {
    private static final long INTERVAL_NS = WatchTable.MIN_INTERVAL.toNanos();

    private final EventQueue events;
    private final Consumer<CallOutcome<V>> listener;
    private final Watch watch;
    private long minStartNs;
    private @Nullable Result<V> lastResult;

    <A extends Record> SimulatedWatch(
            EventQueue events,
            SimulatedClient client,
            TransactionFunction<A, V> function,
            A arguments,
            Consumer<CallOutcome<V>> listener) {
        this.events = events;
        this.listener = listener;
        this.minStartNs = events.getMonotonicNs();
        this.watch = client.watchFunction(function, arguments, INTERVAL_NS, this);
    }

    /** Closes the watch and runs action, once a poll that began after endNs has succeeded. */
    void closeAfter(long endNs, Runnable action) {
        if (lastResult == null || watch.getLastPollStartNs() < endNs) {
            events.schedule(INTERVAL_NS, () -> closeAfter(endNs, action));
            return;
        }
        reportRead(lastResult, watch.getLastPollStartNs());
        watch.close();
        action.run();
    }

    @Override
    public void handleResult(Result<V> result) {
        lastResult = result;
        reportRead(result, Math.max(minStartNs, watch.getLastPollStartNs()));
        minStartNs = events.getMonotonicNs() + 1;
    }

    @Override
    public void handleError(CallException error) {
        lastResult = null;
        if (!error.getErrorCode().isRetryable() && !Requests.FINAL_ERRORS.contains(error.getErrorCode())) {
            // The client would only log what a listener throws.
            events.schedule(0, () -> {
                throw new AssertionError("a watch got errorCode=" + error.getErrorCode(), error);
            });
        }
    }

    private void reportRead(Result<V> result, long startNs) {
        listener.accept(new CallOutcome<>(null, startNs, events.getMonotonicNs(), result, null));
    }
}
