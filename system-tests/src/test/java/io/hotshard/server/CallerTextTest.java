package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Limits;
import io.hotshard.api.RequestId;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.cli.local.LocalClusterOptions;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.Health;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.admin.StatusReport;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of a caller's text in a function's exception, and in the arguments of a scheduled call. */
final class CallerTextTest {
    private static final CounterJar JAR = CounterJar.BASE
            .replaceCode("public record Selection", "public record Text(String text) {} public record Selection")
            .insertCode("functions", """
                    , TransactionFunction.define("parse", Text.class, Empty.class).homeIn(KIND, text -> 1)
                            .writes((context, text) -> Long.parseLong(text.text()) > 0 ? Result.ok() : null)
                    , TransactionFunction.define("parseLater", Text.class, Empty.class).homeIn(KIND, text -> 1)
                            .writes((context, text) -> scheduleParse(context, 0, text.text()))
                    , TransactionFunction.define("parseLongText", Selection.class, Empty.class).homeIn(KIND, size -> 1)
                            .writes((context, size) -> scheduleParse(context, Long.MAX_VALUE, "1".repeat((int) size.id())))
                    """)
            .replaceCode("static Counter readCounter", """
                    static Result<Empty> scheduleParse(TransactionContext context, long timeMs, String text) {
                        context.schedule(timeMs, (TransactionFunction<Text, ?>) FUNCTIONS.get(2), new Text(text));
                        return Result.ok();
                    }
                    static Counter readCounter""");

    private static LocalCluster cluster;
    private static NodeHttpClient http;
    private static ClusterFile.Node node;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = LocalCluster.startCluster(
                directory.resolve("cluster"),
                LocalClusterOptions.DEFAULT
                        .withNodeCount(1)
                        .withBasePort(LoopbackPorts.findFreeBasePort(1))
                        .withApplicationJar(JAR.buildJar(directory))
                        .withSetting(Setting.WARM_UP_MS, 0));
        http = new NodeHttpClient(
                cluster.getClusterFile(), cluster.getClusterFile().token(), TestCluster.TIMEOUT);
        node = cluster.getClusterFile().getNode(0);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void startsNoLineAndNoControlSequenceAndStaysOutOfTheConsole() throws IOException {
        String arguments = "{\"text\": \"secret\\nERROR forged\\u001b[2J\"}";
        assertEquals(500, callFunction("parse", arguments).statusCode());
        callFunction("parseLater", arguments).requireOk();
        String report = StatusReport.formatStatus(cluster.getAdminClient()
                .waitForStatus(status -> status.verdict().health() == Health.WARNING, TestCluster.TIMEOUT));

        for (String text : new String[] {report, Files.readString(cluster.getLogFile(0))}) {
            assertTrue(text.contains("secret\\nERROR forged\\u001b[2J"), text);
            assertFalse(text.contains("\nERROR forged") || text.contains("\u001b"), text);
        }
        String snapshot = http.sendGet(node, "/v1/console/snapshot").requireOk().getText();
        assertTrue(snapshot.contains("failed scheduled calls") && !snapshot.contains("secret"), snapshot);
    }

    @Test
    void limitsTheArgumentsOfAScheduledCall() throws IOException {
        callFunction("parseLongText", "{\"id\": " + (Limits.MAX_ARGUMENT_BYTES - 8) + "}")
                .requireOk();
        String error = callFunction("parseLongText", "{\"id\": " + Limits.MAX_ARGUMENT_BYTES + "}")
                .getText();
        assertTrue(error.contains("TOO_LARGE"), error);
    }

    /** Earlier releases limited a scheduled call only by the write set, and their backups must restore. */
    @Test
    void readsARestoreChunkThatEndsInTheLargestScheduledCall() throws IOException {
        ClusterFile file = cluster.getClusterFile();
        byte[] body = new byte[BackupOptions.DEFAULT.chunkBytes() + Limits.MAX_WRITE_SET_BYTES + 1024];
        NodeHttpClient.Response response = new NodeHttpClient(file, file.adminToken(), TestCluster.TIMEOUT)
                .sendPost(node, AdminPaths.BACKUP + 0, Map.of(), "application/octet-stream", body);
        assertEquals(400, response.statusCode(), response.getText());
    }

    private static NodeHttpClient.Response callFunction(String name, String arguments) throws IOException {
        Map<String, String> headers =
                Map.of("Idempotency-Key", RequestId.generate().toString());
        return http.sendPost(node, "/v1/functions/" + name, headers, arguments);
    }
}
