package io.hotshard.server.deploy;

import static io.hotshard.cli.CommandRunner.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.application.InjectedQuarantine;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancels requests over HTTP while no code of their function can run, for a declared and for a computed home. */
final class CancellationAcrossVersionsTest {
    private final RequestId executedId = RequestId.generate();
    private final RequestId unusedId = RequestId.generate();

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @ParameterizedTest
    @ValueSource(strings = {"Selection::id", "selection -> selection.id() + 1"})
    void cancelsRequestOfRemovedFunction(String selector) throws IOException {
        executeFirstRequest(createVersion(selector).buildJar(directory));
        deployJar(CounterJar.BASE);
        assertCancellationsHoldUnder(createVersion(selector));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Selection::id", "selection -> selection.id() + 1"})
    void cancelsRequestOfQuarantinedFunction(String selector) throws IOException {
        Path jarFile = createVersion(selector)
                .addFunction("distinguishQuarantinedJar", "")
                .buildJar(directory);
        executeFirstRequest(jarFile);
        InjectedQuarantine.quarantineArguments(jarFile, "touch");
        assertCancellationsHoldUnder(createVersion(selector.replace("+ 1", "+ 2")));
    }

    private void executeFirstRequest(Path jarFile) throws IOException {
        cluster =
                new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of(), jarFile).startAllNodes();
        sendRequest(0, "call", executedId);
    }

    private void assertCancellationsHoldUnder(CounterJar nextVersion) throws IOException {
        assertEquals(
                "{\"cancelled\":false,\"result\":{\"status\":\"OK\"}}\n", sendRequest(0, "cancel-request", executedId));
        assertEquals("{\"cancelled\":true}\n", sendRequest(0, "cancel-request", unusedId));

        deployJar(nextVersion);

        String output = sendRequest(1, "call", unusedId);
        assertTrue(output.matches("(?s).*REQUEST_CANCELLED.*NOT_APPLIED.*"), output);
    }

    private static CounterJar createVersion(String selector) {
        return CounterJar.BASE.insertCode("functions", """
                , TransactionFunction.define("touch", Selection.class, io.hotshard.api.Empty.class)
                        .homeIn(KIND, %s)
                        .writes((context, arguments) -> Result.ok())""".formatted(selector));
    }

    private void deployJar(CounterJar jar) throws IOException {
        new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(jar.buildJar(directory)), true);
    }

    private String sendRequest(int expectedExitCode, String command, RequestId requestId) {
        return runCommand(
                expectedExitCode,
                command,
                "touch",
                "{\"id\":1}",
                "--request-id=" + requestId,
                "--cluster=" + directory.resolve("cluster/cluster.json"));
    }
}
