package io.hotshard.cluster.archive;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pauses a worker that cannot read a needed shard, so that a standby, which may reach that shard, takes over. No time becomes
 * restorable meanwhile in any case. Unlike an exit, a pause keeps the unfinished bases. One thread at a time.
 */
final class StallMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(StallMonitor.class);
    private static final long STALL_TIMEOUT_NS = 60_000_000_000L;

    /** A standby notices the absence of new objects within 6 s, and must then resume the slice. */
    private static final long PAUSE_NS = 10_000_000_000L;

    private final Map<Integer, Long> stallStartNsByShardId = new HashMap<>();
    private boolean hasPaused;
    private long pauseStartNs;

    boolean isPaused(long nowNs) {
        return hasPaused && nowNs - pauseStartNs < PAUSE_NS;
    }

    /**
     * Records the needed shards whose log the last round has not read.
     *
     * @param isProgressing is asked only for a shard that has been in unreadShardIds for the whole timeout
     */
    void recordRound(Set<Integer> unreadShardIds, IntPredicate isProgressing, long nowNs) {
        stallStartNsByShardId.keySet().retainAll(unreadShardIds);
        unreadShardIds.forEach(shardId -> stallStartNsByShardId.putIfAbsent(shardId, nowNs));
        List<Integer> dueShardIds = unreadShardIds.stream()
                .filter(shardId -> nowNs - stallStartNsByShardId.getOrDefault(shardId, nowNs) >= STALL_TIMEOUT_NS)
                .toList();
        dueShardIds.forEach(stallStartNsByShardId::remove);
        if (!dueShardIds.stream().allMatch(isProgressing::test)) {
            LOGGER.warn("Pausing so that a standby can take over, because of the unread shardIds={}", dueShardIds);
            stallStartNsByShardId.clear();
            hasPaused = true;
            pauseStartNs = nowNs;
        }
    }
}
