package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The previous values of the rows that one batch changed: {@code value length:4} for each row effect, in the batch's
 * order. The batch itself supplies the keys.
 */
final class UndoLog {
    private final ByteWriter writer = new ByteWriter(256);
    private byte @Nullable [] batch;

    /** Returns the buffer to which the store appends a previous value, before {@link #addRow}. */
    ByteWriter getValueOutput() {
        return writer;
    }

    void addRow(int previousLength) {
        writer.writeInt(previousLength);
    }

    void setBatch(byte[] encodedBatch) {
        batch = encodedBatch;
    }

    void undoRows(RowStore rows) {
        if (batch == null) {
            return;
        }
        int end = writer.getLength();
        for (RowKey key : listRowKeys(batch).reversed()) {
            end -= Integer.BYTES;
            int length = new ByteReader(writer.getArray(), end, Integer.BYTES).readInt();
            if (length == RowStore.ABSENT) {
                rows.delete(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey(), null);
            } else {
                end -= length;
                rows.put(
                        key.partitionHash(),
                        key.tableId(),
                        key.firstKey(),
                        key.secondKey(),
                        writer.getArray(),
                        end,
                        length,
                        null);
            }
        }
    }

    private static List<RowKey> listRowKeys(byte[] batch) {
        List<RowKey> keys = new ArrayList<>();
        Effect effect = new Effect();
        for (BatchReader reader = new BatchReader(batch); reader.readEffect(effect); ) {
            if (effect.type != BatchFormat.RESULT) {
                keys.add(new RowKey(effect.partitionHash, effect.tableId, effect.firstKey, effect.secondKey));
            }
        }
        return keys;
    }

    void clear() {
        batch = null;
        writer.clear();
    }
}
