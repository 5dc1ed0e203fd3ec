package io.hotshard.testkit;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The longest times between two paid orders: for each event, and for any one wallet shard. */
final class PaidOrderGaps {
    record Maximums(SortedMap<Long, Long> gapsMsByEventId, long walletShardGapMs) {
        long eventGapMs() {
            return gapsMsByEventId.values().stream().reduce(0L, Math::max);
        }
    }

    private final Map<Integer, Long> lastPaidNsByShardId = new HashMap<>();
    private final Map<Long, Long> lastPaidNsByEventId = new HashMap<>();
    private SortedMap<Long, Long> gapsMsByEventId = new TreeMap<>();
    private long walletShardGapNs;

    void recordPaidOrder(long eventId, int walletShardId, long startNs, long endNs) {
        long shardLastPaidNs = lastPaidNsByShardId.getOrDefault(walletShardId, startNs);
        gapsMsByEventId.merge(
                eventId, (endNs - lastPaidNsByEventId.getOrDefault(eventId, startNs)) / EventQueue.MS, Math::max);
        walletShardGapNs = Math.max(walletShardGapNs, endNs - shardLastPaidNs);
        lastPaidNsByEventId.put(eventId, endNs);
        lastPaidNsByShardId.put(walletShardId, endNs);
    }

    /** Returns the longest of the gaps that have ended since the previous call. */
    Maximums takeMaximums() {
        Maximums maximums = new Maximums(gapsMsByEventId, walletShardGapNs / EventQueue.MS);
        gapsMsByEventId = new TreeMap<>();
        walletShardGapNs = 0;
        return maximums;
    }
}
