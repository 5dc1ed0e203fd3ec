package io.hotshard.engine.batch;

import io.hotshard.storage.rows.RowStore;

/**
 * Collects the partitions that upcoming work will touch, and loads them into the processor's cache together. Finding a
 * cold partition takes two dependent cache misses, which cost more than the rest of a transaction.
 */
public final class PartitionPrefetcher {
    private final RowStore rows;
    private final long[] partitionHashes = new long[64];
    private final long[] recentHashes = new long[64];
    private int count;

    public PartitionPrefetcher(RowStore rows) {
        this.rows = rows;
    }

    public void addPartition(long partitionHash) {
        // A hot partition recurs among the cold ones, and is cached already.
        int slot = (int) partitionHash & (recentHashes.length - 1);
        if (recentHashes[slot] == partitionHash) {
            return;
        }
        recentHashes[slot] = partitionHash;
        partitionHashes[count++] = partitionHash;
        if (count == partitionHashes.length) {
            prefetchPartitions();
        }
    }

    public void prefetchPartitions() {
        if (count > 1) {
            rows.prefetchPartitions(partitionHashes, count);
        }
        count = 0;
    }
}
