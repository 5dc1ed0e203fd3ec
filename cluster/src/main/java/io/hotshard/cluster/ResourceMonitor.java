package io.hotshard.cluster;

import io.hotshard.engine.execution.WriteLimits;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import org.jspecify.annotations.Nullable;

/** Watches a replica's memory and disk, so that it refuses writes before either runs out. */
final class ResourceMonitor implements WriteLimits {
    private static final long DISK_CHECK_INTERVAL_NS = 200_000_000;

    private final int shardId;
    private final ShardOptions options;
    private final ShardStore store;
    private final Disk disk;
    private @Nullable String diskRefusal;
    private @Nullable String logRefusal;
    private @Nullable String growthRefusal;
    private @Nullable String nodeGrowthRefusal;
    private RowMemoryBudget nodeBudget = new RowMemoryBudget(Long.MAX_VALUE);
    private long chargedBytes;
    private int fullNodeId = Frames.NO_NODE;
    private long nextDiskCheckNs;
    private long spareDiskBytes = Long.MAX_VALUE;

    ResourceMonitor(int shardId, ShardOptions options, ShardStore store, Disk disk) {
        this.shardId = shardId;
        this.options = options;
        this.store = store;
        this.disk = disk;
    }

    void checkResources(long nowNs) {
        if (nowNs >= nextDiskCheckNs) {
            nextDiskCheckNs = Long.MAX_VALUE;
            disk.submit(Disk.Queue.READ, FileSystem::getUsableBytes, usableBytes -> {
                nextDiskCheckNs = nowNs + DISK_CHECK_INTERVAL_NS;
                spareDiskBytes = usableBytes - options.minUsableDiskBytes();
                diskRefusal = usableBytes >= options.minUsableDiskBytes()
                        ? null
                        : "shard " + shardId + " is out of disk space: usableBytes=" + usableBytes + " is below "
                                + options.minUsableDiskBytes();
            });
        }
        logRefusal = diskRefusal == null && store.getResults().isBacklogged()
                ? "the shard's disk is behind in storing request results"
                : diskRefusal;
        if (store.getRows().getUsedBytes() <= options.maxRowMemoryBytes()) {
            growthRefusal = null;
        } else if (growthRefusal == null) {
            growthRefusal = "shard " + shardId + " is out of memory: its rows exceed maxRowMemoryBytes="
                    + options.maxRowMemoryBytes();
        }
    }

    void setNodeBudget(RowMemoryBudget budget) {
        nodeBudget = budget;
    }

    /** A follower cannot refuse entries, so it reports an exceeded budget, and its leader stops the growth. */
    void checkNodeBudgets(int ownNodeId, Replica replica) {
        chargeNodeBudget(store.getRows().getUsedBytes());
        boolean exceeded = nodeBudget.isExceeded();
        replica.setOutOfMemory(exceeded);
        int nodeId = exceeded ? ownNodeId : replica.findOutOfMemoryFollower();
        if (nodeId != fullNodeId) {
            fullNodeId = nodeId;
            nodeGrowthRefusal = nodeId == Frames.NO_NODE
                    ? null
                    : "shard " + shardId + " is out of memory: the replicas on nodeId=" + nodeId
                            + " together exceed rowMemoryBytes";
        }
    }

    /** Makes usedBytes this replica's part of the node's budget. */
    void chargeNodeBudget(long usedBytes) {
        if (usedBytes != chargedBytes) {
            nodeBudget.addUsedBytes(usedBytes - chargedBytes);
            chargedBytes = usedBytes;
        }
    }

    /** Returns the disk space that can be used before writes are refused. */
    long getSpareDiskBytes() {
        return spareDiskBytes;
    }

    @Override
    public boolean isDiskFull() {
        return diskRefusal != null;
    }

    @Override
    public @Nullable String getLogRefusal() {
        return logRefusal;
    }

    @Override
    public @Nullable String getGrowthRefusal() {
        return growthRefusal != null ? growthRefusal : nodeGrowthRefusal;
    }
}
