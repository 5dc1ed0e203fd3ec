package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.RowKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable list of row keys, without an object per key. */
public final class RowKeys {
    private static final int FIELD_COUNT = 4;

    private long[] fields;
    private int keyCount;
    /** A loan's record usually has all the keys of its acquire. */
    private byte @Nullable [] lastEncoding;

    private long lastEncodedRowMask;

    public RowKeys(int initialCapacity) {
        fields = new long[FIELD_COUNT * initialCapacity];
    }

    public int getKeyCount() {
        return keyCount;
    }

    public void clear() {
        keyCount = 0;
        lastEncoding = null;
    }

    /** Returns the index of the new key. */
    public int addKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        int offset = FIELD_COUNT * keyCount;
        if (offset == fields.length) {
            fields = Arrays.copyOf(fields, 2 * offset + FIELD_COUNT);
        }
        fields[offset] = partitionHash;
        fields[offset + 1] = tableId;
        fields[offset + 2] = firstKey;
        fields[offset + 3] = secondKey;
        return keyCount++;
    }

    /** Returns the first index of this key, or -1. */
    public int findKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        for (int index = 0; index < keyCount; index++) {
            if (hasKeyAt(index, partitionHash, tableId, firstKey, secondKey)) {
                return index;
            }
        }
        return -1;
    }

    public boolean hasSameKeys(RowKeys other) {
        return Arrays.equals(fields, 0, FIELD_COUNT * keyCount, other.fields, 0, FIELD_COUNT * other.keyCount);
    }

    public RowKeys copyKeys() {
        RowKeys copy = new RowKeys(keyCount);
        copy.addKeys(this);
        return copy;
    }

    boolean hasKeyAt(int index, long partitionHash, int tableId, long firstKey, long secondKey) {
        return getPartitionHash(index) == partitionHash
                && getTableId(index) == tableId
                && getFirstKey(index) == firstKey
                && getSecondKey(index) == secondKey;
    }

    void addKeys(RowKeys keys) {
        int offset = FIELD_COUNT * keyCount;
        int length = FIELD_COUNT * keys.keyCount;
        if (offset + length > fields.length) {
            fields = Arrays.copyOf(fields, 2 * offset + length);
        }
        System.arraycopy(keys.fields, 0, fields, offset, length);
        keyCount += keys.keyCount;
    }

    int getHeapBytes() {
        return fields.length * Long.BYTES + (lastEncoding == null ? 0 : lastEncoding.length);
    }

    long prefetchState() {
        return fields[FIELD_COUNT * keyCount - 1] + (lastEncoding == null ? 0 : lastEncoding.length);
    }

    RowKey getKey(int index) {
        return new RowKey(getPartitionHash(index), getTableId(index), getFirstKey(index), getSecondKey(index));
    }

    int hashKey(int index) {
        return RowKey.hashKey(getPartitionHash(index), getTableId(index), getFirstKey(index), getSecondKey(index));
    }

    public long getPartitionHash(int index) {
        return fields[FIELD_COUNT * index];
    }

    public int getTableId(int index) {
        return (int) fields[FIELD_COUNT * index + 1];
    }

    public long getFirstKey(int index) {
        return fields[FIELD_COUNT * index + 2];
    }

    public long getSecondKey(int index) {
        return fields[FIELD_COUNT * index + 3];
    }

    /** Writes the keys whose index has a bit in rowMask. */
    void encode(ByteWriter writer, long rowMask) {
        if (lastEncoding != null && lastEncodedRowMask == rowMask) {
            writer.writeBytes(lastEncoding);
            return;
        }
        int offset = writer.getLength();
        RowKeysFormat.writeKeys(this, rowMask, writer);
        lastEncoding = Arrays.copyOfRange(writer.getArray(), offset, writer.getLength());
        lastEncodedRowMask = rowMask;
    }

    /** Reads the keys whose index has a bit in rowMask. The others are zero. */
    static RowKeys decode(ByteReader reader, long rowMask) {
        int offset = reader.getPosition();
        RowKeys keys = RowKeysFormat.readKeys(reader, rowMask);
        keys.lastEncoding = Arrays.copyOfRange(reader.getArray(), offset, reader.getPosition());
        keys.lastEncodedRowMask = rowMask;
        return keys;
    }
}
