package io.hotshard.bench.check;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.ClusterFile;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Moves node processes between two releases, while the older release's clients record a history. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class RollingUpgradeTest {
    private static final int NODE_COUNT = 3;
    private static final int OLD_VERSION = ClusterVersions.SUPPORTED.oldest();
    private static final int NEW_VERSION = ClusterVersions.SUPPORTED.latest();
    private static final int PERMANENT_FAILURE = 78;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final List<Process> processes = new ArrayList<>();
    private final Map<Integer, Process> nodesById = new HashMap<>();

    @TempDir
    private Path directory;

    private AdminClient admin;

    @AfterEach
    void killProcesses() {
        // onExit of an ended process waits for whichever process now has its ID.
        processes.stream()
                .filter(Process::isAlive)
                .forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void upgradesRollsBackAndFinalizesUnderLoad() throws Exception {
        ReleaseBuild older = ReleaseBuild.compileRelease(directory.resolve("older"), OLD_VERSION, OLD_VERSION);
        ReleaseBuild newer = ReleaseBuild.CURRENT;
        ReleaseBuild tooNew = ReleaseBuild.compileRelease(directory.resolve("too-new"), NEW_VERSION, NEW_VERSION + 1);
        startCluster(older);
        Process check = startCheck(older);

        restartNodes(newer, 0, 1, 2);
        restartNodes(older, 0, 1, 2);

        stopNode(0);
        assertStartRefused(tooNew, 0, "data directory " + getDataPath(0) + " has cluster version " + OLD_VERSION);
        IoUtil.delete(getDataPath(0).toFile(), false);
        assertStartRefused(tooNew, 0, "has cluster version " + OLD_VERSION);
        startNode(newer, 0);
        assertOutput(newer, 1, "nodes [1, 2] do not support", "upgrade", "finalize", "--cluster", getClusterFile());
        restartNodes(newer, 1, 2);
        assertOutput(newer, 0, "version is now " + NEW_VERSION, "upgrade", "finalize", "--cluster", getClusterFile());

        stopNode(1);
        assertStartRefused(older, 1, "data directory " + getDataPath(1) + " has cluster version " + NEW_VERSION);
        IoUtil.delete(getDataPath(1).toFile(), false);
        assertStartRefused(older, 1, "has cluster version " + NEW_VERSION);
        startNode(newer, 1);
        assertOutput(older, 0, "version is " + NEW_VERSION, "upgrade", "status", "--cluster", getClusterFile());

        Files.createFile(directory.resolve("stop"));
        assertEquals(0, check.waitFor(), Files.readString(directory.resolve("check.log")));
        assertTrue(Files.exists(getDataPath(1).resolve("cluster-version-" + NEW_VERSION)));
    }

    private void startCluster(ReleaseBuild release) throws Exception {
        String hosts = LoopbackPorts.createAddresses(LoopbackPorts.findFreeBasePort(NODE_COUNT), NODE_COUNT).stream()
                .map(NodeAddress::formatAddress)
                .collect(Collectors.joining(","));
        CheckJar.writeJar(directory.resolve("check.jar"));
        assertOutput(
                release,
                0,
                "cluster.json",
                "init",
                "--directory=" + directory.resolve("cluster"),
                "--hosts=" + hosts,
                "--application=" + directory.resolve("check.jar"),
                "--set=warmUpMs=0",
                "--set=eventLoopCount=1",
                "--set=logSegmentBytes=1048576");
        admin = new AdminClient(ClusterFile.readFile(Path.of(getClusterFile())));
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            nodesById.put(nodeId, startServer(release, nodeId, directory.resolve("nodes.log")));
        }
        waitUntilHealthy();
    }

    /** Returns once the history has calls. */
    private Process startCheck(ReleaseBuild release) throws Exception {
        Path historyPath = directory.resolve("history.jsonl");
        Process check = startCommand(
                release,
                directory.resolve("check.log"),
                "check",
                "run",
                "--cluster=" + getClusterFile(),
                "--history=" + historyPath,
                "--workloads=TICKETING,LIST_APPEND",
                "--concurrency=1",
                "--list-workers=2",
                "--duration=600",
                "--stop-file=" + directory.resolve("stop"));
        while (check.isAlive() && historyPath.toFile().length() == 0) {
            Thread.sleep(10);
        }
        return check;
    }

    private void restartNodes(ReleaseBuild release, int... nodeIds) throws IOException {
        for (int nodeId : nodeIds) {
            stopNode(nodeId);
            startNode(release, nodeId);
        }
    }

    /** Node 2 crashes, and the others hand over their shards. */
    private void stopNode(int nodeId) {
        Process node = nodesById.remove(nodeId);
        if (nodeId == 2) {
            node.destroyForcibly();
        } else {
            node.destroy();
        }
        node.onExit().join();
    }

    private void startNode(ReleaseBuild release, int nodeId) throws IOException {
        nodesById.put(nodeId, startServer(release, nodeId, directory.resolve("nodes.log")));
        waitUntilHealthy();
    }

    private void waitUntilHealthy() throws IOException {
        admin.waitForStatus(
                status -> (status.healthy() && status.nodes().stream().allMatch(node -> node.reachable()))
                        || !nodesById.values().stream().allMatch(Process::isAlive),
                TIMEOUT);
        assertTrue(
                nodesById.values().stream().allMatch(Process::isAlive),
                Files.readString(directory.resolve("nodes.log")));
    }

    private void assertStartRefused(ReleaseBuild release, int nodeId, String expectedText) throws Exception {
        List<String> filesBefore = describeFiles(getDataPath(nodeId));
        assertOutput(
                release,
                PERMANENT_FAILURE,
                expectedText,
                "server",
                "--config",
                getNodePath(nodeId).toString());
        assertEquals(filesBefore, describeFiles(getDataPath(nodeId)));
    }

    private void assertOutput(ReleaseBuild release, int expectedExitCode, String expectedText, String... arguments)
            throws Exception {
        Path logFile = Files.createTempFile(directory, "command", ".log");
        int exitCode = startCommand(release, logFile, arguments).waitFor();
        String output = Files.readString(logFile);
        assertEquals(expectedExitCode, exitCode, output);
        assertTrue(output.contains(expectedText), output);
    }

    private Process startServer(ReleaseBuild release, int nodeId, Path logFile) throws IOException {
        return startCommand(
                release, logFile, "server", "--config", getNodePath(nodeId).toString());
    }

    private Process startCommand(ReleaseBuild release, Path logFile, String... arguments) throws IOException {
        Process process = release.startCommand(logFile, arguments);
        processes.add(process);
        return process;
    }

    /** Returns each path with its size and its time of modification. */
    private static List<String> describeFiles(Path root) throws IOException {
        if (!Files.exists(root)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.map(Path::toFile)
                    .map(file -> file + " " + file.length() + " " + file.lastModified())
                    .sorted()
                    .toList();
        }
    }

    private String getClusterFile() {
        return directory.resolve("cluster/cluster.json").toString();
    }

    private Path getNodePath(int nodeId) {
        return directory.resolve("cluster/node-" + nodeId);
    }

    private Path getDataPath(int nodeId) {
        return getNodePath(nodeId).resolve("data");
    }
}
