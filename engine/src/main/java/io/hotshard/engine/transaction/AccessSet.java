package io.hotshard.engine.transaction;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Limits;
import io.hotshard.api.Outcome;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.RowKey;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The running function's encoded writes and its {@link LendableAccesses}, one element per row. The {@link RowCache} holds
 * its few other writes. Reusable.
 */
final class AccessSet {
    /** Up to this many accesses, a linear search beats a hash map. */
    private static final int MAX_UNINDEXED_ACCESSES = 16;

    // A call at the limits must not leave its buffers to each leader for good.
    private static final int MAX_SPARE_ACCESSES = 4096;
    private static final int MAX_SPARE_VALUE_BYTES = 1024 * 1024;

    private static final int ACCESS_BYTES = 96;

    /** A step for each comparison would give a large sort the lower CPU limit of a runaway loop. */
    private static final int COMPARISONS_PER_STEP = 64;

    private record IndexKey(@Nullable Table<?> table, long partitionId, long firstKey, long secondKey) {
        /** The default hash of a record collides for small keys. */
        @Override
        public int hashCode() {
            return RowKey.hashKey(partitionId * Integer.MAX_VALUE, Objects.hashCode(table), firstKey, secondKey);
        }
    }

    private final ByteWriter values = new ByteWriter(1024);
    private int comparisonCount;
    /** The elements from accessCount on are spare. */
    private RowAccess[] accesses = growArray(new RowAccess[0], MAX_UNINDEXED_ACCESSES);

    private int accessCount;
    private int writeCount;
    private boolean hasDeletion;
    /** The length of each written row's latest value. The rest of values has been replaced. */
    private int writtenBytes;
    /** Bit tableId % 64 is set for each accessed table, which spares most first accesses a search. */
    private long tableBits;

    private @Nullable Map<IndexKey, RowAccess> accessesByKey;

    void clear() {
        clearAndTrim(MAX_SPARE_VALUE_BYTES, MAX_SPARE_ACCESSES);
    }

    /** Empties the set, and keeps about maxBytes for values and elements. No function may be running. */
    void trimBuffers(int maxBytes) {
        clearAndTrim(maxBytes / 2, Math.max(MAX_UNINDEXED_ACCESSES, maxBytes / 2 / ACCESS_BYTES));
    }

    private void clearAndTrim(int maxValueBytes, int maxAccessCount) {
        values.clearAndTrim(maxValueBytes);
        if (accesses.length > maxAccessCount) {
            accesses = Arrays.copyOf(accesses, maxAccessCount);
        }
        accessCount = 0;
        writeCount = 0;
        hasDeletion = false;
        writtenBytes = 0;
        tableBits = 0;
        accessesByKey = null;
    }

    /** Returns the buffer of all values. A new value is appended to it before {@link #setEffect}. */
    ByteWriter getValues() {
        return values;
    }

    int getAccessCount() {
        return accessCount;
    }

    /** Returns whether the function has deleted a row, even if it has put it again. */
    boolean hasDeletion() {
        return hasDeletion;
    }

    RowAccess getAccess(int index) {
        return accesses[index];
    }

    @Nullable
    @SuppressWarnings("ReferenceEquality")
    RowAccess findAccess(@Nullable Table<?> table, int tableId, long partitionId, long firstKey, long secondKey) {
        if ((tableBits & (1L << tableId)) == 0) {
            return null;
        } else if (accessCount > MAX_UNINDEXED_ACCESSES) {
            return findIndexedAccess(table, partitionId, firstKey, secondKey);
        }
        for (RowAccess access = accesses[accessCount - 1]; access != null; access = access.previous) {
            if (access.table == table
                    && ((access.partitionId ^ partitionId)
                                    | (access.firstKey ^ firstKey)
                                    | (access.secondKey ^ secondKey))
                            == 0) {
                return access;
            }
        }
        return null;
    }

    /** Returns an access without an effect. Unless it is added, the next call reuses it. */
    RowAccess prepareAccess(
            @Nullable Table<?> table,
            int tableId,
            long partitionId,
            long partitionHash,
            long firstKey,
            long secondKey) {
        if (accessCount == accesses.length) {
            accesses = growArray(accesses, 2 * accessCount);
        }
        RowAccess access = accesses[accessCount];
        access.type = RowAccess.NONE;
        access.table = table;
        access.partitionId = partitionId;
        access.setKey(partitionHash, tableId, firstKey, secondKey);
        access.isTracked = false;
        access.isMissing = false;
        access.borrowedRow = null;
        return access;
    }

