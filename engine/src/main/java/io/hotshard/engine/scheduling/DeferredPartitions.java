package io.hotshard.engine.scheduling;

import java.util.BitSet;

/** The partitions whose due calls wait for disk space or heap. It has a fixed size, and a hash collision only delays a call. */
final class DeferredPartitions {
    private static final int BUCKET_COUNT = 1 << 16;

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
