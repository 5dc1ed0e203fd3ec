package io.hotshard.testkit;

import static io.hotshard.testkit.Preconditions.runSetup;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.hotshard.api.Application;
import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.DeploymentAgent;
import io.hotshard.cluster.directory.DirectoryShard;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

final class DeploymentScenarioTest {
    private static final int NODE_COUNT = 7;
    private static final int TIMEOUT_MS = 60_000;
    private static final long NO_VERSION = -1;
    private static final SimulatedJar SECOND_JAR = new SimulatedJar("a", 0);
    private static final SimulatedJar THIRD_JAR = new SimulatedJar("a", 1);
    /** Compatible with the initial jar only. */
    private static final SimulatedJar CONFLICTING_JAR = new SimulatedJar("b", 0);

    private final Application application = new PaddedListApplication();

    @AutoClose
    private final SimulatedCluster cluster = ControlledCluster.createCluster(
            1, application, NODE_COUNT, 0, NODE_COUNT, ControlOptions.createDefault(1L << 32));

    /** Not a voter of the directory, which can therefore resume without it. */
    private final int intactNodeId = IntStream.range(1, NODE_COUNT)
            .filter(nodeId -> !cluster.getInitialState()
                    .getShard(DirectoryShard.SHARD_ID)
                    .getDataNodeIds()
                    .contains(nodeId))
            .max()
            .orElseThrow();

    private SimulatedDeploys deploys = createDeploys(false);

    @Test
    void runsApplicationOfInitBeforeAnyCommit() {
        deploys.startAgents();

        assertEquals(0, getVersion(0));
    }

    @Test
    void runsNoReplacedJarOfMajorityWithoutTheDirectory() {
        IntStream.range(0, NODE_COUNT).forEach(nodeId -> deploys.setConfiguredJar(nodeId, SECOND_JAR));
        int absentNodeId = cluster.getInitialState()
                .getShard(DirectoryShard.SHARD_ID)
                .getDataNodeIds()
                .getFirst();
        deploys.setConfiguredJar(absentNodeId, CONFLICTING_JAR);
        deploys.startAgents();
        getNode(absentNodeId).crashProcess(true);

        cluster.runFor(TIMEOUT_MS);

        assertEquals(NO_VERSION, getVersion((absentNodeId + 1) % NODE_COUNT));
        getNode(absentNodeId).startProcess();
        deploys.waitUntilDeployed();
    }

    @Test
    void refusesJarThatWasCheckedAgainstOutdatedDeployment() {
        startCluster();
        getNode(1).crashProcess(true);
        restartWithJar(0, SECOND_JAR);
        deploys.waitUntilDeployed();

        restartWithJar(1, CONFLICTING_JAR);
        deploys.waitUntilDeployed();

        assertEquals(SECOND_JAR, deploys.getRunningJar());
        assertEquals(1, getVersion(1));
    }

    @Test
    void runsNothingUntilItsReplacedJarIsDeployed() {
        startCluster();

        restartWithJar(0, SECOND_JAR);

        cluster.getEvents().runUntil(() -> getVersion(0) != NO_VERSION, TIMEOUT_MS, () -> "node 0 has no application");
        assertEquals(1, getVersion(0));
    }

    @Test
    void rollsBackOnlyForNodeThatHadTheNewestJar() {
        startCluster();
        for (SimulatedJar jar : List.of(SECOND_JAR, THIRD_JAR)) {
            restartWithJar(0, jar);
            deploys.waitUntilDeployed();
        }

        restartWithJar(1, SECOND_JAR);
        deploys.waitUntilDeployed();
        assertEquals(THIRD_JAR, deploys.getRunningJar());

        restartWithJar(0, SECOND_JAR);
        deploys.waitUntilDeployed();
        assertEquals(SECOND_JAR, deploys.getRunningJar());
    }

    @Test
    void rollsBackJarThatIsRestoredDuringItsDeploy() {
        startCluster();
        restartWithJar(0, SECOND_JAR);
        cluster.getEvents()
                .runUntil(
                        () -> deploys.getAgentState(getNode(0)) == DeploymentAgent.State.AWAITING_DEPLOY,
                        TIMEOUT_MS,
                        () -> "node 0 has not staged its jar");

        restartWithJar(0, SimulatedJar.INITIAL);
        deploys.waitUntilDeployed();

        assertEquals(SimulatedJar.INITIAL, deploys.getRunningJar());
    }

