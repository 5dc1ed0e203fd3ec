package io.hotshard.server.deploy;

import static io.hotshard.cli.CommandRunner.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.api.RequestId;
import io.hotshard.cluster.directory.FinalizedVersion;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.SettingUpdater;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats requests that have no home record after a deploy of code that changes their byte[] home differently. */
final class ArrayHomeRetryTest {
    private static final String MASK = "address[3] = 0;";
    private static final String FIRST_RESULT = "{\"status\":\"OK\",\"count\":1}";
    private static final CounterJar HIT_COUNTER =
            CounterJar.BASE.replaceCode("public record Selection", """
                    public record Hit(byte[] address) { public Hit { /*constructor*/ } }
                    public record Total(long count) {}
                    static void maskAddress(byte[] address) { address[3] = 0; }
                    static void overflowStack() { overflowStack(); }
                    static void checkAddress(byte[] address) { if (address.length != 4) throw new IllegalArgumentException(); }
                    static long selectHome(Total total) { /*computedSelector*/ return total.count() % 2; }
                    public record Selection""").insertCode("functions", """
                    , TransactionFunction.define("hit", Hit.class, Total.class)
                            .homeInKey(KIND, hit -> { /*selector*/ return hit.address(); })
                            .writes((context, hit) -> {
                                long count = readCounter(context, 0).count() + 1;
                                context.put(COUNTERS, new Counter(0, count, Color.RED));
                                return Result.ok(new Total(count));
                            })
                    , TransactionFunction.define("echo", Total.class, Total.class)
                            .homeIn(KIND, total -> selectHome(total))
                            .writes((context, total) -> Result.ok(total))""");

    private final RequestId requestId = RequestId.generate();

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @ParameterizedTest
    @CsvSource({
        "constructor, address[3] = 0;, '', true",
        "constructor, address[3] = 0;, address[3] = 1;, true",
        "selector, maskAddress(hit.address());, '', true",
        "constructor, address[3] = 0;, '', false",
        "constructor, '', address[3] = 0;, false"
    })
    void returnsResultFromClusterVersion2(String marker, String firstCode, String secondCode, boolean finalizes)
            throws IOException {
        startCluster(HIT_COUNTER.insertCode(marker, firstCode), ClusterVersions.V2);
        assertEquals(FIRST_RESULT, sendRequest("call", 7, requestId));
        if (finalizes) {
            new SettingUpdater(cluster.admin)
                    .updateSetting(
                            FinalizedVersion.SETTING_NAME, _ -> FinalizedVersion.encodeVersion(ClusterVersions.V3));
        }

        deployJar(HIT_COUNTER.insertCode(marker, secondCode));

        assertSingleExecution();
    }

    @Test
    void returnsResultFromBeforeRemovalOfItsFunctionAtClusterVersion2() throws IOException {
        startCluster(CounterJar.BASE, ClusterVersions.V2);
        deployJar(HIT_COUNTER);
        assertEquals(FIRST_RESULT, sendRequest("call", 7, requestId));

        deployJar(CounterJar.BASE);
        deployJar(HIT_COUNTER.insertCode("constructor", MASK));

        assertSingleExecution();
    }

    /** A Java client sends the bytes that its constructor has changed. */
    @ParameterizedTest(name = "replacesConfiguredJar={0}")
    @ValueSource(booleans = {false, true})
    void returnsResultOfChangedBytesAfterTwoDeploys(boolean replacesConfiguredJar) throws IOException {
        startCluster(HIT_COUNTER.insertCode("constructor", MASK), ClusterVersions.V3);
        assertEquals(FIRST_RESULT, sendRequest("call", 0, requestId));

        if (replacesConfiguredJar) {
            cluster.stopNode(0);
            Path nodeJar = cluster.getNodeDirectory(0).path().resolve("application.jar");
            Files.copy(HIT_COUNTER.buildJar(directory), nodeJar, StandardCopyOption.REPLACE_EXISTING);
            cluster.startAllNodes();
        } else {
            deployJar(HIT_COUNTER);
        }
        deployJar(HIT_COUNTER.addFunction("touch", ""));
        assertEquals(
                1, Set.copyOf(LegacyBoundProbe.waitForClosedVersions(cluster)).size());

        assertSingleExecution();
    }

