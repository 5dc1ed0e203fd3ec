package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.StatusReport;
import io.hotshard.server.application.CounterJar;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A search for a prime of 30,000 bits blocks one of three real nodes, and never a second. */
final class UninterruptibleFunctionTest {
    record Selection(long id) {}

    /** It stands for any JDK call without a guard: IntegerChecks precedes no call whose receiver has a subclass as its type. */
    static final String BLOCKING_CALL =
            "new java.math.BigInteger(\"1\" + \"0\".repeat(7_500), 16) {}.nextProbablePrime();";

    private static final long BLOCKING_BODY_ID = -1;
    /** No sample of HomeComparison has this value, so the deploy leaves no busy thread in the test's process. */
    private static final long BLOCKING_CONSTRUCTOR_ID = 123_456_789;

    private static final CounterJar JAR = CounterJar.BASE
            .replaceCode(
                    "Selection(long id) {}",
                    "Selection(long id) { public Selection { if (id == %d) %s } }"
                            .formatted(BLOCKING_CONSTRUCTOR_ID, BLOCKING_CALL))
            .addFunction(
                    "match",
                    "if (id == %d) %s context.put(COUNTERS, new Counter(id, 1, Color.RED));"
                            .formatted(BLOCKING_BODY_ID, BLOCKING_CALL))
            .addFunction(
                    "scheduleMatch",
                    "context.schedule(context.getTimeMs() + 300,"
                            + " (TransactionFunction<Selection, ?>) Counters.FUNCTIONS.get(2), selection);");

    @TempDir
    private Path directory;

    @AutoClose
    private CounterCluster cluster;

    @AutoClose
    private HotshardClient client;

    private AdminClient admin;

    @Test
    void quarantinesFunctionAcrossRestartsUntilDeploy() throws IOException {
        cluster = new CounterCluster(directory.resolve("cluster"), JAR.buildJar(directory));
        client = HotshardClient.connect(cluster.file);
        admin = new AdminClient(cluster.file, Duration.ofSeconds(2));
        RequestId storedId = RequestId.generate();
        callFunction("match", 1, storedId);

        callFunction("scheduleMatch", BLOCKING_BODY_ID, RequestId.generate());
        assertOneNodeBlocked("  function match is quarantined until the next deploy");
        assertQuarantined("match", BLOCKING_BODY_ID);
        assertEquals(Result.ok(), callFunction("match", 1, storedId));

        restartAllNodes();
        assertQuarantined("match", BLOCKING_BODY_ID);

        // The client retries this call on the next leader.
        assertQuarantined("match", BLOCKING_CONSTRUCTOR_ID);
        assertOneNodeBlocked("selector of function match is quarantined until the next deploy");
        assertEquals(Result.ok(), callFunction("match", 1, storedId));

        restartAllNodes();
        for (int nodeId = 0; nodeId < CounterCluster.NODE_COUNT; nodeId++) {
            JsonNode response = cluster.callOverHttp(nodeId, "match", "{\"id\": " + BLOCKING_CONSTRUCTOR_ID + "}");
            assertEquals("FUNCTION_FAILED", response.path("error").asText(), response.toString());
            assertTrue(Files.readString(cluster.processes.getLogFile(nodeId)).contains("is quarantined"));
        }

        Path fixedJar = JAR.replaceCode(BLOCKING_CALL, "{}").buildJar(directory);
        new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(fixedJar), false);
        assertEquals(List.of(), admin.getClusterStatus().quarantines());
        assertEquals(Result.ok(), callFunction("match", BLOCKING_CONSTRUCTOR_ID, RequestId.generate()));
        admin.waitForStatus(_ -> hasScheduledCallRun(), CounterCluster.TIMEOUT);
    }

    private void assertOneNodeBlocked(String expectedText) throws IOException {
        ClusterStatus status = admin.waitForStatus(
                current -> StatusReport.formatStatus(current).contains(expectedText), CounterCluster.TIMEOUT);
        String report = StatusReport.formatStatus(status);
        assertTrue(report.contains("in java.math.BigInteger.nextProbablePrime, called at Counters.java"), report);
        assertEquals(
                1, status.nodes().stream().filter(node -> !node.reachable()).count(), report);
    }

    private void assertQuarantined(String functionName, long id) {
        HotshardException error = (HotshardException)
                assertThrows(CompletionException.class, () -> callFunction(functionName, id, RequestId.generate()))
                        .getCause();
        assertEquals(ErrorCode.FUNCTION_FAILED, error.getErrorCode(), error.toString());
        assertTrue(error.getMessage().contains("is quarantined"), error.toString());
    }

    private void restartAllNodes() throws IOException {
        cluster.processes.killAllNodes();
        cluster.processes.startAllNodes();
    }

    private boolean hasScheduledCallRun() {
        try {
            return cluster.readCounter(0, BLOCKING_BODY_ID).path("count").asLong() == 1;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Uses a declaration of its own, because the jar's argument constructor would block this process. */
    private Result<Empty> callFunction(String functionName, long id, RequestId requestId) {
        TransactionFunction<Selection, Empty> function = TransactionFunction.define(
                        functionName, Selection.class, Empty.class)
                .homeIn(PartitionKind.define("counter"), Selection::id)
                .writes((_, _) -> Result.ok());
        return client.callAsync(function, new Selection(id), requestId, CounterCluster.TIMEOUT)
                .join();
    }
}
