package io.hotshard.server.node;

import io.hotshard.client.net.SystemClock;
import io.hotshard.transport.relay.RelayHost;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives an I/O-free component on one loop: runs its inputs there, inline if possible, and polls it after them and at
 * the monotonic time that the poll returns. Thread-safe.
 */
final class LoopDriver implements RelayHost.Driver {
    private final NodeLoop loop;
    private final LongSupplier poll;
    private final Runnable pollTask = this::pollComponent;
    private boolean pollQueued;
    private @Nullable Future<?> timer;
    private long timerDeadlineNs = Long.MAX_VALUE;

    LoopDriver(NodeLoop loop, LongSupplier poll) {
        this.loop = loop;
        this.poll = poll;
    }

    @Override
    public void deliverInput(Runnable input) {
        if (!loop.isCurrentThread()) {
            loop.execute(() -> deliverInput(input));
            return;
        }
        // All input of an iteration shares the poll, and its frames share the writes of the replicas' own.
        if (!pollQueued) {
            pollQueued = true;
            loop.runBeforeFlush(pollTask);
        }
        FatalFailures.runGuarded(input);
    }

    private void pollComponent() {
        pollQueued = false;
        long deadlineNs = poll.getAsLong();
        if (deadlineNs < timerDeadlineNs) {
            if (timer != null) {
                timer.cancel(false);
            }
            long nowNs = SystemClock.INSTANCE.getMonotonicNs();
            timerDeadlineNs = deadlineNs;
            timer = loop.getEventLoop()
                    .schedule(this::handleTimer, Math.max(nowNs, deadlineNs) - nowNs, TimeUnit.NANOSECONDS);
        }
    }

    private void handleTimer() {
        timer = null;
        timerDeadlineNs = Long.MAX_VALUE;
        pollComponent();
    }
}
