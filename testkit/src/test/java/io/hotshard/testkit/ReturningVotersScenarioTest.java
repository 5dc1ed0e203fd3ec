package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.ReturningProcessScenarioTest.SHARD_OPTIONS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.controller.Command;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Former voters return to a cluster with a controller. Nodes 0 to 2 found both shard 0 and the directory shard. */
final class ReturningVotersScenarioTest {
    private static final int SETTLE_TIME_MS = 2000;
    /** Exceeds the duration of read errors after which a removed replica asks with a lower bound of its commit point. */
    private static final int READ_FAULT_MS = 55_000;

    private static final int INITIAL_VOTER_COUNT = 3;
    /** The balance delay exceeds the duration of a test, so only repairs change the placement. */
    private static final ControlOptions CONTROL_OPTIONS =
            new ControlOptions(100, 5000, 3_600_000, 1000, 1000, 1L << 30);

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CounterApplication(),
            new ClusterOptions(INITIAL_VOTER_COUNT, 1, 3, 1, 0.2, 0.2, SHARD_OPTIONS)
                    .withControlPlane(CONTROL_OPTIONS, INITIAL_VOTER_COUNT, INITIAL_VOTER_COUNT));

    private final SplitBrainProbe probe = new SplitBrainProbe(cluster);
    private final List<SimulatedNode> initialVoters =
            List.copyOf(cluster.getNodes().subList(0, INITIAL_VOTER_COUNT));

    static Stream<Arguments> listDiskPairs() {
        return Stream.of(ReplacementDisk.values())
                .flatMap(first -> Stream.of(ReplacementDisk.values()).map(second -> Arguments.of(first, second)));
    }

    @BeforeEach
    void waitUntilServing() {
        probe.checkConvergence();
    }

    @ParameterizedTest
    @MethodSource("listDiskPairs")
    void electsNoLeaderAmongFormerVotersWithOneRestoredDisk(ReplacementDisk firstDisk, ReplacementDisk secondDisk) {
        DiskImage backup = getNode(0).copyDisk();
        replaceVoter(1);
        replaceVoter(2);
        initialVoters.forEach(node -> node.crashProcess(true));
        getNode(0).restoreDisk(backup);
        firstDisk.installOn(getNode(1), getNode(1).copyDisk());
        secondDisk.installOn(getNode(2), getNode(2).copyDisk());
        initialVoters.forEach(SimulatedNode::startProcess);
        checkReturn(initialVoters);
    }

    @Test
    void electsNoLeaderAmongFormerVotersThatWerePaused() {
        replaceVoter(0);
        replaceVoter(2);
        checkReturn(List.of(getNode(0), getNode(2)));
    }

    @ParameterizedTest
    @MethodSource("io.hotshard.testkit.ReturningProcessScenarioTest#listNodesAndDisks")
    void electsNoSecondDirectoryLeaderWithReplacedProcess(int nodeId, ReplacementDisk disk) {
        SimulatedNode oldMachine = getNode(nodeId);
        oldMachine.pauseProcess();
        disk.installOn(cluster.replaceMachine(nodeId), oldMachine.copyDisk());
        getNode(nodeId).startProcess();
        cluster.waitUntilHealthy(TIMEOUT_MS);
        checkReturn(List.of(getNode((nodeId + 2) % INITIAL_VOTER_COUNT), oldMachine));
    }

    /** No replica can tell these machines from a cluster that has lost power, so they serve a second history. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void reportsConflictWhenAllFormerVotersWereRestored(int replacedCount, boolean directoryOvertakes) {
        List<DiskImage> backups =
                initialVoters.stream().map(SimulatedNode::copyDisk).toList();
        IntStream.range(0, replacedCount).forEach(this::replaceVoter);
        checkSecondHistory(backups, directoryOvertakes);
    }

    /** Only the agents have contact: the copies know the later voters as unresponsive nodes, and poll them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsConflictWithoutCommonVoter(boolean directoryOvertakes) {
        List<SimulatedNode> laterNodes = cluster.getNodes().subList(INITIAL_VOTER_COUNT, 2 * INITIAL_VOTER_COUNT);
        for (SimulatedNode node : laterNodes) {
            node.pauseProcess();
            submitCommand(
                    getNode(0),
                    new Command.AddNode(SimulatedCluster.createNodeRecord(
                            node.getNodeId(), node.getNodeId() % INITIAL_VOTER_COUNT, false)));
        }
        List<DiskImage> backups =
                initialVoters.stream().map(SimulatedNode::copyDisk).toList();
        laterNodes.forEach(SimulatedNode::resumeProcess);
        cluster.runFor(SETTLE_TIME_MS);
        for (SimulatedNode initialVoter : initialVoters) {
            submitCommand(laterNodes.getFirst(), new Command.RemoveNode(initialVoter.getNodeId()));
            waitUntil(() ->
                    cluster.getLatestState().getNode(initialVoter.getNodeId()).isRemoved());
        }
        checkSecondHistory(backups, directoryOvertakes);
    }

    @Test
    void reportsConflictIfCopiesKnowNoCurrentNode() {
        List<DiskImage> backups =
                initialVoters.stream().map(SimulatedNode::copyDisk).toList();
        IntStream.range(0, INITIAL_VOTER_COUNT).forEach(this::replaceVoter);
        startSecondHistory(backups);

        healNetwork();
        cluster.runFor(10 * SETTLE_TIME_MS);

        assertTrue(reportsConflict(), "no replica reports the two histories");
    }

    @Test
    void deletesRemovedReplicaThatCannotOpen() {
        ReplicaHost removedVoter = getNode(0).getHost(SplitBrainProbe.SHARD_ID);
        removedVoter.preventOpening();
        replaceVoter(0);
        assertNotEquals(0, removedVoter.getFiles().getUsedBytes());

        getNode(0).resumeProcess();
        healNetwork();

        assertEquals(0, removedVoter.getFiles().getUsedBytes());
    }

    @Test
    void keepsSecondHistoryOfRemovedReplicaThatCannotOpen() {
        List<DiskImage> backups =
                initialVoters.stream().map(SimulatedNode::copyDisk).toList();
        replaceVoter(0);
        replaceVoter(1);
        startSecondHistory(backups);
        ReplicaHost removedVoter = getNode(0).getHost(SplitBrainProbe.SHARD_ID);
        removedVoter.preventOpening();

        healNetwork();
        cluster.runFor(10 * SETTLE_TIME_MS);

        assertEquals(List.of(), getNode(0).getState().getShardsOnNode(0));
        assertNotEquals(0, removedVoter.getFiles().getUsedBytes());
        assertTrue(listConflictingNodeIds().contains(0), cluster::describeShards);
    }

    @ParameterizedTest(name = "namePrefix={0}")
    @ValueSource(strings = {"", "log-"})
    void deletesRemovedReplicaWithUnreadableFiles(String namePrefix) throws IOException {
        ReplicaHost removedVoter = getNode(0).getHost(SplitBrainProbe.SHARD_ID);
        replaceVoter(0);
        restartWithReadErrors(removedVoter, namePrefix);

        healNetwork();
        assertNotEquals(0, removedVoter.getFiles().getUsedBytes());
        cluster.runFor(READ_FAULT_MS);

        assertEquals(0, removedVoter.getFiles().getUsedBytes());
    }

    @Test
    void keepsSecondHistoryOfRemovedReplicaWithUnreadableLog() throws IOException {
        List<DiskImage> backups =
                initialVoters.stream().map(SimulatedNode::copyDisk).toList();
        replaceVoter(0);
        replaceVoter(1);
        startSecondHistory(backups);
        ReplicaHost removedVoter = getNode(0).getHost(SplitBrainProbe.SHARD_ID);
        restartWithReadErrors(removedVoter, "log-");

        healNetwork();
        cluster.runFor(READ_FAULT_MS);

        assertEquals(List.of(), getNode(0).getState().getShardsOnNode(0));
        assertNotEquals(0, removedVoter.getFiles().getUsedBytes());
    }

    private static void restartWithReadErrors(ReplicaHost host, String namePrefix) throws IOException {
        host.getNode().crashProcess(false);
        host.failReads(namePrefix);
        host.getNode().startProcess();
    }

    private void startSecondHistory(List<DiskImage> backups) {
        probe.assertServing(cluster.getNodes());
        cluster.waitUntilIdle(TIMEOUT_MS);
        cluster.getNetwork().createPartition(initialVoters, List.of());
        for (SimulatedNode initialVoter : initialVoters) {
            initialVoter.crashProcess(true);
            initialVoter.restoreDisk(backups.get(initialVoter.getNodeId()));
            initialVoter.startProcess();
        }
        cluster.runFor(SETTLE_TIME_MS);
        // Copies that know witnesses on the other side of the partition serve only after a false declaration.
        List<Integer> otherNodeIds = IntStream.range(
                        INITIAL_VOTER_COUNT, cluster.getNodes().size())
                .boxed()
                .toList();
        initialVoters.forEach(node ->
                node.getHost(SplitBrainProbe.SHARD_ID).deliverInput(replica -> replica.waiveWitnesses(otherNodeIds)));
        waitUntil(() -> initialVoters.stream()
                .map(node -> node.getHost(SplitBrainProbe.SHARD_ID).findStatus())
                .noneMatch(status -> status.history().witnesses().suspended()));
        SplitBrainProbe secondHistory = new SplitBrainProbe(cluster);
        secondHistory.assertServing(initialVoters);
        secondHistory.assertServing(initialVoters);
    }

    private void checkSecondHistory(List<DiskImage> backups, boolean directoryOvertakes) {
        startSecondHistory(backups);
        ReplicaHost currentVoter = getNode(INITIAL_VOTER_COUNT).getHost(SplitBrainProbe.SHARD_ID);
        if (directoryOvertakes) {
            overtakeCurrentDirectory();
        }

        healNetwork();
        assertNotNull(currentVoter.findReplica(), "a replica of the first history was deleted");
        assertTrue(reportsConflict(), cluster::describeShards);
        cluster.runFor(10 * SETTLE_TIME_MS);
        assertTrue(reportsConflict(), cluster::describeShards);
        discardSecondHistory();
        // A shard that had two initial voters as voters has now lost a majority of its disks.
        cluster.getShards().stream()
                .filter(shard -> shard.getHosts().stream()
                                .filter(host -> initialVoters.contains(host.getNode()))
                                .count()
                        == 2)
                .forEach(SimulatedShard::forceRecovery);
        waitUntil(() -> probe.probeMachines(cluster.getNodes()));
    }

    private void discardSecondHistory() {
        for (SimulatedNode initialVoter : initialVoters) {
            initialVoter.crashProcess(false);
            initialVoter.restoreDisk(DiskImage.EMPTY);
            initialVoter.startProcess();
        }
        cluster.runFor(SETTLE_TIME_MS);
    }

    /** Makes the directory of initialVoters change the record of shard 0, at a version that the other lacks. */
    private void overtakeCurrentDirectory() {
        long currentVersion = cluster.getLatestState().getVersion();
        // A new controller starts a later epoch of versions.
        initialVoters.forEach(initialVoter -> initialVoter.crashProcess(false));
        initialVoters.forEach(SimulatedNode::startProcess);
        cluster.runFor(SETTLE_TIME_MS);
        submitCommand(getNode(0), new Command.Isolate("partition:1"));
        assertTrue(getNode(0).getState().getVersion() > currentVersion);
    }

    private boolean reportsConflict() {
        return !listConflictingNodeIds().isEmpty();
    }

    private List<Integer> listConflictingNodeIds() {
        return cluster.getNodes().stream()
                .map(node -> node.getHost(SplitBrainProbe.SHARD_ID).findStatus())
                .filter(Objects::nonNull)
                .flatMap(status -> status.replica().conflictingNodeIds().stream())
                .toList();
    }

    /** Pauses a node, and moves its replicas to a new one. The directory keeps three voters. */
    private void replaceVoter(int nodeId) {
        SimulatedNode node = getNode(nodeId);
        node.pauseProcess();
        cluster.getNetwork().createPartition(List.of(node), List.of());
        int newNodeId = cluster.getLatestState().getNodes().size();
        SimulatedNode connectedNode = getNode(nodeId + 1);
        cluster.runFor(SETTLE_TIME_MS);
        submitCommand(connectedNode, new Command.AddNode(SimulatedCluster.createNodeRecord(newNodeId, nodeId, false)));
        submitCommand(connectedNode, new Command.RemoveNode(nodeId));
        waitUntil(() -> cluster.getLatestState().getShardsOnNode(nodeId).isEmpty() && cluster.isHealthy());
    }

    private void submitCommand(SimulatedNode node, Command command) {
        node.getAgent().deliverInput(agent -> agent.submitCommand(command, (_, error) -> assertNull(error)));
        cluster.runFor(SETTLE_TIME_MS);
    }

    private void checkReturn(List<SimulatedNode> partition) {
        cluster.getNetwork().createPartition(partition, List.of());
        partition.forEach(SimulatedNode::resumeProcess);
        cluster.runFor(SETTLE_TIME_MS);
        assertEquals(
                List.of(),
                partition.stream()
                        .flatMap(machine -> machine.getHosts().stream())
                        .filter(ReturningVotersScenarioTest::isServing)
                        .toList());
        probe.assertServing(cluster.getNodes());
        assertFalse(probe.probeMachines(partition));

        healNetwork();
        probe.checkConvergence();
    }

    private void healNetwork() {
        cluster.getNetwork().healPartitions();
        cluster.getNodes().forEach(node -> cluster.getNetwork().resetRoutes(node.getNodeId()));
        cluster.runFor(SETTLE_TIME_MS);
    }

    private void waitUntil(BooleanSupplier condition) {
        cluster.getEvents().runUntil(condition, TIMEOUT_MS, () -> "the condition is false:" + cluster.describeShards());
    }

    private static boolean isServing(ReplicaHost host) {
        return host.findReplica() != null && host.findReplica().isServing();
    }

    private SimulatedNode getNode(int nodeId) {
        return cluster.getNodes().get(nodeId);
    }
}
