package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.RequestId;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.server.PrivateFilesTest;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.backup.HttpBackupEnvironment;
import io.hotshard.server.config.Transport;
import io.hotshard.server.deploy.ApplicationArchive;
import io.hotshard.server.deploy.Deployer;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SectionSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs backup, restore and export against servers in this process. */
final class BackupCommandTest {
    private static final long EVENT_ID = 1;
    private static final long PRICE_CENTS = 3;

    @TempDir
    private Path directory;

    @Test
    void backsUpRunningSaleAndRestoresItIntoSmallerCluster() throws Exception {
        Path backup = directory.resolve("backups/monday");
        RequestId requestId = RequestId.generate();
        try (TestCluster source = startCluster("source", 3, Transport.TLS, null);
                HotshardClient client = source.connectClient();
                TestCluster target = startCluster("target", 1, Transport.PLAINTEXT, null)) {
            source.fundWallets();
            List<SectionSpec> sections = List.of(new SectionSpec("floor", 10, 10, PRICE_CENTS));
            client.call(Functions.CREATE_EVENT, new CreateEventRequest(EVENT_ID, sections, null, null, null))
                    .getValue();
            String purchase = "call purchaseSeats {\"eventId\":1,\"fanId\":0,\"quantity\":2} --request-id " + requestId;
            String expectedResult = runCommand(0, "source", purchase);
            runDuringSale(client, () -> runCommand(0, "source", "backup --directory " + backup));
            long lostOrderId = purchaseSeat(client, 0);

            assertEquals(List.of(), PrivateFilesTest.findExposedPaths(backup));
            assertEquals(
                    TestCluster.FAN_COUNT * TestCluster.DEPOSIT_CENTS,
                    sumExportedField(backup, "wallets", "balanceCents")
                            + sumExportedField(backup, "events", "revenueCents"));
            assertFailure("is not empty", "source", "backup --directory " + backup);
            assertFailure("have data", "source", "restore --directory " + backup);
            assertFailure("holds no backup", "target", "restore --directory " + backup.getParent());
            flipLastByte(backup.resolve("shard-1.scan"));
            assertFailure("file=shard-1.scan is damaged", "target", "restore --directory " + backup);
            flipLastByte(backup.resolve("shard-1.scan"));

            runCommand(0, "target", "restore --directory " + backup);
            assertEquals(expectedResult, runCommand(0, "target", purchase));
            try (HotshardClient restored = target.connectClient()) {
                assertTrue(purchaseSeat(restored, 0) > lostOrderId);
                long revenueCents = restored.call(Functions.GET_AVAILABILITY, new EventRequest(EVENT_ID))
                        .getValue()
                        .revenueCents();
                assertEquals(
                        TestCluster.FAN_COUNT * TestCluster.DEPOSIT_CENTS - revenueCents,
                        target.readBalances().stream()
                                .mapToLong(Long::longValue)
                                .sum());
            }
        }
    }

    @Test
    void restoresWithoutIsolationWhileANodeIsDown() throws Exception {
        Path backup = directory.resolve("backup");
        try (TestCluster source = startCluster("source", 3, Transport.PLAINTEXT, null);
                TestCluster target = startCluster("target", 3, Transport.PLAINTEXT, null)) {
            source.fundWallets();
            runCommand(0, "source", "isolate fan:1");
            runCommand(0, "source", "backup --directory " + backup);
            target.stopNode(2);
            target.waitForStatus(
                    status -> status.listAllShards().stream().allMatch(shard -> shard.leaderNodeId() != null));
            // The controller must have noticed that the node is down.
            Thread.sleep(5000);

            runCommand(0, "target", "restore --directory " + backup);

            assertEquals(source.readBalances(), target.readBalances());
        }
    }

    @Test
    void restoresIsolationIntoClusterWithSameShards() throws Exception {
        Path backup = directory.resolve("backup");
        try (TestCluster source = startCluster("source", 3, Transport.PLAINTEXT, null);
                TestCluster target = startCluster("target", 3, Transport.PLAINTEXT, null)) {
            source.fundWallets();
            runCommand(0, "source", "isolate fan:1");
            runCommand(0, "source", "isolate --force --node-capacity 5000 fan:2=200 fan:3=100");
            runCommand(0, "source", "backup --directory " + backup);

            runCommand(0, "target", "restore --directory " + backup);

            ClusterState state = new AdminClient(target.file).getClusterState();
            assertTrue(state.getOwner(Isolation.hashPartition("fan:1")).isIsolatedByOperator());
            ShardRecord sharedShard = state.getOwner(Isolation.hashPartition("fan:2"));
            assertEquals(
                    List.of(new Isolation("fan:2", false, 200), new Isolation("fan:3", false, 100)),
                    sharedShard.isolations());
            assertEquals(5_000, sharedShard.nodeCallsPerSecond());
            assertEquals(source.readBalances(), target.readBalances());
        }
    }

