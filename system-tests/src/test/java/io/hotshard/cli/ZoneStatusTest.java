package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.controller.Command;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.Health;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes 0 and 2 are in zone a, and node 1 in zone b. A node that is added in zone c never starts. */
final class ZoneStatusTest {
    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private int basePort;

    @BeforeEach
    void startCluster() throws IOException {
        basePort = LoopbackPorts.findFreeBasePort(4);
        CommandRunner.runCommand(
                0,
                "init",
                "--directory=" + directory,
                "--shards=1",
                "--set=warmUpMs=0",
                "--set=eventLoopCount=1",
                "--set=slowLeaderPercent=0",
                "--hosts=localhost:%d/a,localhost:%d/b,localhost:%d/a".formatted(basePort, basePort + 2, basePort + 4));
        cluster = new TestCluster(directory).startAllNodes();
    }

    @Test
    void namesTheZoneThatMustNotStopAndWarnsOnceThereAreThree() throws IOException {
        cluster.waitForStatus(status -> status.verdict().health() == Health.HEALTHY
                && status.zones().getLast().restartSafe());
        runCommand(0, "status --check --zone=b");
        runCommand(1, "status --check --zone=a");

        addNodeInThirdZone();
        ClusterStatus status = cluster.waitForStatus(next -> next.verdict().health() == Health.WARNING);
        status.listAllShards()
                .forEach(shard ->
                        assertTrue(shard.problem().startsWith("the loss of zone a would stop it"), shard::problem));
        runCommand(1, "status --check");
    }

    @Test
    void explainsAndCancelsARemovalThatCannotProceed() throws IOException {
        addNodeInThirdZone();
        cluster.admin.submitCommand(new Command.RemoveNode(0));
        cluster.waitForStatus(status -> status.operations().stream()
                .anyMatch(operation -> operation.startsWith("removing node 0, but no other live node has")));

        runCommand(0, "remove-node --cancel --node=0");
        cluster.waitForStatus(status -> status.operations().isEmpty());
    }

    @Test
    void preparesAStopOnlyIfTheShardsCanDoWithoutTheNode() throws IOException {
        cluster.waitForStatus(status -> status.verdict().health() == Health.HEALTHY);
        runCommand(0, "prepare-stop --node=2");
        runCommand(1, "prepare-stop --node=9");

        cluster.stopNode(2);
        runCommand(1, "prepare-stop --node=0 --timeout=1");
    }

    private void addNodeInThirdZone() throws IOException {
        cluster.admin.submitCommand(new Command.AddNode(
                NodeAddress.parseAddress("localhost:" + (basePort + 6) + "/c").createRecord(3, false, false)));
    }

    private void runCommand(int expectedExitCode, String arguments) {
        CommandRunner.runCommand(
                expectedExitCode,
                Stream.concat(
                                Arrays.stream(arguments.split(" ")),
                                Stream.of("--cluster=" + directory.resolve("cluster.json")))
                        .toArray(String[]::new));
    }
}
