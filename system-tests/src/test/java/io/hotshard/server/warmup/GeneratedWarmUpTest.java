package io.hotshard.server.warmup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.hotshard.api.Call;
import io.hotshard.api.Catalog;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.TestCluster;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.TicketingApplication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

public final class GeneratedWarmUpTest {
    private static volatile ThreadGroup spinningGroup;
    private static volatile boolean released;

    /** A jar's function calls this. It has no inserted guards, so it cannot be interrupted. */
    public static void spinUntilReleased() {
        spinningGroup = Thread.currentThread().getThreadGroup();
        while (!released) {
            Thread.onSpinWait();
        }
    }

    @Test
    void endsBeforeItsFilesGrowWithoutBound(@TempDir Path directory) throws Exception {
        Path jarFile = CounterJar.BASE
                .replaceCode("public record Selection", "public record Text(String text) {} public record Selection")
                .insertCode("functions", """
                        , TransactionFunction.define("pad", Selection.class, Text.class)
                                .homeIn(KIND, Selection::id)
                                .writes((context, selection) -> Result.ok(new Text("x".repeat(50_000))))""")
                .buildJar(directory);
        Map<String, Long> settings = Map.of("warmUpMs", 600_000L, "warmUpCalls", 100_000_000L);
        try (TestCluster cluster =
                new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, settings, jarFile)) {
            cluster.startAllNodes();

            cluster.admin.waitUntilWarm(Duration.ofMinutes(2));

            assertFalse(Files.exists(cluster.getNodeDirectory(0).path().resolve("data/warm-up")));
        }
    }

    @Test
    void leavesTheRealNodesDiskSpace(@TempDir Path directory) throws IOException {
        Path scratchDirectory = directory.resolve("warm-up");
        long usableBytes = Files.getFileStore(directory).getUsableSpace();

        assertNull(new ScratchSpaceLimit(scratchDirectory, 0).describeExcess());
        assertNotNull(new ScratchSpaceLimit(scratchDirectory, 2 * usableBytes).describeExcess());
    }

    @Test
    @Timeout(180)
    void reachesResultsThatDependOnSeveralEarlierCalls(@TempDir Path directory) throws IOException {
        Set<String> missingResults = ConcurrentHashMap.newKeySet();
        missingResults.addAll(
                List.of("purchaseSeats OK", "purchaseSeats SOLD_OUT", "checkoutHold OK", "refundOrder OK"));
        Catalog catalog = new Catalog(new TicketingApplication());
        CallGenerator generator = new CallGenerator(catalog, _ -> false);
        try (ScratchCluster cluster = new ScratchCluster(
                directory.resolve("scratch"), catalog, ScratchCluster.Layout.createReplicated(3), 1, null)) {
            cluster.startNodes();
            try (WarmUpClients clients = new WarmUpClients(
                    cluster.getClusterFile(), _ -> observeResults(generator.generateRound(), missingResults::remove))) {
                while (!missingResults.isEmpty()) {
                    assertFalse(Thread.interrupted(), "the test timed out with missingResults=" + missingResults);
                    clients.submitRounds(4, 0).join();
                }
            }
        }
    }

    @Test
    void omitsExcludedFunctions(@TempDir Path directory) throws IOException {
        Catalog catalog = CounterJar.BASE.loadCatalog(directory);
        assertEquals(
                Set.of("getCounter"),
                new CallGenerator(catalog, "increment"::equals)
                        .generateRound().stream()
                                .map(call -> call.function().getName())
                                .collect(Collectors.toSet()));
        assertEquals(List.of(), new CallGenerator(catalog, _ -> true).generateRound());
    }

    @Test
    void omitsFunctionAfterLargeResult(@TempDir Path directory) throws IOException {
        Catalog catalog = CounterJar.BASE
                .replaceCode("public record Selection", "public record Text(String text) {} public record Selection")
                .insertCode("functions", """
                        , TransactionFunction.define("readText", Selection.class, Text.class)
                                .homeIn(KIND, Selection::id)
                                .reads((context, selection) -> Result.ok(new Text("x".repeat(900_000))))""")
                .loadCatalog(directory);
        CallGenerator generator = new CallGenerator(catalog, name -> !name.equals("readText"));

        assertEquals(List.of(), listFollowUps(generator.generateRound().getFirst()));
        assertEquals(List.of(), generator.generateRound());
    }

    private static <A extends Record, V extends Record> List<Call<?, ?>> listFollowUps(Call<A, V> call) {
        return call.followUps().apply(call.function().getBody().execute(null, call.arguments()));
    }

    @Test
    void endsWithoutQuarantineOrRealRowsIfFunctionBlocks(@TempDir Path directory)
            throws IOException, InterruptedException {
        // The function blocks only after a generated call has written a row.
        String statement =
                "if (context.get(COUNTERS, id) != null) " + getClass().getName() + ".spinUntilReleased();";
        Path jarFile = CounterJar.BASE.addFunction("spin", statement).buildJar(directory);
        Catalog catalog = LoadedApplication.loadFile(jarFile).catalog();
        Map<String, Long> settings = Map.of("warmUpMs", 600_000L, "warmUpCalls", 100_000_000L);
        try (TestCluster cluster =
                        new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, settings, jarFile);
                HotshardClient client = HotshardClient.connect(cluster.startAllNodes().file)) {
            cluster.admin.waitUntilWarm(TestCluster.TIMEOUT);
            assertNotNull(spinningGroup);
            assertEquals(List.of(), cluster.admin.getClusterStatus().quarantines());
            client.exportTable(catalog.getTables().getFirst(), row -> fail("the warm-up wrote row=" + row));
        } finally {
            released = true;
        }
        // The abandoned warm-up resumes, and writes to directory until it has stopped.
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().equals("warm-up") && spinningGroup.equals(thread.getThreadGroup())) {
                assertTrue(thread.join(TestCluster.TIMEOUT));
            }
        }
    }

    /** Wraps calls and their follow-ups, so that observer receives the function and status of each result. */
    private static List<Call<?, ?>> observeResults(List<Call<?, ?>> calls, Consumer<String> observer) {
        return calls.stream()
                .<Call<?, ?>>map(call -> observeResult(call, observer))
                .toList();
    }

    private static <A extends Record, V extends Record> Call<A, V> observeResult(
            Call<A, V> call, Consumer<String> observer) {
        return new Call<>(call.function(), call.arguments(), result -> {
            observer.accept(call.function() + " " + result.getStatus());
            return observeResults(call.followUps().apply(result), observer);
        });
    }
}