    @Test
    void cancelsNoExecutedRequestAfterRollbackOfItsFunction() throws IOException {
        startCluster(CounterJar.BASE, ClusterVersions.V3);
        deployJar(HIT_COUNTER.insertCode("constructor", MASK));
        assertEquals(FIRST_RESULT, sendRequest("call", 0, requestId));

        Deployer deployer = new Deployer(cluster.file, _ -> {});
        deployer.runPlan(deployer.planRollback());

        assertFirstResult();
        assertEquals("{\"cancelled\":true}", sendRequest("cancel-request", 7, RequestId.generate()));
    }

    @ParameterizedTest(name = "hostByte={0}")
    @ValueSource(ints = {0, 7})
    void returnsResultAfterDeployOfFailingSelectorThatLeavesTheHome(int hostByte) throws IOException {
        startCluster(HIT_COUNTER.insertCode("constructor", MASK), ClusterVersions.V3);
        assertEquals(FIRST_RESULT, sendRequest("call", hostByte, requestId));

        deployJar(HIT_COUNTER.insertCode("selector", "overflowStack();"));

        assertFirstResult();
    }

    @ParameterizedTest(name = "clusterVersion={0}")
    @ValueSource(ints = {ClusterVersions.V2, ClusterVersions.V3})
    void runsNoReplacedSelectorOfAnotherFunction(int clusterVersion) throws IOException {
        CounterJar masking = HIT_COUNTER.insertCode("constructor", MASK);
        startCluster(masking.insertCode("computedSelector", "overflowStack();"), clusterVersion);

        deployJar(masking);

        assertEquals(FIRST_RESULT, runRequest("call", "echo", "{\"count\":1}", requestId));
    }

    @ParameterizedTest
    @CsvSource({
        "constructor, if (address.length != 4) throw new IllegalArgumentException();",
        "constructor, java.util.Objects.requireNonNull(address);",
        "selector, checkAddress(hit.address());"
    })
    void retainsNoJarIfNoVersionChangesTheHome(String marker, String code) throws IOException {
        startCluster(HIT_COUNTER.insertCode(marker, code), ClusterVersions.V3);

        deployJar(HIT_COUNTER);

        assertNull(Deployer.fetchDeployment(cluster.admin).legacyVersions());
    }

    private void assertSingleExecution() {
        assertFirstResult();
        assertEquals("{\"status\":\"OK\",\"count\":2}", sendRequest("call", 7, RequestId.generate()));
    }

    private void assertFirstResult() {
        assertEquals(FIRST_RESULT, sendRequest("call", 7, requestId));
        assertEquals(
                "{\"cancelled\":false,\"result\":" + FIRST_RESULT + "}", sendRequest("cancel-request", 7, requestId));
    }

    private void startCluster(CounterJar jar, int clusterVersion) throws IOException {
        cluster =
                new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of(), jar.buildJar(directory));
        Path file = cluster.getNodeDirectory(0).getConfigFile();
        Files.writeString(
                file,
                Files.readString(file)
                        .replaceFirst("(?<=\"initialVersion\" : )[0-9]+", String.valueOf(clusterVersion)));
        cluster.startAllNodes();
    }

    private void deployJar(CounterJar jar) throws IOException {
        new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(jar.buildJar(directory)), false);
    }

    private String sendRequest(String command, int hostByte, RequestId id) {
        String address = Base64.getEncoder().encodeToString(new byte[] {10, 0, 0, (byte) hostByte});
        return runRequest(command, "hit", "{\"address\":\"" + address + "\"}", id);
    }

    private String runRequest(String command, String functionName, String arguments, RequestId id) {
        return runCommand(
                        0,
                        command,
                        functionName,
                        arguments,
                        "--request-id=" + id,
                        "--cluster=" + directory.resolve("cluster/cluster.json"))
                .strip();
    }
}
