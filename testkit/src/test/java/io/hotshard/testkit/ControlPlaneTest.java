package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.history.Transaction;
import io.hotshard.testkit.listappend.ListAppendApplication;
import io.hotshard.testkit.listappend.TransactionGenerator;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted scenarios of the agents, the controller and real replicas. */
class ControlPlaneTest {
    private static final String PARTITION = "group:1";
    private static final long HASH = Isolation.hashPartition(PARTITION);

    @Test
    void leavesABalancedClusterAndAQuickRestartAlone() {
        try (ControlledCluster test = startCluster(6, 0)) {
            test.getNode(2).crashProcess(false);
            assertKeepsDataReplicas(test, 18_000);
            test.getNode(2).startProcess();
            assertKeepsDataReplicas(test, 20_000);
            long version = test.getState().getVersion();
            test.events.runFor(20_000);

            assertEquals(version, test.getState().getVersion(), "version after the arbiters have left");
            assertEquals(
                    ControlledCluster.listMembers(test.cluster.getInitialState()),
                    ControlledCluster.listMembers(test.getState()));
        }
    }

    private static void assertKeepsDataReplicas(ControlledCluster test, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
            test.events.runFor(100);
            assertEquals(
                    test.cluster.getInitialState().getShards().stream()
                            .map(shard -> List.of(shard.getDataNodeIds(), shard.ranges()))
                            .toList(),
                    test.getState().getShards().stream()
                            .map(shard -> List.of(shard.getDataNodeIds(), shard.ranges()))
                            .toList());
        }
    }

    @Test
    void isolatesOnANodeThatHasYetToReport() {
        try (ControlledCluster test = startCluster(3, 0)) {
            test.getNode(1).crashProcess(false);
            test.events.runFor(15_000);
            String message = test.runCommand(0, new Command.Isolate(PARTITION)).getMessage();
            assertTrue(message.endsWith("unresponsiveNodeIds=[1]"), message);

            test.events.schedule(1_000 * EventQueue.MS, test.getNode(1)::startProcess);
            assertNull(test.runCommand(0, new Command.Isolate(PARTITION)));
            test.waitForState(state -> state.getOwner(HASH).dedicated(), TIMEOUT_MS);
        }
    }

    /** The controller's view still has the zone's nodes, unless the controller was in that zone. */
    @ParameterizedTest(name = "zoneIndex={0}")
    @ValueSource(ints = {0, 1, 2})
    void isolatesJustAfterTheLossOfAZone(int zoneIndex) {
        try (ControlledCluster test = new ControlledCluster(1, 12, 0, 3, ControlOptions.createDefault(1L << 32))) {
            test.waitUntilSettled();
            test.cluster.getNodes().stream()
                    .filter(node -> node.getNodeId() % 3 == zoneIndex)
                    .forEach(SimulatedNode::destroyMachine);

            assertNull(test.runCommand(zoneIndex + 1, new Command.Isolate(PARTITION)));
            test.waitForState(state -> state.findIsolatingShard(HASH) != null, TIMEOUT_MS);
            test.waitForState(state -> state.isPartitionPlaced(HASH), TIMEOUT_MS);
            assertTrue(test.getState().getOwner(HASH).dedicated());
        }
    }

    @Test
    void startsRepairWithin30SecondsOfLosingTheController() {
        try (ControlledCluster test = startCluster(6, 0)) {
            test.getNode(5).destroyMachine();

            test.waitForState(state -> state.getVersion() > ClusterState.INITIAL_VERSION, 30_000);
            test.waitForState(state -> state.getShardsOnNode(5).isEmpty(), TIMEOUT_MS);
            test.cluster.waitUntilHealthy(TIMEOUT_MS);
        }
    }

    @Test
    void nodeThatReturnsAfterItsRepairDeletesItsReplicasAndGetsAShareAgain() throws IOException {
        try (ControlledCluster test = startCluster(6, 0)) {
            test.getNode(0).crashProcess(true);
            test.waitForState(state -> state.getShardsOnNode(0).isEmpty(), TIMEOUT_MS);
            test.getNode(0).startProcess();
            test.events.runFor(3_000);
            assertEquals(List.of(), test.getNode(0).getHost(0).getFiles().listFiles());

            test.waitUntilSettled();
            assertBalanced(test.getState());
        }
    }

    @Test
    void growsToOneShardPerNodeAndShrinksAgain() {
        try (ControlledCluster test = startCluster(3, 2)) {
            assertNull(test.runCommand(0, new Command.AddNode(SimulatedCluster.createNodeRecord(3, 3, false))));
            assertNull(test.runCommand(0, new Command.AddNode(SimulatedCluster.createNodeRecord(4, 4, false))));
            test.waitUntilSettled();
            assertBalanced(test.getState());
            assertEquals(
                    5,
                    test.getState()
                            .getShard(DirectoryShard.SHARD_ID)
                            .getDataNodeIds()
                            .size());

            assertNull(test.runCommand(0, new Command.RemoveNode(1)));
            assertNull(test.runCommand(0, new Command.RemoveNode(2)));
            assertNotNull(test.runCommand(0, new Command.RemoveNode(3)));
            test.waitUntilSettled();
            assertEquals(
                    3,
                    test.getState().getNodes().stream()
                            .filter(node -> !node.isRemoved())
                            .count());
        }
    }

    @Test
    void isolatesOnReservedNodesAndReusesTheSpareShard() {
        try (ControlledCluster test = startCluster(3, 3)) {
            for (int nodeId = 3; nodeId < 6; nodeId++) {
                assertNull(test.runCommand(
                        0, new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true))));
            }
            test.waitUntilSettled();
            List<ShardRange> initialRanges =
                    test.getState().getDirectory().getRangeMap().getRanges();
            for (int round = 0; round < 2; round++) {
                assertNull(test.runCommand(1, new Command.Isolate(PARTITION)));
                test.waitForState(state -> state.isPartitionPlaced(HASH), 10_000);
                ShardRecord owner = test.getState().getOwner(HASH);
                assertEquals(List.of(new ShardRange(HASH, HASH, 3)), owner.ranges());
                assertEquals(Set.of(3, 4, 5), Set.copyOf(owner.getDataNodeIds()));

                assertNull(test.runCommand(1, new Command.EndIsolation(PARTITION)));
                test.waitForState(state -> state.isPartitionPlaced(HASH), 10_000);
                assertEquals(
                        initialRanges,
                        test.getState().getDirectory().getRangeMap().getRanges());
            }
        }
    }

    @Test
    void shardsFailOverAndNodesRestartWhileTheDirectoryIsDown() {
        try (ControlledCluster test = startCluster(8, 0)) {
            assertNull(test.runCommand(0, new Command.Isolate(PARTITION)));
            test.waitUntilSettled();
            ClusterState state = test.getState();
            for (int nodeId : state.getShard(DirectoryShard.SHARD_ID).getDataNodeIds()) {
                test.getNode(nodeId).getHost(DirectoryShard.SHARD_ID).closeReplica();
            }
            assertNotNull(test.runCommand(0, new Command.EndIsolation(PARTITION)));

            List<Integer> voterNodeIds = state.getOwner(HASH).getDataNodeIds();
            SimulatedNode leader = test.getNode(voterNodeIds.getFirst());
            leader.crashProcess(true);
            leader.startProcess();
            assertEquals(state.getVersion(), leader.getState().getVersion(), "the cached version");
            waitUntilDataShardsAreHealthy(test);

            leader.crashProcess(true);
            leader.getAgent().getFileSystem().restoreFiles(Map.of());
            leader.getHosts().forEach(host -> host.getFiles().restoreFiles(Map.of()));
            leader.startProcess();
            waitUntilDataShardsAreHealthy(test);
        }
    }

    @Test
    void settingIsAppliedOnlyOnceAllLiveNodesBelowADeadParentHaveIt() {
        try (ControlledCluster test = startCluster(24, 0)) {
            test.getNode(0).destroyMachine();
            assertNull(test.runCommand(3, new Command.PutSetting("example", new byte[] {1}, 0)));
            assertNotNull(test.runCommand(3, new Command.PutSetting("example", new byte[] {2}, 0)));

            test.waitForState(state -> state.getSettings().getFirst().applied(), 20_000);
            SettingRecord setting = test.getNode(3).getState().findSetting("example");
            assertArrayEquals(new byte[] {1}, setting.value());
            for (int nodeId = 1; nodeId < 24; nodeId++) {
                assertEquals(
                        setting.version(),
                        test.getNode(nodeId).getAgent().getAppliedSettingVersion("example"),
                        "nodeId=" + nodeId);
            }
        }
    }

    @Test
    void idleClientFindsAShardWhoseReplicasWereAllReplaced() {
        try (ControlledCluster test = startCluster(6, 0)) {
            Transaction read = new TransactionGenerator(new SplittableRandom(1), 0, 1, 1, 0)
                    .generateFinalReads()
                    .getFirst();
            Requests requests = test.cluster.getRequests();
            // Each client that makes one of these calls caches the initial directory.
            for (int call = 0; call < 20; call++) {
                requests.executeRequest(ListAppendApplication.READ_LISTS, read);
            }
            long hash = ListAppendApplication.READ_LISTS.hashHomePartition(read);
            for (int nodeId : test.getState().getOwner(hash).getDataNodeIds()) {
                assertNull(test.runCommand(nodeId, new Command.RemoveNode(nodeId)));
                test.waitForState(state -> state.getNode(nodeId).isRemoved(), TIMEOUT_MS);
                test.getNode(nodeId).destroyMachine();
            }

            assertTrue(requests.executeRequest(ListAppendApplication.READ_LISTS, read)
                    .requireResult()
                    .isOk());
        }
    }

    private static ControlledCluster startCluster(int nodeCount, int spareNodeCount) {
        ControlledCluster test = new ControlledCluster(nodeCount, spareNodeCount);
        test.cluster.waitUntilHealthy(TIMEOUT_MS);
        test.events.runFor(3_000);
        return test;
    }

    private static void waitUntilDataShardsAreHealthy(ControlledCluster test) {
        List<SimulatedShard> shards = test.cluster.getShards();
        test.events.runUntil(
                () -> shards.subList(0, shards.size() - 1).stream().allMatch(SimulatedShard::isHealthy),
                10_000,
                test.cluster::describeShards);
    }

    /** Each node has three replicas and leads one shard, and no shard has 1.5 times the hashes of another. */
    private static void assertBalanced(ClusterState state) {
        List<ShardRecord> shards = state.getDataShards();
        for (NodeRecord node : state.getNodes()) {
            List<Integer> indexes = shards.stream()
                    .map(shard -> shard.getDataNodeIds().indexOf(node.nodeId()))
                    .toList();
            assertEquals(3, indexes.stream().filter(index -> index >= 0).count(), node + " in " + shards);
            assertEquals(1, Collections.frequency(indexes, 0), node + " in " + shards);
        }
        List<Double> hashCounts = shards.stream()
                .map(shard -> shard.ranges().stream()
                        .mapToDouble(range -> (double) range.lastHash() - (double) range.firstHash())
                        .sum())
                .toList();
        assertTrue(Collections.max(hashCounts) <= 1.5 * Collections.min(hashCounts), hashCounts.toString());
    }
}
