package io.hotshard.engine.transaction;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of decoded rows, so that a hot row is decoded once, and encoded once per batch.
 *
 * <p>It holds only immutable records, which functions can therefore share, and only rows that exist in the store. It
 * holds no lendable row. So between {@link #flush} calls, only transactions need to know of it.
 */
public final class RowCache {
    /** Bounds the memory of the cache, and what a flush adds to the open batch. */
    private static final int MAX_ROW_BYTES = 1024;

    private static final int MAX_DIRTY_ROWS = 128;
    private static final int SLOT_COUNT = 1024;

    private static final class Entry {
        long partitionHash;
        long firstKey;
        long secondKey;

        @Nullable
        Table<?> table;

        @Nullable
        Record row;

        boolean dirty;

        boolean hasKey(Table<?> otherTable, long otherPartitionHash, long otherFirstKey, long otherSecondKey) {
            return table == otherTable
                    && partitionHash == otherPartitionHash
                    && firstKey == otherFirstKey
                    && secondKey == otherSecondKey;
        }

        void setRow(Table<?> newTable, long newPartitionHash, long newFirstKey, long newSecondKey, Record newRow) {
            table = newTable;
            partitionHash = newPartitionHash;
            firstKey = newFirstKey;
            secondKey = newSecondKey;
            row = newRow;
        }

        void clear() {
            table = null;
            row = null;
            dirty = false;
        }
    }

    private final EffectWriter effects;
    private final Entry[] entries = new Entry[SLOT_COUNT];
    /** Spares the tables that have no entries a probe, which would miss the processor's cache. */
    private final boolean[] isCachedByTableId = new boolean[Table.MAX_ID + 1];

    private final List<Entry> dirtyEntries = new ArrayList<>();
    private final ByteWriter value = new ByteWriter();

    public RowCache(EffectWriter effects) {
        this.effects = effects;
        Arrays.setAll(entries, _ -> new Entry());
    }

    static <R extends Record> boolean canHoldRow(Table<R> table, R row) {
        return !table.isLendable() && table.getRowCodec().measureImmutableBytes(row) <= MAX_ROW_BYTES;
    }

    static <R extends Record> void encodeRow(Table<R> table, Record row, ByteWriter output) {
        table.getRowCodec().encodeValue(table.getRowType().cast(row), output);
    }

    @Nullable
    Record findRow(Table<?> table, long partitionHash, long firstKey, long secondKey) {
        if (!isCachedByTableId[table.getId()]) {
            return null;
        }
        Entry entry = getEntry(table, partitionHash, firstKey, secondKey);
        return entry.hasKey(table, partitionHash, firstKey, secondKey) ? entry.row : null;
    }

    /** Offers a row that was decoded from the store. It never writes, because a running function calls it. */
    <R extends Record> void offerRow(Table<R> table, long partitionHash, long firstKey, long secondKey, R row) {
        if (canHoldRow(table, row)) {
            Entry entry = getEntry(table, partitionHash, firstKey, secondKey);
            if (!entry.dirty) {
                entry.setRow(table, partitionHash, firstKey, secondKey, row);
                isCachedByTableId[table.getId()] = true;
            }
        }
    }

    /** Replaces a stored row, which was cached earlier in the same execution, with one that the cache can hold. */
    void replaceRow(Table<?> table, long partitionHash, long firstKey, long secondKey, Record row) {
        Entry entry = getEntry(table, partitionHash, firstKey, secondKey);
        if (entry.dirty && entry.hasKey(table, partitionHash, firstKey, secondKey)) {
            entry.row = row;
            return;
        }
        if (entry.dirty || dirtyEntries.size() == MAX_DIRTY_ROWS) {
            flush();
        }
        entry.setRow(table, partitionHash, firstKey, secondKey, row);
        entry.dirty = true;
        dirtyEntries.add(entry);
    }

    /** Must accompany every other write of the row. */
    void removeRow(Table<?> table, long partitionHash, long firstKey, long secondKey) {
        if (findRow(table, partitionHash, firstKey, secondKey) != null) {
            getEntry(table, partitionHash, firstKey, secondKey).clear();
        }
    }

    /** Writes the changed rows to the store and the open batch. */
    public void flush() {
        for (int index = 0; index < dirtyEntries.size(); index++) {
            Entry entry = dirtyEntries.get(index);
            if (entry.dirty) {
                Table<?> table = Objects.requireNonNull(entry.table);
                value.clear();
                encodeRow(table, Objects.requireNonNull(entry.row), value);
                effects.putRow(
                        entry.partitionHash,
                        table.getId(),
                        entry.firstKey,
                        entry.secondKey,
                        value.getArray(),
                        0,
                        value.getLength());
                entry.dirty = false;
            }
        }
        dirtyEntries.clear();
    }

    /** Flushes, and then drops all rows. */
    public void clear() {
        flush();
        for (Entry entry : entries) {
            entry.clear();
        }
    }

    /** Consecutive keys of one table get consecutive slots, so that they do not evict each other. */
    private Entry getEntry(Table<?> table, long partitionHash, long firstKey, long secondKey) {
        long tableOffset = table.getId() * 397L;
        return entries[(int) (partitionHash + tableOffset + firstKey + secondKey * 37) & (SLOT_COUNT - 1)];
    }
}
