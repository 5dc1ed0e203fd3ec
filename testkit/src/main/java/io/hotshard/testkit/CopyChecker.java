package io.hotshard.testkit;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks before each poll of a shard's replicas that no commit counts an arbiter as a copy, and that no arbiter leads. It also
 * checks that a replica gives up its copy only while a majority of others has durably stored its commits.
 */
final class CopyChecker {
    /** A disk fault after an acknowledgement does not invalidate it, so these never decrease. */
    private final Map<Integer, Long> maxDurableIndexesByNodeId = new HashMap<>();

    /** The directory shard can grow and shrink. */
    private int minReplicaCount = Integer.MAX_VALUE;

    private boolean hadArbiter;

    /** Whether the directory gives the shard neither replicas nor ranges. */
    private boolean isAbandoned;

    /** That of the last leader that was polled. A recovery can lower it. */
    private long commitIndex;

    void observeRecord(ShardRecord record) {
        isAbandoned = record.getDataNodeIds().isEmpty() && record.ranges().isEmpty();
        if (record.getDataNodeIds().isEmpty()) {
            return;
        }
        minReplicaCount = Math.min(minReplicaCount, record.getDataNodeIds().size());
        hadArbiter |= record.replicas().isStable()
                && !record.replicas().arbiterNodeIds().isEmpty();
    }

    /** Returns whether an arbiter has ever become a voter. */
    boolean hasUsedArbiter() {
        return hadArbiter;
    }

    void checkReplica(ReplicaHost host, ShardReplica replica) {
        if (!replica.isArbiter()) {
            maxDurableIndexesByNodeId.merge(host.getNode().getNodeId(), replica.getDurableIndex(), Math::max);
            host.recordDurableIndex(replica.getDurableIndex());
        } else if (replica.isServing()) {
            throw new AssertionError(host + " leads, although it is an arbiter");
        }
        if (replica.isServing()) {
            commitIndex = replica.getCommitIndex();
        } else if (replica.isCheckpointDiscarded()) {
            checkDestruction(host, "has discarded its checkpoint");
        }
        long index = replica.isArbiter() ? replica.getDurableIndex() : replica.getCommitIndex();
        int copyCount = 0;
        for (long durableIndex : maxDurableIndexesByNodeId.values()) {
            copyCount += durableIndex >= index ? 1 : 0;
        }
        if ((replica.isArbiter() || replica.isServing()) && copyCount <= minReplicaCount / 2) {
            throw new AssertionError(host + " counts index=" + index + ", which has only copyCount=" + copyCount
                    + " of replicaCount=" + minReplicaCount);
        }
    }

    /** Call this when the system itself, and no injected fault, destroys the copy on host. */
    void checkDestruction(ReplicaHost host, String action) {
        int nodeId = host.getNode().getNodeId();
        long index = Math.min(commitIndex, host.getMaxDurableIndex());
        long copyCount = maxDurableIndexesByNodeId.entrySet().stream()
                .filter(entry -> entry.getKey() != nodeId && entry.getValue() >= index)
                .count();
        // All copies of an abandoned shard are deleted. The history's checks show whether it held a needed commit.
        if (index > 0 && !isAbandoned && copyCount <= minReplicaCount / 2) {
            throw new AssertionError(host + " " + action + ", although index=" + index + " has only copyCount="
                    + copyCount + " on other nodes, of replicaCount=" + minReplicaCount);
        }
    }
}
