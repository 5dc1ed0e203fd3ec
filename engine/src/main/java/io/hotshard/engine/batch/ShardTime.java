package io.hotshard.engine.batch;

import java.util.function.LongSupplier;

/**
 * A shard's time: the greatest that a majority of its voters' clocks have reached. It decreases only if all those clocks
 * are far behind it, which no minority of wrong clocks can cause. See journal/bugs/clocks-and-ids/wrong-shard-time.md.
 */
final class ShardTime {
    /** A time that is at most this far ahead of the clocks stands still until they reach it. */
    static final long MAX_LEAD_MS = 60_000;

    /** Another shard's time counts as skew between correct clocks if it is at most this far ahead of the quorum's. */
    static final long MAX_SKEW_MS = 1_000;

    private final LongSupplier maxClockTimeMs;
    private long timeMs;
    private long quorumTimeMs;
    /** The quorum's time minus the monotonic time, at the last reading. */
    private long quorumOffsetMs;

    private boolean hasQuorumTime;

    ShardTime(long timeMs, LongSupplier maxClockTimeMs) {
        this.timeMs = timeMs;
        this.maxClockTimeMs = maxClockTimeMs;
    }

    long getTimeMs() {
        return timeMs;
    }

    boolean hasQuorumTime() {
        return hasQuorumTime;
    }

    /** Returns the last reading of the quorum's clocks, which can decrease, or 0 before this term's first. */
    long getQuorumTimeMs() {
        return quorumTimeMs;
    }

    void advanceTime(long newQuorumTimeMs, long monotonicMs) {
        hasQuorumTime = true;
        quorumTimeMs = newQuorumTimeMs;
        quorumOffsetMs = newQuorumTimeMs - monotonicMs;
        timeMs = isWrongTime(timeMs) ? quorumTimeMs : Math.max(timeMs, quorumTimeMs);
    }

    void observePeerTime(long peerTimeMs, long monotonicMs) {
        if (hasQuorumTime && peerTimeMs <= monotonicMs + quorumOffsetMs + MAX_SKEW_MS) {
            timeMs = Math.max(timeMs, peerTimeMs);
        }
    }

    /** Returns whether floorMs would expire new request IDs, by all clocks and not just for a moment. */
    boolean isWrongFloor(long floorMs) {
        return isAheadOfAllClocks(floorMs - MAX_SKEW_MS);
    }

    /** Returns whether shownTimeMs is too far ahead of all clocks to remain a lower bound of the time. */
    boolean isWrongTime(long shownTimeMs) {
        return isAheadOfAllClocks(shownTimeMs - MAX_LEAD_MS);
    }

    private boolean isAheadOfAllClocks(long otherTimeMs) {
        return hasQuorumTime && otherTimeMs > quorumTimeMs && otherTimeMs > maxClockTimeMs.getAsLong();
    }
}
