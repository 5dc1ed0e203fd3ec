package io.hotshard.cluster.agent;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.function.Consumer;

/** What a {@link NodeAgent} needs of the server or the simulator. The agent's thread calls, and no method blocks. */
public interface NodeHost {
    /** Runs task on the agent's thread, and then polls the agent. Any thread. */
    void executeTask(Runnable task);

    /** Returns the files of a replica, and creates its directory if necessary. Blocks; any thread. */
    FileSystem getReplicaFiles(int shardId) throws IOException;

    /** Opens a replica from its files, and reopens it after failures until {@link #closeReplica}. */
    void openReplica(int shardId, boolean isArbiter);

    /** Runs onClosed, on any thread, once nothing uses the files of the replica. */
    void closeReplica(int shardId, Runnable onClosed);

    /** Runs action on the thread of a replica and then polls the replica. Does nothing unless it is open. */
    void submitToReplica(int shardId, Consumer<ShardReplica> action);

    /** Announces the state at the start, and each newer one before the agent acts on it. */
    void applyState(ClusterState state);

    /** Announces each setting at the start and when it changes. onApplied can run later, on any thread. */
    void applySetting(SettingRecord setting, Runnable onApplied);

    /** Returns the cluster version whose formats this node writes. It never decreases. Any thread. */
    int getClusterVersion();

    /** Returns the utilization of the node's processors since the previous call. */
    int measureBusyPercent();

    /** Returns the speed by which the controller compares this node with others, or 0. */
    int getCpuSpeed();

    /** Returns whether the data directory's disk has completed no write for some time. */
    boolean isDiskStalled();

    RetransmissionRates getRetransmissionRates();
}
