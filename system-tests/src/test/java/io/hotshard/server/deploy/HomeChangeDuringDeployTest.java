package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.RequestId;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends HTTP requests while a rolling replacement of application.jar deploys a declared home change. */
final class HomeChangeDuringDeployTest {
    /** With this many recipients, every shard is the earlier home of some request. */
    private static final int RECIPIENT_COUNT = 20;

    private static final CounterJar AT_RECIPIENT =
            CounterJar.BASE.replaceCode("public record Selection", """
                    public record Payment(long senderId, long recipientId) {}
                    public record Total(long count) {}
                    public record Selection""").insertCode("functions", """
                    , TransactionFunction.define("pay", Payment.class, Total.class)
                            .homeIn(KIND, payment -> payment.recipientId())
                            .writes((context, payment) -> {
                                long count = readCounter(context, payment.recipientId()).count() + 1;
                                context.put(COUNTERS, new Counter(payment.recipientId(), count, Color.RED));
                                return Result.ok(new Total(count));
                            })""");
    private static final CounterJar AT_SENDER = AT_RECIPIENT
            .replaceCode("payment -> payment.recipientId()", "payment -> payment.senderId()")
            .replaceCode("implements Application", "implements RevisedApplication")
            .replaceCode("static Counter readCounter", """
                    public Application getPreviousRevision() {
                        return new Application() {
                            public List<Table<?>> getTables() { return List.of(); }
                            public List<TransactionFunction<?, ?>> getFunctions() {
                                return List.of(TransactionFunction.define("pay", Payment.class, Total.class)
                                        .homeIn(KIND, Payment::recipientId).writes((context, payment) -> null));
                            }
                        };
                    }
                    static Counter readCounter""");

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void executesRetryOfRequestRoutedByEarlierHome() throws IOException {
        Path earlierJar = AT_RECIPIENT.buildJar(directory);
        cluster = new TestCluster(directory.resolve("cluster"), 3, Transport.LOOPBACK, Map.of(), earlierJar);
        cluster.startAllNodes();
        Path revisedJar = AT_SENDER.buildJar(directory);
        replaceJar(1, revisedJar);
        replaceJar(2, revisedJar);
        cluster.waitForStatus(status ->
                status.shards().stream().anyMatch(shard -> shard.leaderNodeId() != null && shard.leaderNodeId() != 0));

        // Node 0 still routes by recipientId. These attempts may fail, provided that their retries succeed.
        List<RequestId> requestIds =
                Stream.generate(RequestId::generate).limit(RECIPIENT_COUNT).toList();
        for (int recipientId = 0; recipientId < RECIPIENT_COUNT; recipientId++) {
            postPayment(recipientId, requestIds.get(recipientId));
        }
        replaceJar(0, revisedJar);

        for (int recipientId = 0; recipientId < RECIPIENT_COUNT; recipientId++) {
            assertEquals(
                    "{\"status\":\"OK\",\"count\":1}",
                    postPayment(recipientId, requestIds.get(recipientId)),
                    "recipientId=" + recipientId);
        }
    }

    @Test
    void rollsBackDeclaredChangeAndKeepsResults() throws IOException {
        Path earlierJar = AT_RECIPIENT.buildJar(directory);
        byte[] earlierContent = Files.readAllBytes(earlierJar);
        cluster = new TestCluster(directory.resolve("cluster"), 3, Transport.LOOPBACK, Map.of(), earlierJar);
        cluster.startAllNodes();
        Deployer deployer = new Deployer(cluster.file, _ -> {});
        deployer.deployJar(Files.readAllBytes(AT_SENDER.buildJar(directory)), false);
        RequestId requestId = RequestId.generate();
        String firstResponse = postPayment(1, requestId);
        assertEquals("{\"status\":\"OK\",\"count\":1}", firstResponse);

        assertEquals(2, deployer.deployJar(earlierContent, false));

        assertEquals(firstResponse, postPayment(1, requestId));
    }

    private void replaceJar(int nodeId, Path jarFile) throws IOException {
        cluster.stopNode(nodeId);
        Path nodeJar = cluster.getNodeDirectory(nodeId).path().resolve("application.jar");
        Files.copy(jarFile, nodeJar, StandardCopyOption.REPLACE_EXISTING);
        cluster.startAllNodes();
    }

    /** Returns the response body of node 0. */
    private String postPayment(int recipientId, RequestId requestId) throws IOException {
        return new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                .sendPost(
                        cluster.file.getNode(0),
                        "/v1/functions/pay",
                        Map.of("Idempotency-Key", requestId.toString()),
                        "{\"senderId\":1000,\"recipientId\":" + recipientId + "}")
                .getText();
    }
}
