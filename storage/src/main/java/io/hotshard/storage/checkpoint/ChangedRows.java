package io.hotshard.storage.checkpoint;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import org.agrona.collections.LongArrayList;

/**
 * The keys that a log has written since a checkpoint, each with the part of the log that wrote it last. Parts are numbered
 * from 0. An incremental checkpoint after a part needs only the rows that no later part writes.
 */
public final class ChangedRows implements AutoCloseable {
    /** At least what a row takes in a {@link RowBlock} besides its value. */
    private static final int ROW_OVERHEAD_BYTES = 36;

    /** The value of each key is its part number and its size. */
    private final RowStore keys = new OffHeapRowStore();

    private final LongArrayList rowBytesByPart = new LongArrayList();
    private final ByteWriter value = new ByteWriter();
    private int selectedPartCount;

    /** Makes the following writes belong to a new part. */
    public void startPart() {
        rowBytesByPart.addLong(0);
    }

    /** Records a put, or a deletion with valueLength 0, in the latest part. */
    public void addWrite(long partitionHash, int tableId, long firstKey, long secondKey, int valueLength) {
        removeKey(partitionHash, tableId, firstKey, secondKey);
        int partNumber = rowBytesByPart.size() - 1;
        addRowBytes(partNumber, ROW_OVERHEAD_BYTES + valueLength);
        value.clear();
        value.writeVarLong(partNumber);
        value.writeVarLong(ROW_OVERHEAD_BYTES + valueLength);
        keys.put(partitionHash, tableId, firstKey, secondKey, value.getArray(), 0, value.getLength(), null);
    }

    /** Records a write that comes after all parts. */
    public void removeKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        value.clear();
        if (keys.delete(partitionHash, tableId, firstKey, secondKey, value) != RowStore.ABSENT) {
            ByteReader input = new ByteReader(value.getArray(), 0, value.getLength());
            addRowBytes(input.readVarInt(), -input.readVarLong());
        }
    }

    public long getMemoryBytes() {
        return keys.getUsedBytes();
    }

    /** Returns how many of the first parts have at most maxBytes of rows. */
    public int countPartsWithin(long maxBytes) {
        int partCount = 0;
        long remainingBytes = maxBytes;
        while (partCount < rowBytesByPart.size() && rowBytesByPart.getLong(partCount) <= remainingBytes) {
            remainingBytes -= rowBytesByPart.getLong(partCount++);
        }
        return partCount;
    }

    /** Selects the keys whose last write is in one of the first partCount parts. */
    public void selectParts(int partCount) {
        selectedPartCount = partCount;
    }

    /** Returns the size of the rows of the selected parts. */
    public long getSelectedBytes() {
        return rowBytesByPart.longStream().limit(selectedPartCount).sum();
    }

    /** Visits the keys in order, from the given one inclusive. Their values are for {@link #isSelected}. */
    void scanKeys(long partitionHash, int tableId, long firstKey, long secondKey, RowStore.RowVisitor visitor) {
        keys.scanAll(partitionHash, tableId, firstKey, secondKey, visitor);
    }

    boolean isSelected(byte[] keyValue, int length) {
        return new ByteReader(keyValue, 0, length).readVarInt() < selectedPartCount;
    }

    private void addRowBytes(int partNumber, long deltaBytes) {
        rowBytesByPart.setLong(partNumber, rowBytesByPart.getLong(partNumber) + deltaBytes);
    }

    @Override
    public void close() {
        keys.close();
    }
}
