package io.hotshard.testkit;

import java.util.HashMap;
import java.util.Map;

/** The longest times between two paid orders: for the event, and for any one wallet shard. */
final class PaidOrderGaps {
    record Maximums(long eventGapMs, long walletShardGapMs) {}

    private final Map<Integer, Long> lastPaidNsByShardId = new HashMap<>();
    private long lastPaidNs;
    private long eventGapNs;
    private long walletShardGapNs;

    void recordPaidOrder(int walletShardId, long startNs, long endNs) {
        long shardLastPaidNs = lastPaidNsByShardId.getOrDefault(walletShardId, startNs);
        eventGapNs = Math.max(eventGapNs, endNs - (lastPaidNs == 0 ? startNs : lastPaidNs));
        walletShardGapNs = Math.max(walletShardGapNs, endNs - shardLastPaidNs);
        lastPaidNs = endNs;
        lastPaidNsByShardId.put(walletShardId, endNs);
    }

    /** Excludes a pause of the load. The next gaps start with their purchases. */
    void forgetLastOrders() {
        lastPaidNs = 0;
        lastPaidNsByShardId.clear();
    }

    /** Returns the longest of the gaps that have ended since the previous call. */
    Maximums takeMaximums() {
        Maximums maximums = new Maximums(eventGapNs / EventQueue.MS, walletShardGapNs / EventQueue.MS);
        eventGapNs = 0;
        walletShardGapNs = 0;
        return maximums;
    }
}
