package io.hotshard.engine.statistics;

import org.jspecify.annotations.Nullable;

/**
 * A partition such as event:42. callsPerSecond is estimated from samples, and replies are counted exactly.
 *
 * @param shardRefusalsPerSecond covers all partitions of the shard, because clients and queues report refusals without one
 */
public record HotPartition(String partition, long callsPerSecond, Replies replies, long shardRefusalsPerSecond) {
    /** A stalled executor samples no call, so the last known rate stands for those that wait. */
    HotPartition withoutReplies(long refusalsPerSecond) {
        return new HotPartition(partition, callsPerSecond, new Replies(0, 0, 0, null, null), refusalsPerSecond);
    }

    /** The latencies are null if no reply was released. */
    public record Replies(
            long okPerSecond,
            long rejectionsPerSecond,
            long errorsPerSecond,
            @Nullable Double p50Ms,
            @Nullable Double p99Ms) {}
}
