package io.hotshard.engine.link;

import io.hotshard.engine.history.HistoryStatus;
import io.hotshard.engine.history.HistoryTracker;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Makes shards compare their histories although no call needs a loan. Each round probes the peers that this leader has
 * not found consistent, and one of the others in turn: a restored peer may have lost its record of this shard, and then
 * never probes it. So a healthy shard sends one probe per round, however many peers it has.
 *
 * <p>A sale's shard also probes the owners that are not yet its peers. Otherwise the sale's first calls would wait while
 * hundreds of links find their leaders and repeat their first segments. See journal/design/sale-start.md.
 */
final class HistoryProber {
    private static final long ROUND_INTERVAL_NS = 500_000_000;

    /** With fewer shards, the first contacts take no longer than one batch. */
    private static final int MIN_PRELINKED_SHARD_COUNT = 32;

    private final int localShardId;
    private final Supplier<Directory> directory;
    private final HistoryTracker histories;
    private final IntConsumer probeSender;
    private final ArrayDeque<Integer> queuedShardIds = new ArrayDeque<>();
    private long nextRoundNs;
    private int nextPeerIndex;

    HistoryProber(int localShardId, Supplier<Directory> directory, HistoryTracker histories, IntConsumer probeSender) {
        this.localShardId = localShardId;
        this.directory = directory;
        this.histories = histories;
        this.probeSender = probeSender;
    }

    /** Probes at most one shard, so that a new leader with a thousand peers does not overload its node. */
    void sendDueProbe(long nowNs) {
        if (queuedShardIds.isEmpty() && nowNs >= nextRoundNs) {
            nextRoundNs = nowNs + ROUND_INTERVAL_NS;
            queueRound();
        }
        if (!queuedShardIds.isEmpty()) {
            probeSender.accept(queuedShardIds.removeFirst());
        }
    }

    private void queueRound() {
        HistoryStatus status = histories.getStatus();
        queuedShardIds.addAll(status.uncheckedShardIds());
        queuedShardIds.addAll(status.conflictingShardIds());
        queueUnknownOwners();
        List<Integer> consistentShardIds = histories.listConsistentShardIds();
        if (!consistentShardIds.isEmpty()) {
            nextPeerIndex %= consistentShardIds.size();
            queuedShardIds.add(consistentShardIds.get(nextPeerIndex++));
        }
    }

    private void queueUnknownOwners() {
        Directory current = directory.get();
        List<Integer> saleShardIds = current.getSaleShardIds();
        if (current.getShardCount() >= MIN_PRELINKED_SHARD_COUNT && saleShardIds.contains(localShardId)) {
            current.getRangeMap().getRanges().stream()
                    .map(ShardRange::shardId)
                    .filter(shardId -> !histories.hasPeer(shardId) && !saleShardIds.contains(shardId))
                    .distinct()
                    .forEach(queuedShardIds::add);
        }
    }
}
