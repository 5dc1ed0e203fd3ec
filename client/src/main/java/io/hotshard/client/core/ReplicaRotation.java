package io.hotshard.client.core;

import io.hotshard.protocol.feed.CostLimit;
import io.hotshard.protocol.feed.SourceCost;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the replica from which a consumer reads one shard. It moves on after each attempt without progress, since an idle
 * shard looks like a stalled replica. After each such round of all replicas, it raises its {@link CostLimit}.
 */
final class ReplicaRotation {
    private static final long RETURN_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

    /** The last of them has no limit. */
    private static final int ROUND_COUNT = 3;

    private final CostLimit costLimit = new CostLimit();
    private int replicaIndex = CostLimit.PREFERRED_REPLICA_INDEX;
    private int attemptCount;
    private long returnTimeNs;

    int getNodeId(List<Integer> replicaNodeIds) {
        return replicaNodeIds.get(Math.floorMod(replicaIndex, replicaNodeIds.size()));
    }

    int getMaxCost() {
        return costLimit.getMaxCost();
    }

    /** Returns whether every replica has been tried at every cost. */
    boolean isExhausted(int replicaCount) {
        return attemptCount >= ROUND_COUNT * replicaCount;
    }

    void recordRefusal(int cost) {
        costLimit.recordRefusal(cost);
    }

    void selectNextReplica(int replicaCount) {
        replicaIndex++;
        attemptCount = Math.min(attemptCount + 1, Short.MAX_VALUE);
        if (attemptCount == replicaCount || attemptCount >= (ROUND_COUNT - 1) * replicaCount) {
            costLimit.raiseLimit();
        }
    }

    void selectPreferredReplica() {
        replicaIndex = CostLimit.PREFERRED_REPLICA_INDEX;
        attemptCount = 0;
        costLimit.resetLimit(SourceCost.FOLLOWER);
    }

    void recordProgress(int cost, long nowNs) {
        if (attemptCount > 0) {
            returnTimeNs = nowNs + RETURN_DELAY_NS;
        }
        attemptCount = 0;
        costLimit.resetLimit(cost);
        if (nowNs >= returnTimeNs) {
            selectPreferredReplica();
        }
    }
}
