package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.server.application.CounterJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each faulty function first writes a row, which must not take effect. */
final class RunawayFunctionTest {
    private static final String WRITE = "context.put(COUNTERS, new Counter(id, 1, Color.RED));";
    private static final long RUNAWAY_ID = 1000;
    private static final String ARGUMENTS = "{\"id\": " + RUNAWAY_ID + "}";

    @TempDir
    private static Path directory;

    private static CounterCluster cluster;
    private static CounterLoad load;

    @BeforeAll
    static void startCluster() throws IOException {
        CounterJar jar = CounterJar.BASE
                .addFunction("throwException", WRITE + "throw new IllegalStateException(\"defect\");")
                .addFunction("loop", WRITE + "while (true) context.get(COUNTERS, id);")
                .addFunction("catchLimit", WRITE + "try { while (true) {} } catch (Throwable e) {}")
                .addFunction("recurse", WRITE + "recurse(-1, 1);")
                .addFunction("allocate", WRITE + "List<int[]> l = new ArrayList<>(); while (true) l.add(new int[999]);")
                .addFunction("copyTooMuch", WRITE + "Collections.nCopies(Integer.MAX_VALUE - 8, id).toArray();")
                // No check precedes the allocation in AbstractCollection.toArray, so the JVM refuses it.
                .addFunction(
                        "exhaustHeap",
                        WRITE + "new AbstractCollection<Long>() { public int size() { return Integer.MAX_VALUE - 8; }"
                                + " public Iterator<Long> iterator() { return Collections.emptyIterator(); } }.toArray();")
                .addFunction(
                        "writeTooMuch",
                        WRITE + "for (long n = 0; n < 999; n++) context.put(COUNTERS, new Counter(n, 1, Color.RED));");
        cluster = new CounterCluster(directory.resolve("cluster"), jar.buildJar(directory));
        load = new CounterLoad(cluster, List.of(0));
    }

    @AfterAll
    static void auditLoadAndStopCluster() throws IOException {
        try (CounterCluster _ = cluster) {
            load.stopAndAudit();
        }
    }

    @AfterEach
    void checkThatEveryNodeServesUnchangedRow() throws IOException {
        for (int nodeId = 0; nodeId < CounterCluster.NODE_COUNT; nodeId++) {
            assertEquals(
                    0, cluster.readCounter(nodeId, RUNAWAY_ID).path("count").asLong());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "throwException, FUNCTION_FAILED, defect",
        "loop, FUNCTION_FAILED, the execution",
        "catchLimit, FUNCTION_FAILED, CPU time",
        "recurse, FUNCTION_FAILED, StackOverflowError",
        "allocate, FUNCTION_FAILED, the execution",
        "copyTooMuch, FUNCTION_FAILED, allocated more than",
        "exhaustHeap, FUNCTION_FAILED, OutOfMemoryError",
        "writeTooMuch, TOO_LARGE, lendable"
    })
    void failsOnlyItsOwnRequest(String functionName, ErrorCode expectedCode, String expectedText) throws IOException {
        JsonNode response = cluster.callOverHttp(1, functionName, ARGUMENTS);
        assertEquals(expectedCode.name(), response.path("error").asText(), response.toString());
        assertTrue(response.path("message").asText().contains(expectedText), response.toString());
    }

    /** Together these take several election timeouts, so the shard must replicate between them. */
    @Test
    void failsEveryCallOfBurstAndLogsStackTrace() throws IOException {
        var calls = IntStream.range(0, 20)
                .mapToObj(_ -> cluster.callNatively("catchLimit", ARGUMENTS))
                .toList();
        for (var call : calls) {
            Throwable error =
                    assertThrows(CompletionException.class, call::join).getCause();
            assertEquals(ErrorCode.FUNCTION_FAILED, ((HotshardException) error).getErrorCode(), error.toString());
        }
        StringBuilder logs = new StringBuilder();
        for (int nodeId = 0; nodeId < CounterCluster.NODE_COUNT; nodeId++) {
            logs.append(Files.readString(cluster.processes.getLogFile(nodeId)));
        }
        assertTrue(logs.indexOf("at io.hotshard.engine.transaction.FunctionRunner") >= 0, logs.toString());
    }
}
