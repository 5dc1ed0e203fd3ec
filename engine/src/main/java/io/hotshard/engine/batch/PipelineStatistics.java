package io.hotshard.engine.batch;

import java.util.Arrays;
import java.util.List;

/** Counts logged batches and released replies. */
public final class PipelineStatistics {
    private static final int LATENCY_BUCKET_COUNT = 26;

    private final long[] latencyBucketCounts = new long[LATENCY_BUCKET_COUNT];
    private long batchCount;
    private long batchBytes;

    void recordBatch(int byteCount) {
        batchCount++;
        batchBytes += byteCount;
    }

    void recordLatency(long latencyNs, long replyCount) {
        int bucket = Long.SIZE - Long.numberOfLeadingZeros(latencyNs / 1000);
        latencyBucketCounts[Math.min(bucket, LATENCY_BUCKET_COUNT - 1)] += replyCount;
    }

    public long countReplies() {
        return Arrays.stream(latencyBucketCounts).sum();
    }

    public long getBatchCount() {
        return batchCount;
    }

    public long getBatchBytes() {
        return batchBytes;
    }

    public List<Long> getLatencyBucketCounts() {
        return Arrays.stream(latencyBucketCounts).boxed().toList();
    }
}
