package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.rows.RowStore;

/**
 * Encodes the effects of one batch, and applies them on a follower.
 *
 * <pre>
 * batch  = version:1 effect*
 * effect = PARTITION:1 partitionHash:8                             applies to the effects that follow
 *        | PUT:1 tableId:1 firstKey:var secondKey:var length:var value
 *        | DELETE:1 tableId:1 firstKey:var secondKey:var
 *        | RESULT:1 requestId:16 length:var result
 * </pre>
 *
 * A system table is always in {@link SystemTables#PARTITION_HASH}. Row effects are whole rows, so replaying them over
 * a fuzzy checkpoint is idempotent.
 */
public final class BatchFormat {
    private static final int VERSION = 1;
    private static final int PARTITION = 0;
    private static final int PUT = 1;
    private static final int DELETE = 2;
    private static final int RESULT = 3;

    private final ByteWriter writer = new ByteWriter(1024);
    private long currentPartitionHash;

    BatchFormat() {
        writer.writeByte(VERSION);
    }

    boolean isEmpty() {
        return writer.getLength() == 1;
    }

    int getLength() {
        return writer.getLength();
    }

    /** Appends a put and returns the offset of its value, for {@link #overwriteValue}. */
    int writePut(long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        writeRowKey(PUT, partitionHash, tableId, firstKey, secondKey);
        writer.writeSizedBytes(value, offset, length);
        return writer.getLength() - length;
    }

    void overwriteValue(int valueOffset, byte[] value, int offset, int length) {
        System.arraycopy(value, offset, writer.getArray(), valueOffset, length);
    }

    void writeDelete(long partitionHash, int tableId, long firstKey, long secondKey) {
        writeRowKey(DELETE, partitionHash, tableId, firstKey, secondKey);
    }

    void writeResult(long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int length) {
        selectPartition(partitionHash);
        writer.writeByte(RESULT);
        writer.writeLong(requestIdHigh);
        writer.writeLong(requestIdLow);
        writer.writeSizedBytes(result, 0, length);
    }

    /** Returns the batch and starts an empty one. */
    byte[] takeBatch() {
        byte[] batch = writer.toByteArray();
        writer.truncate(1);
        currentPartitionHash = 0;
        return batch;
    }

    private void writeRowKey(int effectType, long partitionHash, int tableId, long firstKey, long secondKey) {
        if (tableId < SystemTables.METADATA) {
            selectPartition(partitionHash);
        }
        writer.writeByte(effectType);
        writer.writeByte(tableId);
        writer.writeSignedVarLong(firstKey);
        writer.writeSignedVarLong(secondKey);
    }

    private void selectPartition(long partitionHash) {
        if (partitionHash != currentPartitionHash) {
            currentPartitionHash = partitionHash;
            writer.writeByte(PARTITION);
            writer.writeLong(partitionHash);
        }
    }

    public static void applyBatch(byte[] batch, RowStore rows, ResultStore results) {
        ByteReader reader = new ByteReader(batch);
        int version = reader.readByte();
        if (version != VERSION) {
            throw new IllegalStateException("batch version=" + version + " is not the supported version=" + VERSION);
        }
        long partitionHash = 0;
        while (reader.hasRemaining()) {
            int effectType = reader.readByte();
            switch (effectType) {
                case PARTITION -> partitionHash = reader.readLong();
                case PUT, DELETE -> applyRowEffect(effectType, partitionHash, reader, rows);
                case RESULT -> {
                    long requestIdHigh = reader.readLong();
                    long requestIdLow = reader.readLong();
                    int length = reader.readLength();
                    results.add(partitionHash, requestIdHigh, requestIdLow, batch, reader.skipBytes(length), length);
                }
                default -> throw new IllegalStateException("batch has unknown effectType=" + effectType);
            }
        }
    }

    private static void applyRowEffect(int effectType, long currentPartitionHash, ByteReader reader, RowStore rows) {
        int tableId = reader.readByte();
        long partitionHash = tableId < SystemTables.METADATA ? currentPartitionHash : SystemTables.PARTITION_HASH;
        long firstKey = reader.readSignedVarLong();
        long secondKey = reader.readSignedVarLong();
        if (effectType == DELETE) {
            rows.delete(partitionHash, tableId, firstKey, secondKey, null);
        } else {
            int length = reader.readLength();
            int offset = reader.skipBytes(length);
            rows.put(partitionHash, tableId, firstKey, secondKey, reader.getArray(), offset, length, null);
        }
    }
}
