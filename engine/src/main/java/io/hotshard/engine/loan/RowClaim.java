package io.hotshard.engine.loan;

import org.jspecify.annotations.Nullable;

/** Says that one call needs one row. It is a node of that row's list and of that call's list. */
final class RowClaim {
    final Reservation reservation;
    TrackedRow row;

    @Nullable
    RowClaim previous;

    @Nullable
    RowClaim next;

    @Nullable
    RowClaim nextOfCall;

    RowClaim(Reservation reservation, TrackedRow row, @Nullable RowClaim nextOfCall) {
        this.reservation = reservation;
        this.row = row;
        this.nextOfCall = nextOfCall;
    }
}
