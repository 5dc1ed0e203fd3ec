package io.hotshard.engine.batch;

import io.hotshard.api.Catalog;
import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.key.RowKey;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.rows.RowStore;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's only way to change state. Each change is applied to memory at once, and added to the open batch and
 * to its undo log. A hot row that is rewritten at the same length overwrites its earlier effect in the batch.
 */
public final class EffectWriter implements EffectSink {
    private record RangeCopy(ShardRange range, EffectSink sink) {}

    private final RowStore rows;
    private final ResultStore results;
    private final LongConsumer resultListener;
    private final BatchFormat batch = new BatchFormat();
    private final HotPuts hotPuts = new HotPuts();
    private final Effect scratchPut = new Effect();
    private final OriginalKeyReader originalKeys;
    private UndoLog undoLog;
    private @Nullable RangeCopy rangeCopy;

    /** resultListener receives the timestamp of each added result's request ID. */
    EffectWriter(RowStore rows, ResultStore results, LongConsumer resultListener, Supplier<SchemaLineage> lineage) {
        this.resultListener = resultListener;
        this.rows = rows;
        this.results = results;
        this.undoLog = new UndoLog(rows);
        this.originalKeys = new OriginalKeyReader(rows, lineage);
    }

    public void updateCatalog(Catalog catalog) {
        originalKeys.updateCatalog(catalog);
    }

    /** Returns the rows for reading. They include uncommitted changes. */
    public RowStore getRows() {
        return rows;
    }

    /** Also passes every change in range to sink, until {@link #stopCopying}. */
    public void startCopying(ShardRange range, EffectSink sink) {
        rangeCopy = new RangeCopy(range, sink);
    }

    public void stopCopying() {
        rangeCopy = null;
    }

