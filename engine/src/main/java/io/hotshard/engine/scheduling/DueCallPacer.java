package io.hotshard.engine.scheduling;

/**
 * Limits the load that a backlog of scheduled calls puts on their shard and on its lenders, because clients wait for
 * the same threads. Each execution delays the start of further calls by its cost. See journal/measurements/tasks.md.
 *
 * <p>A call that a client schedules adds a permit to start one due call, so no rate of clients' calls outruns the pace.
 */
final class DueCallPacer {
    /** Calls without a permit execute for at most one part in this many of the time. */
    private static final int TIME_SHARE_DIVISOR = 5;
    /** Stands for a call's work outside its execution: the log, the followers and the deletion of its row. */
    private static final long CALL_COST_NS = 4_000;
    /** A loan costs two commits on the lender's replicas. */
    private static final long LOAN_COST_NS = 36_000;
    /** Unused time counts for this long, because a shard's thread wakes about once per batch. */
    private static final long MAX_CREDIT_NS = 2_000_000;
    /** Bounds the delay after a slow execution or a pause of the process, counted from the start of the execution. */
    private static final long MAX_DELAY_NS = 50_000_000;

    private static final int MAX_PERMIT_COUNT = 1024;

    private long nextStartNs = Long.MIN_VALUE;
    private int permitCount;

    void addPermit() {
        permitCount = Math.min(permitCount + 1, MAX_PERMIT_COUNT);
    }

    boolean hasPermit() {
        return permitCount > 0;
    }

    /** Returns the time from which {@link #countStartableCalls} is positive. */
    long getNextStartNs() {
        return permitCount > 0 ? Long.MIN_VALUE : nextStartNs;
    }

    int countStartableCalls(int maxCallCount, long nowNs) {
        return nowNs >= nextStartNs ? maxCallCount : Math.min(permitCount, maxCallCount);
    }

    /** Returns whether the call has a permit. If not, its executions and loans must be charged too. */
    boolean chargeStart(long nowNs) {
        if (permitCount > 0) {
            permitCount--;
            return true;
        }
        chargeCost(CALL_COST_NS, nowNs);
        return false;
    }

    void chargeExecution(long startNs, long endNs, boolean requestedLoan) {
        chargeCost((endNs - startNs) * TIME_SHARE_DIVISOR + (requestedLoan ? LOAN_COST_NS : 0), startNs);
    }

    private void chargeCost(long costNs, long nowNs) {
        nextStartNs = Math.min(Math.max(nextStartNs, nowNs - MAX_CREDIT_NS) + costNs, nowNs + MAX_DELAY_NS);
    }
}
