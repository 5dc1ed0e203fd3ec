package io.hotshard.engine.transaction;

import io.hotshard.engine.call.TransactionCall;

/** The running function's first accesses that probably missed the processor's cache. They guide prefetching. Reusable. */
public final class ColdAccesses {
    /** The table of the first read in another partition, or NO_TABLE. */
    public int foreignTableId;

    public long foreignPartitionId;
    /** The table of the first read of a keyed home row that was not in the {@link RowCache}, or NO_TABLE. */
    public int homeTableId;

    public long homeFirstKey;
    public long homeSecondKey;

    void clear() {
        foreignTableId = TransactionCall.NO_TABLE;
        homeTableId = TransactionCall.NO_TABLE;
    }

    void recordForeignPartition(int tableId, long partitionId) {
        if (foreignTableId == TransactionCall.NO_TABLE) {
            foreignTableId = tableId;
            foreignPartitionId = partitionId;
        }
    }

    void recordHomeRow(int tableId, long firstKey, long secondKey) {
        if (homeTableId == TransactionCall.NO_TABLE) {
            homeTableId = tableId;
            homeFirstKey = firstKey;
            homeSecondKey = secondKey;
        }
    }
}
