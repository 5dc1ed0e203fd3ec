package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.PARTITION;
import static io.hotshard.testkit.RestorableCluster.getPartition;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.controller.DeploymentPolicy;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The directory loses versions that only the caches of stopped nodes have. */
final class DirectoryRecoveryTest {
    private static final int NODE_COUNT = 5;
    private static final List<Integer> ADDED_NODE_IDS = List.of(5, 6, 7);

    @AutoClose
    private final RestorableCluster test = new RestorableCluster(1, NODE_COUNT, ADDED_NODE_IDS.size(), 1, false);

    @Test
    void restoresShardAndNodesThatReturnAfterLaterVersions() {
        List<DiskImage> backup = test.copyDisks();
        addReservedNodes();
        isolatePartition(0);
        assertEquals(1, test.incrementCounter(0, 0));
        long lostVersion = test.getState().getVersion();

        restoreInitialNodes(backup);
        assertEquals("", test.runCommand(new Command.PutSetting("example", new byte[1], 0)));
        assertTrue(test.cluster.getNodes().getFirst().getState().getVersion() > lostVersion);
        long settingVersion = test.getState().findSetting("example").version();
        startAddedNodes();
        test.recoverUntilSettled();

        test.checkUniqueVersions();
        assertEquals(ADDED_NODE_IDS, getOwner(0).getDataNodeIds());
        assertEquals(settingVersion, test.getState().findSetting("example").version());
        assertEquals(2, test.incrementCounter(0, 0));
    }

    @Test
    void keepsSettingThatWasChangedAfterRestoreWhenLostChangesReturn() {
        addReservedNodes();
        List<DiskImage> backup = test.copyDisks();
        for (byte value = 1; value <= 3; value++) {
            assertEquals(
                    "",
                    test.runCommand(
                            new Command.PutSetting("example", new byte[] {value}, Command.PutSetting.ANY_VERSION)));
        }

        restoreInitialNodes(backup);
        byte[] expectedValue = {4};
        assertEquals("", test.runCommand(new Command.PutSetting("example", expectedValue, 0)));
        startAddedNodes();
        test.recoverUntilSettled();

        assertArrayEquals(expectedValue, test.getState().findSetting("example").value());
    }

    @Test
    void adoptsLaterStateOfNodesThatNoOtherNodeKnows() {
        List<DiskImage> backup = test.copyDisks();
        addReservedNodes();

        restoreInitialNodes(backup);
        startAddedNodes();
        test.recoverUntilSettled();

        assertEquals(
                NODE_COUNT + ADDED_NODE_IDS.size(),
                test.cluster.getNodes().getFirst().getState().getNodes().size());
    }

    @Test
    void allocatesNoShardIdAfterRecoveryUntilAllNodesHaveReported() {
        addReservedNodes();
        List<DiskImage> backup = test.copyDisks();
        isolatePartition(0);

        restoreInitialNodes(backup);
        List.of(0, 3, 4).forEach(nodeId -> test.restoreNode(nodeId, DiskImage.EMPTY));
        test.cluster.runFor(1000);
        test.cluster.getShard(DirectoryShard.SHARD_ID).forceRecovery();
        assertEquals("", test.runCommand(new Command.PutSetting("example", new byte[1], 0)));
        String refusal = test.runCommand(new Command.Isolate(getPartition(1)));
        assertTrue(refusal.contains("nodes " + ADDED_NODE_IDS), refusal);

        startAddedNodes();
        test.recoverUntilSettled();
        isolatePartition(1);
        assertEquals(List.of(1, 2), List.of(getOwner(0).shardId(), getOwner(1).shardId()));
    }

    @Test
    void stagesNoReleaseAfterRecoveryUntilAllNodesHaveReported() throws IOException {
        Release lostRelease = createRelease(1, new SimulatedJar("a", 0));
        addReservedNodes();
        loseDeployInRecovery(lostRelease);

        assertDeployIsRefused();

        startAddedNodes();
        test.recoverUntilSettled();
        assertEquals(lostRelease, getDeployment().engines());
        assertEquals("", storeDeployment(getDeployment().stageRelease(createRelease(2, new SimulatedJar("a", 1)))));
    }

