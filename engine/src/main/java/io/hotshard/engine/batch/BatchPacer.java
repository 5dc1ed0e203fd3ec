package io.hotshard.engine.batch;

import java.util.function.LongSupplier;

/**
 * Chooses the time between the batches of a busy shard. A batch costs an fsync on each replica and a packet for each
 * connection, whatever its size, so the interval follows what those cost on this cluster. See journal/threading.md.
 */
final class BatchPacer {
    /** Commits that take longer are due to distance or to a slow disk, and fewer batches would not shorten them. */
    private static final long MAX_COMMIT_INTERVAL_NS = 12_000_000;

    private final LongSupplier commitLatencyNs;
    private final long minIntervalNs;
    private long baseIntervalNs;
    private long closeTimeNs;
    private long earlyCloseTimeNs;
    private long idleCloseTimeNs;
    private boolean shortened;

    BatchPacer(LongSupplier commitLatencyNs, long minIntervalNs) {
        this.commitLatencyNs = commitLatencyNs;
        this.minIntervalNs = minIntervalNs;
        this.baseIntervalNs = minIntervalNs;
    }

    long getBaseIntervalNs() {
        return baseIntervalNs;
    }

    long getCloseTimeNs() {
        return shortened ? Math.min(earlyCloseTimeNs, closeTimeNs) : closeTimeNs;
    }

    /** Halves the current interval. */
    void shortenInterval() {
        shortened = true;
    }

    /**
     * Reports that nothing arrived during the last commit. A caller that awaits each result then has no batch to share.
     */
    void markIdle() {
        baseIntervalNs = minIntervalNs;
        closeTimeNs = idleCloseTimeNs;
    }

    /** Starts the interval after a batch. */
    void startInterval(long nowNs) {
        // Commits slow down when cores or disks are busy, and fewer batches then relieve both.
        baseIntervalNs = Math.max(minIntervalNs, Math.min(commitLatencyNs.getAsLong() * 3 / 2, MAX_COMMIT_INTERVAL_NS));
        idleCloseTimeNs = nowNs + minIntervalNs;
        earlyCloseTimeNs = nowNs + baseIntervalNs / 2;
        // Bursts come once per interval, so the batch after one waits a little longer, for the next.
        closeTimeNs = nowNs + (shortened ? baseIntervalNs * 3 / 2 : baseIntervalNs);
        shortened = false;
    }
}
