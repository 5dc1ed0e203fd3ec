package io.hotshard.engine.scheduling;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.MutableInteger;

/**
 * Counts the calls that clients have scheduled for each future interval. As many calls of that interval start unpaced, so
 * that a burst of holds expires at the rate at which it was taken. Calls of an earlier leader or owner have no count, and get
 * the most permits that clients could have reserved.
 */
final class ReservedPermits {
    private static final long INTERVAL_MS = 100;
    /** More calls than clients can send in one interval have been scheduled for a common time, and are a backlog. */
    private static final int MAX_PERMITS_PER_INTERVAL = 100_000;
    /** Bounds the heap at about 5 MB. */
    private static final int MAX_INTERVAL_COUNT = 65_536;
    /** A call that is later than this belongs to a backlog, as after a pause. */
    private static final long MAX_LATENESS_MS = 1_000;

    private final NavigableMap<Long, MutableInteger> countsByIntervalIndex = new TreeMap<>();

    private long inheritedIntervalIndex;
    private int inheritedCallCount;

    /** timeMs is the shard's time. A call that is due within one interval needs no reservation. */
    void reservePermit(long dueMs, long timeMs) {
        if (dueMs - timeMs < INTERVAL_MS) {
            return;
        }
        MutableInteger count = countsByIntervalIndex.get(dueMs / INTERVAL_MS);
        if (count != null) {
            count.set(Math.min(count.get() + 1, MAX_PERMITS_PER_INTERVAL));
            return;
        }
        countsByIntervalIndex.headMap((timeMs - MAX_LATENESS_MS) / INTERVAL_MS).clear();
        if (countsByIntervalIndex.size() < MAX_INTERVAL_COUNT) {
            countsByIntervalIndex.put(dueMs / INTERVAL_MS, new MutableInteger(1));
        }
    }

    boolean tryTakeInheritedPermit(long dueMs, long timeMs) {
        if (timeMs - dueMs > MAX_LATENESS_MS) {
            return false;
        }
        if (inheritedIntervalIndex != dueMs / INTERVAL_MS) {
            inheritedIntervalIndex = dueMs / INTERVAL_MS;
            inheritedCallCount = 0;
        }
        return inheritedCallCount++ < MAX_PERMITS_PER_INTERVAL;
    }

    boolean tryTakePermit(long dueMs, long timeMs) {
        MutableInteger count = countsByIntervalIndex.get(dueMs / INTERVAL_MS);
        if (count == null || count.get() == 0 || timeMs - dueMs > MAX_LATENESS_MS) {
            return false;
        }
        count.decrement();
        return true;
    }
}
