package io.hotshard.cluster.node;

/** The states of a {@link ReplicaLifecycle}. Only in STOPPED and BACKING_OFF does nothing use the replica's files. */
public enum ReplicaState {
    /** Also the initial state. */
    STOPPED,
    OPENING,
    /** A stop was requested during the opening, which cannot be interrupted. */
    OPENING_TO_STOP,
    OPEN,
    CLOSING_TO_REOPEN,
    CLOSING_TO_STOP,
    /** Waits for the delay before the next opening. */
    BACKING_OFF;

    boolean canChangeTo(ReplicaState next) {
        return switch (this) {
            case STOPPED -> next == OPENING;
            case OPENING -> next == OPEN || next == OPENING_TO_STOP || next == BACKING_OFF;
            case OPENING_TO_STOP -> next == CLOSING_TO_STOP || next == STOPPED;
            case OPEN -> next == CLOSING_TO_REOPEN || next == CLOSING_TO_STOP;
            case CLOSING_TO_REOPEN -> next == BACKING_OFF || next == CLOSING_TO_STOP;
            case CLOSING_TO_STOP -> next == STOPPED;
            case BACKING_OFF -> next == OPENING || next == STOPPED;
        };
    }
}
