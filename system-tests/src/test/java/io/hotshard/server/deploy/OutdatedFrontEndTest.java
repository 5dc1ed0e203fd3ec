package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node misses a deploy whose constructor computes another home for one ID. */
final class OutdatedFrontEndTest {

    private static final long ALIAS_ID = 987_654_321;

    private static final String FIRST_RESULT = "{\"status\":\"OK\",\"count\":1}";
    private static final CounterJar PLAIN =
            CounterJar.BASE.replaceCode("public record Selection", """
                    public record Payment(long senderId) { public Payment { senderId = Math.abs(senderId); /*check*/ } }
                    public record Total(long count) {}
                    public record Selection""").insertCode("functions", """
                    , TransactionFunction.define("pay", Payment.class, Total.class)
                            .homeIn(KIND, Payment::senderId)
                            .writes((context, payment) -> {
                                long count = readCounter(context, 2).count() + 1;
                                context.put(COUNTERS, new Counter(2, count, Color.RED));
                                return Result.ok(new Total(count));
                            })""");
    private static final CounterJar NORMALIZING =
            PLAIN.insertCode("check", "if (senderId == " + ALIAS_ID + ") senderId = 1;");

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void executesNoAttemptThatWasEncodedBeforeTheMissedDeploy() throws Exception {
        cluster = new TestCluster(
                directory.resolve("cluster"),
                3,
                Transport.LOOPBACK,
                Map.of("controlPollIntervalMs", 200L),
                NORMALIZING.buildJar(directory));
        cluster.startAllNodes();
        byte[] plainJar = Files.readAllBytes(PLAIN.buildJar(directory));
        cluster.admin.partitionNode(2, TestCluster.TIMEOUT);
        cluster.waitForStatus(status ->
                status.directory().leaderNodeId() != null && status.directory().leaderNodeId() != 2);
        new Deployer(cluster.file, _ -> {}).deployJar(plainJar, false);
        cluster.admin.partitionNode(2, TestCluster.TIMEOUT);
        RequestId requestId = RequestId.generate();
        cluster.waitForStatus(_ -> postPayment(0, requestId).equals(FIRST_RESULT));

        CompletableFuture<String> outdatedResponse =
                CompletableFuture.supplyAsync(() -> postPayment(2, requestId), Thread::startVirtualThread);
        Thread.sleep(1000);
        cluster.admin.partitionNode(2, Duration.ofMillis(1));

        String response = outdatedResponse.get();
        assertTrue(response.equals(FIRST_RESULT) || response.contains("\"error\""), response);
        cluster.waitForStatus(_ -> postPayment(2, requestId).contains("\"OK\""));
        assertEquals(FIRST_RESULT, postPayment(2, requestId));
        assertEquals("{\"status\":\"OK\",\"count\":2}", postPayment(0, RequestId.generate()));
    }

    private String postPayment(int nodeId, RequestId requestId) {
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        return assertDoesNotThrow(() -> http.sendPost(
                        cluster.file.getNode(nodeId),
                        "/v1/functions/pay",
                        Map.of("Idempotency-Key", requestId.toString()),
                        "{\"senderId\":" + ALIAS_ID + "}"))
                .getText();
    }
}
