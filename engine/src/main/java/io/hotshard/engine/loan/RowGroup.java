package io.hotshard.engine.loan;

import io.hotshard.engine.loan.LoanMessage.Acquire;
import java.util.Arrays;

/** The borrower's record of one acquire: the rows of one owner that calls with one timestamp requested together. */
sealed class RowGroup permits OptimisticGroup {
    private static final BorrowedRow[] NO_ROWS = {};

    final RemoteOwner owner;
    final long acquireNumber;
    final long timestamp;
    final RowKeys keys;

    /** A bit for the index of each row that awaits its grant. A cleared bit is never set again. */
    long pendingRowMask;

    /** The rows that are granted and not yet returned. */
    long presentRowMask;

    /** The pending and present rows that have a {@link BorrowedRow}. */
    long trackedRowMask;

    /** The segment of the link that has the latest copy of the acquire, or -1 before it is sent. */
    long linkSequence = -1;

    private BorrowedRow[] rows = NO_ROWS;

    RowGroup(RemoteOwner owner, long acquireNumber, long timestamp, int expectedRowCount) {
        this.owner = owner;
        this.acquireNumber = acquireNumber;
        this.timestamp = timestamp;
        this.keys = new RowKeys(expectedRowCount);
    }

    long prefetchState() {
        return keys.prefetchState();
    }

    final boolean hasCapacity(int rowCount) {
        return keys.getKeyCount() + rowCount <= LoanMessage.MAX_ROW_COUNT;
    }

    final void addPendingRow(BorrowedRow row) {
        trackRow(keys.addInterval(row), row);
        pendingRowMask |= 1L << row.rowIndex;
    }

    final void trackRow(int rowIndex, BorrowedRow row) {
        if (rowIndex >= rows.length) {
            rows = Arrays.copyOf(rows, Math.max(keys.getKeyCount(), 4 * rows.length));
        }
        rows[rowIndex] = row;
        trackedRowMask |= 1L << rowIndex;
        row.rowIndex = rowIndex;
        row.setGroup(this);
    }

    /** Returns the row of the lowest bit of rowMask, which must be tracked. */
    final BorrowedRow getFirstRow(long rowMask) {
        return rows[Long.numberOfTrailingZeros(rowMask)];
    }

    /** Returns the loan of the row of the lowest bit of rowMask, which must be present. */
    long getLoanId(long rowMask) {
        return getFirstRow(rowMask).loanId;
    }

    /** Returns a request for the pending rows. */
    final Acquire createAcquire() {
        return new Acquire(acquireNumber, timestamp, pendingRowMask, keys);
    }
}
