package io.hotshard.cluster.backup;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;

/** Everything that the backup and restore commands use of the outside world. Methods block. Thread-safe. */
public interface BackupEnvironment extends TaskRunner {
    /** A node's limit for all rows, and its replicas, each of which has a share of that. */
    record NodeMemory(int nodeId, long rowMemoryBytes, List<ShardStatus> replicas) {}

    /** Returns some node's state, which is outdated if that node is cut off. */
    ClusterState fetchState() throws IOException;

    /** Returns the state of the directory's leader. Throws unless a majority confirms that leader during the call. */
    ClusterState fetchConfirmedState() throws IOException;

    /** Returns the highest cluster version that a reachable node uses. */
    int fetchClusterVersion() throws IOException;

    /** Omits the nodes that do not report their row memory. */
    List<NodeMemory> fetchNodeMemories() throws IOException;

    /** Has the controller store command, and returns the version of the state that reflects it. */
    long submitCommand(Command command) throws IOException;

    /** Returns the reply of the replica of shardId on nodeId. After an IOException, it may still get the request. */
    BackupMessage sendRequest(int nodeId, int shardId, BackupMessage request) throws IOException;

    long getMonotonicNs();

    void sleepFor(long durationNs) throws InterruptedIOException;
}
