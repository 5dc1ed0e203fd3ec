package io.hotshard.engine.execution;

import io.hotshard.api.Table;
import io.hotshard.engine.batch.RowKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows that a crowd keeps reading as decoded records, which saves each read its lookup and its decoding.
 *
 * <p>It holds only rows of tables that are not lendable, because only functions change those while their partition is
 * served. Records are copied on the way in and out, so a function that modifies an array cannot alter the cache.
 */
final class HotRowCache {
    private static final int SLOT_COUNT = 512;
    /** A row enters after this many reads with no other row in its slot, so that cold rows cost no copy. */
    private static final int MIN_READ_COUNT = 3;

    /** The row that was last read in one slot. */
    static final class Entry {
        private long partitionHash;
        private int tableId;
        private long firstKey;
        private long secondKey;
        private int readCount;
        /** The declaration that row was decoded by. Calls of two application versions can alternate. */
        private @Nullable Table<?> table;

        private @Nullable RecordCopier copier;
        private @Nullable Record row;

        /** Returns a copy of the cached row, or null. */
        @Nullable
        Record copyRow(Table<?> expectedTable) {
            return row == null || copier == null || table != expectedTable ? null : copier.copyRecord(row);
        }

        /** Offers the row that the store has just returned. */
        void offerRow(Table<?> rowTable, Record storedRow) {
            if (++readCount >= MIN_READ_COUNT) {
                if (table != rowTable) {
                    table = rowTable;
                    copier = RecordCopier.getCopier(rowTable.getRowType());
                }
                row = copier != null && copier.isSupported() ? copier.copyRecord(storedRow) : null;
            }
        }

        private boolean hasKey(long otherHash, int otherTableId, long otherFirstKey, long otherSecondKey) {
            return partitionHash == otherHash
                    && tableId == otherTableId
                    && firstKey == otherFirstKey
                    && secondKey == otherSecondKey;
        }
    }

    private final Entry[] entries = new Entry[SLOT_COUNT];

    HotRowCache() {
        clear();
    }

    void clear() {
        Arrays.setAll(entries, _ -> new Entry());
    }

    /** Returns the entry of a row that is being read, which displaces any other row in its slot. */
    Entry claimEntry(long partitionHash, int tableId, long firstKey, long secondKey) {
        Entry entry = getSlot(partitionHash, tableId, firstKey, secondKey);
        if (!entry.hasKey(partitionHash, tableId, firstKey, secondKey)) {
            entry.partitionHash = partitionHash;
            entry.tableId = tableId;
            entry.firstKey = firstKey;
            entry.secondKey = secondKey;
            entry.readCount = 0;
            entry.row = null;
        }
        return entry;
    }

    /** Keeps a copy of newRow with write, if the row that it replaces is cached. */
    void prepareWrite(WriteSet.Write write, Table<?> table, Record newRow) {
        Entry entry = findEntry(write);
        if (entry != null && entry.row != null && entry.copier != null && entry.table == table) {
            write.cachedRow = entry.copier.copyRecord(newRow);
        }
    }

    /** Must follow every write that a function makes to the store. */
    void applyWrite(WriteSet.Write write) {
        Entry entry = findEntry(write);
        if (entry != null && entry.row != null) {
            entry.row = write.cachedRow;
        }
    }

    private @Nullable Entry findEntry(WriteSet.Write write) {
        Entry entry = getSlot(write.partitionHash, write.tableId, write.firstKey, write.secondKey);
        return entry.hasKey(write.partitionHash, write.tableId, write.firstKey, write.secondKey) ? entry : null;
    }

    private Entry getSlot(long partitionHash, int tableId, long firstKey, long secondKey) {
        return entries[RowKey.hashKey(partitionHash, tableId, firstKey, secondKey) & (SLOT_COUNT - 1)];
    }
}
