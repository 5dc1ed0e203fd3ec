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
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * A deploy removes a constructor that limits amount to 100. The cluster then receives the same bytes in both tests, which
 * require different responses. See journal/bugs/requests/retry-conflicts-between-clients.md.
 */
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
    void repeatsResultOfReplacedVersionsJavaClient() throws IOException {
        assertEquals(FIRST_RESPONSE, postAfterJavaCall(LimitedPayment.class, new LimitedPayment(500), 500));
    }

    @Test
    @ExpectedToFail(
            value = "it equals the retry of a request that the replaced version's Java client has sent",
            withExceptions = AssertionFailedError.class)
    void refusesIdThatCurrentJavaClientUsedWithOtherAmount() throws IOException {
        String response = postAfterJavaCall(Payment.class, new Payment(100), 500);

        assertTrue(response.contains(ErrorCode.REQUEST_ID_CONFLICT.name()), response);
    }

    /** Sends javaPayment after the deploy, and returns the response to httpAmount with the same request ID. */
    private <A extends Record> String postAfterJavaCall(Class<A> argumentType, A javaPayment, long httpAmount)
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
            return new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                    .sendPost(
                            cluster.file.getNode(0),
                            "/v1/functions/pay",
                            Map.of("Idempotency-Key", requestId.toString()),
                            "{\"amount\": " + httpAmount + "}")
                    .getText();
        }
    }
}
