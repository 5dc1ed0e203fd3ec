package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.Base;
import java.util.List;

/**
 * The times that a slice must keep restorable. A base precedes them only if the shard's clock and the worker's agree, so that
 * one wrong clock deletes nothing.
 *
 * @param horizonMs durationMs before the earlier of shardEndMs and the worker's time
 * @param shardEndMs the time that all chains of the slice have reached, by the shards' clocks
 */
record RetentionPeriod(long horizonMs, long shardEndMs, long durationMs) {
    /**
     * Returns whether the base at index in a chain's bases precedes the period. Its distance from the last base shows that
     * whatever the offset between the clocks.
     */
    boolean startsAfterBase(List<Base> bases, int index) {
        Base base = bases.get(index);
        return base.precedesTime(horizonMs)
                || bases.subList(index + 1, bases.size()).reversed().stream()
                        .filter(later -> later.timeMs() <= shardEndMs)
                        .limit(1)
                        .anyMatch(later -> base.timeMs() < later.timeMs() - durationMs
                                && base.createdMs() < later.createdMs() - durationMs);
    }
}