    @Test
    void keepsPauseOfBackupAndIsolationOfItsPartitionKind() throws Exception {
        Path backup = directory.resolve("backup");
        String increment = "call increment {\"homeId\":1,\"otherId\":2}";
        try (TestCluster _ = startCluster("source", 1, Transport.PLAINTEXT, CounterJar.BASE.buildJar(directory));
                TestCluster target = startCluster("target", 3, Transport.PLAINTEXT, null)) {
            runCommand(0, "source", increment);
            runCommand(0, "source", "function pause increment");
            runCommand(0, "source", "backup --directory " + backup);
            assertTrue(runCommand(0, "target", "isolate counter:1").contains("Warning: partition kind"));
            runCommand(0, "target", "isolate conuter:1");

            String restore = "restore --directory " + backup;
            assertTrue(runCommand(0, "target", restore + " --slice 0/2").contains("Restored"));
            assertTrue(runCommand(0, "target", restore + " --slice 1/2").contains("nothing was loaded"));

            assertTrue(new AdminClient(target.file)
                    .getClusterState()
                    .getOwner(Isolation.hashPartition("counter:1"))
                    .isIsolatedByOperator());
            assertFailure("partition kind", "target", "isolate conuter:2");
            runCommand(0, "target", "isolate --undo conuter:1");
            assertFailure("FUNCTION_PAUSED", "target", increment);
            runCommand(0, "target", "function resume increment");
            runCommand(0, "target", increment);
            assertTrue(runCommand(0, "target", "call getCounter {\"id\":2}").contains("\"count\":2"));
        }
    }

    @Test
    void restoresApplicationWithEarlierVersionAndLargestResult() throws Exception {
        CounterJar first = CounterJar.BASE
                .replaceCode("public record Selection", "public record Text(String text) {} public record Selection")
                .insertCode("functions", """
                        , TransactionFunction.define("pad", Selection.class, Text.class)
                                .homeIn(KIND, Selection::id)
                                .writes((context, selection) -> Result.ok(new Text("x".repeat(Limits.MAX_RESULT_BYTES - 16))))""");
        Path backup = directory.resolve("backup");
        String increment = "call increment {\"homeId\":1,\"otherId\":2}";
        String pad = "call pad {\"id\":1} --request-id " + RequestId.generate();
        try (TestCluster source = startCluster("source", 1, Transport.PLAINTEXT, first.buildJar(directory));
                TestCluster _ = startCluster("target", 3, Transport.PLAINTEXT, null)) {
            runCommand(0, "source", increment);
            String expectedResult = runCommand(0, "source", pad);
            new Deployer(source.file, _ -> {}).deployJar(Files.readAllBytes(CounterJar.BASE.buildJar(directory)), true);
            runCommand(0, "source", "backup --directory " + backup);
            assertEquals(1, sumExportedField(backup, "counters", "count"));

            runCommand(0, "target", "restore --directory " + backup);
            assertEquals(expectedResult, runCommand(0, "target", pad));
            runCommand(0, "target", increment);
            assertTrue(runCommand(0, "target", "call getCounter {\"id\":2}").contains("\"count\":2"));
        }
    }

    @Test
    void restoresEarlierVersionToNodesThatClusterFileOmits() throws Exception {
        Path backup = directory.resolve("backup");
        Path firstJar = CounterJar.BASE.addFunction("removed", "").buildJar(directory);
        Map<String, String> headers =
                Map.of("Idempotency-Key", RequestId.generate().toString());
        try (TestCluster source = startCluster("source", 1, Transport.PLAINTEXT, firstJar);
                TestCluster target = startCluster("target", 3, Transport.PLAINTEXT, null)) {
            runCommand(0, "source", "call removed {\"id\":1} --request-id " + headers.get("Idempotency-Key"));
            new Deployer(source.file, _ -> {}).deployJar(Files.readAllBytes(CounterJar.BASE.buildJar(directory)), true);
            runCommand(0, "source", "backup --directory " + backup);
            Path partialFile = directory.resolve("partial.json");
            target.file.withoutNode(2).writeFile(partialFile);

            CommandRunner.runCommand(0, "restore", "--directory=" + backup, "--cluster=" + partialFile);

            NodeHttpClient http = new NodeHttpClient(target.file, target.file.token(), TestCluster.TIMEOUT);
            for (ClusterFile.Node node : target.file.nodes()) {
                assertEquals(
                        "{\"status\":\"OK\"}",
                        http.sendPost(node, "/v1/functions/removed", headers, "{\"id\":1}")
                                .getText());
            }
        }
    }

    @Test
    void completesInterruptedInstallationAndThenAcceptsRunningJar() throws Exception {
        Path backup = directory.resolve("backup");
        // Ticketing, which the target starts with, has a function of this name in another partition.
        Path jarFile =
                CounterJar.BASE.replaceCode("\"increment\"", "\"depositFunds\"").buildJar(directory);
        try (TestCluster _ = startCluster("source", 1, Transport.PLAINTEXT, jarFile);
                TestCluster target = startCluster("target", 1, Transport.PLAINTEXT, null)) {
            runCommand(0, "source", "backup --directory " + backup);
            ApplicationArchive archive = new ApplicationArchive(
                    RestoreCommand.openBackup(backup, new ProgressPrinter(new PrintWriter(Writer.nullWriter()))));
            assertThrows(
                    CancellationException.class,
                    () -> archive.installApplication(target.file, step -> {
                        if (step.contains("front ends")) {
                            throw new CancellationException();
                        }
                    }));

            runCommand(0, "target", "restore --directory " + backup);

            runCommand(0, "target", "call getCounter {\"id\":2}");
            runCommand(0, "target", "deploy " + jarFile);
        }
    }

