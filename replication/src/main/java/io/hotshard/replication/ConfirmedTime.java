package io.hotshard.replication;

import java.util.concurrent.TimeUnit;

/**
 * The last time that a quorum confirmed while enough voters reported to decide it, advanced by this replica's monotonic clock. It lets a
 * replica whose wall clock is behind keep up while another is down. See journal/bugs/clocks-and-ids/slow-clock-and-crash.md.
 */
final class ConfirmedTime {
    static final long NONE = 0;

    private final ProtocolClock clock;
    private long timeMs = NONE;
    private long confirmedNs;

    ConfirmedTime(ProtocolClock clock) {
        this.clock = clock;
    }

    /** Ignores NONE. A majority must have reached newTimeMs, each voter by its wall clock or by this time. */
    void confirmTime(long newTimeMs) {
        if (newTimeMs != NONE) {
            timeMs = newTimeMs;
            confirmedNs = clock.readMonotonicNs();
        }
    }

    /** Returns NONE if the confirmation is older than maxAgeNs, so that no other replica relies on this one's clock. */
    long readRecentTimeMs(long maxAgeNs) {
        return clock.readMonotonicNs() - confirmedNs <= maxAgeNs ? readTimeMs() : NONE;
    }

    /** Returns how far the wall clock is behind this time, or 0. */
    long readClockLagMs() {
        // In this order, a pause between the two readings cannot increase the result.
        return Math.max(0, readTimeMs() - clock.getWallTimeMs());
    }

    long readTimeMs() {
        return timeMs == NONE ? NONE : timeMs + TimeUnit.NANOSECONDS.toMillis(clock.readMonotonicNs() - confirmedNs);
    }
}
