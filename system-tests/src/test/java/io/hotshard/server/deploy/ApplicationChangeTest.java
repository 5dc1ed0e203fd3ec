package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.cli.CommandRunner;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.deployment.IncompatibleApplicationException;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.Transport;
import io.hotshard.server.http.SingleDelivery;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Changes the application of servers in this process, by deploying a jar or by replacing its file. */
final class ApplicationChangeTest {
    private static final CounterJar ADDER =
            CounterJar.BASE.replaceCode("public record Selection", """
                    public record Addition(long id, long amount /*addition*/) { public Addition { /*check*/ } }
                    public record Total(long count /*total*/) { public Total { /*totalCheck*/ } }
                    public record Selection""").insertCode("functions", """
                    , TransactionFunction.define("add", Addition.class, Total.class)
                            .homeIn(KIND, Addition::id)
                            .rejectWith(Rejection.class)
                            .writes((context, addition) -> {
                                /*addStart*/
                                long count = readCounter(context, addition.id()).count() + addition.amount();
                                context.put(COUNTERS, new Counter(addition.id(), count, Color.RED));
                                return Result.ok(new Total(count /*totalValues*/));
                            })""");
    private static final CounterJar LIMITED = ADDER.insertCode(
            "check", "if (amount > 1000) throw new InvalidArgumentException(\"amount exceeds 1000\");");
    private static final CounterJar EXTENDED = ADDER.insertCode("addition", ", @Nullable String note")
            .insertCode("total", ", long version")
            .insertCode("totalValues", ", 2")
            .insertCode("rejections", ", ZERO")
            .insertCode("addStart", "if (addition.amount() == 0) return Result.reject(Rejection.ZERO);");
    private static final CounterJar SWAPPED = ADDER.replaceCode("long id, long amount", "long amount, long id");

    private record Request(RequestId id, String arguments, String response) {}

    private final List<Request> requests = new ArrayList<>();

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void repeatsEveryHttpResponseAfterEachDeployAndRestart() throws IOException {
        startCluster(1);
        executeRequest(0, "{\"id\": 1, \"amount\": 5000}");
        executeRequest(0, "{\"id\": 2, \"amount\": -7}");
        deployJar(EXTENDED);
        executeRequest(0, "{\"id\": 3, \"amount\": 1, \"note\": \"gift\"}");
        executeRequest(0, "{\"id\": 3, \"amount\": 0}");
        assertResponsesRepeat(0);

        for (CounterJar jar : List.of(
                ADDER,
                ADDER.insertCode("check", "amount = Math.abs(amount);"),
                ADDER.insertCode("totalCheck", "if (count < 0) throw new IllegalArgumentException();"),
                ADDER.replaceCode("\"add\"", "\"credit\""),
                LIMITED)) {
            deployJar(jar);
            assertResponsesRepeat(0);
        }
        restartNode(0);
        assertResponsesRepeat(0);

        Files.delete(cluster.getNodeDirectory(0).path().resolve("data/application/state"));
        restartNode(0);
        assertResponsesRepeat(0);

        assertEquals(
                "{\"error\":\"INVALID_ARGUMENT\",\"message\":\"amount exceeds 1000\",\"outcome\":\"NOT_APPLIED\"}",
                postAddition(0, RequestId.generate(), requests.getFirst().arguments()));
        assertContains(
                "REQUEST_ID_CONFLICT", postAddition(0, requests.getFirst().id(), "{\"id\": 1, \"amount\": 1}"));
        assertContains("\"count\":5001", postAddition(0, RequestId.generate(), "{\"id\": 1, \"amount\": 1}"));
    }

    @Test
    void refusesDeployWithOtherHomeOrMissingLibrary() throws IOException {
        startCluster(1);
        assertRefused(
                "the home partition of function add changes",
                () -> deployJar(ADDER.replaceCode("Addition::id", "Addition::amount")));

        Path jarFile = buildJarWithoutLibrary();
        Deployer deployer = new Deployer(cluster.file, _ -> {});
        assertRefused("Library, used by Counters", () -> deployer.deployJar(Files.readAllBytes(jarFile), false));
        assertEquals(1, deployer.deployJar(Files.readAllBytes(jarFile), false, true));
    }

