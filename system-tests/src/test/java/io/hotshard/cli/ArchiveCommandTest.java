package io.hotshard.cli;

import static io.hotshard.cli.CommandProcesses.waitUntil;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.cli.CommandProcesses.Child;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.PrivateFilesTest;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.CreateEventRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.SectionSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Archives a cluster in this process with workers in other processes, and restores and exports cuts. */
final class ArchiveCommandTest {
    private static final long EVENT_ID = 1;
    private static final String SECRET = "secret-of-the-test-server";
    private static final Map<String, String> VARIABLES = Map.of(
            "AWS_REGION", "us-east-1",
            "AWS_ACCESS_KEY_ID", "tester",
            "AWS_SECRET_ACCESS_KEY", SECRET,
            "AWS_EC2_METADATA_DISABLED", "true",
            "MINIO_ROOT_USER", "tester",
            "MINIO_ROOT_PASSWORD", SECRET,
            "MINIO_UPDATE", "off",
            "MINIO_BROWSER", "off");

    @TempDir
    private Path directory;

    private final List<Child> workers = new ArrayList<>();
    private CommandProcesses processes;
    private String archiveOptions;

    @BeforeEach
    void createProcesses() {
        processes = new CommandProcesses(directory, VARIABLES);
        archiveOptions = " --archive " + directory.resolve("archive");
    }

    @AfterEach
    void killProcesses() {
        processes.close();
    }

    @Test
    void restoresATimeFromADirectory() throws Exception {
        Path backup = checkRestoreAfterKills();

        Path object;
        try (Stream<Path> paths = Files.walk(directory.resolve("archive/slice-0/log"))) {
            object = paths.filter(Files::isRegularFile)
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
        }
        assertEquals(List.of(), PrivateFilesTest.findExposedPaths(object.getParent()));
        Files.write(object, new byte[] {1, 2, 3});
        String objectName = "object=" + directory.resolve("archive").relativize(object) + " ";
        String status =
                processes.startCommand("archive status" + archiveOptions).awaitExit(0);
        assertTrue(status.contains("Restorable: ") && status.contains("Damaged: " + objectName), status);
        Files.move(directory.resolve("archive/slice-1/log"), directory.resolve("moved"));
        assertFailure("object=slice-1/log/", "export orders --backup " + backup);
    }

    @Test
    void restoresATimeFromS3() throws Exception {
        Path minio = CommandProcesses.findProgram("minio");
        Files.createDirectories(directory.resolve("s3/bucket"));
        int port = LoopbackPorts.findFreeBasePort(1);
        Child server = processes.startProgram(List.of(
                minio.toString(),
                "server",
                "--address=127.0.0.1:" + port,
                "--certs-dir=" + directory.resolve("certs"),
                directory.resolve("s3").toString()));
        waitUntil(
                "the S3 server has started",
                () -> (Files.readString(server.outputFile()) + server.readErrors()).contains("API:"));
        archiveOptions = " --archive s3://bucket/prod --s3-endpoint http://127.0.0.1:" + port;

        checkRestoreAfterKills();

        assertFailure("object=archive is missing", "archive status" + archiveOptions.replace("prod", "other"));
        assertFailure("bucket does not exist", "archive status" + archiveOptions.replace("bucket", "absent"));
    }

    @Test
    void restoresTheApplicationFromBeforeADeploy() throws Exception {
        String increment = "call increment {\"homeId\":1,\"otherId\":2}";
        try (TestCluster _ = startCluster("source", 1, CounterJar.BASE.buildJar(directory));
                TestCluster _ = startCluster("target", 1, null)) {
            startWorker("0/1");
            waitForArchive();
            runInProcess(0, increment + selectCluster("source"));
            runInProcess(
                    0,
                    "deploy " + CounterJar.BASE.addFunction("added", "").buildJar(directory) + selectCluster("source"));
            runInProcess(0, increment + selectCluster("source"));
            Instant deployTime = Instant.ofEpochMilli(waitForArchive()
                    .required("deploys")
                    .required(0)
                    .required("timeMs")
                    .asLong());

            runInProcess(
                    0, "backup --time " + deployTime + " --directory " + directory.resolve("backup") + archiveOptions);
            runInProcess(0, "restore --directory " + directory.resolve("backup") + selectCluster("target"));

            assertTrue(runInProcess(0, "call getCounter {\"id\":2}" + selectCluster("target"))
                    .contains("\"count\":1"));
            runInProcess(1, "call added {\"id\":1}" + selectCluster("target"));
            assertTrue(runInProcess(1, "archive run" + archiveOptions + selectCluster("target"))
                    .contains("or a new archive"));
            assertTrue(runInProcess(1, "archive run --slice 0/2" + archiveOptions + selectCluster("source"))
                    .contains("sliceCount=1"));
            String refusal = runInProcess(
                    1,
                    "backup --time 2020-01-01T00:00:00+01:00 --directory " + directory.resolve("early")
                            + archiveOptions);
            assertTrue(refusal.contains("outside the restorable intervals"), refusal);
        }
    }

    /** Opening a FIFO blocks, as any request to an unresponsive file server does. */
    @Test
    void failsIfTheStoreDoesNotAnswer() throws Exception {
        Path descriptor = Files.createDirectories(directory.resolve("archive")).resolve("archive");
        processes.startProgram(List.of("mkfifo", descriptor.toString())).awaitExit(0);

        assertFailure("hotshard: cannot read object=archive", "archive status" + archiveOptions);
    }

