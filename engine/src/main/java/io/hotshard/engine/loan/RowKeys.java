package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import java.util.Arrays;

/** A reusable list of row keys, without an object per key. */
public final class RowKeys {
    private static final int FIELD_COUNT = 4;

    private long[] fields;
    private int keyCount;

    public RowKeys(int initialCapacity) {
        fields = new long[FIELD_COUNT * initialCapacity];
    }

    public int getKeyCount() {
        return keyCount;
    }

    public void clear() {
        keyCount = 0;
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

    /** Returns the index of this key, or -1. */
    public int findKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        int index = keyCount - 1;
        while (index >= 0
                && (getPartitionHash(index) != partitionHash
                        || getTableId(index) != tableId
                        || getFirstKey(index) != firstKey
                        || getSecondKey(index) != secondKey)) {
            index--;
        }
        return index;
    }

    void addKeyOfRow(TrackedRow row) {
        addKey(row.partitionHash, row.tableId, row.firstKey, row.secondKey);
    }

    long getPartitionHash(int index) {
        return fields[FIELD_COUNT * index];
    }

    int getTableId(int index) {
        return (int) fields[FIELD_COUNT * index + 1];
    }

    long getFirstKey(int index) {
        return fields[FIELD_COUNT * index + 2];
    }

    long getSecondKey(int index) {
        return fields[FIELD_COUNT * index + 3];
    }

    /** Writes the keys, but not their count. */
    void encode(ByteWriter writer) {
        for (int index = 0; index < keyCount; index++) {
            writer.writeLong(getPartitionHash(index));
            writer.writeByte(getTableId(index));
            writer.writeSignedVarLong(getFirstKey(index));
            writer.writeSignedVarLong(getSecondKey(index));
        }
    }

    static RowKeys decode(ByteReader reader, int keyCount) {
        RowKeys keys = new RowKeys(keyCount);
        for (int index = 0; index < keyCount; index++) {
            keys.addKey(reader.readLong(), reader.readByte(), reader.readSignedVarLong(), reader.readSignedVarLong());
        }
        return keys;
    }
}