    @Test
    void refusesReplacementAndNewClusterWithMissingLibrary() throws IOException {
        startCluster(1);
        cluster.stopNode(0);
        Path jarFile = buildJarWithoutLibrary();
        Files.copy(
                jarFile,
                cluster.getNodeDirectory(0).path().resolve("application.jar"),
                StandardCopyOption.REPLACE_EXISTING);

        assertRefused("Library, used by Counters", () -> cluster.startNode(0));

        String[] init = {
            "init",
            "--directory",
            directory.resolve("other").toString(),
            "--hosts",
            "127.0.0.1",
            "--application",
            jarFile.toString()
        };
        assertContains("Library, used by Counters", CommandRunner.runCommand(1, init));
        CommandRunner.runCommand(
                0,
                Stream.concat(Stream.of(init), Stream.of("--allow-missing-classes"))
                        .toArray(String[]::new));
    }

    /** The server command exits with code 78 for this cause. */
    @Test
    void refusesUnloadableReplacementAsIncompatible() throws IOException {
        startCluster(1);
        cluster.stopNode(0);
        Path jarFile = cluster.getNodeDirectory(0).path().resolve("application.jar");
        byte[] forbiddenJar = Files.readAllBytes(
                ADDER.insertCode("addStart", "System.exit(1);").buildJar(directory));

        for (byte[] jar : List.of(forbiddenJar, Arrays.copyOf(forbiddenJar, forbiddenJar.length / 2))) {
            Files.write(jarFile, jar);
            ConfigurationException refusal = assertThrows(ConfigurationException.class, () -> cluster.startNode(0));
            assertInstanceOf(IncompatibleApplicationException.class, refusal.getCause());
            assertContains("key applicationJar", refusal.getMessage());
        }

        Files.delete(jarFile);
        assertNull(assertThrows(ConfigurationException.class, () -> cluster.startNode(0))
                .getCause());
    }

    @Test
    void deploysJarWhoseUnusedClassExtendsMissingClass() throws IOException {
        startCluster(1);
        Path jarFile = new CounterJar(
                        ADDER.source() + "class Library {} class Adapter extends Library { static void run() {} }")
                .addFunction("unused", "Adapter.run();")
                .buildJar(directory);
        try (FileSystem jar = FileSystems.newFileSystem(jarFile)) {
            Files.delete(jar.getPath("Library.class"));
        }
        Deployer deployer = new Deployer(cluster.file, _ -> {});
        assertRefused("Library, used by Adapter", () -> deployer.deployJar(Files.readAllBytes(jarFile), false));

        deployer.deployJar(Files.readAllBytes(jarFile), false, true);

        executeRequest(0, "{\"id\": 1, \"amount\": 1}");
    }

    @Test
    void refusesIncompatibleReplacementAndAcceptsOriginalAgain() throws IOException {
        startCluster(1);
        executeRequest(0, "{\"id\": 1, \"amount\": 5000}");
        cluster.stopNode(0);

        replaceJar(0, SWAPPED);
        assertRefused("argument id would be read as amount", () -> cluster.startNode(0));
        replaceJar(0, ADDER.replaceCode("Addition::id", "Addition::amount"));
        assertRefused("the home partition of function add changes", () -> cluster.startNode(0));

        replaceJar(0, LIMITED);
        cluster.startAllNodes();
        assertResponsesRepeat(0);
        deployJar(ADDER);
    }

    @Test
    void deploysReplacementOfOneNodeToAllAndRollsItBack() throws IOException {
        startCluster(3);
        executeRequest(1, "{\"id\": 1, \"amount\": 5000}");

        replaceJar(0, LIMITED);
        restartNode(0);

        waitForLargeAdditions("amount exceeds 1000");
        assertResponsesRepeat(2);

        // The earlier jar of these nodes is no rollback.
        restartNode(1);
        cluster.stopNode(2);
        cluster.deleteData(2);
        cluster.startAllNodes();
        assertEquals(1, Deployer.fetchDeployment(cluster.admin).staged().version());

        replaceJar(0, ADDER);
        restartNode(0);

        waitForLargeAdditions("\"OK\"");
    }

    @Test
    void ignoresReplacementAfterDeployCommand() throws IOException {
        startCluster(1);
        deployJar(LIMITED);

        replaceJar(0, SWAPPED);
        restartNode(0);

        waitForLargeAdditions("amount exceeds 1000");
    }

    @Test
    void refusesReplacementThatConflictsWithThatOfAnotherNode() throws IOException {
        startCluster(3);
        replaceJar(0, EXTENDED);
        restartNode(0);
        stopAllNodes();

        replaceJar(1, ADDER.insertCode("addition", ", @Nullable Long limit"));

        assertRefused("argument note would be read as limit", () -> cluster.startNode(1));
    }

