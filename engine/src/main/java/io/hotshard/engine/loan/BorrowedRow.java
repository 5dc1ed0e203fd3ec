package io.hotshard.engine.loan;

import org.jspecify.annotations.Nullable;

/** Another shard's row that is on this shard for the duration of a loan. */
public final class BorrowedRow {
    final BorrowedLoan loan;
    byte @Nullable [] value;
    boolean modified;

    BorrowedRow(BorrowedLoan loan, byte @Nullable [] value) {
        this.loan = loan;
        this.value = value;
    }

    public int getOwnerShardId() {
        return loan.ownerShardId;
    }

    /** Returns false if the owner was out of memory when it lent the row. */
    public boolean canGrow() {
        return loan.canGrow;
    }

    /** Returns null if the row is absent. */
    public byte @Nullable [] getValue() {
        return value;
    }
}
