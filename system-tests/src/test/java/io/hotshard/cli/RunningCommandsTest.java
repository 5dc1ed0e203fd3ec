package io.hotshard.cli;

import static io.hotshard.cli.CommandProcesses.waitUntil;
import static io.hotshard.server.TestCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.PartitionKind;
import io.hotshard.api.SystemFunctions;
import io.hotshard.api.Table;
import io.hotshard.cli.CommandProcesses.Child;
import io.hotshard.client.ChangeFeed;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.net.Transports;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterResizer;
import io.hotshard.server.admin.NodeTracker;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.backup.DirectoryObjectStore;
import io.hotshard.server.backup.ParallelTaskRunner;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Transport;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the nodes or the archive's store under long-running commands and clients. */
final class RunningCommandsTest {
    private static final String INCREMENT = "call increment {\"homeId\":1,\"otherId\":1}";

    @TempDir
    private Path directory;

    private TestCluster cluster;
    private CommandProcesses processes;
    private Path clusterPath;
    private Path archivePath;
    private String clusterOption;

    @BeforeEach
    void startCluster() throws IOException {
        processes = new CommandProcesses(directory, Map.of());
        cluster = new TestCluster(
                        directory.resolve("cluster"),
                        1,
                        Transport.LOOPBACK,
                        Map.of("controlPollIntervalMs", 200L),
                        CounterJar.BASE.buildJar(directory))
                .startAllNodes();
        clusterPath = directory.resolve("cluster/cluster.json");
        archivePath = directory.resolve("archive");
        clusterOption = " --cluster " + clusterPath;
    }

    @AfterEach
    void stopCluster() throws IOException {
        processes.close();
        cluster.close();
    }

