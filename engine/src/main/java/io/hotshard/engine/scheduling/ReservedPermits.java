package io.hotshard.engine.scheduling;

import io.hotshard.api.ScheduledCall;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts the calls that clients have scheduled for each interval. As many calls of that interval start unpaced, so that a
 * burst of holds expires at the rate at which it was taken. Calls of an earlier leader or owner have no count, and get
 * the most permits that clients could have reserved.
 */
final class ReservedPermits {
    private static final long INTERVAL_MS = 100;
    /** More calls than clients can send in one interval have been scheduled for a common time, and are a backlog. */
    private static final int MAX_PERMITS_PER_INTERVAL = 100_000;
    /** Bounds the heap at about 7 MB. */
    private static final int MAX_INTERVAL_COUNT = 65_536;
    /** A call that is later than this belongs to a backlog, as after a pause. */
    private static final long MAX_LATENESS_MS = 1_000;

    /** The permits of one interval. The bounds of their calls keep most other calls from taking them. */
    private static final class Interval {
        int permitCount;
        long minCallNumber = Long.MAX_VALUE;
        long maxCallNumber = Long.MIN_VALUE;
        /** A Bloom filter of the home partitions. */
        long partitionMask;
    }

    private final NavigableMap<Long, Interval> intervalsByIndex = new TreeMap<>();
    private final long callIdPrefix;
    private final Predicate<ScheduledCall> isOwnCall;
    private final long termStartMs;

    private long inheritedIntervalIndex;
    private int inheritedCallCount;

    /** isOwnCall tells whether a call was scheduled in this term. Its ID is then a counter's value XOR callIdPrefix. */
    ReservedPermits(long callIdPrefix, Predicate<ScheduledCall> isOwnCall, long termStartMs) {
        this.callIdPrefix = callIdPrefix;
        this.isOwnCall = isOwnCall;
        this.termStartMs = termStartMs;
    }

    /** Returns whether the call of key is too late for a permit at timeMs, the shard's time. */
    static boolean isLate(ScheduledCall key, long timeMs) {
        return timeMs > key.timeMs() + MAX_LATENESS_MS;
    }

    void reservePermit(ScheduledCall key, long homeHash, long timeMs) {
        Interval interval = intervalsByIndex.get(key.timeMs() / INTERVAL_MS);
        if (interval == null) {
            intervalsByIndex.headMap((timeMs - MAX_LATENESS_MS) / INTERVAL_MS).clear();
            if (intervalsByIndex.size() == MAX_INTERVAL_COUNT) {
                return;
            }
            interval = new Interval();
            intervalsByIndex.put(key.timeMs() / INTERVAL_MS, interval);
        }
        interval.permitCount = Math.min(interval.permitCount + 1, MAX_PERMITS_PER_INTERVAL);
        interval.minCallNumber = Math.min(interval.minCallNumber, key.callId() ^ callIdPrefix);
        interval.maxCallNumber = Math.max(interval.maxCallNumber, key.callId() ^ callIdPrefix);
        interval.partitionMask |= computePartitionBit(homeHash);
    }

    /** Returns false if the call is known to have no reservation, as when another scheduled call has scheduled it. */
    boolean mayBeClientCall(ScheduledCall key, long homeHash, long timeMs) {
        return isLate(key, timeMs) || !isOwnCall.test(key) || findInterval(key, homeHash) != null;
    }

    /** A call that was already due at the start of the term belongs to a backlog. */
    boolean tryTakePermit(ScheduledCall key, long homeHash, long timeMs) {
        if (isLate(key, timeMs)) {
            return false;
        }
        if (!isOwnCall.test(key)) {
            return key.timeMs() > termStartMs && tryTakeInheritedPermit(key.timeMs());
        }
        Interval interval = findInterval(key, homeHash);
        if (interval == null || interval.permitCount == 0) {
            return false;
        }
        interval.permitCount--;
        return true;
    }

    private @Nullable Interval findInterval(ScheduledCall key, long homeHash) {
        Interval interval = intervalsByIndex.get(key.timeMs() / INTERVAL_MS);
        long callNumber = key.callId() ^ callIdPrefix;
        return interval != null
                        && callNumber >= interval.minCallNumber
                        && callNumber <= interval.maxCallNumber
                        && (interval.partitionMask & computePartitionBit(homeHash)) != 0
                ? interval
                : null;
    }

    private boolean tryTakeInheritedPermit(long dueMs) {
        if (inheritedIntervalIndex != dueMs / INTERVAL_MS) {
            inheritedIntervalIndex = dueMs / INTERVAL_MS;
            inheritedCallCount = 0;
        }
        return inheritedCallCount++ < MAX_PERMITS_PER_INTERVAL;
    }

    private static long computePartitionBit(long homeHash) {
        return 1L << (homeHash & (Long.SIZE - 1));
    }
}
