package io.hotshard.engine.batch;

import io.hotshard.transport.ResponseRound;

/**
 * Paces a leader that borrows for many calls, in place of the timers of {@link BatchPacer} and of the links. Its links flush
 * when a batch commits, so acquires, returns and replies share one packet to each relay. The grants and the next calls come
 * back together, and the next batch closes when those grants have executed. See journal/design/loan-cycle.md.
 */
public final class LoanCycle {
    /** Fewer calls gain less from shared packets than they lose by waiting for a commit. */
    static final int MIN_CALL_COUNT = 32;

    /** Limits each phase, so that neither slow owners nor a slow commit stop the other work. */
    static final long MAX_PHASE_NS = 16_000_000;

    private static final int AVERAGED_CYCLE_COUNT = 8;

    private enum Phase {
        INACTIVE,
        AWAITING_GRANTS,
        CLOSING,
        COMMITTING
    }

    private final ResponseRound grants = new ResponseRound();
    private Phase phase = Phase.INACTIVE;
    private long startNs;
    private long phaseDeadlineNs;
    private long meanDurationNs;

    /** The calls that were parked at startNs, less those that have resumed since. */
    private int earlierCallCount;

    private long batchNumber;

    public boolean isActive() {
        return phase != Phase.INACTIVE;
    }

    public boolean isAwaitingGrants() {
        return phase == Phase.AWAITING_GRANTS;
    }

    /** Reports a flush of the links, which starts a cycle if enough of parkedCallCount have parked since the last. */
    public void startCycle(int parkedCallCount, long nowNs) {
        if (isActive()) {
            meanDurationNs += (Math.min(nowNs - startNs, 2 * MAX_PHASE_NS) - meanDurationNs) / AVERAGED_CYCLE_COUNT;
        }
        int newCallCount = parkedCallCount - earlierCallCount;
        earlierCallCount = parkedCallCount;
        phase = newCallCount >= MIN_CALL_COUNT ? Phase.AWAITING_GRANTS : Phase.INACTIVE;
        startNs = nowNs;
        phaseDeadlineNs = nowNs + MAX_PHASE_NS;
        grants.startRound(newCallCount, nowNs);
        grants.limitRound(phaseDeadlineNs);
    }

    public void recordResumedCall(long nowNs) {
        earlierCallCount = Math.max(0, earlierCallCount - 1);
        grants.recordResponse(nowNs);
    }

    /** Returns whether the links of an active cycle must flush. */
    public boolean isComplete(long nowNs) {
        return !isAwaitingGrants() && nowNs >= phaseDeadlineNs;
    }

    /** Returns when an active cycle next advances without an input. */
    public long getDeadlineNs() {
        return isAwaitingGrants() ? grants.getEndNs() : phaseDeadlineNs;
    }

    /** Ends the wait for grants if that is due. Grants that have arrived execute first, which canResumeCall reports. */
    public void checkGrants(boolean canResumeCall, boolean isOpenBatchEmpty, long nowNs) {
        if (isAwaitingGrants() && nowNs >= (canResumeCall ? phaseDeadlineNs : grants.getEndNs())) {
            phase = Phase.CLOSING;
            phaseDeadlineNs = isOpenBatchEmpty ? nowNs : nowNs + MAX_PHASE_NS;
        }
    }

    boolean isCloseDue() {
        return phase == Phase.CLOSING;
    }

    void recordClose(long closedBatchNumber) {
        if (phase == Phase.CLOSING) {
            phase = Phase.COMMITTING;
            batchNumber = closedBatchNumber;
        }
    }

    void recordRelease(long releasedBatchNumber, long nowNs) {
        if (phase == Phase.COMMITTING && releasedBatchNumber == batchNumber) {
            phaseDeadlineNs = nowNs;
        }
    }

    long getMeanDurationNs() {
        return meanDurationNs;
    }
}