    @Test
    void ignoresSupersededJarOfEmptiedNode() {
        startCluster();
        restartWithJar(0, SECOND_JAR);
        cluster.getEvents()
                .runUntil(
                        () -> Deployment.findInState(cluster.getLatestState())
                                        .staged()
                                        .version()
                                == 1,
                        TIMEOUT_MS,
                        () -> "node 0 has not staged its jar");
        // The phase waits for a crashed node until that counts as dead.
        getNode(2).crashProcess(true);
        restartWithJar(1, THIRD_JAR);
        cluster.runFor(TIMEOUT_MS);
        getNode(2).startProcess();
        deploys.waitUntilDeployed();
        cluster.waitUntilHealthy(TIMEOUT_MS);
        assertEquals(2, getVersion(0));
        assertEquals(1, deploys.getChecker().getDeployCount(), "version 1 must not have run");
        SimulatedJar expectedJar = deploys.getRunningJar();

        restartWithDisk(expectedJar.equals(THIRD_JAR) ? 0 : 1, DiskImage.EMPTY);
        deploys.waitUntilDeployed();

        assertEquals(expectedJar, deploys.getRunningJar());
    }

    @Test
    void runsNoJarThatConflictsWithLostDeploy() throws IOException {
        loseDeploy();
        deploys.deployJar(getNode(0), CONFLICTING_JAR, deploys::uploadPart);
        cluster.runFor(TIMEOUT_MS);
        assertEquals(SimulatedJar.INITIAL, deploys.getRunningJar());

        getNode(intactNodeId).startProcess();
        cluster.runFor(TIMEOUT_MS);
        deploys.waitUntilDeployed();

        assertEquals(SECOND_JAR, deploys.getRunningJar());
    }

    @Test
    @ExpectedToFail(value = "a replaced jar waits for no stopped node", withExceptions = AssertionFailedError.class)
    void runsNoReplacedJarThatConflictsWithLostDeploy() {
        runSetup(this::loseReplacedJar);

        restartWithJar(0, CONFLICTING_JAR);
        cluster.runFor(TIMEOUT_MS);

        assertEquals(SimulatedJar.INITIAL, deploys.getRunningJar());
    }

    @Test
    @ExpectedToFail(value = "a node starts with its stored deployment", withExceptions = AssertionFailedError.class)
    void runsNoLostJarOnNodeThatReturnsAfterConflictingDeploy() {
        runSetup(this::loseReplacedJar);
        restartWithJar(0, CONFLICTING_JAR);
        cluster.runFor(TIMEOUT_MS);

        getNode(intactNodeId).startProcess();

        assertEquals(NO_VERSION, getVersion(intactNodeId));
    }

    /** The running nodes cannot distinguish this from runsNoReplacedJarThatConflictsWithLostDeploy. */
    @Test
    void runsReplacedJarAfterRestartOfAllNodesButOne() {
        startCluster();
        cluster.getNodes().forEach(node -> node.crashProcess(true));

        IntStream.range(0, NODE_COUNT)
                .filter(nodeId -> nodeId != intactNodeId)
                .forEach(nodeId -> restartWithJar(nodeId, SECOND_JAR));
        cluster.runFor(TIMEOUT_MS);

        assertEquals(1, getVersion(0));
    }

    @Test
    void runsStoredDeploymentAfterRestartWhileDirectoryIsDown() {
        startCluster();
        cluster.getLatestState()
                .getShard(DirectoryShard.SHARD_ID)
                .getDataNodeIds()
                .forEach(nodeId -> getNode(nodeId).crashProcess(false));

        restartWithJar(intactNodeId, SimulatedJar.INITIAL);
        cluster.runFor(TIMEOUT_MS);

        assertEquals(0, getVersion(intactNodeId));
    }

    @Test
    void repairsLostDeployWithItsJarWhileItsOnlyNodeIsDown() throws IOException {
        loseDeploy();
        crashIntactNodeAfterAdoption();

        assertThrows(IOException.class, () -> deploys.deployWithRebuiltHistory(getNode(0), CONFLICTING_JAR));
        deploys.deployWithRebuiltHistory(getNode(0), SECOND_JAR);
        deploys.waitUntilDeployed();

        assertEquals(SECOND_JAR, deploys.getRunningJar());
    }

    @Test
    void repairsLostDeployWithAnotherJarOnceItsOnlyNodeIsEmpty() throws IOException {
        loseDeploy();
        crashIntactNodeAfterAdoption();
        restartWithDisk(intactNodeId, DiskImage.EMPTY);

        deploys.deployWithRebuiltHistory(getNode(0), SimulatedJar.INITIAL);
        deploys.getChecker().markRestoredNodes(_ -> true);
        deploys.waitUntilDeployed();

        assertEquals(2, getVersion(0));
    }

    @Test
    void ignoresConfiguredJarsAfterDeployCommand() throws IOException {
        startCluster();
        deploys.deployJar(getNode(0), SECOND_JAR, deploys::uploadPart);
        cluster.runFor(TIMEOUT_MS);

        restartWithJar(0, THIRD_JAR);
        deploys.waitUntilDeployed();

        assertEquals(SECOND_JAR, deploys.getRunningJar());
    }

