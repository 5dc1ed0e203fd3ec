package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.rows.RowStore;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The leader's only way to change state. Each change is applied to memory at once, and added to the open batch and
 * to its undo log. A hot row that is rewritten at the same length is logged once per batch.
 */
public final class EffectWriter {
    private static final int RECENT_PUT_SLOTS = 256;

    /** The last put of a row in the open batch. */
    private static final class RecentPut {
        long batchNumber;
        long partitionHash;
        int tableId;
        long firstKey;
        long secondKey;
        int valueOffset;
        int length;
    }

    private final RowStore rows;
    private final ResultStore results;
    private final BatchFormat batch = new BatchFormat();
    /** Direct-mapped by key, so every effect on a row replaces or invalidates that row's entry. */
    private final RecentPut[] recentPuts = new RecentPut[RECENT_PUT_SLOTS];

    private UndoLog undoLog = new UndoLog();
    private long batchNumber = 1;

    EffectWriter(RowStore rows, ResultStore results) {
        this.rows = rows;
        this.results = results;
        Arrays.setAll(recentPuts, slot -> new RecentPut());
    }

    /** Returns the rows for reading. They include uncommitted changes. */
    public RowStore getRows() {
        return rows;
    }

    public void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        RecentPut recent = getRecentPut(partitionHash, tableId, firstKey, secondKey);
        if (recent.batchNumber == batchNumber
                && recent.partitionHash == partitionHash
                && recent.tableId == tableId
                && recent.firstKey == firstKey
                && recent.secondKey == secondKey
                && recent.length == length) {
            rows.put(partitionHash, tableId, firstKey, secondKey, value, offset, length, null);
            batch.overwriteValue(recent.valueOffset, value, offset, length);
            return;
        }
        int previousLength =
                rows.put(partitionHash, tableId, firstKey, secondKey, value, offset, length, undoLog.getValueOutput());
        undoLog.addRow(partitionHash, tableId, firstKey, secondKey, previousLength);
        recent.batchNumber = batchNumber;
        recent.partitionHash = partitionHash;
        recent.tableId = tableId;
        recent.firstKey = firstKey;
        recent.secondKey = secondKey;
        recent.length = length;
        recent.valueOffset = batch.writePut(partitionHash, tableId, firstKey, secondKey, value, offset, length);
    }

    public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        int previousLength = rows.delete(partitionHash, tableId, firstKey, secondKey, undoLog.getValueOutput());
        if (previousLength != RowStore.ABSENT) {
            undoLog.addRow(partitionHash, tableId, firstKey, secondKey, previousLength);
            getRecentPut(partitionHash, tableId, firstKey, secondKey).batchNumber = 0;
            batch.writeDelete(partitionHash, tableId, firstKey, secondKey);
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

    public void addResult(long partitionHash, long requestIdHigh, long requestIdLow, ByteWriter result) {
        results.add(partitionHash, requestIdHigh, requestIdLow, result.getArray(), 0, result.getLength());
        batch.writeResult(partitionHash, requestIdHigh, requestIdLow, result.getArray(), result.getLength());
    }

    boolean isEmpty() {
        return batch.isEmpty();
    }

    int getLength() {
        return batch.getLength();
    }

    /** Returns the open batch's effects and starts the next batch. */
    byte[] takeBatch() {
        batchNumber++;
        return batch.takeBatch();
    }

    /** Returns the undo log of the changes so far, and records later ones in emptyLog. */
    UndoLog exchangeUndoLog(UndoLog emptyLog) {
        UndoLog filledLog = undoLog;
        undoLog = emptyLog;
        return filledLog;
    }

    private RecentPut getRecentPut(long partitionHash, int tableId, long firstKey, long secondKey) {
        return recentPuts[RowKey.hashKey(partitionHash, tableId, firstKey, secondKey) & (RECENT_PUT_SLOTS - 1)];
    }
}