    @Test
    void checksJarOfEmptyNodeAgainstPeersBeforeItServes() throws IOException {
        startCluster(3);
        executeRequest(0, "{\"id\": 1, \"amount\": 5000}");
        cluster.stopNode(2);
        cluster.deleteData(2);
        replaceJar(2, SWAPPED);
        assertRefused("argument id would be read as amount", () -> cluster.startNode(2));

        replaceJar(2, LIMITED);
        cluster.startAllNodes();
        assertResponsesRepeat(2);

        stopAllNodes();
        cluster.deleteData(2);
        replaceJar(2, SWAPPED);
        for (int startCount = 0; startCount < 2; startCount++) {
            cluster.startNode(2);
            assertContains("has yet to get the application", postAddition(2, RequestId.generate(), "{}"));
            cluster.stopNode(2);
        }

        replaceJar(2, ADDER);
        cluster.startNode(2);
        cluster.startNode(0);
        // After a restart with an empty disk, the shards need a recovery.
        cluster.startNode(1);
        CommandRunner.runCommand(
                0, "recover", "--accept-data-loss", "--cluster=" + directory.resolve("cluster/cluster.json"));
        cluster.waitForStatus(_ -> assertDoesNotThrow(() -> postAddition(2, RequestId.generate(), "{}"))
                .contains("id is required"));
    }

    private void waitForLargeAdditions(String expectedText) throws IOException {
        for (ClusterFile.Node node : cluster.file.nodes()) {
            cluster.waitForStatus(_ -> assertDoesNotThrow(
                            () -> postAddition(node.id(), RequestId.generate(), "{\"id\": 2, \"amount\": 5000}"))
                    .contains(expectedText));
        }
    }

    private void startCluster(int nodeCount) throws IOException {
        cluster = new TestCluster(
                directory.resolve("cluster"), nodeCount, Transport.LOOPBACK, Map.of(), ADDER.buildJar(directory));
        cluster.startAllNodes();
        // Before the directory has stored the deployment, a node refuses a jar only after its start.
        cluster.admin.waitForState(
                state -> state.getSettings().stream().anyMatch(SettingRecord::applied), TestCluster.TIMEOUT);
    }

    private Path buildJarWithoutLibrary() throws IOException {
        Path jarFile = new CounterJar(ADDER.source() + "class Library { static void run() {} }")
                .insertCode("addStart", "Library.run();")
                .buildJar(directory);
        try (FileSystem jar = FileSystems.newFileSystem(jarFile)) {
            Files.delete(jar.getPath("Library.class"));
        }
        return jarFile;
    }

    private void restartNode(int nodeId) throws IOException {
        cluster.stopNode(nodeId);
        cluster.startAllNodes();
    }

    private void stopAllNodes() throws IOException {
        for (ClusterFile.Node node : cluster.file.nodes()) {
            cluster.stopNode(node.id());
        }
    }

    private void deployJar(CounterJar jar) throws IOException {
        new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(jar.buildJar(directory)), true);
    }

    private void replaceJar(int nodeId, CounterJar jar) throws IOException {
        Path jarFile = cluster.getNodeDirectory(nodeId).path().resolve("application.jar");
        Files.copy(jar.buildJar(directory), jarFile, StandardCopyOption.REPLACE_EXISTING);
    }

    private void executeRequest(int nodeId, String arguments) throws IOException {
        RequestId id = RequestId.generate();
        String response = postAddition(nodeId, id, arguments);
        assertContains("\"status\"", response);
        requests.add(new Request(id, arguments, response));
    }

    private void assertResponsesRepeat(int nodeId) throws IOException {
        for (Request request : requests) {
            assertEquals(
                    request.response(), postAddition(nodeId, request.id(), request.arguments()), request.arguments());
        }
    }

    private String postAddition(int nodeId, RequestId id, String arguments) throws IOException {
        return new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                .sendPost(
                        cluster.file.getNode(nodeId),
                        "/v1/functions/add",
                        Map.of("Idempotency-Key", id.toString(), SingleDelivery.HEADER, "true"),
                        arguments)
                .getText();
    }

    private static void assertRefused(String expectedText, Executable action) {
        assertContains(
                expectedText, assertThrows(ConfigurationException.class, action).getMessage());
    }

    private static void assertContains(String expectedText, String text) {
        assertTrue(text.contains(expectedText), text);
    }
}
