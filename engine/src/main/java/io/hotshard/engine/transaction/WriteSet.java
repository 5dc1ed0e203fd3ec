package io.hotshard.engine.transaction;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.loan.BorrowedValue;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The running function's encoded writes, one per row. The {@link RowCache} holds its few others. Reusable. */
final class WriteSet {
    static final int DELETED = -1;
    /** Up to this many writes, a linear search beats a hash map. */
    private static final int MAX_UNINDEXED_WRITES = 16;

    static final class Write {
        long partitionHash;
        int tableId;
        long firstKey;
        long secondKey;
        int offset;
        /** The value's length, or DELETED. */
        int length;

        /** Null for a row of this shard. */
        @Nullable
        BorrowedValue borrowedRow;

        RowKey getKey() {
            return new RowKey(partitionHash, tableId, firstKey, secondKey);
        }
    }

    private final ByteWriter values = new ByteWriter(1024);
    /** The elements from writeCount on are spare. */
    private Write[] writes = {new Write()};

    private int writeCount;
    /** Bit tableId % 64 is set for each written table, which spares most accesses a search. */
    private long tableBits;

    private @Nullable Map<RowKey, Write> index;

    void clear() {
        values.clear();
        writeCount = 0;
        tableBits = 0;
        index = null;
    }

    /** Returns the buffer of all values. A new value is appended to it before {@link #addWrite}. */
    ByteWriter getValues() {
        return values;
    }

    int getWriteCount() {
        return writeCount;
    }

    Write getWrite(int writeIndex) {
        return writes[writeIndex];
    }

    @Nullable
    Write findWrite(long partitionHash, int tableId, long firstKey, long secondKey) {
        return (tableBits & (1L << tableId)) == 0 ? null : searchWrites(partitionHash, tableId, firstKey, secondKey);
    }

    private @Nullable Write searchWrites(long partitionHash, int tableId, long firstKey, long secondKey) {
        if (index != null) {
            return index.get(new RowKey(partitionHash, tableId, firstKey, secondKey));
        }
        for (int writeIndex = 0; writeIndex < writeCount; writeIndex++) {
            Write write = writes[writeIndex];
            if (write.tableId == tableId
                    && write.firstKey == firstKey
                    && write.secondKey == secondKey
                    && write.partitionHash == partitionHash) {
                return write;
            }
        }
        return null;
    }

    Write addWrite(long partitionHash, int tableId, long firstKey, long secondKey, int offset, int length) {
        if (values.getLength() > Limits.MAX_WRITE_SET_BYTES) {
            throw createLimitError("the write set exceeds " + Limits.MAX_WRITE_SET_BYTES + " bytes");
        }
        Write write = findWrite(partitionHash, tableId, firstKey, secondKey);
        if (write == null) {
            write = appendWrite(partitionHash, tableId, firstKey, secondKey);
        }
        write.offset = offset;
        write.length = length;

        return write;
    }

    /** Returns the writes to startKey's table and partition from startKey on, in key order. */
    List<Write> listWritesFrom(RowKey startKey) {
        if (writeCount == 0) {
            return List.of();
        }
        return Arrays.stream(writes, 0, writeCount)
                .filter(write -> startKey.isInTable(write.partitionHash, write.tableId)
                        && write.getKey().compareTo(startKey) >= 0)
                .sorted(Comparator.comparing(Write::getKey))
                .toList();
    }

    static HotshardException createLimitError(String message) {
        return new HotshardException(ErrorCode.TOO_LARGE, Outcome.NOT_APPLIED, message);
    }

    private Write appendWrite(long partitionHash, int tableId, long firstKey, long secondKey) {
        if (writeCount == Limits.MAX_WRITE_SET_ROWS) {
            throw createLimitError("the write set exceeds " + Limits.MAX_WRITE_SET_ROWS + " rows");
        }
        if (writeCount == writes.length) {
            growWrites();
        }
        Write write = writes[writeCount++];
        write.partitionHash = partitionHash;
        write.tableId = tableId;
        write.firstKey = firstKey;
        write.secondKey = secondKey;

        write.borrowedRow = null;
        tableBits |= 1L << tableId;
        if (writeCount > MAX_UNINDEXED_WRITES) {
            indexWrites();
        }
        return write;
    }

    private void growWrites() {
        Write[] grownWrites = new Write[2 * writes.length];
        Arrays.setAll(grownWrites, writeIndex -> writeIndex < writes.length ? writes[writeIndex] : new Write());
        writes = grownWrites;
    }

    private void indexWrites() {
        if (index == null) {
            index = new HashMap<>();
        }
        for (int writeIndex = index.size(); writeIndex < writeCount; writeIndex++) {
            index.put(writes[writeIndex].getKey(), writes[writeIndex]);
        }
    }
}
