package io.hotshard.cluster;

import java.util.HashMap;
import java.util.Map;

/** Limits the retained logs of the replicas on one disk, and makes them release the oldest segments first. Thread-safe. */
final class RetentionBudget {
    /** A share of the otherwise spare space, and not of the capacity, so that nodes that share a disk never fill it. */
    private static final int SPARE_SPACE_DIVISOR = 4;

    /** offeredBytes is the size of a checkpoint that the replica has had no space to receive. */
    record Usage(long sizeBytes, long oldestTimeMs, long offeredBytes) {}

    private final Map<Integer, Usage> usagesByShardId = new HashMap<>();

    /**
     * Records usage, and returns whether that replica must release its oldest segment.
     *
     * @param spareBytes the space that nothing needs or uses, which can be negative
     */
    synchronized boolean updateUsage(int shardId, Usage usage, long spareBytes, long maxBytes) {
        usagesByShardId.put(shardId, usage);
        long totalBytes = 0;
        long offeredBytes = 0;
        for (Usage other : usagesByShardId.values()) {
            if (other.oldestTimeMs() < usage.oldestTimeMs()) {
                return false;
            }
            totalBytes += other.sizeBytes();
            offeredBytes += other.offeredBytes();
        }
        return totalBytes > Math.min(maxBytes, (spareBytes - offeredBytes + totalBytes) / SPARE_SPACE_DIVISOR);
    }

    synchronized void removeUsage(int shardId) {
        usagesByShardId.remove(shardId);
    }
}
