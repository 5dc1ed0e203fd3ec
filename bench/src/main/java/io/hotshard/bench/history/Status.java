package io.hotshard.bench.history;

/** How a call ended. Ordinals are stored in histories. */
public enum Status {
    OK,
    SEAT_UNAVAILABLE,
    SOLD_OUT,
    INSUFFICIENT_FUNDS,
    HOLD_NOT_FOUND,
    ORDER_NOT_FOUND,
    /** A rejection that no workload can cause. */
    UNEXPECTED_REJECTION,
    /** An error whose outcome is NOT_APPLIED. */
    REFUSED,
    /** An error whose outcome is UNKNOWN. */
    UNANSWERED;

    public boolean isResult() {
        return this != REFUSED && this != UNANSWERED;
    }
}
