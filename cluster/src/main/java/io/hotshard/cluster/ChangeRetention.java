package io.hotshard.cluster;

/**
 * How much compacted log a replica keeps for the change feed.
 *
 * @param durationMs how long a segment is kept after its compaction
 * @param maxNodeBytes the limit for all replicas of a node together
 */
public record ChangeRetention(long durationMs, long maxNodeBytes) {
    public static final ChangeRetention NONE = new ChangeRetention(0, 0);
    public static final ChangeRetention DEFAULT = new ChangeRetention(24 * 3_600_000L, Long.MAX_VALUE);
}
