package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.key.RowKey;
import java.util.BitSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** The lent rows that have an {@link OwnedRow}. */
    long trackedRowMask;

    /** By row index, the {@link ExcludedKeys} of each interval that has any. Only the grant needs them. */
    private byte @Nullable [][] excludedKeys;

    Loan(long loanId, int borrowerShardId, long borrowerTerm, long acquireNumber, RowKeys keys) {
        this.loanId = loanId;
        this.borrowerShardId = borrowerShardId;
        this.borrowerTerm = borrowerTerm;
        this.acquireNumber = acquireNumber;
        this.keys = keys;
    }

    /** Returns the mask of the lent rows in the table and partition of key. */
    long findRowsOfTable(KeyView key) {
        long tableRowMask = 0;
        for (int index = Long.SIZE - 1 - Long.numberOfLeadingZeros(rowMask); index >= 0; index--) {
            if (keys.isInTableAt(index, key)) {
                tableRowMask |= 1L << index;
            }
        }
        return tableRowMask & rowMask;
    }

    byte @Nullable [] getExcludedKeys(int rowIndex) {
        return excludedKeys == null ? null : excludedKeys[rowIndex];
    }

    void setExcludedKeys(int rowIndex, byte[] encodedKeys) {
        if (excludedKeys == null) {
            excludedKeys = new byte[keys.getKeyCount()][];
        }
        excludedKeys[rowIndex] = encodedKeys;
    }

    LoanMessage.Grant createGrant(boolean isEarly, long growthBytes, long latestTimeMs, byte[] values) {
        return new LoanMessage.Grant(
                loanId, borrowerTerm, acquireNumber, isEarly, growthBytes, latestTimeMs, rowMask, values);
    }

    Stream<KeyInterval> streamLentKeys() {
        return LongStream.iterate(rowMask, mask -> mask != 0, mask -> mask & (mask - 1))
                .mapToObj(mask -> keys.readKey(Long.numberOfTrailingZeros(mask), new KeyInterval()));
    }

    /** Returns the partition of each lent row of tableIds. */
    Stream<Long> streamLentHashes(BitSet tableIds) {
        return streamLentKeys().filter(key -> tableIds.get(key.tableId)).map(key -> key.partitionHash);
    }

    void encode(ByteWriter writer) {
        encodeRecord(borrowerShardId, borrowerTerm, acquireNumber, rowMask, keys, writer);
    }

    static void encodeRecord(
            int borrowerShardId, long borrowerTerm, long acquireNumber, long rowMask, RowKeys keys, ByteWriter writer) {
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
