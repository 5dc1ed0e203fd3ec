package io.hotshard.cluster;

/**
 * The settings of one replica.
 *
 * @param clusterCreationTimeMs the same on all nodes; request IDs older than this minus the retention are expired
 * @param resultRetentionMs how long after its timestamp a request ID is answered
 * @param maxRowMemoryBytes row memory above which calls that add data are refused
 * @param resultMemoryBytes the memory budget of request results
 * @param maxQueuedBytes the limit of calls that wait for the executor
 * @param minUsableDiskBytes usable disk space below which writes are refused
 * @param logSegmentBytes the size of a log file
 * @param minCheckpointIntervalBytes the least growth of the log between two checkpoints
 * @param electionTimeoutMs the least time without a leader's frame after which a follower stands for election
 * @param batchIntervalUs the least time between two batches of a busy leader; half of it separates its link frames
 * @param hotBorrowerRowsPerSecond the rate of borrowed rows from which a shard asks for early grants
 */
public record ShardOptions(
        long clusterCreationTimeMs,
        long resultRetentionMs,
        long maxRowMemoryBytes,
        long resultMemoryBytes,
        long maxQueuedBytes,
        long minUsableDiskBytes,
        int logSegmentBytes,
        long minCheckpointIntervalBytes,
        int electionTimeoutMs,
        int batchIntervalUs,
        int hotBorrowerRowsPerSecond,
        ChangeRetention changeRetention) {
    private static final int MIB = 1024 * 1024;
    /**
     * Early grants are off. They save a paid order one commit, but did not lower its p99 on real servers, and an owner's
     * failover then depends on each of its hot borrowers. Set 20,000, about a tenth of an on-sale, where the median
     * latency matters more. See journal/design/early-grants.md.
     */
    private static final int DEFAULT_HOT_BORROWER_ROWS_PER_SECOND = Integer.MAX_VALUE;

    /** Takes the default of hotBorrowerRowsPerSecond, and retains no compacted log. */
    public ShardOptions(
            long clusterCreationTimeMs,
            long resultRetentionMs,
            long maxRowMemoryBytes,
            long resultMemoryBytes,
            long maxQueuedBytes,
            long minUsableDiskBytes,
            int logSegmentBytes,
            long minCheckpointIntervalBytes,
            int electionTimeoutMs,
            int batchIntervalUs) {
        this(
                clusterCreationTimeMs,
                resultRetentionMs,
                maxRowMemoryBytes,
                resultMemoryBytes,
                maxQueuedBytes,
                minUsableDiskBytes,
                logSegmentBytes,
                minCheckpointIntervalBytes,
                electionTimeoutMs,
                batchIntervalUs,
                DEFAULT_HOT_BORROWER_ROWS_PER_SECOND,
                ChangeRetention.NONE);
    }

    public ShardOptions withHotBorrowerRate(int rowsPerSecond) {
        return copyOptions(rowsPerSecond, changeRetention);
    }

    public ShardOptions withChangeRetention(ChangeRetention retention) {
        return copyOptions(hotBorrowerRowsPerSecond, retention);
    }

    private ShardOptions copyOptions(int rowsPerSecond, ChangeRetention retention) {
        return new ShardOptions(
                clusterCreationTimeMs,
                resultRetentionMs,
                maxRowMemoryBytes,
                resultMemoryBytes,
                maxQueuedBytes,
                minUsableDiskBytes,
                logSegmentBytes,
                minCheckpointIntervalBytes,
                electionTimeoutMs,
                batchIntervalUs,
                rowsPerSecond,
                retention);
    }

    public static ShardOptions createDefault(long clusterCreationTimeMs, long maxRowMemoryBytes) {
        return new ShardOptions(
                clusterCreationTimeMs,
                24 * 3_600_000L,
                maxRowMemoryBytes,
                128 * MIB,
                48 * MIB,
                256 * MIB,
                16 * MIB,
                128 * MIB,
                200,
                500);
    }

    /** Returns the log that a leader keeps for a lagging follower, and any replica for a backup. A file size can be added to it. */
    long getMaxRetainedLogBytes() {
        int intervalCount = 8;
        return intervalCount * Math.min(minCheckpointIntervalBytes, Long.MAX_VALUE / 2 / intervalCount);
    }
}
