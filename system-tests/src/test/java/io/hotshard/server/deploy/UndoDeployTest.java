package io.hotshard.server.deploy;

import static io.hotshard.server.application.CounterJar.BASE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.cli.CommandRunner;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands that undo a deploy or contain its damage. */
final class UndoDeployTest {
    /** The row is nested in a result, and a record is nested in arguments. */
    private static final CounterJar INITIAL = BASE.replaceCode("public record Selection", """
                    public record Counts(List<Counter> counters, long total) {}
                    public record Step(long size /*step*/) {}
                    public record Steps(List<Step> steps, long id) {}
                    public record Selection""")
            .insertCode("functions", """
                    , TransactionFunction.define("addSteps", Steps.class, Counts.class).homeIn(KIND, Steps::id).writes((context, steps) -> {
                        Counter old = readCounter(context, steps.id());
                        long total = old.count() + steps.steps().stream().mapToLong(step -> step.size() /*stepSize*/).sum();
                        context.put(COUNTERS, new Counter(old.id(), total, old.color() /*copiedValues*/));
                        return Result.ok(new Counts(List.of(old, readCounter(context, old.id())), total));
                    })""")
            .addFunction("scheduleSteps", """
                    @SuppressWarnings("unchecked")
                    var addSteps = (TransactionFunction<Steps, Counts>) new Counters().getFunctions().get(2);
                    context.schedule(0, addSteps, new Steps(List.of(new Step(7 /*stepValues*/)), id));""");

    private static final CounterJar EXTENDED = INITIAL.insertCode("fields", ", @Since(2) String label")
            .insertCode("copiedValues", ", old.label()")
            .insertCode("defaultValues", ", \"new\"")
            .insertCode("step", ", @Since(2) @Nullable Long bonus")
            .insertCode("stepValues", ", null")
            .insertCode("stepSize", "+ Objects.requireNonNullElse(step.bonus(), 0L)")
            .insertCode("colors", ", BLUE")
            .addFunction("paintBlue", "context.put(COUNTERS, new Counter(id, 1, Color.BLUE, \"blue\"));");
    private static final String ONE_STEP = "{\"steps\": [{\"size\": 1}], \"id\": 1001}";

    @TempDir
    private Path directory;

    @AutoClose
    private CounterCluster cluster;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new CounterCluster(directory.resolve("cluster"), INITIAL.buildJar(directory));
    }

    @Test
    void rollsBackPastNestedFieldsAndEnumConstantUnderLoad() throws IOException, InterruptedException {
        String jarFile = EXTENDED.buildJar(directory).toString();
        RequestId requestId = RequestId.generate();
        JsonNode firstResult = cluster.callOverHttp(0, "addSteps", ONE_STEP, requestId);
        assertContains("no deploy to undo", runCommand(1, "deploy", "--rollback"));
        String plan = runCommand(0, "deploy", "--dry-run", jarFile);
        assertContains("adds function addSteps result field counters.label", plan);
        assertContains("adds table counters field color constant BLUE", plan);
        try (CounterLoad load = new CounterLoad(cluster, List.of(0, 1, 2))) {
            load.awaitProgress();
            assertContains("as version 1.", runCommand(0, "deploy", jarFile));

            assertEquals(firstResult, cluster.callOverHttp(1, "addSteps", ONE_STEP, requestId));
            assertEquals(
                    "Counts[counters=[Counter[id=1001, count=1, color=RED], Counter[id=1001, count=2, color=RED]], total=2]",
                    cluster.callNatively("addSteps", ONE_STEP).join().getValue().toString());
            JsonNode result = cluster.callOverHttp(
                    2, "addSteps", "{\"steps\": [{\"size\": 1, \"bonus\": 4}, {\"size\": 2}], \"id\": 1002}");
            assertEquals(7, result.path("total").asLong(), result.toString());
            assertEquals("new", result.at("/counters/1/label").asText());
            assertEquals(
                    "OK",
                    cluster.callOverHttp(0, "paintBlue", "{\"id\": 1003}")
                            .path("status")
                            .asText());
            load.awaitProgress();

            assertContains("removes function paintBlue", runCommand(0, "deploy", "--rollback", "--dry-run"));
            assertContains("the application of version 0 as version 2.", runCommand(0, "deploy", "--rollback"));
            assertContains("no deploy to undo", runCommand(1, "deploy", "--rollback"));
            load.awaitProgress();
            load.stopAndAudit();
        }
        assertEquals(7, cluster.readCounter(1, 1002).path("count").asLong());
        assertEquals(
                "FUNCTION_FAILED",
                cluster.callOverHttp(1, "getCounter", "{\"id\": 1003}")
                        .path("error")
                        .asText());
        assertContains(
                "\"color\":\"BLUE\"",
                new NodeHttpClient(cluster.file, cluster.file.adminToken(), CounterCluster.TIMEOUT)
                        .sendPost(
                                cluster.file.getNode(0),
                                AdminPaths.CHANGES,
                                Map.of(),
                                "{\"tables\": [\"counters\"], \"snapshot\": true, \"exitWhenIdle\": true}")
                        .getText());
        assertContains(
                "pass that version's jar with --application",
                runCommand(1, "export", "counters", "--partition", "counter:1003"));
        runCommand(0, "deploy", jarFile);
        assertEquals("BLUE", cluster.readCounter(1, 1003).path("color").asText());
    }

    @Test
    void answersOnlyRetriesOfPausedFunctionAlsoAfterRestart() throws IOException {
        RequestId appliedId = RequestId.generate();
        RequestId refusedId = RequestId.generate();
        JsonNode firstResult = cluster.callOverHttp(0, "addSteps", ONE_STEP, appliedId);
        assertContains("'addStep' is not one of", runCommand(1, "function", "pause", "addStep"));

        runCommand(0, "function", "pause", "addSteps");

        assertEquals(
                "OK",
                cluster.callOverHttp(0, "scheduleSteps", "{\"id\": 1001}")
                        .path("status")
                        .asText());
        assertEquals(
                "FUNCTION_PAUSED",
                cluster.callOverHttp(1, "addSteps", ONE_STEP, refusedId)
                        .path("error")
                        .asText());
        assertContains("pausing function addSteps", runCommand(0, "status"));
        runCommand(0, "deploy", EXTENDED.buildJar(directory).toString());
        cluster.processes.restartAllNodes();
        cluster.waitUntilHealthy();
        Throwable failure = assertThrows(CompletionException.class, cluster.callNatively("addSteps", ONE_STEP)::join)
                .getCause();
        assertEquals(ErrorCode.FUNCTION_PAUSED, ((HotshardException) failure).getErrorCode());
        assertEquals(firstResult, cluster.callOverHttp(2, "addSteps", ONE_STEP, appliedId));
        assertEquals(1, cluster.readCounter(0, 1001).path("count").asLong());

        runCommand(0, "function", "resume", "addSteps");

        assertEquals(
                "OK",
                cluster.callOverHttp(1, "addSteps", ONE_STEP, refusedId)
                        .path("status")
                        .asText());
        long deadlineNs = System.nanoTime() + CounterCluster.TIMEOUT.toNanos();
        while (cluster.readCounter(0, 1001).path("count").asLong() != 1 + 1 + 7) {
            assertTrue(System.nanoTime() < deadlineNs, "the scheduled call has not run");
        }
    }

    private String runCommand(int expectedExitCode, String... arguments) {
        return CommandRunner.runCommand(expectedExitCode, directory.resolve("cluster/cluster.json"), arguments);
    }

    private static void assertContains(String expectedText, String output) {
        assertTrue(output.contains(expectedText), output);
    }
}