    @Override
    public void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        scratchPut.setKey(partitionHash, tableId, firstKey, secondKey).setValue(Effect.PUT, offset, length);
        deleteCollidingRow(scratchPut, value);
        putRow(scratchPut, value);
    }

    /** Applies a PUT whose value is in values, without {@link #deleteCollidingRow}. Passing one object is cheaper than saving its fields around each call. */
    public void putRow(Effect put, byte[] values) {
        if (rangeCopy != null && isInRange(rangeCopy.range(), put.partitionHash, put.tableId, values, put.offset)) {
            rangeCopy
                    .sink()
                    .putRow(
                            put.partitionHash,
                            put.tableId,
                            put.firstKey,
                            put.secondKey,
                            values,
                            put.offset,
                            put.length);
        }
        int previousLength = rows.put(
                put.partitionHash,
                put.tableId,
                put.firstKey,
                put.secondKey,
                values,
                put.offset,
                put.length,
                undoLog.getValueOutput());
        if (previousLength == RowStore.ABSENT) {
            undoLog.addInsertion();
            batch.writeEffect(put, values);
        } else {
            logReplacement(put, values, previousLength);
        }
    }

    /** A write set or a loan merges the deletion of a row with the insertion of one that has its digests. The feed needs both. */
    public void deleteCollidingRow(Effect put, byte[] values) {
        if (originalKeys.hasOriginals(put.tableId) && originalKeys.replacesOtherRow(put, values)) {
            deleteRow(put.partitionHash, put.tableId, put.firstKey, put.secondKey);
        }
    }

    private void logReplacement(Effect put, byte[] values, int previousLength) {
        HotPuts.Put hotPut = hotPuts.recordPut(put.partitionHash, put.tableId, put.firstKey, put.secondKey);
        if (hotPut != null && hotPut.length == put.length) {
            undoLog.discardValue(previousLength);
            batch.overwriteValue(hotPut.valueOffset, values, put.offset, put.length);
            return;
        }
        undoLog.addRow(previousLength);
        batch.writeEffect(put, values);
        if (hotPut != null) {
            hotPut.length = put.length;
            hotPut.valueOffset = batch.getLength() - put.length;
        }
    }

    @Override
    public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        byte[] originals = originalKeys.readOriginals(partitionHash, tableId, firstKey, secondKey);
        if (rangeCopy != null) {
            copyDeletion(rangeCopy, partitionHash, tableId, firstKey, secondKey, originals);
        }
        int previousLength = rows.delete(partitionHash, tableId, firstKey, secondKey, undoLog.getValueOutput());
        if (previousLength == RowStore.ABSENT) {
            return;
        }
        undoLog.addRow(previousLength);
        hotPuts.removeRow(partitionHash, tableId, firstKey, secondKey);
        batch.deleteRow(partitionHash, tableId, firstKey, secondKey, originals, 0, originals.length);
    }

    /** Grows the open batch once for byteCount further bytes, where repeated doubling would allocate up to four times as much. */
    public void ensureCapacity(int byteCount) {
        batch.ensureCapacity(byteCount);
    }

    /** Returns the bytes that the deletion of a row would log besides its effect's header. */
    public int measureOriginalKeys(KeyView key) {
        return originalKeys.readOriginals(key.partitionHash, key.tableId, key.firstKey, key.secondKey).length;
    }

    /** The destination logs the originals too, so they must count toward the size of a chunk. */
    private void copyDeletion(
            RangeCopy copy, long partitionHash, int tableId, long firstKey, long secondKey, byte[] originals) {
        ByteWriter value = new ByteWriter(0);
        boolean needsValue = tableId == SystemTables.SCHEDULED_CALLS;
        if (rows.get(partitionHash, tableId, firstKey, secondKey, needsValue ? value : null) != RowStore.ABSENT
                && isInRange(copy.range(), partitionHash, tableId, value.getArray(), 0)) {
            copy.sink().deleteRow(partitionHash, tableId, firstKey, secondKey, originals, 0, originals.length);
        }
    }

    /** Puts the row, or deletes it if value is null. */
    public void setRow(RowKey key, byte @Nullable [] value) {
        if (value == null) {
            deleteRow(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey());
        } else {
            putRow(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey(), value, 0, value.length);
        }
    }

    public void putSystemRow(int tableId, long firstKey, long secondKey, ByteWriter value) {
        putRow(SystemTables.PARTITION_HASH, tableId, firstKey, secondKey, value.getArray(), 0, value.getLength());
    }

    public void deleteSystemRow(int tableId, long firstKey, long secondKey) {
        deleteRow(SystemTables.PARTITION_HASH, tableId, firstKey, secondKey);
    }

    @Override
    public void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        resultListener.accept(RequestId.getTimestampMs(requestIdHigh));
        results.add(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
        batch.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
        if (rangeCopy != null && rangeCopy.range().containsHash(partitionHash)) {
            rangeCopy.sink().addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
        }
    }

    boolean isEmpty() {
        return batch.isEmpty();
    }

    int getLength() {
        return batch.getLength();
    }

    UndoLog getUndoLog() {
        return undoLog;
    }

    /** Requires {@link #isEmpty}. */
    void trimBuffers(int maxBatchBytes, int maxUndoBytes) {
        batch.trimBuffer(maxBatchBytes);
        undoLog.trimBuffer(maxUndoBytes);
        originalKeys.trimBuffer(maxUndoBytes);
    }

    /** Returns the open batch's effects and starts the next batch. */
    byte[] takeBatch() {
        hotPuts.clear();
        byte[] encodedBatch = batch.takeBatch();
        undoLog.setBatch(encodedBatch);
        return encodedBatch;
    }

    /** Returns the undo log of the batch just taken, or else ends the open one. Later changes go to emptyLog. */
    UndoLog exchangeUndoLog(UndoLog emptyLog) {
        if (!batch.isEmpty()) {
            takeBatch();
        }
        UndoLog filledLog = undoLog;
        undoLog = emptyLog;
        return filledLog;
    }

    /** Of the system rows, only scheduled calls belong to a partition. */
    private static boolean isInRange(ShardRange range, long partitionHash, int tableId, byte[] value, int offset) {
        return tableId == SystemTables.SCHEDULED_CALLS
                ? range.containsHash(SystemTables.readHomeHash(value, offset))
                : !SystemTables.isSystemTable(tableId) && range.containsHash(partitionHash);
    }
}
