package io.hotshard.engine.loan;

import io.hotshard.protocol.Clock;

/**
 * Issues the timestamps that order the parked calls of all shards: a hybrid logical clock in milliseconds, followed by
 * the shard ID. They decide only who waits, so a wrong clock cannot cause a wrong result.
 *
 * <p>A shard's calls share a timestamp for most of the time that recent calls had to wait. Busy rows then reach each
 * shard together, and serve all its calls in one visit. See journal/design/busy-rows.md.
 */
final class CallTimestamps {
    /** Later than every call. */
    static final long NONE = Long.MAX_VALUE;

    private static final int SHARD_ID_BITS = 20;
    private static final long MAX_SHARING_NS = 100_000_000;

    /** In the year 2109. A later wall time is ignored, so that the logical clock has 2^41 steps below MAX_TIME_MS. */
    private static final long MAX_WALL_TIME_MS = 1L << 42;

    /** Release 0.4.0 can send a later time. It is ignored, because a timestamp overflows at 2^43. */
    private static final long MAX_TIME_MS = MAX_WALL_TIME_MS + (1L << 41);

    record Timestamp(long value, long issuedNs) {}

    private final int shardId;
    private final Clock clock;
    private long latestTimeMs;
    private Timestamp currentTimestamp = new Timestamp(0, 0);
    private long sharingEndNs = -1;
    private long longestWaitNs;

    CallTimestamps(int shardId, Clock clock) {
        this.shardId = shardId;
        this.clock = clock;
    }

    /** Returns the timestamp of the call that was parked last. */
    long getCurrentTimestamp() {
        return currentTimestamp.value;
    }

    /** Makes new timestamps later than another shard's timestamp, even if that shard's clock is ahead. */
    void observeTimestamp(long timestamp) {
        if (timestamp != NONE) {
            observeTimeMs(timestamp >> SHARD_ID_BITS);
        }
    }

    void observeTimeMs(long timeMs) {
        if (timeMs <= MAX_TIME_MS) {
            latestTimeMs = Math.max(latestTimeMs, timeMs);
        }
    }

    /**
     * Returns the time of the latest timestamp that this shard has issued or observed. An owner tells all its borrowers, or
     * their new calls would keep overtaking a waiter whose clock is ahead.
     */
    long getLatestTimeMs() {
        return latestTimeMs;
    }

    Timestamp issueTimestamp(long nowNs) {
        if (nowNs > sharingEndNs) {
            long wallTimeMs = clock.getWallTimeMs();
            latestTimeMs = Math.max(latestTimeMs + 1, wallTimeMs <= MAX_WALL_TIME_MS ? wallTimeMs : 0);
            currentTimestamp = new Timestamp((latestTimeMs << SHARD_ID_BITS) + shardId, nowNs);
            sharingEndNs = nowNs + Math.min(MAX_SHARING_NS, longestWaitNs * 3 / 4);
            longestWaitNs = 0;
        }
        return currentTimestamp;
    }

    /** Notes that a call with timestamp has ended. */
    void recordWait(Timestamp timestamp, long nowNs) {
        longestWaitNs = Math.max(longestWaitNs, nowNs - timestamp.issuedNs);
    }
}
