package io.hotshard.client.core;

import io.hotshard.protocol.feed.SourceCost;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the replica from which a consumer reads one shard. It moves on after each attempt without progress, since an idle
 * shard looks like a stalled replica. After each such round of all replicas, it accepts a higher {@link SourceCost}.
 */
final class ReplicaRotation {
    /** The directory lists the preferred leader first. All consumers prefer one follower, which leaves the other for commits. */
    private static final int PREFERRED_INDEX = 1;

    private static final long RETURN_DELAY_NS = TimeUnit.SECONDS.toNanos(5);
    private static final SourceCost[] COSTS = SourceCost.values();

    private int replicaIndex = PREFERRED_INDEX;
    private int attemptCount;
    private SourceCost currentCost = SourceCost.FOLLOWER;
    private long returnTimeNs;

    int getNodeId(List<Integer> replicaNodeIds) {
        return replicaNodeIds.get(Math.floorMod(replicaIndex, replicaNodeIds.size()));
    }

    SourceCost getMaxCost(int replicaCount) {
        return attemptCount == 0 ? currentCost : COSTS[Math.min(attemptCount / replicaCount, COSTS.length - 1)];
    }

    /** Returns whether every replica has been tried at every cost. */
    boolean isExhausted(int replicaCount) {
        return attemptCount >= COSTS.length * replicaCount;
    }

    void selectNextReplica() {
        replicaIndex++;
        attemptCount = Math.min(attemptCount + 1, Short.MAX_VALUE);
    }

    void selectPreferredReplica() {
        replicaIndex = PREFERRED_INDEX;
        attemptCount = 0;
        currentCost = SourceCost.FOLLOWER;
    }

    void recordProgress(SourceCost cost, long nowNs) {
        if (attemptCount > 0) {
            returnTimeNs = nowNs + RETURN_DELAY_NS;
        }
        attemptCount = 0;
        currentCost = cost;
        if (nowNs >= returnTimeNs) {
            selectPreferredReplica();
        }
    }
}
