package io.hotshard.transport;

/**
 * Tells overload from a burst, by the backlog of a receiver and all its senders together. A burst stops growing, and a
 * short slowdown leaves little work behind. Senders shed calls only in overload. See journal/design/streams.md.
 */
final class BacklogMonitor {
    private static final long MIN_GROWTH_NS = 500_000_000;
    /** A backlog fluctuates, so its growth ends only after this long without a new peak. */
    private static final long PEAK_TIMEOUT_NS = 300_000_000;
    /** Calls that wait for less work than this are served. */
    private static final long MAX_BACKLOG_WORK_NS = 600_000_000;
    /** The usual cause of a smaller backlog is uncompiled code, after which it is cleared at once. */
    private static final int MIN_BACKLOG_CALLS = 10_000;
    /** A new leader starts slowly, and with the calls of an outage. */
    private static final long TERM_START_NS = 2_000_000_000;
    /** The capacity rises at once, and falls with this time constant. */
    private static final double CAPACITY_DECAY_NS = 2e9;
    /** Overload lasts this long after the last refusal, unless the backlog drains. */
    private static final long HOLD_NS = 500_000_000;

    private double capacityCallsPerNs;
    private long servedCallCount;
    private long lastSampleNs;
    private long lastRefusedCallCount;
    /** The calls refused since the last sample without a refusal. Longer timeouts would have kept them in the backlog. */
    private long recentRefusedCallCount;

    private long peakExcessCallCount;
    private long peakTimeNs;
    private long growthStartNs;
    private long termStartEndNs = Long.MIN_VALUE;
    private long overloadEndNs = Long.MIN_VALUE;

    void startTerm(long nowNs) {
        termStartEndNs = nowNs + TERM_START_NS;
    }

    void recordServedCalls(int callCount) {
        servedCallCount += callCount;
    }

    boolean isOverloaded(long nowNs) {
        return nowNs < overloadEndNs;
    }

    /** refusedCallCount is the total so far. Growth counts only within serviceDurationNs, and so not during a stall. */
    void recordSample(int backlogCallCount, long refusedCallCount, long serviceDurationNs, long nowNs) {
        updateCapacity(nowNs);
        long newRefusedCallCount = refusedCallCount - lastRefusedCallCount;
        lastRefusedCallCount = refusedCallCount;
        recentRefusedCallCount = newRefusedCallCount == 0 ? 0 : recentRefusedCallCount + newRefusedCallCount;
        long excessCallCount = backlogCallCount + recentRefusedCallCount;
        long growthNs = measureGrowthNs(excessCallCount, nowNs);
        boolean startsOverload = nowNs >= termStartEndNs
                && Math.min(growthNs, serviceDurationNs) >= MIN_GROWTH_NS
                && excessCallCount >= Math.max(MIN_BACKLOG_CALLS, capacityCallsPerNs * MAX_BACKLOG_WORK_NS);
        if (startsOverload || (isOverloaded(nowNs) && newRefusedCallCount > 0)) {
            overloadEndNs = nowNs + HOLD_NS;
        } else if (backlogCallCount < capacityCallsPerNs * CreditWindow.TARGET_DELAY_NS) {
            // Otherwise the refusals of each short stall would renew the overload until the next stall.
            overloadEndNs = nowNs;
        }
    }

    /** Returns how long the excess has grown to reach excessCallCount, or 0 if that is no new peak. */
    private long measureGrowthNs(long excessCallCount, long nowNs) {
        if (excessCallCount > peakExcessCallCount) {
            peakExcessCallCount = excessCallCount;
            peakTimeNs = nowNs;
            return nowNs - growthStartNs;
        }
        if (nowNs - peakTimeNs >= PEAK_TIMEOUT_NS) {
            peakExcessCallCount = excessCallCount;
            growthStartNs = nowNs;
        }
        return 0;
    }

    private void updateCapacity(long nowNs) {
        double elapsedNs = Math.max(1, nowNs - lastSampleNs);
        capacityCallsPerNs =
                Math.max(servedCallCount / elapsedNs, capacityCallsPerNs * (1 - elapsedNs / CAPACITY_DECAY_NS));
        servedCallCount = 0;
        lastSampleNs = nowNs;
    }
}
