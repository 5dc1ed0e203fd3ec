package io.hotshard.engine.batch;

import io.hotshard.engine.key.RowKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that the open batch replaces repeatedly. It is direct-mapped by key, so every effect on an existing row
 * replaces or updates what is known of that row. The first stores only a hash, since most rows have no second.
 */
final class HotPuts {
    private static final int SLOT_COUNT = 256;
    private static final int NOT_LOGGED = -1;

    /** The last logged put of a row. */
    static final class Put {
        private long partitionHash;
        private int tableId;
        private long firstKey;
        private long secondKey;

        /** The value's range in the batch. */
        int valueOffset;

        int length;
    }

    /** Twice the hash of each slot's last key, plus 1 if its element of puts is valid. */
    private final int[] tags = new int[SLOT_COUNT];

    private final Put[] puts = new Put[SLOT_COUNT];

    HotPuts() {
        Arrays.setAll(puts, _ -> new Put());
    }

    /**
     * Returns null for a row that was not put recently. Otherwise the result has the range of the row's last put, or a
     * negative length if that is unknown, and a caller that logs the row again must update it.
     */
    @Nullable
    Put recordPut(long partitionHash, int tableId, long firstKey, long secondKey) {
        int hash = RowKey.hashKey(partitionHash, tableId, firstKey, secondKey);
        int slot = hash & (SLOT_COUNT - 1);
        if ((tags[slot] & ~1) != hash << 1) {
            tags[slot] = hash << 1;
            return null;
        }
        return claimSlot(slot, partitionHash, tableId, firstKey, secondKey);
    }

    void removeRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        tags[RowKey.hashKey(partitionHash, tableId, firstKey, secondKey) & (SLOT_COUNT - 1)] = 0;
    }

    void clear() {
        Arrays.fill(tags, 0);
    }

    private Put claimSlot(int slot, long partitionHash, int tableId, long firstKey, long secondKey) {
        Put put = puts[slot];
        // One branch serves all parts of the key. Hashes collide so rarely that a branch for that would deoptimize the
        // executor.
        long difference = (~tags[slot] & 1)
                | (put.partitionHash ^ partitionHash)
                | (put.tableId ^ tableId)
                | (put.firstKey ^ firstKey)
                | (put.secondKey ^ secondKey);
        if (difference != 0) {
            tags[slot] |= 1;
            put.partitionHash = partitionHash;
            put.tableId = tableId;
            put.firstKey = firstKey;
            put.secondKey = secondKey;
            put.length = NOT_LOGGED;
        }
        return put;
    }
}
