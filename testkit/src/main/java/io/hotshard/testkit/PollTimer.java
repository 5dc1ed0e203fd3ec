package io.hotshard.testkit;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Calls a poll method as an event loop would: soon after each group of inputs, and at the deadline that it returns. */
final class PollTimer {
    private static final long MIN_DELAY_NS = 5 * EventQueue.US;
    private static final long MAX_DELAY_NS = 100 * EventQueue.US;

    private final EventQueue events;
    private final RandomGenerator random;
    private final Consumer<Runnable> executor;
    private final Runnable pollTask;
    private long scheduledNs = Long.MAX_VALUE;

    /** Creates a timer whose polls run on executor. poll returns the next deadline, or Long.MAX_VALUE. */
    PollTimer(EventQueue events, RandomGenerator random, Consumer<Runnable> executor, LongSupplier poll) {
        this.events = events;
        this.random = random;
        this.executor = executor;
        this.pollTask = () -> schedulePoll(poll.getAsLong());
    }

    void requestPoll() {
        schedulePoll(events.getMonotonicNs());
    }

    private void schedulePoll(long deadlineNs) {
        long nowNs = events.getMonotonicNs();
        long earliestNs = Math.max(nowNs, deadlineNs);
        if (earliestNs >= scheduledNs - MAX_DELAY_NS) {
            return;
        }
        long timeNs = earliestNs + random.nextLong(MIN_DELAY_NS, MAX_DELAY_NS);
        scheduledNs = timeNs;
        events.schedule(timeNs - nowNs, () -> {
            if (scheduledNs == timeNs) {
                scheduledNs = Long.MAX_VALUE;
                executor.accept(pollTask);
            }
        });
    }
}