    @Test
    void requiresAllNodesToRedefineAFunction() throws Exception {
        Path backup = directory.resolve("backup");
        Path jarFile =
                CounterJar.BASE.replaceCode("\"increment\"", "\"depositFunds\"").buildJar(directory);
        try (TestCluster _ = startCluster("source", 1, Transport.PLAINTEXT, jarFile);
                TestCluster target = startCluster("target", 3, Transport.PLAINTEXT, null)) {
            runCommand(0, "source", "backup --directory " + backup);
            target.stopNode(2);

            assertFailure("start or remove nodes [2]", "target", "restore --directory " + backup);

            target.startAllNodes();
            runCommand(0, "target", "restore --directory " + backup);
        }
    }

    /** The first restore is suspended when all shards have stopped serving, and before it installs the application. */
    @Test
    void keepsNewerJarWhenASuspendedRestoreResumes() throws Exception {
        Path backupDirectory = directory.resolve("backup");
        Path newerJar = CounterJar.BASE.addFunction("added", "").buildJar(directory);
        try (TestCluster _ = startCluster("source", 1, Transport.PLAINTEXT, CounterJar.BASE.buildJar(directory));
                TestCluster target = startCluster("target", 1, Transport.PLAINTEXT, null)) {
            runCommand(0, "source", "call increment {\"homeId\":1,\"otherId\":2}");
            runCommand(0, "source", "backup --directory " + backupDirectory);
            ProgressPrinter progress = new ProgressPrinter(new PrintWriter(Writer.nullWriter()));
            Backup backup = RestoreCommand.openBackup(backupDirectory, progress);
            Restorer suspended = new Restorer(new HttpBackupEnvironment(target.file), backup, BackupOptions.DEFAULT);

            IOException error = assertThrows(
                    IOException.class,
                    () -> suspended.restoreCluster(
                            _ -> {
                                runCommand(0, "target", "restore --directory " + backupDirectory);
                                runCommand(0, "target", "deploy " + newerJar);
                                new ApplicationArchive(backup).installApplication(target.file, _ -> {});
                            },
                            progress));

            runCommand(0, "target", "call added {\"id\":1}");
            assertEquals("another restore command has already loaded the cluster", error.getMessage());
        }
    }

    private TestCluster startCluster(String name, int nodeCount, Transport transport, Path jarFile) throws IOException {
        return new TestCluster(directory.resolve(name), nodeCount, transport, Map.of(), jarFile).startAllNodes();
    }

    /** Every fan buys and refunds seats until action has ended. */
    private static void runDuringSale(HotshardClient client, Runnable action) throws Exception {
        AtomicBoolean isOver = new AtomicBoolean();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<? extends Future<?>> fans = LongStream.range(0, TestCluster.FAN_COUNT)
                    .mapToObj(fanId -> executor.submit(() -> {
                        while (!isOver.get()) {
                            client.call(Functions.REFUND_ORDER, new OrderRequest(EVENT_ID, purchaseSeat(client, fanId)))
                                    .getValue();
                        }
                    }))
                    .toList();
            try {
                action.run();
            } finally {
                isOver.set(true);
            }
            for (Future<?> fan : fans) {
                fan.get();
            }
        }
    }

    private static long purchaseSeat(HotshardClient client, long fanId) {
        return client.call(Functions.PURCHASE_SEATS, SeatRequest.ofQuantity(EVENT_ID, fanId, 1))
                .getValue()
                .orderId();
    }

    private static void flipLastByte(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[content.length - 1] ^= 1;
        Files.write(file, content);
    }

    /** An export writes to its process's standard output, so it runs in a process of its own. */
    private static long sumExportedField(Path backup, String tableName, String fieldName) throws Exception {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "--class-path=" + System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "export",
                        tableName,
                        "--backup=" + backup)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        List<JsonNode> rows = new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(process.getInputStream())
                .readAll();
        assertEquals(0, process.waitFor());
        return rows.stream().mapToLong(row -> row.required(fieldName).asLong()).sum();
    }

    private void assertFailure(String expectedText, String clusterName, String command) {
        String output = runCommand(1, clusterName, command);
        assertTrue(output.contains(expectedText), output);
    }

    /** Returns the command's standard output and error output. */
    private String runCommand(int expectedExitCode, String clusterName, String command) {
        String[] arguments = (command + " --cluster " + directory.resolve(clusterName, "cluster.json")).split(" ", -1);
        return CommandRunner.runCommand(expectedExitCode, arguments);
    }
}
