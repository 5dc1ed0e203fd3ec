package io.hotshard.engine.key;

/** The full key of a row. It is reusable, so a method that receives one copies what it needs later. */
public class KeyView {
    public long partitionHash;
    public int tableId;
    public long firstKey;
    public long secondKey;

    public KeyView setKey(long newPartitionHash, int newTableId, long newFirstKey, long newSecondKey) {
        partitionHash = newPartitionHash;
        tableId = newTableId;
        firstKey = newFirstKey;
        secondKey = newSecondKey;
        return this;
    }

    public static KeyView copyKey(RowKey key) {
        return new KeyView().setKey(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey());
    }

    public final RowKey getKey() {
        return new RowKey(partitionHash, tableId, firstKey, secondKey);
    }

    public final boolean hasKey(KeyView other) {
        return isInTableOf(other) && firstKey == other.firstKey && secondKey == other.secondKey;
    }

    /** Returns whether other has this key's partition and table. */
    public final boolean isInTableOf(KeyView other) {
        return partitionHash == other.partitionHash && tableId == other.tableId;
    }

    public final boolean isTableStart() {
        return firstKey == Long.MIN_VALUE && secondKey == Long.MIN_VALUE;
    }

    public final int hashKey() {
        return RowKey.hashKey(partitionHash, tableId, firstKey, secondKey);
    }

    /** Returns a hash of the partition and the table that is independent of each {@link #hashKey}. */
    public final int hashTable() {
        return RowKey.hashKey(partitionHash, ~tableId, 0, 0);
    }
}