    @Test
    void refusesInvalidOptions() {
        assertTrue(runInProcess(2, "backup --time 2027-01-01T00:00:00Z --directory " + directory)
                .contains("requires --archive"));
        assertTrue(runInProcess(1, "archive status --archive gs://bucket").contains("neither a directory nor s3://"));
        assertTrue(runInProcess(1, "archive status --s3-endpoint http://127.0.0.1:1" + archiveOptions)
                .contains("--s3-endpoint requires"));
        assertTrue(runInProcess(1, "archive status" + archiveOptions).contains("object=archive is missing"));
        assertTrue(runInProcess(2, "archive run --retention-days 0" + archiveOptions + selectCluster("source"))
                .contains("not positive"));
    }

    /** Returns the backup of a time between two purchases. */
    private Path checkRestoreAfterKills() throws Exception {
        Path backup = directory.resolve("backup");
        List<Long> expectedBalances;
        Instant time;
        try (TestCluster source = startCluster("source", 3, null);
                HotshardClient client = source.connectClient()) {
            source.fundWallets();
            List<SectionSpec> sections = List.of(new SectionSpec("floor", 10, 10, 3));
            client.call(Functions.CREATE_EVENT, new CreateEventRequest(EVENT_ID, sections, null, null, null))
                    .getValue();
            List<Child> duplicates = List.of(startWorker("0/2"), startWorker("0/2"));
            Child killed = startWorker("1/2");
            waitForArchive();
            waitUntil(
                    "a duplicate stands by",
                    () -> (duplicates.getFirst().readErrors()
                                    + duplicates.getLast().readErrors())
                            .contains("Standing by"));
            purchaseSeats(client);
            killed.killProcess();
            duplicates
                    .get(duplicates.getFirst().readErrors().contains("Standing by") ? 1 : 0)
                    .killProcess();
            runInProcess(0, "isolate event:" + EVENT_ID + selectCluster("source"));
            purchaseSeats(client);
            expectedBalances = source.readBalances();
            Thread.sleep(20);
            time = Instant.now();
            Thread.sleep(20);
            purchaseSeats(client);
            startWorker("1/2");
            assertEquals(1, waitForArchive().required("restorableIntervals").size());
        }
        workers.forEach(Child::killProcess);
        processes
                .startCommand("backup --time " + time + " --directory " + backup + archiveOptions)
                .awaitExit(0);
        Child export = processes.startCommand("export orders --backup " + backup);
        try (TestCluster target = startCluster("target", 1, null)) {
            String restore = "restore --directory " + backup + selectCluster("target") + " --slice ";
            Child second = processes.startCommand(restore + "1/3");
            Child first = processes.startCommand(restore + "0/3");
            waitUntil(
                    "slice 0 loads",
                    () -> first.readErrors().contains("Loading")
                            || !first.process().isAlive());
            first.killProcess();
            processes.startCommand(restore + "0/3").awaitExit(0);
            second.awaitExit(0);
            // A finished restore would refuse the repetition of slice 0, so the last slice runs after it.
            processes.startCommand(restore + "2/3").awaitExit(0);
            assertEquals(expectedBalances, target.readBalances());
        }
        export.awaitExit(0);
        assertEquals(
                2 * TestCluster.FAN_COUNT,
                Files.readAllLines(export.outputFile()).size());
        return backup;
    }

    private Child startWorker(String slice) throws IOException {
        workers.add(processes.startCommand("archive run --slice " + slice + archiveOptions + selectCluster("source")));
        return workers.getLast();
    }

    /** Returns the status once the archive has all that was acknowledged before this call. */
    private JsonNode waitForArchive() throws Exception {
        long nowMs = System.currentTimeMillis();
        AtomicReference<JsonNode> status = new AtomicReference<>();
        waitUntil("the archive has reached timeMs=" + nowMs, () -> {
            Child command = processes.startCommand("archive status --json --check" + archiveOptions);
            if (command.process().waitFor() != 0) {
                return false;
            }
            status.set(new ObjectMapper().readTree(command.outputFile().toFile()));
            return status.get()
                    .required("restorableIntervals")
                    .valueStream()
                    .anyMatch(interval -> interval.required("endMs").asLong() > nowMs);
        });
        return status.get();
    }

    private static void purchaseSeats(HotshardClient client) {
        for (long fanId = 0; fanId < TestCluster.FAN_COUNT; fanId++) {
            client.call(Functions.PURCHASE_SEATS, SeatRequest.ofQuantity(EVENT_ID, fanId, 1))
                    .getValue();
        }
    }

    private TestCluster startCluster(String name, int nodeCount, Path jarFile) throws IOException {
        return new TestCluster(directory.resolve(name), nodeCount, Transport.PLAINTEXT, Map.of(), jarFile)
                .startAllNodes();
    }

    private String selectCluster(String name) {
        return " --cluster " + directory.resolve(name, "cluster.json");
    }

    private void assertFailure(String expectedText, String command) throws Exception {
        String output = processes.startCommand(command).awaitExit(1);
        assertTrue(output.contains(expectedText), output);
    }

    private static String runInProcess(int expectedExitCode, String command) {
        return CommandRunner.runCommand(expectedExitCode, command.split(" ", -1));
    }
}
