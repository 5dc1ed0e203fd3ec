package io.hotshard.engine.batch;

import io.hotshard.api.Catalog;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.OriginalKeys;
import io.hotshard.api.schema.Schema;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.storage.rows.RowStore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the {@link OriginalKeys} of stored rows, which the log needs so that the change feed can name a deleted row. */
final class OriginalKeyReader {
    private static final int TABLE_COUNT = 256;
    private static final byte[] NO_ORIGINALS = {};

    private final RowStore rows;
    private final Supplier<SchemaLineage> lineage;
    private final ByteWriter storedValue = new ByteWriter(0);
    // No deploy changes the key of a table. Both are false for one that no known version declares.
    private final boolean[] hasOriginalsByTableId = new boolean[TABLE_COUNT];
    private final boolean[] lacksOriginalsByTableId = new boolean[TABLE_COUNT];

    OriginalKeyReader(RowStore rows, Supplier<SchemaLineage> lineage) {
        this.rows = rows;
        this.lineage = lineage;
    }

    void updateCatalog(Catalog catalog) {
        catalog.getHistory().forEach(this::addSchema);
        addSchema(catalog.getSchema());
    }

    private void addSchema(Schema schema) {
        for (Schema.TableSchema table : schema.tables()) {
            hasOriginalsByTableId[table.id()] = table.hasOriginalKeys();
            lacksOriginalsByTableId[table.id()] = !hasOriginalsByTableId[table.id()];
        }
    }

    /** During a deploy, a borrower can return a row of a table that this shard knows only from the borrower's lineage. */
    boolean hasOriginals(int tableId) {
        return hasOriginalsByTableId[tableId]
                || (!lacksOriginalsByTableId[tableId]
                        && !SystemTables.isSystemTable(tableId)
                        && lineage.get().originalKeyTableIds().contains(tableId));
    }

    /** Returns the prefix of a stored row, or no bytes. */
    byte[] readOriginals(long partitionHash, int tableId, long firstKey, long secondKey) {
        ByteReader value = hasOriginals(tableId) ? readValue(partitionHash, tableId, firstKey, secondKey) : null;
        return value == null ? NO_ORIGINALS : value.readBytes(OriginalKeys.measurePrefix(value));
    }

    /** Returns whether the row that is stored under the integers of put has other originals. */
    boolean replacesOtherRow(Effect put, byte[] values) {
        ByteReader value = readValue(put.partitionHash, put.tableId, put.firstKey, put.secondKey);
        return value != null && OriginalKeys.haveDifferentKeys(value, new ByteReader(values, put.offset, put.length));
    }

    void trimBuffer(int maxBytes) {
        storedValue.clearAndTrim(maxBytes);
    }

    private @Nullable ByteReader readValue(long partitionHash, int tableId, long firstKey, long secondKey) {
        storedValue.clear();
        int length = rows.get(partitionHash, tableId, firstKey, secondKey, storedValue);
        return length == RowStore.ABSENT ? null : new ByteReader(storedValue.getArray(), 0, length);
    }
}
