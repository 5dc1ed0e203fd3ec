package io.hotshard.replication;

import io.hotshard.protocol.Clock;

/**
 * The time of all protocol timers. It stops while the replica is overdue for a poll, so that a replica does not
 * mistake its own pause for a failure of its peers.
 */
final class ProtocolClock {
    private final Clock clock;
    private long toleranceNs;
    private long pausedNs;
    private long nowNs;
    private long limitNs;

    ProtocolClock(Clock clock, long toleranceNs) {
        this.clock = clock;
        this.toleranceNs = toleranceNs;
        nowNs = clock.getMonotonicNs();
        limitNs = nowNs;
    }

    void setToleranceNs(long newToleranceNs) {
        toleranceNs = newToleranceNs;
    }

    void updateTime() {
        long monotonicNs = clock.getMonotonicNs();
        nowNs = Math.min(monotonicNs - pausedNs, limitNs);
        pausedNs = monotonicNs - nowNs;
    }

    /** Returns the protocol time of the last update. */
    long getNowNs() {
        return nowNs;
    }

    /** Returns the present monotonic time, which includes pauses. */
    long readMonotonicNs() {
        return clock.getMonotonicNs();
    }

    long getWallTimeMs() {
        return clock.getWallTimeMs();
    }

    /** Expects the next poll at the protocol time deadlineNs, and returns that as a monotonic time. */
    long schedulePoll(long deadlineNs) {
        limitNs = Math.max(deadlineNs, nowNs) + toleranceNs;
        return deadlineNs + pausedNs;
    }
}
