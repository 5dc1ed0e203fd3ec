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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Retries requests while application.jar is replaced by one whose constructor selects other home partitions. */
final class ReplacedJarRetryTest {
    private static final int NODE_COUNT = 3;
    private static final int REQUESTS_PER_STEP = 6;
    private static final CounterJar PAYER =
            CounterJar.BASE.replaceCode("public record Selection", """
                    public record Payment(long senderId) { public Payment { /*check*/ } }
                    public record Total(long count) {}
                    public record Selection""").insertCode("functions", """
                    , TransactionFunction.define("pay", Payment.class, Total.class)
                            .homeIn(KIND, Payment::senderId)
                            .writes((context, payment) -> {
                                long count = readCounter(context, 0).count() + 1;
                                context.put(COUNTERS, new Counter(0, count, Color.RED));
                                return Result.ok(new Total(count));
                            })""");

    private final List<RequestId> requestIds = new ArrayList<>();

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    @Test
    void executesEachRequestOnceThroughEveryNode() throws IOException {
        Path firstJar = PAYER.insertCode("check", "senderId %= 100;").buildJar(directory);
        Path secondJar = PAYER.insertCode("check", "senderId %= 1000;").buildJar(directory);
        cluster = new TestCluster(directory.resolve("cluster"), NODE_COUNT, Transport.LOOPBACK, Map.of(), firstJar);
        cluster.startAllNodes();
        executeAndRetryRequests(List.of(0, 1, 2));

        replaceJar(0, secondJar);
        cluster.startAllNodes();
        executeAndRetryRequests(List.of(1, 0, 2));

        // Node 2 misses the rollback.
        cluster.stopNode(2);
        new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(firstJar), false);
        executeAndRetryRequests(List.of(0, 1));

        cluster.startNode(2);
        executeAndRetryRequests(List.of(2, 1, 0));
    }

    private void replaceJar(int nodeId, Path jarFile) throws IOException {
        cluster.stopNode(nodeId);
        Path nodeJar = cluster.getNodeDirectory(nodeId).path().resolve("application.jar");
        Files.copy(jarFile, nodeJar, StandardCopyOption.REPLACE_EXISTING);
    }

    /** The nth request returns n only if no earlier one has executed twice. */
    private void executeAndRetryRequests(List<Integer> nodeIds) throws IOException {
        for (int nodeId : nodeIds) {
            Stream.generate(RequestId::generate).limit(REQUESTS_PER_STEP).forEach(requestIds::add);
            for (int index = 0; index < requestIds.size(); index++) {
                assertEquals("{\"status\":\"OK\",\"count\":" + (index + 1) + "}", retryPayment(nodeId, index));
            }
        }
    }

    private String retryPayment(int nodeId, int index) throws IOException {
        NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        NodeHttpClient.Response response;
        do {
            response = http.sendPost(
                    cluster.file.getNode(nodeId),
                    "/v1/functions/pay",
                    Map.of("Idempotency-Key", requestIds.get(index).toString()),
                    "{\"senderId\":" + (7300 + index) + "}");
        } while (!response.isOk() && System.nanoTime() - deadlineNs < 0);
        return response.getText();
    }
}
