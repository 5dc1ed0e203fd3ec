package io.hotshard.engine.loan;

import org.jspecify.annotations.Nullable;

/** Says that one parked call needs one row. It is a node of that row's list, and its reservation reuses it. */
final class RowClaim {
    final Reservation reservation;
    TrackedRow row;

    @Nullable
    RowClaim previous;

    @Nullable
    RowClaim next;

    RowClaim(Reservation reservation, TrackedRow row) {
        this.reservation = reservation;
        this.row = row;
    }
}
