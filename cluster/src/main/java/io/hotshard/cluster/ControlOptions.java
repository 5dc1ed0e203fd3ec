package io.hotshard.cluster;

/**
 * The timing and the thresholds of the control plane.
 *
 * @param pollIntervalMs how often a node polls its children in the control tree
 * @param arbiterDelayMs how long a leader reports a replica unreachable before an arbiter gets its vote
 * @param repairDelayMs how long a node is unresponsive before its replicas are rebuilt elsewhere
 * @param balanceDelayMs how long the set of live nodes is constant before balancing starts
 * @param hotCallsPerSecond the rate from which a partition is hot
 * @param isolationDelayMs how long a partition is hot before it is isolated on nodes no better than its own; the reverse waits three times as long
 * @param rowMemoryBytes this node's memory for the rows of all its replicas
 * @param minUsableDiskBytes the disk space that this node's replicas leave unused
 */
public record ControlOptions(
        long pollIntervalMs,
        long arbiterDelayMs,
        long repairDelayMs,
        long balanceDelayMs,
        long hotCallsPerSecond,
        long isolationDelayMs,
        long rowMemoryBytes,
        long minUsableDiskBytes) {
    /** The message round trips that a one-core server affords. */
    public static final long DEFAULT_HOT_CALLS_PER_SECOND = 3_000;

    /** Describes a node that reserves no disk space, and whose arbiterDelayMs is two poll intervals. */
    public ControlOptions(
            long pollIntervalMs,
            long repairDelayMs,
            long balanceDelayMs,
            long hotCallsPerSecond,
            long isolationDelayMs,
            long rowMemoryBytes) {
        this(
                pollIntervalMs,
                2 * pollIntervalMs,
                repairDelayMs,
                balanceDelayMs,
                hotCallsPerSecond,
                isolationDelayMs,
                rowMemoryBytes,
                0);
    }

    public static ControlOptions createDefault(long rowMemoryBytes) {
        return new ControlOptions(1_000, 20_000, 5_000, DEFAULT_HOT_CALLS_PER_SECOND, 45_000, rowMemoryBytes);
    }

    /** Returns the timeout after which a parent in the control tree polls the children of its child directly. */
    public long getChildTimeoutMs() {
        return 3 * pollIntervalMs;
    }

    public ControlOptions withArbiterDelayMs(long delayMs) {
        return new ControlOptions(
                pollIntervalMs,
                delayMs,
                repairDelayMs,
                balanceDelayMs,
                hotCallsPerSecond,
                isolationDelayMs,
                rowMemoryBytes,
                minUsableDiskBytes);
    }

    /** Returns how long a node from which a shard's arbiter was withdrawn gets no further one of that shard. */
    public long getArbiterRetryDelayMs() {
        return 20 * pollIntervalMs;
    }

    /** Returns the least time between two reports, or two plans, that events trigger ahead of the next poll. */
    public long getMinEventIntervalMs() {
        return pollIntervalMs / 5;
    }

    /** Returns how long a shard's reported size must be constant before it is compared with that of another shard. */
    public long getStableSizeDelayMs() {
        return 12 * balanceDelayMs;
    }

    /** Returns how long a partition is hot before it is isolated on better nodes. A single report can show a burst. */
    public long getMinIsolationDelayMs() {
        return Math.min(isolationDelayMs, 2 * pollIntervalMs);
    }

    /** Returns the rate down to which a partition stays hot. */
    public long getCooledCallsPerSecond() {
        return hotCallsPerSecond / 2;
    }

    public long getCoolingDelayMs() {
        return 3 * isolationDelayMs;
    }
}
