package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.RowKey;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The previous values of the rows that one batch changed: {@code value length:4 rowIndex:4} for each row effect that is
 * not an insertion, in the batch's order. rowIndex counts the row effects, and the batch itself supplies their keys.
 *
 * <p>A value longer than {@link RowStore#MAX_COPIED_VALUE_BYTES} stays in the store until the batch is committed or undone,
 * and the log has its handle instead. So the heap holds at most 116 bytes for each effect, whatever it replaces.
 */
final class UndoLog {
    private static final int MAX_SPARE_BYTES = 256 * 1024;

    private final RowStore rows;
    private final ByteWriter writer = new ByteWriter(256);
    private byte @Nullable [] batch;
    private int rowCount;
    private long retainedBytes;

    UndoLog(RowStore rows) {
        this.rows = rows;
    }

    /** Returns the buffer to which the store appends a previous value, before {@link #addRow}. */
    ByteWriter getValueOutput() {
        return writer;
    }

    /** Returns the bytes of the log itself, without the retained values. */
    int getLength() {
        return writer.getLength();
    }

    /** Returns the bytes of the values that the store retains for this log. */
    long getRetainedBytes() {
        return retainedBytes;
    }

    /** Returns the size of the arrays that a closed batch holds for its undo. */
    long getHeapBytes() {
        return (long) writer.getArray().length + (batch == null ? 0 : batch.length);
    }

    void addRow(int previousLength) {
        writer.writeLong((long) rowCount++ << Integer.SIZE | previousLength);
        retainedBytes += isRetained(previousLength) ? previousLength : 0;
    }

    void addInsertion() {
        rowCount++;
    }

    /** Replaces {@link #addRow} for a put that adds no effect to the batch. */
    void discardValue(int previousLength) {
        int offset = writer.getLength() - getSavedBytes(previousLength);
        if (isRetained(previousLength)) {
            rows.releaseValue(readLong(offset), previousLength);
        }
        writer.truncate(offset);
    }

    void setBatch(byte[] encodedBatch) {
        batch = encodedBatch;
    }

    /** Reverts the batch, and empties this log. */
    void undoRows() {
        int end = writer.getLength();
        List<RowKey> keys = batch == null ? List.of() : listRowKeys(batch);
        for (int rowIndex = keys.size() - 1; rowIndex >= 0; rowIndex--) {
            RowKey key = keys.get(rowIndex);
            if (end == 0 || readInt(end - Integer.BYTES) != rowIndex) {
                rows.delete(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey(), null);
            } else {
                int length = readInt(end - Long.BYTES);
                end -= Long.BYTES + getSavedBytes(length);
                restoreRow(key, end, length);
            }
        }
        clear();
    }

    /** Frees the retained values of a batch that has committed, and empties this log. */
    void releaseValues() {
        for (int end = writer.getLength(); retainedBytes > 0; ) {
            int length = readInt(end - Long.BYTES);
            end -= Long.BYTES + getSavedBytes(length);
            if (isRetained(length)) {
                rows.releaseValue(readLong(end), length);
                retainedBytes -= length;
            }
        }
        clear();
    }

    private void restoreRow(RowKey key, int offset, int length) {
        long hash = key.partitionHash();
        if (isRetained(length)) {
            rows.restoreValue(hash, key.tableId(), key.firstKey(), key.secondKey(), readLong(offset), length);
        } else {
            rows.put(hash, key.tableId(), key.firstKey(), key.secondKey(), writer.getArray(), offset, length, null);
        }
    }

    private static boolean isRetained(int valueLength) {
        return valueLength > RowStore.MAX_COPIED_VALUE_BYTES;
    }

    private static int getSavedBytes(int valueLength) {
        return isRetained(valueLength) ? Long.BYTES : valueLength;
    }

    private int readInt(int offset) {
        return new ByteReader(writer.getArray(), offset, Integer.BYTES).readInt();
    }

    private long readLong(int offset) {
        return new ByteReader(writer.getArray(), offset, Long.BYTES).readLong();
    }

    private static List<RowKey> listRowKeys(byte[] batch) {
        List<RowKey> keys = new ArrayList<>();
        Effect effect = new Effect();
        for (BatchReader reader = new BatchReader(batch); reader.readEffect(effect); ) {
            if (effect.type != Effect.RESULT) {
                keys.add(new RowKey(effect.partitionHash, effect.tableId, effect.firstKey, effect.secondKey));
            }
        }
        return keys;
    }

    /** Requires that the log has no rows. */
    void trimBuffer(int maxBytes) {
        writer.clearAndTrim(maxBytes);
    }

    private void clear() {
        batch = null;
        rowCount = 0;
        retainedBytes = 0;
        writer.clearAndTrim(MAX_SPARE_BYTES);
    }
}
