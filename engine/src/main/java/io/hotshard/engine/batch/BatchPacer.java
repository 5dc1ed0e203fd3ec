package io.hotshard.engine.batch;

import java.util.function.LongSupplier;

/**
 * Chooses the time between the batches of a busy shard. A batch costs an fsync on each replica and a packet for each
 * connection, whatever its size, so the interval follows what those cost on this cluster. See journal/design/threading.md.
 */
final class BatchPacer {
    /** Commits that take longer are due to distance or to a slow disk, and fewer batches would not shorten them. */
    private static final long MAX_COMMIT_INTERVAL_NS = 12_000_000;

    /** From this many owners on, their frames are most of a batch's fixed cost. See journal/design/loan-cycle.md. */
    private static final int MANY_OWNER_COUNT = 32;

    private static final long MAX_MANY_OWNER_INTERVAL_NS = 16_000_000;

    /** On real servers, 16 ms cost a sale 24 ms of its p99, and 8 ms gained nothing more. */
    private static final long MAX_SALE_INTERVAL_NS = 12_000_000;

    /** Only shards that borrow for this many calls per batch get that interval, since all shards' packets reach the owners. */
    private static final int MIN_SALE_CALL_COUNT = 768;

    /** A two-core machine begins to stall when its executor is this busy. The interval of a busier one grows to its maximum. */
    private static final int MAX_SALE_EXECUTION_PERCENT = 40;

    /** Each batch of a congested node costs packets for all clients and neighbors. See journal/design/congested-nodes.md. */
    private static final long MAX_CONGESTED_INTERVAL_NS = 24_000_000;

    /** Beside this much execution, the fixed cost of a batch is small. */
    private static final long MAX_EXECUTION_NS = 2_000_000;

    private static final int MEAN_WEIGHT = 16;
    private static final int FULL_BATCH_BYTES = 256 * 1024;

    /** Holds the longest interval of a saturated leader, which can least afford more cycles. */
    private static final int MANY_OWNER_FULL_BATCH_BYTES = 512 * 1024;

    /** A batch of this size closes regardless of the interval. Each call reads it, and this class is not inlined. */
    int fullBatchBytes = FULL_BATCH_BYTES;

    private final LongSupplier commitLatencyNs;
    private final long minIntervalNs;
    private long baseIntervalNs;
    private long executionNs;
    private long meanExecutionNs;
    /** Unlike meanExecutionNs, it has no upper bound. */
    private long meanFullExecutionNs;

    private int meanBorrowingCallCount;
    private long closeTimeNs;
    private long earlyCloseTimeNs;
    private long idleCloseTimeNs;
    private boolean shortened;
    private boolean hasManyOwners;
    private boolean hasReservedRelays;
    private boolean sharesRelays;
    private boolean isCongested;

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

    void recordExecution(long durationNs) {
        executionNs += durationNs;
    }

    void setCongested(boolean value) {
        isCongested = value;
    }

    void setReservedRelays(boolean hasReservedRelays, boolean sharesRelays) {
        this.hasReservedRelays = hasReservedRelays;
        this.sharesRelays = sharesRelays;
    }

    void recordFlush(int ownerCount, int callCount) {
        meanBorrowingCallCount += (callCount - meanBorrowingCallCount) / MEAN_WEIGHT;
        hasManyOwners = ownerCount >= MANY_OWNER_COUNT;
        fullBatchBytes = hasManyOwners ? MANY_OWNER_FULL_BATCH_BYTES : FULL_BATCH_BYTES;
    }

    /** Halves the current interval, except with many owners, one of which nearly always has a contended row. */
    void shortenInterval() {
        shortened = !hasManyOwners && !isCongested && !sharesRelays;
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
        long commitIntervalNs = computeCommitIntervalNs(commitLatencyNs.getAsLong());
        // The packets of a batch must fit in the time that execution leaves to the thread.
        meanExecutionNs += (Math.min(executionNs, MAX_EXECUTION_NS) - meanExecutionNs) / MEAN_WEIGHT;
        meanFullExecutionNs += (executionNs - meanFullExecutionNs) / MEAN_WEIGHT;
        executionNs = 0;
        baseIntervalNs = Math.max(minIntervalNs + meanExecutionNs, commitIntervalNs);
        idleCloseTimeNs = nowNs + minIntervalNs;
        earlyCloseTimeNs = nowNs + baseIntervalNs / 2;
        // Bursts come once per interval, so the batch after one waits a little longer, for the next.
        closeTimeNs = nowNs + (shortened ? baseIntervalNs * 3 / 2 : baseIntervalNs);
        shortened = false;
    }

    private long computeCommitIntervalNs(long latencyNs) {
        if (sharesRelays) {
            // The relays wait for the slowest of their leaders, so a shorter interval would only add packets.
            return MAX_MANY_OWNER_INTERVAL_NS;
        }
        if (isCongested) {
            return Math.min(latencyNs * 5, MAX_CONGESTED_INTERVAL_NS);
        }
        return hasManyOwners
                ? Math.min(latencyNs * 5 / 2, computeMaxManyOwnerIntervalNs())
                : Math.min(latencyNs * 3 / 2, MAX_COMMIT_INTERVAL_NS);
    }

    private long computeMaxManyOwnerIntervalNs() {
        if (!hasReservedRelays || meanBorrowingCallCount < MIN_SALE_CALL_COUNT) {
            return MAX_MANY_OWNER_INTERVAL_NS;
        }
        long intervalNs = meanFullExecutionNs * 100 / MAX_SALE_EXECUTION_PERCENT;
        return Math.clamp(intervalNs, MAX_SALE_INTERVAL_NS, MAX_MANY_OWNER_INTERVAL_NS);
    }
}
