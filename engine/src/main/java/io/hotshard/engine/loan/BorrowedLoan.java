package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.loan.LoanMessage.Grant;
import org.jspecify.annotations.Nullable;

/** A loan on the borrower's side. It is open from its grant until its last pin is released. */
final class BorrowedLoan implements Pin {
    final int ownerShardId;
    final long loanId;
    final boolean canGrow;
    /** The acquire's keys, of which the first rows.length were granted. */
    final RowKey[] keys;

    final BorrowedRow[] rows;
    private final Borrower borrower;
    long openNumber;
    int pinCount;
    boolean outboxStale;
    byte[] outboxChanges = LoanMessage.Return.NO_CHANGES;

    BorrowedLoan(Borrower borrower, int ownerShardId, RowKey[] keys, Grant grant) {
        this.borrower = borrower;
        this.ownerShardId = ownerShardId;
        this.loanId = grant.loanId();
        this.canGrow = grant.canGrow();
        this.keys = keys;
        this.rows = new BorrowedRow[grant.values().length];
        for (int index = 0; index < rows.length; index++) {
            rows[index] = new BorrowedRow(this, grant.values()[index]);
        }
    }

    void encodeChanges(ByteWriter writer) {
        for (int index = 0; index < rows.length; index++) {
            if (rows[index].modified) {
                writer.writeByte(index);
                LoanMessage.writeValue(writer, rows[index].value);
            }
        }
    }

    @Nullable
    BorrowedRow findRow(RowKey key) {
        for (int index = 0; index < rows.length; index++) {
            if (keys[index].equals(key)) {
                return rows[index];
            }
        }
        return null;
    }

    @Override
    public boolean coversKey(RowKey key) {
        return findRow(key) != null;
    }

    @Override
    public RowKey getHighestKey() {
        return keys[rows.length - 1];
    }

    @Override
    public void release() {
        if (--pinCount == 0) {
            borrower.closeLoan(this);
        }
    }
}
