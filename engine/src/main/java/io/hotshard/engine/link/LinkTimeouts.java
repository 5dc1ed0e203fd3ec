package io.hotshard.engine.link;

import java.util.function.IntSupplier;

/**
 * The timeouts of all links of one leader. They follow the measured response time, so that a slow cluster gets no more
 * probes than a fast one. The links share the estimate, since in a large cluster each has too few samples of its own.
 * See journal/measurements/large-clusters.md.
 */
final class LinkTimeouts {
    /** Longer than a commit on a busy shard, and about as long as the election after a crash. */
    private static final long MIN_URGENT_TIMEOUT_NS = 30_000_000;

    private static final long MAX_URGENT_TIMEOUT_NS = 1_000_000_000;

    /** On small machines, the 99th percentile of the response time is 4 to 6 times its mean. */
    private static final int TIMEOUT_TO_MEAN_RATIO = 6;

    private static final int MAX_AVERAGED_SAMPLE_COUNT = 32;
    private static final int MIN_AVERAGED_SAMPLE_COUNT = 4;

    /** With fewer samples in this period, each weighs more, so that the timeouts of an overload do not outlast it. */
    private static final long AVERAGING_PERIOD_NS = 1_000_000_000;

    /** Outlasts the stalls of a hot borrower, which would otherwise be probed by all its owners at once. */
    private static final long MIN_BACKGROUND_TIMEOUT_NS = 250_000_000;

    private static final long MIN_DEFERRAL_NS = 50_000_000;

    /** At a given load per shard, the time between two frames of one link is proportional to the number of shards. */
    private static final long DEFERRAL_PER_SHARD_NS = 5_000_000;

    private final IntSupplier shardCount;
    private long meanResponseTimeNs;
    private long lastSampleNs = Long.MAX_VALUE;

    LinkTimeouts(IntSupplier shardCount) {
        this.shardCount = shardCount;
    }

    void recordResponseTime(long durationNs, long nowNs) {
        long sampleNs = Math.min(durationNs, getTimeoutNs(LinkWait.URGENT));
        long intervalNs = nowNs > lastSampleNs ? nowNs - lastSampleNs : 1;
        int sampleCount =
                Math.clamp(AVERAGING_PERIOD_NS / intervalNs, MIN_AVERAGED_SAMPLE_COUNT, MAX_AVERAGED_SAMPLE_COUNT);
        meanResponseTimeNs += (sampleNs - meanResponseTimeNs) / sampleCount;
        lastSampleNs = nowNs;
    }

    /** Returns the time without a response after which a link probes. */
    long getTimeoutNs(LinkWait wait) {
        return switch (wait) {
            case URGENT ->
                Math.clamp(TIMEOUT_TO_MEAN_RATIO * meanResponseTimeNs, MIN_URGENT_TIMEOUT_NS, MAX_URGENT_TIMEOUT_NS);
            case BACKGROUND -> Math.max(MIN_BACKGROUND_TIMEOUT_NS, 2 * getTimeoutNs(LinkWait.URGENT));
            case DEFERRED -> getTimeoutNs(LinkWait.BACKGROUND) + getMaxDeferralNs() - MIN_DEFERRAL_NS;
            case NONE -> Long.MAX_VALUE;
        };
    }

    /** Returns how long a message for which no call waits may wait for a frame to share. */
    long getMaxDeferralNs() {
        return Math.max(MIN_DEFERRAL_NS, DEFERRAL_PER_SHARD_NS * shardCount.getAsInt());
    }
}
