package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.CounterJar;
import io.hotshard.server.config.Transport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A log collector that stops reading costs only lines. */
@Timeout(180)
final class StalledLogTest {
    /** Fills the pipes of both outputs, which nothing reads, and then runs the arguments. */
    private static final String SCRIPT = "timeout 1 cat /dev/zero >&2; timeout 1 cat /dev/zero; exec \"$@\"";

    @Test
    void servesAndStopsWhileItsPipeIsFull(@TempDir Path directory) throws IOException, InterruptedException {
        TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of());
        Process process = startNodeWithFullPipes(cluster);
        try {
            cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            cluster.fundWallets();
            // Process.destroy would also close the pipe.
            process.toHandle().destroy();
            assertTrue(process.waitFor(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void servesFunctionThatPrintsWhileItsPipeIsFull(@TempDir Path directory) throws IOException, InterruptedException {
        Path jar =
                CounterJar.BASE.addFunction("print", "System.out.println(id);").buildJar(directory);
        TestCluster cluster = new TestCluster(directory.resolve("cluster"), 1, Transport.LOOPBACK, Map.of(), jar);
        Process process = startNodeWithFullPipes(cluster);
        try {
            cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            NodeHttpClient http = new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT);
            Map<String, String> headers =
                    Map.of("Idempotency-Key", RequestId.generate().toString());

            cluster.waitForStatus(_ -> assertDoesNotThrow(
                            () -> http.sendPost(cluster.file.getNode(0), "/v1/functions/print", headers, "{\"id\":1}"))
                    .getText()
                    .equals("{\"status\":\"OK\"}"));
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void keepsLoggingAfterApplicationClosesTheStream() {
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        QueuedErrorStream stream = QueuedErrorStream.startStream(new PrintStream(log, false, StandardCharsets.UTF_8));
        PrintStream output = stream.createPrintStream();

        output.close();
        output.print("text");
        stream.waitUntilIdle(TestCluster.TIMEOUT);

        assertEquals("text", log.toString(StandardCharsets.UTF_8));
    }

    @Test
    void dropsAndCountsWhatExceedsTheQueue() {
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        ByteArrayOutputStream log = new ByteArrayOutputStream() {
            @Override
            public void flush() {
                stalled.complete(true);
                resumed.join();
            }
        };
        QueuedErrorStream stream = QueuedErrorStream.startStream(new PrintStream(log, false, StandardCharsets.UTF_8));
        stream.write('a');
        stalled.join();
        String queuedText = "b".repeat(QueuedErrorStream.MAX_QUEUED_BYTES);
        stream.write(queuedText.getBytes(StandardCharsets.UTF_8), 0, queuedText.length());
        stream.write(new byte[7], 0, 7);
        resumed.complete(true);
        stream.waitUntilIdle(TestCluster.TIMEOUT);
        stream.write('c');
        stream.waitUntilIdle(TestCluster.TIMEOUT);

        assertEquals(
                "aQUEUED\nThe log was not read in time; droppedByteCount=7\nc",
                log.toString(StandardCharsets.UTF_8).replace(queuedText, "QUEUED"));
    }

    private static Process startNodeWithFullPipes(TestCluster cluster) throws IOException {
        return new ProcessBuilder(
                        "bash",
                        "-c",
                        SCRIPT,
                        "bash",
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "--class-path=" + System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "server",
                        "--config=" + cluster.getNodeDirectory(0).path())
                .start();
    }
}
