package io.hotshard.engine.key;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;

/** The immutable form of a {@link KeyView}, for collections and cursors. Its order is the storage order. */
public record RowKey(long partitionHash, int tableId, long firstKey, long secondKey) implements Comparable<RowKey> {
    public static int hashKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        long mixed = ((partitionHash + tableId) * 31 + firstKey) * 0x9E3779B97F4A7C15L + secondKey;
        return (int) ((mixed * 0x9E3779B97F4A7C15L) >>> 32);
    }

    public boolean matches(long otherPartitionHash, int otherTableId, long otherFirstKey, long otherSecondKey) {
        return partitionHash == otherPartitionHash
                && tableId == otherTableId
                && firstKey == otherFirstKey
                && secondKey == otherSecondKey;
    }

    public boolean isInTable(long otherPartitionHash, int otherTableId) {
        return partitionHash == otherPartitionHash && tableId == otherTableId;
    }

    /** Returns the lowest key of this key's table in its partition. */
    public RowKey getTableStart() {
        return new RowKey(partitionHash, tableId, Long.MIN_VALUE, Long.MIN_VALUE);
    }

    /** Returns the highest key of this key's table in its partition. */
    public RowKey getTableEnd() {
        return new RowKey(partitionHash, tableId, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    public void encode(ByteWriter writer) {
        writer.writeLong(partitionHash);
        writer.writeByte(tableId);
        writer.writeSignedVarLong(firstKey);
        writer.writeSignedVarLong(secondKey);
    }

    public static RowKey decode(ByteReader reader) {
        return new RowKey(reader.readLong(), reader.readByte(), reader.readSignedVarLong(), reader.readSignedVarLong());
    }

    @Override
    public int compareTo(RowKey other) {
        if (partitionHash != other.partitionHash) {
            return Long.compare(partitionHash, other.partitionHash);
        }
        if (tableId != other.tableId) {
            return Integer.compare(tableId, other.tableId);
        }
        return firstKey != other.firstKey
                ? Long.compare(firstKey, other.firstKey)
                : Long.compare(secondKey, other.secondKey);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RowKey key && key.matches(partitionHash, tableId, firstKey, secondKey);
    }

    @Override
    public int hashCode() {
        return hashKey(partitionHash, tableId, firstKey, secondKey);
    }
}
