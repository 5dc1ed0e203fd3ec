package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.application.CounterJar;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Long calls of the JDK start on several real nodes, each before a quarantine covers it. */
final class BlockedNodesTest {
    record Selection(long id) {}

    private static final String MATCH = "\"a\".repeat(80).matches(\"(.*a){20}b\");";
    private static final long BLOCKING_ID = -1;
    /** The quarantine of one function does not cover the other, so no race decides whether the second starts. */
    private static final List<String> FUNCTION_NAMES = List.of("firstMatch", "secondMatch");
    /** A node exits after 10 s of CPU time, which take longer on a loaded machine. */
    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(3);

    @TempDir
    private Path directory;

    @Test
    void failsOnlyTheCallsWithBacktrackingInput() throws IOException {
        try (CounterCluster cluster = startCluster(MATCH);
                HotshardClient client = HotshardClient.connect(cluster.file)) {
            for (CompletableFuture<?> call : startBlockingCalls(client)) {
                Throwable error =
                        assertThrows(CompletionException.class, call::join).getCause();
                assertTrue(error.getMessage().contains("ms of CPU time"), error.toString());
            }

            for (String name : FUNCTION_NAMES) {
                assertEquals(Result.ok(), callFunction(client, name, 1).join());
            }
            assertEquals(List.of(), listExitedNodeIds(cluster));
        }
    }

    @Test
    @ExpectedToFail(
            value = "each blocked node exits, whatever its peers do",
            withExceptions = AssertionFailedError.class)
    void endsAtMostOneReplica() throws IOException, InterruptedException {
        try (CounterCluster cluster = startCluster(UninterruptibleFunctionTest.BLOCKING_CALL);
                HotshardClient client = HotshardClient.connect(cluster.file)) {
            startBlockingCalls(client);

            List<Integer> exitedNodeIds = waitForTwoExits(cluster);

            assertTrue(exitedNodeIds.size() < 2, "exitedNodeIds=" + exitedNodeIds);
        }
    }

    @Test
    void servesAgainOnceTheBlockedNodesHaveRestarted() throws IOException, InterruptedException {
        try (CounterCluster cluster = startCluster(UninterruptibleFunctionTest.BLOCKING_CALL);
                HotshardClient client = HotshardClient.connect(cluster.file)) {
            List<CompletableFuture<?>> calls = startBlockingCalls(client);
            assertFalse(waitForTwoExits(cluster).isEmpty());

            long deadlineNs = System.nanoTime() + EXIT_TIMEOUT.toNanos();
            while (!calls.stream().allMatch(CompletableFuture::isDone) || !areAllNodesReachable(cluster)) {
                assertTrue(System.nanoTime() - deadlineNs < 0, "a node is still blocked");
                for (int nodeId : listExitedNodeIds(cluster)) {
                    cluster.processes.startNode(nodeId);
                }
                Thread.sleep(100);
            }

            cluster.waitUntilHealthy();
            assertTrue(cluster.callNatively("getCounter", "{\"id\": " + BLOCKING_ID + "}")
                    .join()
                    .isOk());
            for (CompletableFuture<?> call : calls) {
                Throwable error =
                        assertThrows(CompletionException.class, call::join).getCause();
                assertTrue(error.getMessage().contains("is quarantined"), error.toString());
            }
        }
    }

    private CounterCluster startCluster(String blockingCall) throws IOException {
        CounterJar jar = CounterJar.BASE;
        for (String name : FUNCTION_NAMES) {
            jar = jar.addFunction(name, "if (id == " + BLOCKING_ID + ") " + blockingCall);
        }
        return new CounterCluster(directory.resolve("cluster"), jar.buildJar(directory));
    }

    /** The client repeats each call on the next leader, until that has quarantined the function. */
    private static List<CompletableFuture<?>> startBlockingCalls(HotshardClient client) {
        return FUNCTION_NAMES.stream()
                .<CompletableFuture<?>>map(name -> callFunction(client, name, BLOCKING_ID))
                .toList();
    }

    private static CompletableFuture<Result<Empty>> callFunction(HotshardClient client, String name, long id) {
        return client.callAsync(declareFunction(name), new Selection(id), RequestId.generate(), EXIT_TIMEOUT);
    }

    private static List<Integer> waitForTwoExits(CounterCluster cluster) throws InterruptedException {
        long deadlineNs = System.nanoTime() + EXIT_TIMEOUT.toNanos();
        while (listExitedNodeIds(cluster).size() < 2 && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(100);
        }
        return listExitedNodeIds(cluster);
    }

    private static boolean areAllNodesReachable(CounterCluster cluster) {
        return cluster.processes.getAdminClient().getClusterStatus().nodes().stream()
                .allMatch(node -> node.reachable());
    }

    private static List<Integer> listExitedNodeIds(CounterCluster cluster) {
        return cluster.processes.getNodeIds().stream()
                .filter(nodeId -> cluster.processes.findProcess(nodeId).isEmpty())
                .toList();
    }

    private static TransactionFunction<Selection, Empty> declareFunction(String name) {
        return TransactionFunction.define(name, Selection.class, Empty.class)
                .homeIn(PartitionKind.define("counter"), Selection::id)
                .writes((_, _) -> Result.ok());
    }
}
