package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import java.util.Arrays;

/**
 * The owner's record of the rows of one acquire that it granted together. Each keeps its index in that acquire, and is
 * returned by itself. The LOANS system table holds:
 *
 * <pre>
 * borrowerShardId:var borrowerTerm:var acquireNumber:var keyCount:var key* [rowMask:var]
 * </pre>
 *
 * Without rowMask, as in system schema 1, the indexes are consecutive from 0.
 */
final class Loan {
    final long loanId;
    final int borrowerShardId;
    final long borrowerTerm;
    final long acquireNumber;
    long nextRecallNs;

    private OwnedRow[] rows = new OwnedRow[4];
    private long rowMask;

    Loan(long loanId, int borrowerShardId, long borrowerTerm, long acquireNumber) {
        this.loanId = loanId;
        this.borrowerShardId = borrowerShardId;
        this.borrowerTerm = borrowerTerm;
        this.acquireNumber = acquireNumber;
    }

    /** Returns a bit for the index of each row that is still lent. */
    long getRowMask() {
        return rowMask;
    }

    /** Returns the row of the lowest bit of mask. */
    OwnedRow getFirstRow(long mask) {
        return rows[Long.numberOfTrailingZeros(mask)];
    }

    void addRow(int rowIndex, OwnedRow row) {
        if (rowIndex >= rows.length) {
            rows = Arrays.copyOf(rows, LoanMessage.MAX_ROW_COUNT);
        }
        rows[rowIndex] = row;
        rowMask |= 1L << rowIndex;
        row.loan = this;
        row.rowIndex = rowIndex;
        row.reportedTimestamp = CallTimestamps.NONE;
        row.setPresent(false);
    }

    void removeRows(long mask) {
        rowMask &= ~mask;
    }

    /** Overwrites scratchKeys. */
    void encode(ByteWriter writer, RowKeys scratchKeys) {
        scratchKeys.clear();
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            scratchKeys.addKeyOfRow(getFirstRow(mask));
        }
        writer.writeVarLong(borrowerShardId);
        writer.writeVarLong(borrowerTerm);
        writer.writeVarLong(acquireNumber);
        writer.writeVarLong(scratchKeys.getKeyCount());
        scratchKeys.encode(writer);
        writer.writeVarLong(rowMask);
    }

    /** Marks the loan's rows as lent in ownedRows. */
    static Loan decode(long loanId, ByteReader reader, OwnedRows ownedRows) {
        Loan loan = new Loan(loanId, reader.readVarInt(), reader.readVarLong(), reader.readVarLong());
        RowKeys keys = RowKeys.decode(reader, reader.readLength());
        long mask = reader.hasRemaining() ? reader.readVarLong() : LoanMessage.ALL_ROWS;
        for (int index = 0; index < keys.getKeyCount(); index++, mask &= mask - 1) {
            loan.addRow(Long.numberOfTrailingZeros(mask), ownedRows.getOrAddRow(keys, index));
        }
        return loan;
    }
}
