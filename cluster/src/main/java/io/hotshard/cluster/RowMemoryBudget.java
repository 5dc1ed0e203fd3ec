package io.hotshard.cluster;

import io.hotshard.cluster.directory.ClusterState;
import java.util.concurrent.atomic.AtomicLong;

/** The row memory of all the replicas that one node hosts, however many they are. Thread-safe. */
public final class RowMemoryBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile long replicaShareBytes;

    public RowMemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Divides the budget as the controller does, which relieves a shard only when it nears this share. */
    public void divideAmongReplicas(ClusterState state, int nodeId) {
        long replicaCount = state.getShardsOnNode(nodeId).stream()
                .filter(shard -> shard.isGeneral() || shard.hasIsolation())
                .count();
        int replicationFactor = state.getShard(0).getDataNodeIds().size();
        replicaShareBytes = limitBytes / Math.max(replicaCount, replicationFactor);
    }

    /** Returns 0 until the budget has been divided. */
    long getReplicaShareBytes() {
        return replicaShareBytes;
    }

    void addUsedBytes(long deltaBytes) {
        usedBytes.addAndGet(deltaBytes);
    }

    public long getSpareBytes() {
        return limitBytes - usedBytes.get();
    }

    boolean exceedsFraction(double fraction) {
        return usedBytes.get() > fraction * limitBytes;
    }

    boolean isExceeded() {
        return usedBytes.get() > limitBytes;
    }
}
