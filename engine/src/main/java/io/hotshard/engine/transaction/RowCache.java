package io.hotshard.engine.transaction;

import io.hotshard.api.Limits;
import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.RowCodec;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.key.RowKey;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of decoded rows, so that a hot row is decoded once, and encoded once per batch.
 *
 * <p>It holds only rows that exist in the store, and no lendable row. So between {@link #flush} calls, only
 * transactions need to know of it. Functions share an immutable record. One that holds an array or a list is copied on
 * every get and put, so no function has a reference through which it could change the cache.
 *
 * <p>A put replaces the record in place, and {@link #rollBackChanges} restores it unless the transaction commits.
 */
public final class RowCache {
    private static final int SLOT_COUNT = 8192;
    private static final int SLOT_MASK = SLOT_COUNT - 1;
    private static final int RECENT_ENTRY_COUNT = 1024;
    private static final int RUN_BITS = 4;
    /** Odd, so that probes reach every slot, and longer than a run of keys, so that they leave it at once. */
    private static final int PROBE_STRIDE = (1 << RUN_BITS) + 1;

    /** A cache that reaches this count or MAX_CACHED_BYTES is emptied, and the rows that are still hot return. */
    private static final int MAX_ENTRIES = SLOT_COUNT / 2;

    private static final int MAX_CACHED_BYTES = 2 * 1024 * 1024;
    /** An entry and the header of its record. */
    private static final int ENTRY_OVERHEAD_BYTES = 96;
    /** Bounds what a flush adds to the open batch. */
    private static final int MAX_DIRTY_BYTES = 256 * 1024;

    /** Few, because a write set near its limits must take these rows over to count them. */
    static final int MAX_CHANGED_ENTRIES = 16;

    static final class Entry {
        final Table<?> table;
        final long tableId;
        final long partitionId;
        final long partitionHash;
        final long firstKey;
        final long secondKey;

        /** The value for the running function, or null if the write set or the store has it. */
        private @Nullable Record row;
        /** The value after the last successful function. */
        private @Nullable Record committedRow;
        /** An upper bound of the encoded length of each value that this entry has held. */
        private int maxBytes;

        /** Links the entries that the running function has changed. */
        private @Nullable Entry nextChangedEntry;

        private boolean changed;

        /** Whether dirtyEntries has this entry. */
        private boolean dirty;

        /** Whether the store lacks committedRow. A row that the write set has stored can return to a dirty entry. */
        private boolean isUnstored;

        private Entry(Table<?> table, long partitionId, long partitionHash, long firstKey, long secondKey) {
            this.table = table;
            this.tableId = table.getId();
            this.partitionId = partitionId;
            this.partitionHash = partitionHash;
            this.firstKey = firstKey;
            this.secondKey = secondKey;
        }

        /** Only a faulty function fails the second test. A branch that first fails during a sale discards compiled code. */
        @SuppressWarnings("ReferenceEquality")
        private boolean hasKey(Table<?> otherTable, long otherPartitionId, long otherFirstKey, long otherSecondKey) {
            long keyBits = (firstKey ^ otherFirstKey) | (secondKey ^ otherSecondKey);
            return ((tableId ^ otherTable.getId()) | (partitionId ^ otherPartitionId) | keyBits) == 0
                    && table == otherTable;
        }
    }

    private final EffectWriter effects;
    private final HotKeyDetector hotKeys = new HotKeyDetector();
    /** Open addressing. Only {@link #clear} removes entries. */
    private final @Nullable Entry[] slots = new Entry[SLOT_COUNT];
    /** Hash bits of each slot's key, or 0 if it is empty. So a lookup loads no other row's entry, which may be cold. */
    private final byte[] tags = new byte[SLOT_COUNT];

    /** Spares the tables that have no entries a lookup. */
    private final boolean[] isCachedByTableId = new boolean[Table.MAX_ID + 1];
    /** A direct-mapped cache of found entries. A hit takes a third of a probe's instructions. */
    private final @Nullable Entry[] recentEntries = new Entry[RECENT_ENTRY_COUNT];

    private final List<Entry> dirtyEntries = new ArrayList<>();
    private final ByteWriter value = new ByteWriter();
    private @Nullable Entry firstChangedEntry;
    private int changedEntryCount;
    private int entryCount;
    private int cachedBytes;
    private int dirtyBytes;

    public RowCache(EffectWriter effects) {
        this.effects = effects;
    }

    /** Returns the entry that holds the row's current value, or null. */
    @Nullable
    Entry findEntry(Table<?> table, long partitionId, long firstKey, long secondKey) {
        if (table.isLendable() || !isCachedByTableId[table.getId()]) {
            return null;
        }
        Entry entry = recentEntries[getRecentIndex(table, firstKey, secondKey)];
        if (entry == null || !entry.hasKey(table, partitionId, firstKey, secondKey)) {
            entry = probeSlots(table, partitionId, firstKey, secondKey);
        }
        return entry == null || entry.row == null ? null : entry;
    }

    /** Returns the value of an entry that {@link #findEntry} found in table. */
    @SuppressWarnings("unchecked")
    static <R extends Record> R readRow(Table<R> table, Entry entry) {
        return table.getRowCodec().copyRow((R) Objects.requireNonNull(entry.row));
    }

    /** Offers a row that was decoded from the store. It never writes, because a running function calls it. */
    <R extends Record> void offerRow(
            Table<R> table, long partitionId, long partitionHash, long firstKey, long secondKey, R row) {
        int tableId = table.getId();
        if (hotKeys.sampleRead(tableId)
                && !isFull()
                && hotKeys.recordRead(tableId, RowKey.hashKey(partitionHash, tableId, firstKey, secondKey))) {
            addRow(table, partitionId, partitionHash, firstKey, secondKey, row);
        }
    }

    private <R extends Record> void addRow(
            Table<R> table, long partitionId, long partitionHash, long firstKey, long secondKey, R row) {
        long maxBytes = table.getRowCodec().measureMaxBytes(row);
        if (maxBytes > Limits.MAX_ROW_BYTES) {
            return;
        }
        R copy = table.getRowCodec().copyRow(row);
        int hash = hashKey(table, partitionId, firstKey, secondKey);
        int slot = findSlot(hash, table, partitionId, firstKey, secondKey);
        Entry entry = slots[slot];
        if (entry == null) {
            byte tag = getTag(hash);
            entry = new Entry(table, partitionId, partitionHash, firstKey, secondKey);
            slots[slot] = entry;
            tags[slot] = tag;
            entryCount++;
        }
        isCachedByTableId[table.getId()] = true;
        raiseMaxBytes(entry, (int) maxBytes);
        entry.row = copy;
        entry.committedRow = copy;
        entry.isUnstored = false;
    }

    /** Changes entry for the running function. Returns false if row must go to the write set instead. */
    @SuppressWarnings("unchecked")
    <R extends Record> boolean tryReplaceRow(Entry entry, RowCodec<R> codec, R row) {
        if (changedEntryCount >= MAX_CHANGED_ENTRIES && !entry.changed) {
            return false;
        }
        if (!codec.hasSameMaxBytes(row, (R) Objects.requireNonNull(entry.row))) {
            return tryReplaceResizedRow(entry, codec, row);
        }
        changeRow(entry, codec.copyRow(row));
        return true;
    }

    private <R extends Record> boolean tryReplaceResizedRow(Entry entry, RowCodec<R> codec, R row) {
        // The row may hold a mutable list, which has no measure. Its copy would repeat every array that the elements
        // share.
        if (codec.measureMaxBytes(row) > Limits.MAX_ROW_BYTES && !RowEncoder.isWithinLimit(codec, row, value)) {
            return false;
        }
        R copy = codec.copyValue(row);
        long maxBytes = codec.measureMaxBytes(copy);
        if (maxBytes > Limits.MAX_ROW_BYTES) {
            return false;
        }
        raiseMaxBytes(entry, (int) maxBytes);
        changeRow(entry, copy);
        return true;
    }

    /** Returns the entries that hold a value which the running function has put. */
    List<Entry> listReplacedEntries() {
        List<Entry> entries = new ArrayList<>();
        for (Entry entry = firstChangedEntry; entry != null; entry = entry.nextChangedEntry) {
            if (entry.row != null) {
                entries.add(entry);
            }
        }
        return entries;
    }

    /** Appends the encoded value of an entry that {@link #listReplacedEntries} returned. */
    void writeValue(Entry entry, ByteWriter output) {
        int length = encodeRow(entry.table, Objects.requireNonNull(entry.row));
        output.writeBytes(value.getArray(), 0, length);
    }

    /** Must accompany each write of a cached row to the write set. */
    void invalidateRow(Entry entry) {
        changeRow(entry, null);
    }

    /** Returns by how much the running function's replacements lengthen the encoded rows. */
    long measureGrowthBytes() {
        long growthBytes = 0;
        for (Entry entry = firstChangedEntry; entry != null; entry = entry.nextChangedEntry) {
            if (entry.row != null) {
                growthBytes += encodeRow(entry.table, entry.row)
                        - encodeRow(entry.table, Objects.requireNonNull(entry.committedRow));
            }
        }
        return growthBytes;
    }

    void commitChanges() {
        for (Entry entry = firstChangedEntry; entry != null; entry = entry.nextChangedEntry) {
            entry.committedRow = entry.row;
            entry.changed = false;
            entry.isUnstored = true;
            if (!entry.dirty) {
                entry.dirty = true;
                dirtyBytes += entry.maxBytes;
                dirtyEntries.add(entry);
            }
        }
        clearChanges();
        if (dirtyBytes > MAX_DIRTY_BYTES) {
            flush();
        }
    }

    void rollBackChanges() {
        for (Entry entry = firstChangedEntry; entry != null; entry = entry.nextChangedEntry) {
            entry.row = entry.committedRow;
            entry.changed = false;
        }
        clearChanges();
    }

    private void clearChanges() {
        firstChangedEntry = null;
        changedEntryCount = 0;
    }

    /** Writes the committed changes to the store and the open batch. */
    public void flush() {
        prefetchDirtyRows();
        for (int index = 0; index < dirtyEntries.size(); index++) {
            Entry entry = dirtyEntries.get(index);
            entry.dirty = false;
            if (entry.isUnstored && entry.committedRow != null) {
                int length = encodeRow(entry.table, entry.committedRow);
                effects.putRow(
                        entry.partitionHash,
                        entry.table.getId(),
                        entry.firstKey,
                        entry.secondKey,
                        value.getArray(),
                        0,
                        length);
            }
        }
        dirtyEntries.clear();
        dirtyBytes = 0;
    }

    boolean isFull() {
        return entryCount == MAX_ENTRIES || cachedBytes >= MAX_CACHED_BYTES;
    }

    /** Drops all rows if they take more than maxBytes and none is dirty. No function may be running. */
    public void trimCache(int maxBytes) {
        if (cachedBytes + entryCount * ENTRY_OVERHEAD_BYTES > maxBytes && dirtyEntries.isEmpty()) {
            clear();
        }
    }

    /** Flushes, and then drops all rows. No function may be running. */
    public void clear() {
        flush();
        Arrays.fill(slots, null);
        Arrays.fill(tags, (byte) 0);
        Arrays.fill(isCachedByTableId, false);
        Arrays.fill(recentEntries, null);
        entryCount = 0;
        cachedBytes = 0;
    }

    private void prefetchDirtyRows() {
        RowStore rows = effects.getRows();
        for (int index = 0; index < dirtyEntries.size(); index++) {
            Entry entry = dirtyEntries.get(index);
            rows.queuePrefetch(entry.partitionHash, entry.table.getId(), entry.firstKey, entry.secondKey);
        }
        rows.runPrefetches();
    }

    /** It calls no method, because the function's stack could overflow there. */
    private void changeRow(Entry entry, @Nullable Record row) {
        if (!entry.changed) {
            entry.nextChangedEntry = firstChangedEntry;
            firstChangedEntry = entry;
            changedEntryCount++;
            entry.changed = true;
        }
        entry.row = row;
    }

    private void raiseMaxBytes(Entry entry, int maxBytes) {
        int addedBytes = maxBytes - entry.maxBytes;
        if (addedBytes > 0) {
            entry.maxBytes = maxBytes;
            cachedBytes += addedBytes;
            dirtyBytes += entry.dirty ? addedBytes : 0;
        }
    }

    private @Nullable Entry probeSlots(Table<?> table, long partitionId, long firstKey, long secondKey) {
        int slot = findSlot(hashKey(table, partitionId, firstKey, secondKey), table, partitionId, firstKey, secondKey);
        if (tags[slot] == 0) {
            return null;
        }
        recentEntries[getRecentIndex(table, firstKey, secondKey)] = slots[slot];
        return slots[slot];
    }

    /** Returns the slot of the row's entry, or the empty slot in which it belongs. */
    private int findSlot(int hash, Table<?> table, long partitionId, long firstKey, long secondKey) {
        for (int slot = hash & SLOT_MASK; ; slot = (slot + PROBE_STRIDE) & SLOT_MASK) {
            if (tags[slot] == 0
                    || (tags[slot] == getTag(hash)
                            && Objects.requireNonNull(slots[slot]).hasKey(table, partitionId, firstKey, secondKey))) {
                return slot;
            }
        }
    }

    /** It ignores the partition, so that a lookup in a cold partition loads no cold entry. */
    private static int getRecentIndex(Table<?> table, long firstKey, long secondKey) {
        return (table.getId() * 397 + (int) firstKey + (int) secondKey * 9) & (RECENT_ENTRY_COUNT - 1);
    }

    private static byte getTag(int hash) {
        return (byte) ((hash >>> (Integer.SIZE - Byte.SIZE)) | 1);
    }

    /** A run of consecutive keys gets consecutive slots, which share cache lines. */
    private static int hashKey(Table<?> table, long partitionId, long firstKey, long secondKey) {
        long sum = partitionId * 1_000_003 + table.getId() * 70_001L + (firstKey >> RUN_BITS) + secondKey * 613;
        return (int) ((sum * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) + (int) firstKey;
    }

    /** Encodes row in value, and returns its length. */
    private <R extends Record> int encodeRow(Table<R> table, Record row) {
        value.clear();
        table.getRowCodec().encodeValue(table.getRowType().cast(row), value);
        return value.getLength();
    }
}
