package io.hotshard.engine.call;

/**
 * The stage of a {@link ExecutorCall}. It starts as QUEUED and then RUNNING, alternates any number of times between an AWAITING
 * and a RESUMED state, and ends once. Only the call that the executor is handling is RUNNING or RESUMED.
 */
public enum CallState {
    /** The executor has yet to take the call from its queue. */
    QUEUED,
    /** The call has not waited, so no table of waiting calls refers to it. */
    RUNNING,
    /** The request's stored result is being searched on disk. */
    AWAITING_DISK_LOOKUP,
    /** The request is being searched in other partitions. */
    AWAITING_REMOTE_LOOKUP,
    /** The call has requested rows before its first execution, and may not need them. */
    AWAITING_PREDICTED_ROWS,
    /** An execution has missed rows that are at other shards. */
    AWAITING_ROWS,
    /** Another call holds the partition lock. */
    AWAITING_LOCK,
    RESUMED,
    /** No other partition lock delays this execution. */
    RESUMED_AFTER_LOCK,
    /** Nothing refers to the call, so its object can be reused. */
    ENDED_WITHOUT_WAIT,
    ENDED_AFTER_WAIT;

    static {
        CallState[] waits = {
            AWAITING_DISK_LOOKUP, AWAITING_REMOTE_LOOKUP, AWAITING_PREDICTED_ROWS, AWAITING_ROWS, AWAITING_LOCK
        };
        QUEUED.permitTransitions(RUNNING, ENDED_WITHOUT_WAIT);
        RUNNING.permitTransitions(waits);
        RUNNING.permitTransitions(ENDED_WITHOUT_WAIT);
        for (CallState wait : waits) {
            wait.permitTransitions(RESUMED, ENDED_AFTER_WAIT);
        }
        AWAITING_DISK_LOOKUP.permitTransitions(AWAITING_REMOTE_LOOKUP);
        AWAITING_LOCK.permitTransitions(RESUMED_AFTER_LOCK);
        // An export returns to its queue if its connection has no capacity for a page.
        RESUMED.permitTransitions(
                QUEUED, AWAITING_DISK_LOOKUP, AWAITING_REMOTE_LOOKUP, AWAITING_ROWS, AWAITING_LOCK, ENDED_AFTER_WAIT);
        RESUMED_AFTER_LOCK.permitTransitions(AWAITING_ROWS, AWAITING_LOCK, ENDED_AFTER_WAIT);
        ENDED_WITHOUT_WAIT.permitTransitions(QUEUED);
    }

    /** Has a bit for the ordinal of each permitted next state. Only the static initializer writes it. */
    @SuppressWarnings("ImmutableEnumChecker")
    private int successorMask;

    @SuppressWarnings("EnumOrdinal")
    private final int bit = 1 << ordinal();

    boolean canPrecede(CallState nextState) {
        return (successorMask & nextState.bit) != 0;
    }

    private void permitTransitions(CallState... nextStates) {
        for (CallState nextState : nextStates) {
            successorMask |= nextState.bit;
        }
    }
}
