package io.hotshard.server.deploy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** A deploy removes a constructor that limits amount to 100. See journal/bugs/requests/retry-conflicts-between-clients.md. */
final class ReusedIdAcrossClientsTest {
    record LimitedPayment(long amount) {
        LimitedPayment {
            amount = Math.min(amount, 100);
        }
    }

    record Payment(long amount) {}

    record Receipt(long amount) {}

    private static final String FIRST_RESPONSE = "{\"status\":\"OK\",\"amount\":100}";
    private static final CounterJar UNLIMITED =
            CounterJar.BASE.replaceCode("public record Selection", """
                    public record Payment(long amount) { public Payment { /*check*/ } }
                    public record Receipt(long amount) {}
                    public record Selection""").insertCode("functions", """
                    , TransactionFunction.define("pay", Payment.class, Receipt.class)
                            .homeIn(KIND, payment -> 1)
                            .writes((context, payment) -> Result.ok(new Receipt(payment.amount())))""");
    private static final CounterJar LIMITED = UNLIMITED.insertCode("check", "amount = Math.min(amount, 100);");

    @TempDir
    private Path directory;

    @Test
    @ExpectedToFail(
            value = "the cluster receives the same bytes as in refusesIdThatCurrentJavaClientUsedWithOtherAmount",
            withExceptions = AssertionFailedError.class)
    void repeatsResultOfReplacedVersionsJavaClient() throws IOException {
        assertEquals(
                FIRST_RESPONSE,
                postAfterJavaCall(LimitedPayment.class, new LimitedPayment(500), 500)
                        .getFirst());
    }

    @Test
    void executesRequestOfReplacedVersionsJavaClientOnce() throws IOException {
        List<String> responses = postAfterJavaCall(LimitedPayment.class, new LimitedPayment(500), 500, 100);

        assertTrue(
                responses.getFirst().equals(FIRST_RESPONSE) || isConflict(responses.getFirst()), responses::toString);
        assertEquals(FIRST_RESPONSE, responses.getLast());
    }

    @Test
    void refusesIdThatCurrentJavaClientUsedWithOtherAmount() throws IOException {
        List<String> responses = postAfterJavaCall(Payment.class, new Payment(100), 500, 100);

        assertTrue(isConflict(responses.getFirst()), responses::toString);
        assertEquals(FIRST_RESPONSE, responses.getLast());
    }

    private static boolean isConflict(String response) {
        return response.contains(ErrorCode.REQUEST_ID_CONFLICT.name());
    }

    /** Sends javaPayment after the deploy, and returns the responses to httpAmounts with the same request ID. */
    private <A extends Record> List<String> postAfterJavaCall(Class<A> argumentType, A javaPayment, long... httpAmounts)
            throws IOException {
        TransactionFunction<A, Receipt> function = TransactionFunction.define("pay", argumentType, Receipt.class)
                .homeIn(PartitionKind.define("counter"), _ -> 1)
                .writes((_, _) -> Result.ok(new Receipt(0)));
        try (TestCluster cluster = new TestCluster(
                directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of(), LIMITED.buildJar(directory))) {
            cluster.startAllNodes();
            new Deployer(cluster.file, _ -> {}).deployJar(Files.readAllBytes(UNLIMITED.buildJar(directory)), true);
            RequestId requestId = RequestId.generate();
            try (HotshardClient client = cluster.connectClient()) {
                client.call(function, javaPayment, requestId).getValue();
            }
            List<String> responses = new ArrayList<>();
            for (long httpAmount : httpAmounts) {
                responses.add(postAmount(cluster, requestId, httpAmount));
            }
            return responses;
        }
    }

    private static String postAmount(TestCluster cluster, RequestId requestId, long httpAmount) throws IOException {
        return new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                .sendPost(
                        cluster.file.getNode(0),
                        "/v1/functions/pay",
                        Map.of("Idempotency-Key", requestId.toString()),
                        "{\"amount\": " + httpAmount + "}")
                .getText();
    }
}
