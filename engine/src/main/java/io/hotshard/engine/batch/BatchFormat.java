package io.hotshard.engine.batch;

import static io.hotshard.engine.batch.Effect.DELETE;
import static io.hotshard.engine.batch.Effect.PUT;
import static io.hotshard.engine.batch.Effect.RESULT;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.storage.rows.KeyBytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Encodes the effects of one batch. {@link BatchReader} decodes them.
 *
 * <pre>
 * batch  = version:1 (partition | effect)*
 * partition = PARTITION:1 partitionHash:8     applies to the effects that follow
 *           | PREVIOUS_PARTITION:1            returns to the partition before the current one
 * effect = header:1 tableId:1 length:1 firstKey secondKey [length:4, if the first is LONG_LENGTH] value
 * header = bytes of secondKey - 1: 3 bits | bytes of firstKey - 1: 3 bits | PUT, DELETE or RESULT: 2 bits
 * </pre>
 *
 * Keys are {@link KeyBytes}, so neither side branches on their length. The keys of a result are the
 * differences between the halves of its request ID and those of the previous result. A system table is always in
 * {@link SystemTables#PARTITION_HASH}. Row effects are whole rows, so replaying them over a fuzzy checkpoint is idempotent.
 */
public final class BatchFormat implements EffectSink {
    static final int VERSION = 2;
    static final int PARTITION = 0;
    static final int TYPE_BITS = 2;
    static final int PREVIOUS_PARTITION = 1 << TYPE_BITS;
    static final int KEY_LENGTH_BITS = 3;
    static final int EFFECT_HEADER_BYTES = 3;
    static final int LONG_LENGTH = 255;
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int MAX_SPARE_BYTES = 1024 * 1024;

    /** The writer always has room for a partition and for an effect without its value. */
    private static final int MIN_FREE_BYTES = 1 + EFFECT_HEADER_BYTES + 3 * Long.BYTES;

    private static final byte[] NO_VALUE = {};

    private final ByteWriter writer = new ByteWriter(1024);
    private final Effect scratchEffect = new Effect();
    private long currentPartitionHash;
    private long previousPartitionHash;
    private long lastRequestIdHigh;
    private long lastRequestIdLow;

    public BatchFormat() {
        writer.writeByte(VERSION);
    }

    public boolean isEmpty() {
        return writer.getLength() == 1;
    }

    public int getLength() {
        return writer.getLength();
    }

    /** The value is the last thing written, which lets the caller find it for {@link #overwriteValue}. */
    @Override
    public void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        writeEffect(
                scratchEffect
                        .setKey(partitionHash, tableId, firstKey, secondKey)
                        .setValue(PUT, offset, length),
                value);
    }

    void overwriteValue(int valueOffset, byte[] value, int offset, int length) {
        System.arraycopy(value, offset, writer.getArray(), valueOffset, length);
    }

    @Override
    public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        deleteRow(partitionHash, tableId, firstKey, secondKey, NO_VALUE, 0, 0);
    }

    @Override
    public void deleteRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        writeEffect(
                scratchEffect
                        .setKey(partitionHash, tableId, firstKey, secondKey)
                        .setValue(DELETE, offset, length),
                value);
    }

    @Override
    public void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        scratchEffect.setKey(partitionHash, 0, requestIdHigh - lastRequestIdHigh, requestIdLow - lastRequestIdLow);
        lastRequestIdHigh = requestIdHigh;
        lastRequestIdLow = requestIdLow;
        writeEffect(scratchEffect.setValue(RESULT, offset, length), result);
    }

    void ensureCapacity(int byteCount) {
        writer.ensureCapacity(byteCount + MIN_FREE_BYTES);
    }

    /** Requires that the batch is empty or taken, and that maxBytes exceeds MIN_FREE_BYTES. */
    void trimBuffer(int maxBytes) {
        writer.clearAndTrim(maxBytes);
        writer.writeByte(VERSION);
    }

    /** Returns the batch and starts an empty one. */
    public byte[] takeBatch() {
        byte[] batch = writer.toByteArray();
        trimBuffer(MAX_SPARE_BYTES);
        currentPartitionHash = 0;
        previousPartitionHash = 0;
        lastRequestIdHigh = 0;
        lastRequestIdLow = 0;
        return batch;
    }

    /** Appends effect, whose value is in values. It stores the keys of a result as they are. */
    void writeEffect(Effect effect, byte[] values) {
        byte[] array = writer.getArray();
        int offset = writer.getLength();
        if (effect.partitionHash != currentPartitionHash && !SystemTables.isSystemTable(effect.tableId)) {
            offset = putPartition(array, offset, effect.partitionHash);
        }
        offset = putHeaderAndKeys(array, offset, effect);
        int length = effect.length;
        if (length < LONG_LENGTH && offset + length <= array.length - MIN_FREE_BYTES) {
            writer.truncate(offset + length);
            System.arraycopy(values, effect.offset, array, offset, length);
        } else {
            writer.truncate(offset);
            growAndWriteValue(values, effect.offset, length);
        }
    }

    /** Returns the next offset. */
    private int putPartition(byte[] array, int offset, long partitionHash) {
        boolean isPrevious = partitionHash == previousPartitionHash;
        previousPartitionHash = currentPartitionHash;
        currentPartitionHash = partitionHash;
        if (isPrevious) {
            array[offset] = PREVIOUS_PARTITION;
            return offset + 1;
        }
        array[offset] = PARTITION;
        LONG.set(array, offset + 1, partitionHash);
        return offset + 1 + Long.BYTES;
    }

    /** Returns the next offset. */
    private static int putHeaderAndKeys(byte[] array, int offset, Effect effect) {
        long firstKey = effect.firstKey;
        long secondKey = effect.secondKey;
        int firstCode = KeyBytes.countExtraBytes(firstKey);
        int secondCode = KeyBytes.countExtraBytes(secondKey);
        int header = (secondCode << KEY_LENGTH_BITS | firstCode) << TYPE_BITS | effect.type;
        int lengthCode = Math.min(effect.length, LONG_LENGTH);
        int secondKeyOffset = offset + EFFECT_HEADER_BYTES + firstCode + 1;
        LONG.set(array, offset, (long) ((lengthCode << Byte.SIZE | effect.tableId) << Byte.SIZE | header));
        LONG.set(array, offset + EFFECT_HEADER_BYTES, firstKey);
        LONG.set(array, secondKeyOffset, secondKey);
        return secondKeyOffset + secondCode + 1;
    }

    private void growAndWriteValue(byte[] value, int offset, int length) {
        if (length >= LONG_LENGTH) {
            writer.writeInt(length);
        }
        writer.writeBytes(value, offset, length);
        writer.ensureCapacity(MIN_FREE_BYTES);
    }

    /** Throws MalformedDataException unless {@link #applyBatch} would decode all of a batch from another node. */
    public static void validateBatch(byte[] batch) {
        try {
            applyBatch(batch, new BatchFormat());
        } catch (IllegalStateException e) {
            throw new MalformedDataException(String.valueOf(e.getMessage()));
        }
    }

    public static void applyBatch(byte[] batch, EffectSink sink) {
        Effect effect = new Effect();
        for (BatchReader reader = new BatchReader(batch); reader.readEffect(effect); ) {
            long hash = effect.partitionHash;
            switch (effect.type) {
                case RESULT ->
                    sink.addResult(hash, effect.firstKey, effect.secondKey, batch, effect.offset, effect.length);
                case DELETE ->
                    sink.deleteRow(
                            hash,
                            effect.tableId,
                            effect.firstKey,
                            effect.secondKey,
                            batch,
                            effect.offset,
                            effect.length);
                default ->
                    sink.putRow(
                            hash,
                            effect.tableId,
                            effect.firstKey,
                            effect.secondKey,
                            batch,
                            effect.offset,
                            effect.length);
            }
        }
    }
}
