package io.hotshard.server.deploy;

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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Uninterruptible executions start on several real nodes, each before a quarantine covers it. */
final class BlockedNodesTest {
    record Selection(long id) {}

    private static final String MATCH = "\"a\".repeat(80).matches(\"(.*a){20}b\");";
    /** The quarantine of one function does not cover the other, so no race decides whether the second starts. */
    private static final List<String> FUNCTION_NAMES = List.of("firstMatch", "secondMatch");
    /** A node exits after 10 s of CPU time, which take longer on a loaded machine. */
    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(3);

    @TempDir
    private Path directory;

    private Path jarFile;

    @BeforeEach
    void buildJar() throws IOException {
        CounterJar jar = CounterJar.BASE;
        for (String name : FUNCTION_NAMES) {
            jar = jar.addFunction(name, MATCH);
        }
        jarFile = jar.buildJar(directory);
    }

    @Test
    @ExpectedToFail(
            value = "each blocked node exits, whatever its peers do",
            withExceptions = AssertionFailedError.class)
    void endsAtMostOneReplica() throws IOException, InterruptedException {
        try (CounterCluster cluster = new CounterCluster(directory.resolve("cluster"), jarFile);
                HotshardClient client = HotshardClient.connect(cluster.file)) {
            for (String name : FUNCTION_NAMES) {
                // The client repeats the call on the next leader, until that has quarantined the function.
                var _ = client.callAsync(declareFunction(name), new Selection(1), RequestId.generate(), EXIT_TIMEOUT);
            }

            long deadlineNs = System.nanoTime() + EXIT_TIMEOUT.toNanos();
            while (listExitedNodeIds(cluster).size() < 2 && System.nanoTime() - deadlineNs < 0) {
                Thread.sleep(100);
            }

            List<Integer> exitedNodeIds = listExitedNodeIds(cluster);
            assertTrue(exitedNodeIds.size() < 2, "exitedNodeIds=" + exitedNodeIds);
        }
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
