package io.hotshard.engine.scheduling;

import java.util.BitSet;

/** A set of partitions of a bounded size. A hash collision adds another partition, which only delays its calls. */
final class PartitionFilter {
    private static final int BUCKET_COUNT = 1 << 20;

    private final BitSet buckets = new BitSet();

    void addPartition(long partitionHash) {
        buckets.set(computeBucket(partitionHash));
    }

    boolean containsPartition(long partitionHash) {
        return buckets.get(computeBucket(partitionHash));
    }

    void clear() {
        buckets.clear();
    }

    private static int computeBucket(long partitionHash) {
        return Long.hashCode(partitionHash) & (BUCKET_COUNT - 1);
    }
}
