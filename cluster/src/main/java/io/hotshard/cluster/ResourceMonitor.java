package io.hotshard.cluster;

import io.hotshard.engine.context.WriteLimits;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.DiskState;
import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Watches a replica's memory and disk, so that it refuses writes before either runs out. */
final class ResourceMonitor implements WriteLimits {
    private static final long DISK_CHECK_INTERVAL_NS = 200_000_000;

    /** Space for the new checkpoint, and as much again for the other replicas' checkpoints and the log meanwhile. */
    private static final int LOW_SPACE_CHECKPOINT_COUNT = 2;

    private final int shardId;
    private final ShardOptions options;
    private final ShardStore store;
    private final Disk disk;
    private @Nullable String diskRefusal;
    private @Nullable String checkpointRefusal;
    private @Nullable String followerDiskRefusal;
    private @Nullable String resultRefusal;
    private @Nullable String growthRefusal;
    private @Nullable String nodeGrowthRefusal;
    private RowMemoryBudget nodeBudget = new RowMemoryBudget(Long.MAX_VALUE);
    private long chargedBytes;
    private int fullNodeId = Frames.NO_NODE;
    private long nextDiskCheckNs;
    private long remainingExhaustedCheckCount;
    private long usableDiskBytes = Long.MAX_VALUE;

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
                usableDiskBytes = usableBytes;
                remainingExhaustedCheckCount = Math.max(0, remainingExhaustedCheckCount - 1);
                diskRefusal = usableBytes >= options.minUsableDiskBytes()
                        ? null
                        : "shard " + shardId + " is out of disk space: usableBytes=" + usableBytes + " is below "
                                + options.minUsableDiskBytes();
            });
        }
        resultRefusal =
                store.getResults().isBacklogged() ? "the shard's disk is behind in storing request results" : null;
        // The limit rises as the node loses replicas. A repair's further replica must not lower it.
        long maxRowMemoryBytes = Math.max(options.maxRowMemoryBytes(), nodeBudget.getReplicaShareBytes());
        if (store.getRows().getUsedBytes() <= maxRowMemoryBytes) {
            growthRefusal = null;
        } else if (growthRefusal == null) {
            growthRefusal =
                    "shard " + shardId + " is out of memory: its rows exceed maxRowMemoryBytes=" + maxRowMemoryBytes;
        }
    }

    void setNodeBudget(RowMemoryBudget budget) {
        nodeBudget = budget;
    }

    /** A follower cannot refuse entries, so it reports an exceeded budget, and its leader stops the growth. */
    void checkNodeBudgets(int ownNodeId, Replica replica) {
        checkFollowerDisks(replica);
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

    /**
     * A follower falls behind or stops once entries have used up its reserve. A quorum must keep running, because
     * only a committed batch lets results expire. Nor is a follower worth losing for the last space of this disk.
     */
    private void checkFollowerDisks(Replica replica) {
        replica.setDiskState(getDiskState());
        int nodeId = replica.findFollowerWithFullDisk();
        if (nodeId == Frames.NO_NODE || (replica.hasQuorumWithDiskSpace() && !isDiskSpaceLow())) {
            followerDiskRefusal = null;
        } else if (followerDiskRefusal == null) {
            followerDiskRefusal = "shard " + shardId + " is out of disk space on its follower with nodeId=" + nodeId;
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
    private long getSpareDiskBytes() {
        return usableDiskBytes - options.minUsableDiskBytes();
    }

    boolean isDiskSpaceLow() {
        return getSpareDiskBytes()
                < Math.max(
                        options.minUsableDiskBytes(),
                        LOW_SPACE_CHECKPOINT_COUNT * store.getRows().getUsedBytes());
    }

    /** A checkpoint leaves the reserve, or else half of the usable space, since a failed write stops a replica. */
    boolean hasSpaceForCheckpoint() {
        return store.getRows().getUsedBytes() <= Math.max(getSpareDiskBytes(), usableDiskBytes / 2);
    }

    /** While a due checkpoint does not fit, the disk counts as full, because no more log could ever be compacted. */
    void setCheckpointBlocked(boolean blocked) {
        checkpointRefusal = blocked
                ? "shard " + shardId + " is out of disk space: usableBytes=" + usableDiskBytes
                        + " is too little for a checkpoint of rowBytes="
                        + store.getRows().getUsedBytes()
                : null;
    }

    static boolean isDiskExhausted(long usableBytes, ShardOptions options) {
        return usableBytes < options.minUsableDiskBytes() / 2;
    }

    /** Reports an exhausted disk for a second, so that the leader does not at once resend the data that did not fit. */
    void recordDiskExhaustion() {
        remainingExhaustedCheckCount = TimeUnit.SECONDS.toNanos(1) / DISK_CHECK_INTERVAL_NS;
    }

    private DiskState getDiskState() {
        if (remainingExhaustedCheckCount > 0 || isDiskExhausted(usableDiskBytes, options)) {
            return DiskState.EXHAUSTED;
        }
        return isOwnDiskFull() ? DiskState.FULL : DiskState.AVAILABLE;
    }

    boolean isOwnDiskFull() {
        return diskRefusal != null || checkpointRefusal != null;
    }

    @Override
    public boolean isDiskFull() {
        return isOwnDiskFull() || followerDiskRefusal != null;
    }

    @Override
    public @Nullable String getLogRefusal() {
        if (isOwnDiskFull()) {
            return diskRefusal != null ? diskRefusal : checkpointRefusal;
        }
        return followerDiskRefusal != null ? followerDiskRefusal : resultRefusal;
    }

    @Override
    public @Nullable String getGrowthRefusal() {
        return growthRefusal != null ? growthRefusal : nodeGrowthRefusal;
    }
}
