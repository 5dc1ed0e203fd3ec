package io.hotshard.cluster;

/**
 * How long a replica keeps its log, and how much of the compacted part for the change feed.
 *
 * @param durationMs how long a segment is kept after its compaction
 * @param maxNodeBytes the limit for all replicas of a node together
 * @param maxLogAgeMs the longest time after which a checkpoint compacts an entry, however little the log grows
 */
public record ChangeRetention(long durationMs, long maxNodeBytes, long maxLogAgeMs) {
    private static final long DAY_MS = 24 * 3_600_000L;

    public static final ChangeRetention NONE = new ChangeRetention(0, 0);
    public static final ChangeRetention DEFAULT = new ChangeRetention(DAY_MS, Long.MAX_VALUE);

    public ChangeRetention(long durationMs, long maxNodeBytes) {
        this(durationMs, maxNodeBytes, DAY_MS);
    }
}
