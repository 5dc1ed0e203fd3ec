package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.UnsupportedFormatException;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes the effects of one batch, and decodes them.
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
public final class BatchFormat implements EffectSink {
    private static final int VERSION = 1;
    private static final int PARTITION = 0;
    private static final int PUT = 1;
    private static final int DELETE = 2;
    private static final int RESULT = 3;

    private final ByteWriter writer = new ByteWriter(1024);
    private long currentPartitionHash;

    public BatchFormat() {
        writer.writeByte(VERSION);
    }

    public boolean isEmpty() {
        return writer.getLength() == 1;
    }

    int getLength() {
        return writer.getLength();
    }

    /** The value is the last thing written, which lets the caller find it for {@link #overwriteValue}. */
    @Override
    public void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        writeRowKey(PUT, partitionHash, tableId, firstKey, secondKey);
        writer.writeSizedBytes(value, offset, length);
    }

    void overwriteValue(int valueOffset, byte[] value, int offset, int length) {
        System.arraycopy(value, offset, writer.getArray(), valueOffset, length);
    }

    @Override
    public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        writeRowKey(DELETE, partitionHash, tableId, firstKey, secondKey);
    }

    @Override
    public void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        selectPartition(partitionHash);
        writer.writeByte(RESULT);
        writer.writeLong(requestIdHigh);
        writer.writeLong(requestIdLow);
        writer.writeSizedBytes(result, offset, length);
    }

    /** Returns the batch and starts an empty one. */
    public byte[] takeBatch() {
        byte[] batch = writer.toByteArray();
        writer.truncate(1);
        currentPartitionHash = 0;
        return batch;
    }

    private void writeRowKey(int effectType, long partitionHash, int tableId, long firstKey, long secondKey) {
        if (!SystemTables.isSystemTable(tableId)) {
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

    /** Throws MalformedDataException unless {@link #applyBatch} would decode all of a batch from another node. */
    public static void validateBatch(byte[] batch) {
        try {
            applyBatch(batch, new BatchFormat());
        } catch (IllegalStateException e) {
            throw new MalformedDataException(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the key of each row effect, in order. */
    static List<RowKey> listRowKeys(byte[] batch) {
        List<RowKey> keys = new ArrayList<>();
        applyBatch(batch, new EffectSink() {
            @Override
            public void putRow(
                    long partitionHash,
                    int tableId,
                    long firstKey,
                    long secondKey,
                    byte[] value,
                    int offset,
                    int length) {
                keys.add(new RowKey(partitionHash, tableId, firstKey, secondKey));
            }

            @Override
            public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
                keys.add(new RowKey(partitionHash, tableId, firstKey, secondKey));
            }

            @Override
            public void addResult(long partitionHash, long idHigh, long idLow, byte[] result, int offset, int length) {}
        });
        return keys;
    }

    public static void applyBatch(byte[] batch, EffectSink sink) {
        ByteReader reader = new ByteReader(batch);
        UnsupportedFormatException.checkVersion("a log batch", reader.readByte(), VERSION, VERSION);
        long partitionHash = 0;
        while (reader.hasRemaining()) {
            int effectType = reader.readByte();
            switch (effectType) {
                case PARTITION -> partitionHash = reader.readLong();
                case PUT, DELETE -> applyRowEffect(effectType, partitionHash, reader, sink);
                case RESULT -> {
                    long requestIdHigh = reader.readLong();
                    long requestIdLow = reader.readLong();
                    int length = reader.readLength();
                    sink.addResult(partitionHash, requestIdHigh, requestIdLow, batch, reader.skipBytes(length), length);
                }
                default -> throw new IllegalStateException("batch has unknown effectType=" + effectType);
            }
        }
    }

    private static void applyRowEffect(int effectType, long currentPartitionHash, ByteReader reader, EffectSink sink) {
        int tableId = reader.readByte();
        long partitionHash = SystemTables.isSystemTable(tableId) ? SystemTables.PARTITION_HASH : currentPartitionHash;
        long firstKey = reader.readSignedVarLong();
        long secondKey = reader.readSignedVarLong();
        if (effectType == DELETE) {
            sink.deleteRow(partitionHash, tableId, firstKey, secondKey);
        } else {
            int length = reader.readLength();
            int offset = reader.skipBytes(length);
            sink.putRow(partitionHash, tableId, firstKey, secondKey, reader.getArray(), offset, length);
        }
    }
}
