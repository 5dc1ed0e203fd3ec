package io.hotshard.cluster.backup;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.util.function.Consumer;

/**
 * Merges one shard's scan of a table with the changes that follow it. It receives the changes first and keeps them in
 * memory, so that the much larger scan can stream through.
 */
final class TableMerge<R extends Record> implements EffectSink, AutoCloseable {
    private static final byte[] NO_VALUE = {};

    private final Table<R> table;
    private final Consumer<? super R> consumer;
    private final RowStore changedRows = new OffHeapRowStore();
    private final RowStore deletedKeys = new OffHeapRowStore();
    private final ByteWriter scratch = new ByteWriter();
    private final ByteReader valueReader = new ByteReader();
    private boolean isReceivingScan;

    TableMerge(Table<R> table, Consumer<? super R> consumer) {
        this.table = table;
        this.consumer = consumer;
    }

    /** Passes on the changed rows. The effects from now on are those of the scan. */
    void endChanges() {
        isReceivingScan = true;
        changedRows.scanAll(
                Long.MIN_VALUE,
                0,
                Long.MIN_VALUE,
                Long.MIN_VALUE,
                (partitionHash, _, firstKey, secondKey, value, length) -> {
                    emitRow(partitionHash, firstKey, secondKey, valueReader.wrap(value, 0, length));
                    return true;
                });
    }

    @Override
    public void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        scratch.clear();
        if (!isReceivingScan) {
            changedRows.put(partitionHash, tableId, firstKey, secondKey, value, offset, length, null);
        } else if (changedRows.get(partitionHash, tableId, firstKey, secondKey, scratch) == RowStore.ABSENT
                && deletedKeys.get(partitionHash, tableId, firstKey, secondKey, scratch) == RowStore.ABSENT) {
            emitRow(partitionHash, firstKey, secondKey, valueReader.wrap(value, offset, length));
        }
    }

    @Override
    public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        changedRows.delete(partitionHash, tableId, firstKey, secondKey, null);
        deletedKeys.put(partitionHash, tableId, firstKey, secondKey, NO_VALUE, 0, 0, null);
    }

    @Override
    public void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {}

    @Override
    public void close() {
        changedRows.close();
        deletedKeys.close();
    }

    private void emitRow(long partitionHash, long firstKey, long secondKey, ByteReader value) {
        long partitionId = table.getPartitionKind().getPartitionId(partitionHash);
        consumer.accept(table.getRowCodec().decodeRow(partitionId, firstKey, secondKey, value));
    }
}