    @Test
    void restoresLostDeployOfLeavingNodesThatStillHaveShard() throws IOException {
        addReservedNodes();
        isolatePartition(0);
        Release lostRelease = createRelease(1, new SimulatedJar("a", 0));
        loseDeployInRecovery(lostRelease);
        for (int nodeId : ADDED_NODE_IDS) {
            assertEquals("", test.runCommand(new Command.RemoveNode(nodeId)));
        }

        assertDeployIsRefused();

        startAddedNodes();
        test.waitUntil(
                () -> Deployment.findInState(test.cluster.getNodes().getFirst().getState())
                        .engines()
                        .equals(lostRelease));
        test.cluster.runFor(1000);
        assertEquals("", storeDeployment(getDeployment().stageRelease(createRelease(2, new SimulatedJar("a", 1)))));
    }

    @Test
    void stagesNoReleaseAfterRestoreOfAllVotersUntilAllNodesHaveReported() throws IOException {
        addReservedNodes();
        assertEquals("", storeDeployment(loseDeployInRestore(createRelease(1, new SimulatedJar("a", 0)))));

        assertDeployIsRefused();
    }

    @Test
    void stagesKnownSchemaAfterRestartWhileNodesAreDown() throws IOException {
        addReservedNodes();
        assertEquals("", storeDeployment(loseDeployInRestore(createRelease(1, new SimulatedJar("a", 0)))));

        assertEquals("", storeDeployment(getDeployment().stageRelease(createRelease(1, new SimulatedJar("", 1)))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stagesNewSchemaAfterCrashOfController(boolean followsPowerLoss) throws IOException {
        assertEquals("", storeDeployment(Deployment.createRunning(1, createRelease(0, SimulatedJar.INITIAL), null)));
        if (followsPowerLoss) {
            test.cluster.restartAfterPowerLoss();
            test.cluster.runFor(10_000);
        }
        ReplicaHost leader = test.cluster.getShard(DirectoryShard.SHARD_ID).findLeader();
        assertEquals(followsPowerLoss, leader.findStatus().replica().fullRestartId() != 0);
        leader.getNode().crashProcess(false);
        test.cluster.runFor(5000);

        assertEquals("", storeDeployment(getDeployment().stageRelease(createRelease(1, new SimulatedJar("a", 0)))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresLostDeployOfRemovedNodes(boolean isRecovered) throws IOException {
        addReservedNodes();
        Release lostRelease = createRelease(1, new SimulatedJar("a", 0));
        Deployment initial = isRecovered ? loseDeployInRecovery(lostRelease) : loseDeployInRestore(lostRelease);
        assertEquals("", storeDeployment(initial));
        for (int nodeId : ADDED_NODE_IDS) {
            assertEquals("", test.runCommand(new Command.RemoveNode(nodeId)));
            test.waitUntil(() -> test.getState().findNode(nodeId).isRemoved());
        }

        startAddedNodes();
        test.cluster.runFor(60_000);

        assertEquals(initial.engines(), getDeployment().engines());
    }

    /** Both runs leave the same files, so the directory cannot restore the removal in only one of them. */
    @ParameterizedTest(name = "isCancelled={0}")
    @ValueSource(booleans = {false, true})
    void resumesNoRemovalThatOnlyCacheHas(boolean isCancelled) {
        addReservedNodes();
        isolatePartition(0);
        List<DiskImage> backup = test.copyDisks();
        int leavingNodeId = ADDED_NODE_IDS.getFirst();
        SimulatedNode cachingNode = test.cluster.getNodes().get(ADDED_NODE_IDS.getLast());
        // Without its majority, the dedicated shard cannot leave the node.
        ADDED_NODE_IDS
                .subList(0, 2)
                .forEach(nodeId -> test.cluster.getNodes().get(nodeId).crashProcess(false));
        assertEquals("", test.runCommand(new Command.RemoveNode(leavingNodeId)));
        assertEquals(
                NodeRecord.State.LEAVING,
                cachingNode.getState().getNode(leavingNodeId).state());
        cachingNode.crashProcess(false);
        if (isCancelled) {
            assertEquals("", test.runCommand(new Command.CancelRemoval(leavingNodeId)));
        }

        restoreInitialNodes(backup);
        assertEquals("", test.runCommand(new Command.PutSetting("example", new byte[1], 0)));
        startAddedNodes();
        test.recoverUntilSettled();

        assertEquals(
                NodeRecord.State.ACTIVE, test.getState().getNode(leavingNodeId).state());
        assertEquals("", test.runCommand(new Command.RemoveNode(leavingNodeId)));
        test.waitUntil(() -> test.getState().getNode(leavingNodeId).isRemoved());
    }

    @Test
    void replacesVersionThatOnlyClientsHave() {
        List<DiskImage> backup = test.copyDisks();
        isolatePartition(0);
        IntStream.range(0, 10).forEach(_ -> test.incrementCounter(0, 0));

        IntStream.range(0, backup.size()).forEach(nodeId -> test.restoreNode(nodeId, backup.get(nodeId)));

        assertEquals(1, test.incrementCounter(0, 0));
    }

    /** Leaves lostRelease only in the caches of the stopped added nodes, and returns the directory's deployment. */
    private Deployment loseDeployInRestore(Release lostRelease) throws IOException {
        List<DiskImage> backup = test.copyDisks();
        Deployment initial = Deployment.createRunning(1, createRelease(0, SimulatedJar.INITIAL), null);
        assertEquals("", storeDeployment(initial));
        assertEquals("", storeDeployment(initial.stageRelease(lostRelease)));
        test.waitUntil(() -> getDeployment().frontEnds().equals(lostRelease));
        test.cluster.runFor(1000);

        restoreInitialNodes(backup);
        return initial;
    }

    private Deployment loseDeployInRecovery(Release lostRelease) throws IOException {
        Deployment initial = loseDeployInRestore(lostRelease);
        List.of(0, 3, 4).forEach(nodeId -> test.restoreNode(nodeId, DiskImage.EMPTY));
        test.cluster.runFor(1000);
        test.cluster.getShard(DirectoryShard.SHARD_ID).forceRecovery();
        assertEquals("", storeDeployment(initial));
        return initial;
    }

    private void assertDeployIsRefused() throws IOException {
        String refusal = storeDeployment(getDeployment().stageRelease(createRelease(1, new SimulatedJar("b", 0))));
        assertTrue(refusal.contains("nodes " + ADDED_NODE_IDS), refusal);
    }

    private static Release createRelease(long version, SimulatedJar jar) throws IOException {
        return new ApplicationHistory(
                        List.of(SimulatedJar.INITIAL
                                .describeApplication(_ -> {})
                                .schema()),
                        List.of())
                .createRelease(version, jar.describeApplication(_ -> {}), Release.Origin.COMMAND, _ -> {});
    }

    private String storeDeployment(Deployment deployment) {
        return test.runCommand(DeploymentPolicy.createCommand(deployment));
    }

    private Deployment getDeployment() {
        return Deployment.findInState(test.getState());
    }

    private void addReservedNodes() {
        for (int nodeId : ADDED_NODE_IDS) {
            assertEquals(
                    "", test.runCommand(new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true))));
        }
    }

    private void isolatePartition(long partitionId) {
        assertEquals("", test.runCommand(new Command.Isolate(getPartition(partitionId))));
        test.waitUntil(() -> getOwner(partitionId).dedicated());
    }

    private void restoreInitialNodes(List<DiskImage> backup) {
        ADDED_NODE_IDS.forEach(nodeId -> test.cluster.getNodes().get(nodeId).crashProcess(false));
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            test.restoreNode(nodeId, backup.get(nodeId));
        }
    }

    private void startAddedNodes() {
        ADDED_NODE_IDS.forEach(nodeId -> test.cluster.getNodes().get(nodeId).startProcess());
    }

    private ShardRecord getOwner(long partitionId) {
        return test.getState().getOwner(PARTITION.hashPartition(partitionId));
    }
}
