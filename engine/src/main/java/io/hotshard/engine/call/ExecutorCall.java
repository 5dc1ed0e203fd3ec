package io.hotshard.engine.call;

import io.hotshard.engine.loan.RowWaiter;
import java.util.List;

/** A unit of work for the executor. It runs to its end, or is parked and runs again from its start. */
public abstract sealed class ExecutorCall extends RowWaiter permits TransactionCall, ExportPageCall {
    static final int PARKED_OVERHEAD_BYTES = 512;

    /** The ownership epoch in which the call started. */
    public int ownershipEpoch;

    /** What the call has charged to the heap budget while it is parked. */
    public int parkedHeapBytes;

    private CallState state = CallState.QUEUED;

    public final CallState getState() {
        return state;
    }

    /** Throws IllegalStateException unless {@link CallState} permits the transition. */
    public final void transitionTo(CallState nextState) {
        if (!state.canPrecede(nextState)) {
            throw createTransitionError(nextState);
        }
        state = nextState;
    }

    /** Records that the call will not execute again. */
    public final void markEnded() {
        transitionTo(hasWaited() ? CallState.ENDED_AFTER_WAIT : CallState.ENDED_WITHOUT_WAIT);
    }

    /** Returns whether the call waits or has waited, for rows, a lock or a lookup. */
    public final boolean hasWaited() {
        return state != CallState.RUNNING && state != CallState.QUEUED && state != CallState.ENDED_WITHOUT_WAIT;
    }

    @Override
    protected final boolean isAwaitingPredictedRows() {
        return state == CallState.AWAITING_PREDICTED_ROWS;
    }

    private IllegalStateException createTransitionError(CallState nextState) {
        return new IllegalStateException(
                getClass().getSimpleName() + " cannot change from state=" + state + " to nextState=" + nextState);
    }

    /** Returns everyone who waits for the reply. */
    public abstract List<Caller> getCallers();
}
