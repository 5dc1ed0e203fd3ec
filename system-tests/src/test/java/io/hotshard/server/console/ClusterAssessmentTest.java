package io.hotshard.server.console;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.Health;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the verdict and restartSafe on the reports of three mock nodes. */
final class ClusterAssessmentTest {
    @AutoClose
    private MockCluster cluster;

    private AdminClient admin;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new MockCluster(3);
        admin = new AdminClient(cluster.createClusterFile());
        ClusterStatus status = admin.getClusterStatus();
        assertEquals(Health.HEALTHY, status.verdict().health());
        assertEquals(List.of(0, 1, 2), listRestartSafeNodeIds(status));
    }

    @Test
    void doesNotCountNodeWithoutApplication() {
        cluster.nodeIdsWithoutApplication.add(1);

        ClusterStatus status = admin.getClusterStatus();

        assertEquals(Health.DEGRADED, status.verdict().health());
        assertProblem("node 1 has yet to get the application", status);
        assertEquals(List.of(1), listRestartSafeNodeIds(status));
    }

    @Test
    void doesNotCountReplicaThatItsLeaderCannotReach() {
        cluster.cutOffNodeIds.add(1);

        assertEquals(List.of(1), listRestartSafeNodeIds(admin.getClusterStatus()));
    }

    @Test
    void doesNotCountReplicasThatCannotReachEachOther() {
        cluster.mutuallyDisconnectedNodeIds.addAll(List.of(1, 2));

        assertEquals(List.of(1, 2), listRestartSafeNodeIds(admin.getClusterStatus()));
    }

    @Test
    void doesNotCountReplicaWithFullDisk() {
        cluster.nodeIdsWithFullDisk.add(1);

        assertEquals(List.of(1), listRestartSafeNodeIds(admin.getClusterStatus()));
    }

    @Test
    void warnsOnceLateClocksRefuseWrites() {
        cluster.nodeIdsWithLateClock.add(1);
        assertEquals(Health.HEALTHY, admin.getClusterStatus().verdict().health());

        cluster.nodeIdsWithLateClock.add(2);
        ClusterStatus status = admin.getClusterStatus();

        assertEquals(Health.WARNING, status.verdict().health());
        assertProblem("refuses writes: the clocks of nodes [1, 2]", status);
    }

    @Test
    void namesOlderReleaseAsCauseOfMissingReport() {
        cluster.isOlderRelease = true;

        String error = admin.getClusterStatus().nodes().getFirst().error();

        assertTrue(error.contains("runs an older release"), error);
    }

    private static void assertProblem(String expectedText, ClusterStatus status) {
        String problems = status.verdict().problems().toString();
        assertTrue(problems.contains(expectedText), problems);
    }

    private static List<Integer> listRestartSafeNodeIds(ClusterStatus status) {
        return status.nodes().stream()
                .filter(NodeSummary::restartSafe)
                .map(NodeSummary::nodeId)
                .toList();
    }
}
