package io.hotshard.cluster;

import io.hotshard.engine.execution.WriteLimits;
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

    /** Returns the disk space that can be used before writes are refused. */
    long getSpareDiskBytes() {
        return spareDiskBytes;
    }

    boolean isDiskFull() {
        return diskRefusal != null;
    }

    @Override
    public @Nullable String getLogRefusal() {
        return logRefusal;
    }

    @Override
    public @Nullable String getGrowthRefusal() {
        return growthRefusal;
    }
}
