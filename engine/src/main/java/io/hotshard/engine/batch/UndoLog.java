package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.rows.RowStore;

/** The previous values of the rows that one batch changed. A key follows its value, so the log reads backwards. */
final class UndoLog {
    private static final int TRAILER_BYTES = 3 * Long.BYTES + 1 + Integer.BYTES;

    private final ByteWriter writer = new ByteWriter(256);

    /** Returns the buffer to which the store appends a previous value, before {@link #addRow}. */
    ByteWriter getValueOutput() {
        return writer;
    }

    void addRow(long partitionHash, int tableId, long firstKey, long secondKey, int previousLength) {
        writer.writeLong(partitionHash);
        writer.writeByte(tableId);
        writer.writeLong(firstKey);
        writer.writeLong(secondKey);
        writer.writeInt(previousLength);
    }

    void undoRows(RowStore rows) {
        ByteReader trailer = new ByteReader();
        for (int end = writer.getLength(); end > 0; ) {
            end -= TRAILER_BYTES;
            trailer.wrap(writer.getArray(), end, TRAILER_BYTES);
            long partitionHash = trailer.readLong();
            int tableId = trailer.readByte();
            long firstKey = trailer.readLong();
            long secondKey = trailer.readLong();
            int length = trailer.readInt();
            if (length == RowStore.ABSENT) {
                rows.delete(partitionHash, tableId, firstKey, secondKey, null);
            } else {
                end -= length;
                rows.put(partitionHash, tableId, firstKey, secondKey, writer.getArray(), end, length, null);
            }
        }
    }

    void clear() {
        writer.clear();
    }
}
