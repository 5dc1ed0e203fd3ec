package io.hotshard.cluster.node;

import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.agent.NodeHost;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The threads, files, time and randomness that a server or a simulator gives to a {@link NodeRuntime}. */
public interface NodePlatform {
    /** Any thread. */
    Clock getClock();

    /** Returns a generator that differs between calls and processes. shardId can be Frames.NO_SHARD. Any thread. */
    RandomGenerator createRandom(int shardId);

    /** See {@link MemoryBudget#deriveBudget}. Throws if the process has too little memory. */
    MemoryBudget createMemoryBudget(int replicaCount, long dataBytes);

    /** Returns the agent's disk, whose callbacks run as tasks of the agent. */
    Disk getAgentDisk();

    /**
     * Queues task for the agent's thread. That calls {@link NodeRuntime#pollAgent} after its tasks, and at the time that
     * the poll returns. Any thread.
     */
    void executeAgentTask(Runnable task);

    /** Returns the files of a replica, and creates its directory if necessary. Blocks; any thread. */
    FileSystem openReplicaFiles(int shardId) throws IOException;

    /** The agent's thread. */
    ReplicaDriver createReplicaDriver(int shardId);

    /** See {@link NodeHost#applyState}. */
    void applyState(ClusterState state);

    /** See {@link NodeHost#getClusterVersion}. */
    int getClusterVersion();

    /** See {@link NodeHost#measureBusyPercent}. */
    int measureBusyPercent();

    /** Returns the approximate MHz that a thread can get whatever the node's own load, or 0 if unknown. It ignores brief changes. Any thread. */
    int getCpuSpeed();

    /** Returns whether the data directory's disk has completed no write for some time. Any thread. */
    boolean isDiskStalled();

    /** Any thread. */
    MachineLoad getMachineLoad();

    /** See {@link ShardEnvironment#decoderThread}. Any thread. */
    @Nullable
    Consumer<Runnable> findDecoderThread();
}
