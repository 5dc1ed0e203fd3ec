package io.hotshard.engine.scheduling;

/**
 * Limits the load that a backlog of scheduled calls puts on their shard and on its lenders, because clients wait for
 * the same threads. Each execution delays the start of further calls by its cost. See journal/measurements/tasks.md.
 */
final class DueCallPacer {
    /** Calls without a permit execute for at most one part in this many of the time. */
    private static final int TIME_SHARE_DIVISOR = 5;
    /** Unused time counts for this long, because a shard's thread wakes about once per batch. */
    private static final long MAX_CREDIT_NS = 2_000_000;
    /** The CPU limit ends an execution sooner, so a longer one includes a pause of the process. */
    private static final long MAX_EXECUTION_NS = 200_000_000;

    private long nextStartNs = Long.MIN_VALUE;

    static long computeExecutionCostNs(long durationNs) {
        return Math.min(durationNs, MAX_EXECUTION_NS) * TIME_SHARE_DIVISOR;
    }

    long getNextStartNs() {
        return nextStartNs;
    }

    /** startNs is the start of the work that has this cost. */
    void chargeCost(long costNs, long startNs) {
        nextStartNs = Math.max(nextStartNs, startNs - MAX_CREDIT_NS) + costNs;
    }

    void limitNextStart(long maxStartNs) {
        nextStartNs = Math.min(nextStartNs, maxStartNs);
    }
}