    /** It calls no method, because the function's stack could overflow there. */
    void addPreparedAccess(RowAccess access) {
        tableBits |= 1L << access.tableId;
        accessCount++;
    }

    /** Sets the effect of an element, or of the prepared access, which it adds. The value is the end of {@link #getValues} from offset on. */
    void setEffect(RowAccess access, int type, int offset) {
        int endOffset = values.getLength();
        int newWrittenBytes = writtenBytes - (access.isWritten() ? access.length : 0) + (endOffset - offset);
        if (newWrittenBytes > Limits.MAX_WRITE_SET_BYTES) {
            throw createLimitError("the write set exceeds " + Limits.MAX_WRITE_SET_BYTES + " bytes");
        }
        if (!access.isWritten()) {
            if (writeCount == Limits.MAX_WRITE_SET_ROWS) {
                throw createLimitError("the write set exceeds " + Limits.MAX_WRITE_SET_ROWS + " rows");
            }
            if (!access.isTracked) {
                addPreparedAccess(access);
            }
            writeCount++;
        }
        hasDeletion |= type == RowAccess.DELETE;
        access.type = type;
        access.offset = offset;
        access.length = endOffset - offset;
        writtenBytes = newWrittenBytes;
        if (endOffset - writtenBytes > Limits.MAX_WRITE_SET_BYTES) {
            compactValues();
        }
    }

    /** Returns whether one more write of valueBytes would leave no space for rowCount rows of the largest size. */
    boolean isNearLimit(int valueBytes, int rowCount) {
        return writtenBytes + valueBytes > Limits.MAX_WRITE_SET_BYTES - rowCount * Limits.MAX_ROW_BYTES
                || writeCount >= Limits.MAX_WRITE_SET_ROWS - rowCount;
    }

    private void compactValues() {
        List<RowAccess> writes = Arrays.stream(accesses, 0, accessCount)
                .filter(RowAccess::isWritten)
                .sorted(Comparator.comparingInt(write -> write.offset))
                .toList();
        int endOffset = 0;
        for (RowAccess write : writes) {
            System.arraycopy(values.getArray(), write.offset, values.getArray(), endOffset, write.length);
            write.offset = endOffset;
            endOffset += write.length;
        }
        values.truncate(endOffset);
    }

    /** Returns the writes to startKey's table and partition from startKey on, in key order. */
    List<RowAccess> listWritesFrom(RowKey startKey, FunctionMonitor monitor) {
        if (writeCount == 0) {
            return List.of();
        }
        return Arrays.stream(accesses, 0, accessCount)
                .filter(access -> {
                    countComparison(monitor);
                    return access.isWritten()
                            && startKey.isInTable(access.partitionHash, access.tableId)
                            && access.getKey().compareTo(startKey) >= 0;
                })
                .sorted((first, second) -> {
                    countComparison(monitor);
                    return first.getKey().compareTo(second.getKey());
                })
                .toList();
    }

    private void countComparison(FunctionMonitor monitor) {
        if (++comparisonCount % COMPARISONS_PER_STEP == 0) {
            monitor.recordStep();
        }
    }

    static HotshardException createLimitError(String message) {
        return new HotshardException(ErrorCode.TOO_LARGE, Outcome.NOT_APPLIED, message);
    }

    private @Nullable RowAccess findIndexedAccess(
            @Nullable Table<?> table, long partitionId, long firstKey, long secondKey) {
        if (accessesByKey == null) {
            accessesByKey = new HashMap<>();
        }
        for (int index = accessesByKey.size(); index < accessCount; index++) {
            RowAccess access = accesses[index];
            accessesByKey.put(
                    new IndexKey(access.table, access.partitionId, access.firstKey, access.secondKey), access);
        }
        return accessesByKey.get(new IndexKey(table, partitionId, firstKey, secondKey));
    }

    private static RowAccess[] growArray(RowAccess[] accesses, int length) {
        RowAccess[] grownAccesses = Arrays.copyOf(accesses, length);
        for (int index = accesses.length; index < length; index++) {
            grownAccesses[index] = new RowAccess(index == 0 ? null : grownAccesses[index - 1]);
        }
        return grownAccesses;
    }
}
