package io.hotshard.engine.link;

import io.hotshard.engine.history.Histories;
import io.hotshard.engine.history.HistoryStatus;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Makes shards compare their histories although no call needs a loan. Each round probes the peers that this leader has
 * not found consistent, and one of the others in turn: a restored peer may have lost its record of this shard, and then
 * never probes it. So a healthy shard sends one probe per round, however many peers it has.
 */
final class HistoryProber {
    private static final long ROUND_INTERVAL_NS = 500_000_000;
    private static final int MAX_PROBES_PER_TICK = 4;

    private final Histories histories;
    private final IntConsumer probeSender;
    private final ArrayDeque<Integer> queuedShardIds = new ArrayDeque<>();
    private long nextRoundNs;
    private int nextPeerIndex;

    HistoryProber(Histories histories, IntConsumer probeSender) {
        this.histories = histories;
        this.probeSender = probeSender;
    }

    void sendDueProbes(long nowNs) {
        if (queuedShardIds.isEmpty() && nowNs >= nextRoundNs) {
            nextRoundNs = nowNs + ROUND_INTERVAL_NS;
            queueRound();
        }
        for (int probeCount = 0; probeCount < MAX_PROBES_PER_TICK && !queuedShardIds.isEmpty(); probeCount++) {
            probeSender.accept(queuedShardIds.removeFirst());
        }
    }

    private void queueRound() {
        HistoryStatus status = histories.getStatus();
        queuedShardIds.addAll(status.uncheckedShardIds());
        queuedShardIds.addAll(status.conflictingShardIds());
        List<Integer> consistentShardIds = histories.listConsistentShardIds();
        if (!consistentShardIds.isEmpty()) {
            nextPeerIndex %= consistentShardIds.size();
            queuedShardIds.add(consistentShardIds.get(nextPeerIndex++));
        }
    }
}