    @Test
    void runsNoApplicationOfInitOnEmptiedNode() {
        startCluster();
        restartWithJar(0, SECOND_JAR);
        deploys.waitUntilDeployed();
        cluster.waitUntilHealthy(TIMEOUT_MS);

        restartWithDisk(1, DiskImage.EMPTY);

        assertEquals(NO_VERSION, getVersion(1));
        deploys.waitUntilDeployed();
        assertEquals(1, getVersion(1));
    }

    @Test
    void keepsServingWhileNoNodeCanLoadTheStagedJar() throws IOException {
        startCluster();
        deploys.deployJar(getNode(0), SECOND_JAR, _ -> {});
        cluster.runFor(TIMEOUT_MS);

        cluster.restartAfterPowerLoss();
        cluster.waitUntilHealthy(TIMEOUT_MS);

        assertEquals(
                Deployment.Phase.STAGING,
                Deployment.findInState(cluster.getLatestState()).getPhase());
        deploys.deployJar(getNode(0), CONFLICTING_JAR, deploys::uploadPart);
        deploys.waitUntilDeployed();
        assertEquals(CONFLICTING_JAR, deploys.getRunningJar());
    }

    /** The first release recorded no configured jar, so the history lacks those that were replaced under it. */
    @Test
    void ignoresUnknownJarOfEmptiedNodeAfterUpgrade() {
        deploys = createDeploys(true);
        IntStream.range(0, NODE_COUNT).forEach(nodeId -> deploys.setConfiguredJar(nodeId, THIRD_JAR));
        startCluster();

        deploys.setConfiguredJar(1, SECOND_JAR);
        restartWithDisk(1, DiskImage.EMPTY);
        deploys.waitUntilDeployed();
        assertEquals(THIRD_JAR, deploys.getRunningJar());

        restartWithJar(0, SECOND_JAR);
        deploys.waitUntilDeployed();
        assertEquals(SECOND_JAR, deploys.getRunningJar());
    }

    private SimulatedDeploys createDeploys(boolean isUpgraded) {
        return new SimulatedDeploys(
                cluster,
                version -> new Catalog(application, version, FunctionMonitor.NONE),
                isUpgraded,
                new SplittableRandom(1));
    }

    private void startCluster() {
        deploys.startAgents();
        deploys.waitUntilDeployed();
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    /** Leaves SECOND_JAR only on the stopped node intactNodeId. */
    private void loseDeploy() throws IOException {
        startCluster();
        List<DiskImage> copies = copyDisks();
        deploys.deployJar(getNode(0), SECOND_JAR, deploys::uploadPart);
        cluster.runFor(TIMEOUT_MS);
        restoreOtherNodes(copies);
    }

    /** Does the same with SECOND_JAR as that node's configured jar. */
    private void loseReplacedJar() {
        startCluster();
        List<DiskImage> copies = copyDisks();
        restartWithJar(intactNodeId, SECOND_JAR);
        cluster.runFor(TIMEOUT_MS);
        deploys.getChecker().markRestoredNodes(nodeId -> nodeId != intactNodeId);
        restoreOtherNodes(copies);
    }

    private List<DiskImage> copyDisks() {
        return cluster.getNodes().stream().map(SimulatedNode::copyDisk).toList();
    }

    private void restoreOtherNodes(List<DiskImage> copies) {
        cluster.getNodes().forEach(node -> node.crashProcess(false));
        IntStream.range(0, NODE_COUNT)
                .filter(nodeId -> nodeId != intactNodeId)
                .forEach(nodeId -> restartWithDisk(nodeId, copies.get(nodeId)));
        cluster.runFor(TIMEOUT_MS);
    }

    private void crashIntactNodeAfterAdoption() {
        getNode(intactNodeId).startProcess();
        cluster.getEvents()
                .runUntil(
                        () -> IntStream.range(0, NODE_COUNT)
                                .filter(nodeId -> nodeId != intactNodeId)
                                .anyMatch(nodeId ->
                                        Deployment.findInState(getNode(nodeId).getState())
                                                        .staged()
                                                        .version()
                                                > 0),
                        TIMEOUT_MS,
                        () -> "no other node has learned of the lost deploy");
        getNode(intactNodeId).crashProcess(false);
        cluster.runFor(TIMEOUT_MS);
        assertEquals(NO_VERSION, getVersion(0));
    }

    private void restartWithJar(int nodeId, SimulatedJar jar) {
        deploys.setConfiguredJar(nodeId, jar);
        getNode(nodeId).crashProcess(false);
        getNode(nodeId).startProcess();
    }

    private void restartWithDisk(int nodeId, DiskImage image) {
        getNode(nodeId).crashProcess(true);
        getNode(nodeId).restoreDisk(image);
        getNode(nodeId).startProcess();
    }

    private long getVersion(int nodeId) {
        return getNode(nodeId).getRuntime().getCatalog().getVersion();
    }

    private SimulatedNode getNode(int nodeId) {
        return cluster.getNodes().get(nodeId);
    }
}
