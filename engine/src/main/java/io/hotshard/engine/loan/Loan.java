package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.RowKey;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The owner's record of the rows of one acquire that it granted together. Each keeps its index in that acquire, and is
 * returned by itself. The LOANS system table holds:
 *
 * <pre>
 * borrowerShardId:var borrowerTerm:var acquireNumber:var 0:1 rowMask:var keys
 * </pre>
 *
 * keys is in {@link RowKeysFormat}. System schema 1 has the number of keys in place of the 0, and then each {@link RowKey}.
 */
final class Loan {
    final long loanId;
    final int borrowerShardId;
    final long borrowerTerm;
    final long acquireNumber;

    /** By row index. */
    final RowKeys keys;

    /** A bit for the index of each row that is still lent. */
    long rowMask;

    /** The rows under whose partition {@link OwnedRows} has indexed this loan. */
    long indexedRowMask;

    Loan(long loanId, int borrowerShardId, long borrowerTerm, long acquireNumber, RowKeys keys) {
        this.loanId = loanId;
        this.borrowerShardId = borrowerShardId;
        this.borrowerTerm = borrowerTerm;
        this.acquireNumber = acquireNumber;
        this.keys = keys;
    }

    /** Returns the index of the lent row with this key, or -1. */
    int findRowIndex(long partitionHash, int tableId, long firstKey, long secondKey) {
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            int rowIndex = Long.numberOfTrailingZeros(mask);
            if (keys.hasKeyAt(rowIndex, partitionHash, tableId, firstKey, secondKey)) {
                return rowIndex;
            }
        }
        return -1;
    }

    LoanMessage.Grant createGrant(boolean isEarly, long growthBytes, long latestTimeMs, byte[] values) {
        return new LoanMessage.Grant(
                loanId, borrowerTerm, acquireNumber, isEarly, growthBytes, latestTimeMs, rowMask, values);
    }

    Stream<RowKey> streamLentKeys() {
        return LongStream.iterate(rowMask, mask -> mask != 0, mask -> mask & (mask - 1))
                .mapToObj(mask -> keys.getKey(Long.numberOfTrailingZeros(mask)));
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(borrowerShardId);
        writer.writeVarLong(borrowerTerm);
        writer.writeVarLong(acquireNumber);
        writer.writeByte(0);
        writer.writeVarLong(rowMask);
        keys.encode(writer, rowMask);
    }

    static Loan decode(long loanId, ByteReader reader) {
        int borrowerShardId = reader.readVarInt();
        long borrowerTerm = reader.readVarLong();
        long acquireNumber = reader.readVarLong();
        int keyCount = reader.readVarInt();
        long rowMask = keyCount == 0 ? reader.readVarLong() : LoanMessage.getMaskOfFirstRows(keyCount);
        RowKeys keys = keyCount == 0 ? RowKeys.decode(reader, rowMask) : decodeWholeKeys(reader, rowMask);
        Loan loan = new Loan(loanId, borrowerShardId, borrowerTerm, acquireNumber, keys);
        loan.rowMask = rowMask;
        return loan;
    }

    private static RowKeys decodeWholeKeys(ByteReader reader, long rowMask) {
        RowKeys keys = new RowKeys(1);
        while (keys.getKeyCount() < Long.bitCount(rowMask)) {
            RowKey key = RowKey.decode(reader);
            keys.addKey(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey());
        }
        return keys;
    }
}
