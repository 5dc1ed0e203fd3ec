package io.hotshard.cluster.agent;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.agent.NodeFiles.Marker;
import io.hotshard.cluster.agent.NodeFiles.MarkerKind;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.storage.disk.ManualDisk;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicaSupervisorTest {
    private static final int SHARD_ID = 1;
    private static final ReplicaSet ASSIGNED = ReplicaSet.createStable(List.of(0));

    private final MemoryFileSystem agentFiles = new MemoryFileSystem(1);
    private final MemoryFileSystem replicaFiles = new MemoryFileSystem(2);
    private final ManualDisk disk = new ManualDisk(agentFiles);
    private final NodeHost host = createHost();
    private final NodeFiles files = new NodeFiles(agentFiles, host);

    /** The next start deletes the files of a tombstone, with all entries that a reopened replica has acknowledged. */
    @Test
    void leavesNoTombstoneOfOpenReplicaAfterFailedDirectorySync() throws IOException {
        files.replaceMarker(null, new Marker(SHARD_ID, 1, MarkerKind.REPLICA, true));
        ReplicaSupervisor supervisor = new ReplicaSupervisor(
                0, 1, ControlOptions.createDefault(1 << 30), null, host, files, new FileTasks(disk));
        agentFiles.crashAfterOperations(1);
        supervisor.applyState(createState(2, ASSIGNED.abandonSpareShard(true, 1)));
        disk.runUntilIdle();
        agentFiles.restartProcess();
        assertEquals(MarkerKind.TOMBSTONE, files.readMarkers().get(SHARD_ID).kind());

        supervisor.applyState(createState(3, ASSIGNED));
        disk.runUntilIdle();

        assertEquals(List.of(SHARD_ID), List.copyOf(supervisor.getOpenShardIds()));
        assertEquals(MarkerKind.REPLICA, files.readMarkers().get(SHARD_ID).kind());
    }

    @ParameterizedTest(name = "hasEarlierFiles={0}")
    @ValueSource(booleans = {false, true})
    void marksOnlyEmptyReplicaAsCreatedInV3(boolean hasEarlierFiles) throws IOException {
        if (hasEarlierFiles) {
            ShardReplica.format(replicaFiles, List.of(0));
        }
        ReplicaSupervisor supervisor = new ReplicaSupervisor(
                0, 1, ControlOptions.createDefault(1 << 30), null, host, files, new FileTasks(disk));

        supervisor.applyState(createState(2, ASSIGNED));
        disk.runUntilIdle();

        assertEquals(
                new Marker(SHARD_ID, 2, MarkerKind.REPLICA, !hasEarlierFiles),
                files.readMarkers().get(SHARD_ID));
    }

    @Test
    void retriesFailedDeletion() throws IOException {
        ReplicaSupervisor supervisor = failDeletion();

        supervisor.reconcileReplicas();
        disk.runUntilIdle();

        assertEquals(List.of(), replicaFiles.listFiles());
    }

    @Test
    void retriesNoDeletionAfterReassignment() throws IOException {
        ReplicaSupervisor supervisor = failDeletion();
        supervisor.applyState(createState(3, ASSIGNED));
        disk.runUntilIdle();
        ShardReplica.format(replicaFiles, List.of(0));
        List<String> fileNames = replicaFiles.listFiles();

        supervisor.reconcileReplicas();
        disk.runUntilIdle();

        assertEquals(fileNames, replicaFiles.listFiles());
    }

    private ReplicaSupervisor failDeletion() throws IOException {
        ShardReplica.format(replicaFiles, List.of(0));
        files.replaceMarker(null, new Marker(SHARD_ID, 2, MarkerKind.TOMBSTONE));
        ReplicaSupervisor supervisor = new ReplicaSupervisor(
                0, 1, ControlOptions.createDefault(1 << 30), null, host, files, new FileTasks(disk));
        replicaFiles.crashAfterOperations(0);
        supervisor.resumeDeletions();
        disk.runUntilIdle();
        replicaFiles.restartProcess();
        assertNotEquals(List.of(), replicaFiles.listFiles());
        return supervisor;
    }

    private static ClusterState createState(long version, ReplicaSet replicas) {
        List<ShardRecord> shards = List.of(ShardRecord.createSpare(SHARD_ID, replicas));
        return ClusterState.EMPTY.applyDelta(new StateDelta(0, version, List.of(), shards, List.of()));
    }

    /** Runs each callback at once. */
    private NodeHost createHost() {
        return (NodeHost) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {NodeHost.class}, (_, method, arguments) -> {
                    if (arguments != null && arguments[arguments.length - 1] instanceof Runnable callback) {
                        callback.run();
                    }
                    return switch (method.getName()) {
                        case "getReplicaFiles" -> replicaFiles;
                        case "getClusterVersion" -> ClusterVersions.V3;
                        default -> null;
                    };
                });
    }
}
