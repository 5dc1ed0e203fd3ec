package io.hotshard.cluster;

import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.storage.disk.Disk;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a replica uses of the outside world.
 *
 * @param random must differ between starts of a replica
 * @param diskBudget shared by the replicas on one disk
 * @param heapBudget shared by the replicas in one process
 * @param clusterVersion the active one of {@link ClusterVersions}. It never decreases, and any thread can read it.
 * @param decoderThread runs tasks on another core, at any later time or never; null if no core is free for that
 */
public record ShardEnvironment(
        PeerNetwork network,
        Disk disk,
        Clock clock,
        RandomGenerator random,
        DiskBudget diskBudget,
        HeapBudget heapBudget,
        IntSupplier clusterVersion,
        @Nullable Consumer<Runnable> decoderThread) {
    /** Creates the environment of a replica that has disk and a default heap to itself, the latest version, and no decoder thread. */
    public ShardEnvironment(PeerNetwork network, Disk disk, Clock clock, RandomGenerator random) {
        this(
                network,
                disk,
                clock,
                random,
                new DiskBudget(),
                new HeapBudget(HeapBudget.DEFAULT_BYTES),
                ClusterVersions.SUPPORTED::latest,
                null);
    }

    public ShardEnvironment withDisk(Disk newDisk) {
        return new ShardEnvironment(
                network, newDisk, clock, random, diskBudget, heapBudget, clusterVersion, decoderThread);
    }

    public ShardEnvironment withDiskBudget(DiskBudget budget) {
        return new ShardEnvironment(network, disk, clock, random, budget, heapBudget, clusterVersion, decoderThread);
    }
}
