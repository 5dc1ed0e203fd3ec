package io.hotshard.engine.loan;

import io.hotshard.engine.loan.LoanMessage.Acquire;
import java.util.Arrays;

/** The borrower's record of one acquire: the rows of one owner that calls with one timestamp requested together. */
final class RowGroup {
    final RemoteOwner owner;
    final long acquireNumber;
    final long timestamp;

    /** A bit for the index of each row that awaits its grant. A cleared bit is never set again. */
    long pendingRowMask;

    /** A bit for the index of each row that is granted and not yet returned. */
    long presentRowMask;

    private BorrowedRow[] rows = new BorrowedRow[4];
    private int rowCount;

    RowGroup(RemoteOwner owner, long acquireNumber, long timestamp) {
        this.owner = owner;
        this.acquireNumber = acquireNumber;
        this.timestamp = timestamp;
    }

    boolean isFull() {
        return rowCount == LoanMessage.MAX_ROW_COUNT;
    }

    void addRow(BorrowedRow row) {
        if (rowCount == rows.length) {
            rows = Arrays.copyOf(rows, LoanMessage.MAX_ROW_COUNT);
        }
        row.rowIndex = rowCount++;
        row.setGroup(this);
        rows[row.rowIndex] = row;
        pendingRowMask |= 1L << row.rowIndex;
    }

    /** Returns the row of the lowest bit of mask. That row must be pending or present. */
    BorrowedRow getFirstRow(long mask) {
        return rows[Long.numberOfTrailingZeros(mask)];
    }

    /** Returns a request for the pending rows, which holds scratchKeys. */
    Acquire createAcquire(RowKeys scratchKeys) {
        scratchKeys.clear();
        for (long mask = pendingRowMask; mask != 0; mask &= mask - 1) {
            scratchKeys.addKeyOfRow(getFirstRow(mask));
        }
        return new Acquire(acquireNumber, timestamp, pendingRowMask, scratchKeys);
    }
}