    @Test
    void continueAfterEveryNodeIsReplacedAndAJarIsDeployed() throws Exception {
        List<Child> workers = List.of(startWorker(), startWorker());
        waitUntil("a worker stands by", () -> isStandingBy(workers.getFirst()) || isStandingBy(workers.getLast()));
        Child changes = processes.startCommand("changes counters" + clusterOption);
        Child importer = processes.startCommand("import counters -" + clusterOption);
        waitUntil("the feed has started", () -> Files.size(changes.outputFile()) > 0);
        waitUntil("the import has started", () -> importer.readErrors().contains("Importing"));
        waitForArchive();
        ClusterFile outdatedFile = ClusterFile.readFile(clusterPath);
        EventLoopGroup group = Transports.createEventLoopGroup(1, "stranded-client");
        ClientOptions options = ClientOptions.DEFAULT.withTimeout(TIMEOUT);
        try (HotshardClient client = HotshardClient.connect(cluster.file, options);
                NodeTracker tracker = new NodeTracker(cluster.file)) {
            int nodeId = replaceInitialNode();
            waitUntil(
                    "the clients without a file know the new node",
                    () -> client.getDirectory().getNodeCount() > nodeId
                            && tracker.listNodes().getLast().id() == nodeId);
            cluster.stopNode(0);

            runCommand("deploy " + CounterJar.BASE.addFunction("added", "").buildJar(directory));
            runCommand("call increment {\"homeId\":1,\"otherId\":41}");
            try (OutputStream input = importer.process().getOutputStream()) {
                input.write("{\"id\":42,\"count\":7,\"color\":\"RED\"}\n".getBytes(StandardCharsets.UTF_8));
            }

            importer.awaitExit(0);
            waitUntil(
                    "the feed has both rows",
                    () -> !changes.process().isAlive()
                            || Files.readString(changes.outputFile()).contains("\"id\":42"));
            assertTrue(Files.readString(changes.outputFile()).contains("\"id\":41"), changes.readErrors());
            assertEquals(
                    1,
                    client.call(
                                    SystemFunctions.DELETE_ROWS,
                                    SystemFunctions.DeletionStep.createFirstStep(
                                            PartitionKind.define("counter"), 42, null))
                            .getValue()
                            .rowCount());
            assertEquals(
                    List.of(nodeId),
                    new AdminClient(tracker.getClusterFile())
                            .listCurrentNodes().stream()
                                    .map(ClusterFile.Node::id)
                                    .toList());
            try (HotshardClient strandedClient = HotshardClient.create(outdatedFile, options, group)) {
                assertEquals(List.of(nodeId), strandedClient.getDirectory().getServingNodeIds());
            }
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
        waitForArchive();
        for (Child worker : workers) {
            assertTrue(worker.process().isAlive(), worker.readErrors());
        }
        workers.get(isStandingBy(workers.getFirst()) ? 1 : 0).killProcess();
        waitForArchive();
    }

    @Test
    void feedThatWasPausedDuringTheReplacementReadsTheClusterFileAgain() throws Exception {
        Table<?> table = CounterJar.BASE.loadCatalog(directory).findTable("counters");
        EventLoopGroup group = Transports.createEventLoopGroup(1, "paused-client");
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        try (HotshardClient client = HotshardClient.create(
                        ClusterFile.readFile(clusterPath), ClientOptions.DEFAULT.withTimeout(TIMEOUT), group);
                ChangeFeed feed = client.openChangeFeed(List.of(table), ChangeFeedOptions.DEFAULT)) {
            try {
                group.execute(resumption::join);
                // An open connection would receive the new directory.
                cluster.stopNode(0);
                cluster.startAllNodes();
                replaceInitialNode();
                cluster.stopNode(0);
                runCommand(INCREMENT);
            } finally {
                resumption.complete(null);
            }

            waitUntil(
                    "the feed has the change",
                    () -> !feed.readPage(Duration.ofSeconds(1)).changes().isEmpty());
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }

    @Test
    void workerExitsIfItsDirectoryStaysEmpty() throws Exception {
        Child worker = startWorker();
        waitForArchive();

        Files.move(archivePath, directory.resolve("unmounted"));

        String output = worker.awaitExit(1);
        assertTrue(output.contains("object=archive is missing"), output);
    }

    @Test
    void workerContinuesAfterARestoreOfCopiesThatLackAShard() throws Exception {
        Path dataPath = cluster.getNodeDirectory(0).path().resolve("data");
        Path copyPath = directory.resolve("data-copy");
        cluster.stopNode(0);
        processes
                .startProgram(List.of("cp", "-a", dataPath.toString(), copyPath.toString()))
                .awaitExit(0);
        cluster.startAllNodes();
        Child worker = startWorker();
        runCommand("isolate counter:1");
        runCommand(INCREMENT);
        waitForArchive();
        worker.killProcess();
        cluster.stopNode(0);
        cluster.deleteData(0);
        Files.move(copyPath, dataPath, StandardCopyOption.REPLACE_EXISTING);
        cluster.startAllNodes();
        startWorker();

        runCommand(INCREMENT);
        assertArchivedCount(1);

        runCommand("isolate counter:1");
        runCommand(INCREMENT);
        assertArchivedCount(2);
    }

    @Test
    void workerRefusesTheArchiveOfAnotherClusterWhoseFileHasNoId() throws Exception {
        String command = "archive run --archive " + archivePath + " --cluster ";
        Child worker = processes.startCommand(command + writeFileWithoutId(cluster.file));
        waitForArchive();
        worker.killProcess();

        try (TestCluster other =
                new TestCluster(directory.resolve("other"), 1, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            String output = processes
                    .startCommand(command + writeFileWithoutId(other.file))
                    .awaitExit(1);
            assertTrue(output.contains("has clusterId=" + cluster.file.clusterId()), output);
        }
        startWorker();
        waitForArchive();
    }

    private Path writeFileWithoutId(ClusterFile file) throws IOException {
        Path path = Files.createTempFile(directory, "cluster", ".json");
        new ClusterFile(file.token(), file.adminToken(), file.caCertificate(), file.nodes()).writeFile(path);
        return path;
    }

    private void assertArchivedCount(int expectedCount) throws Exception {
        waitForArchive();
        Path backupPath = directory.resolve("backup-" + expectedCount);
        processes
                .startCommand("backup --archive " + archivePath + " --directory " + backupPath)
                .awaitExit(0);
        String rows =
                processes.startCommand("export counters --backup " + backupPath).awaitExit(0);
        assertTrue(rows.contains("\"count\":" + expectedCount), rows);
    }

    /** Returns the new node's ID. The removed node keeps running. */
    private int replaceInitialNode() throws IOException {
        int nodeId = new ClusterResizer(clusterPath)
                .addNode(
                        LoopbackPorts.createAddresses(LoopbackPorts.findFreeBasePort(1), 1)
                                .getFirst(),
                        false);
        cluster.startNode(nodeId);
        new AdminClient(ClusterFile.readFile(clusterPath)).waitUntilHealthy(TIMEOUT);
        new ClusterResizer(clusterPath).removeNode(0, TIMEOUT);
        return nodeId;
    }

    private Child startWorker() throws IOException {
        return processes.startCommand("archive run --archive " + archivePath + clusterOption);
    }

    private static boolean isStandingBy(Child worker) throws IOException {
        String log = worker.readErrors();
        return log.lastIndexOf("Standing by") > log.lastIndexOf("Archiving slice");
    }

    private void waitForArchive() throws Exception {
        long timeMs = System.currentTimeMillis();
        waitUntil(
                "the archive has reached timeMs=" + timeMs,
                () -> Files.exists(archivePath.resolve("archive"))
                        && Archive.openArchive(new DirectoryObjectStore(archivePath))
                                .verifyObjects(true, new ParallelTaskRunner())
                                .readStatus(System::currentTimeMillis)
                                .restorableIntervals()
                                .stream()
                                .anyMatch(interval -> interval.endMs() > timeMs));
    }

    private void runCommand(String command) {
        CommandRunner.runCommand(0, clusterPath, command.split(" ", -1));
    }
}
