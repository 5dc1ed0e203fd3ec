package io.hotshard.cluster;

import io.hotshard.engine.context.WriteLimits;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.DiskState;
import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.ShardStore;
import org.jspecify.annotations.Nullable;

/** Watches a replica's memory and disk, so that it refuses writes before either runs out. */
final class ResourceMonitor implements WriteLimits {
    /** A move ends at this fraction of a memory limit. The rest is for its chunks in flight, and for calls. */
    private static final double MAX_MOVE_MEMORY_FRACTION = 0.95;

    /** A restore ends at this fraction. The same rows take more or less memory, depending on their order of arrival. */
    private static final double MAX_RESTORE_MEMORY_FRACTION = 1.1;

    /** Several replicas share a disk, and a follower's can be smaller. */
    private static final int OPTIONAL_DISK_DIVISOR = 16;

    private final int shardId;
    private final ShardOptions options;
    private final ShardStore store;
    private final DiskMonitor disk;
    private @Nullable String followerDiskRefusal;
    private @Nullable String resultRefusal;
    private @Nullable String growthRefusal;
    private @Nullable String nodeGrowthRefusal;
    private RowMemoryBudget nodeBudget = new RowMemoryBudget(Long.MAX_VALUE);
    private long chargedBytes;

    /** The size to which the rows can grow, within their own limit and the node's. */
    private long allowedRowBytes;

    private int fullNodeId = Frames.NO_NODE;
    private int nearlyFullNodeId = Frames.NO_NODE;
    private boolean hasWritableQuorum;

    ResourceMonitor(int shardId, ShardOptions options, ShardStore store, DiskMonitor disk) {
        this.shardId = shardId;
        this.options = options;
        this.store = store;
        this.disk = disk;
    }

    void checkResources(long nowNs) {
        disk.poll(nowNs);
        resultRefusal =
                store.getResults().isBacklogged() ? "the shard's disk is behind in storing request results" : null;
        long maxRowMemoryBytes = getMaxRowMemoryBytes();
        if (store.getRows().getUsedBytes() <= maxRowMemoryBytes) {
            growthRefusal = null;
        } else if (growthRefusal == null) {
            growthRefusal =
                    "shard " + shardId + " is out of memory: its rows exceed maxRowMemoryBytes=" + maxRowMemoryBytes;
        }
    }

    /** Bounds the gaps between rows, which no limit counts. Returns whether work remains. */
    boolean compactRows() {
        return !store.isLoadingRows() && store.getRows().compactRows();
    }

    /** The limit rises as the node loses replicas. A repair's further replica must not lower it. */
    private long getMaxRowMemoryBytes() {
        return Math.max(options.maxRowMemoryBytes(), nodeBudget.getReplicaShareBytes());
    }

    void setNodeBudget(RowMemoryBudget budget) {
        nodeBudget = budget;
    }

    /** A follower cannot refuse entries, so it reports an exceeded budget, and its leader stops the growth. */
    void checkNodeBudgets(int ownNodeId, Replica replica) {
        checkFollowerDisks(replica);
        chargeNodeBudget(store.getRows().getUsedBytes());
        allowedRowBytes = Math.min(getMaxRowMemoryBytes(), store.getRows().getUsedBytes() + nodeBudget.getSpareBytes());
        boolean nearlyFull =
                nodeBudget.exceedsFraction(MAX_MOVE_MEMORY_FRACTION) || (disk.isSpaceNeeded() && disk.isLow());
        replica.setNearlyFull(nearlyFull);
        nearlyFullNodeId = nearlyFull ? ownNodeId : replica.findNearlyFullFollower();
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
        replica.setDiskState(disk.getState());
        replica.setFilesRemoved(disk.areFilesRemoved());
        replica.setEntrySpaceBytes(disk.getEntrySpaceBytes());
        replica.setSpaceNeeded(disk.isSpaceNeeded());
        int nodeId = replica.findFollowerWithFullDisk();
        hasWritableQuorum = nodeId == Frames.NO_NODE || replica.hasQuorumWithWritableDisks();
        if (nodeId == Frames.NO_NODE || (replica.hasQuorumWithDiskSpace() && !disk.isLow())) {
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

    boolean isOwnDiskFull() {
        return disk.isFull();
    }

    /** Returns what an operator should know about this replica's resources, or null. */
    @Nullable
    String describeRefusal() {
        if (disk.getTransferRefusal() != null) {
            return disk.getTransferRefusal();
        }
        return getLogRefusal() != null ? getLogRefusal() : getGrowthRefusal();
    }

    @Override
    public boolean acceptsDeletions() {
        return resultRefusal == null && disk.getState() != DiskState.UNWRITABLE && hasWritableQuorum;
    }

    @Override
    public boolean isDiskFull() {
        return isOwnDiskFull() || followerDiskRefusal != null;
    }

    @Override
    public @Nullable String getLogRefusal() {
        if (isOwnDiskFull()) {
            return disk.getRefusal();
        }
        return followerDiskRefusal != null ? followerDiskRefusal : resultRefusal;
    }

    @Override
    public @Nullable String getGrowthRefusal() {
        return growthRefusal != null ? growthRefusal : nodeGrowthRefusal;
    }

    @Override
    public @Nullable String findMoveRefusal(boolean servesRanges) {
        if (nearlyFullNodeId != Frames.NO_NODE) {
            return "nodeId=" + nearlyFullNodeId + " of shard " + shardId + " has too little space: its rows exceed "
                    + Math.round(100 * MAX_MOVE_MEMORY_FRACTION) + "% of rowMemoryBytes, or its disk is nearly full";
        }
        long limitBytes = getMaxRowMemoryBytes();
        if (store.getRows().getUsedBytes() > (servesRanges ? MAX_MOVE_MEMORY_FRACTION : 1) * limitBytes) {
            return "shard " + shardId + " has too little memory: the range does not fit in maxRowMemoryBytes="
                    + limitBytes;
        }
        return getGrowthRefusal();
    }

    @Override
    public @Nullable String findRestoreRefusal() {
        boolean exceedsTolerance = nodeBudget.exceedsFraction(MAX_RESTORE_MEMORY_FRACTION)
                || store.getRows().getUsedBytes() > MAX_RESTORE_MEMORY_FRACTION * getMaxRowMemoryBytes();
        return exceedsTolerance ? nodeGrowthRefusal : null;
    }

    @Override
    public long getMaxImageAgeMs() {
        return disk.getMaxLogAgeMs();
    }

    @Override
    public long getOptionalDiskBytes() {
        return isDiskFull() || disk.isLow() || disk.isSpaceNeeded()
                ? 0
                : disk.getEntrySpaceBytes() / OPTIONAL_DISK_DIVISOR;
    }

    @Override
    public long getSpareRowBytes() {
        return getGrowthRefusal() == null
                ? Math.max(0, allowedRowBytes - store.getRows().getUsedBytes())
                : 0;
    }
}
