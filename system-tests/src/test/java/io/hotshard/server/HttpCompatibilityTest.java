package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends the requests that proxies, scrapers and JSON libraries send by default. */
final class HttpCompatibilityTest {
    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes();
    }

    @Test
    void answersProbeWithMethodOptions() throws IOException {
        HttpURLConnection connection = openConnection("/health/live");
        connection.setRequestMethod("OPTIONS");

        assertEquals(200, connection.getResponseCode());
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"gzip | true", "br, GZIP;q=0.5 | true", "gzip;q=0, br | false", "identity | false"})
    void compressesMetricsOnlyIfAccepted(String acceptedCodings, boolean isCompressed) throws IOException {
        HttpURLConnection connection = openConnection("/metrics");
        connection.setRequestProperty("Accept-Encoding", acceptedCodings);

        assertEquals(isCompressed ? "gzip" : null, connection.getContentEncoding());
        try (InputStream body =
                isCompressed ? new GZIPInputStream(connection.getInputStream()) : connection.getInputStream()) {
            assertTrue(new String(body.readAllBytes(), StandardCharsets.UTF_8).contains("hotshard_leader"));
        }
    }

    @Test
    void treatsNullRequestIdAsAbsent() throws IOException {
        String lines = postJson("/v1/functions", """
                [{"function": "getWallet", "requestId": null, "arguments": {"fanId": 1}},
                 {"function": "depositFunds", "requestId": null, "arguments": {"fanId": 1, "amountCents": 1}}]""");

        assertTrue(lines.contains("WALLET_NOT_FOUND") && lines.contains("INVALID_REQUEST_ID"), lines);
    }

    @Test
    void explainsRefusalOfBulkFunction() throws IOException {
        assertTrue(postJson("/v1/functions/loadPastFans", "{}").contains("is not served over HTTP"));
    }

    @Test
    void servesConsoleWithTrailingSlash() throws IOException {
        assertEquals("text/html; charset=utf-8", openConnection("/console/").getContentType());
        assertEquals(404, openConnection("/console/absent.js").getResponseCode());
    }

    private static String postJson(String path, String json) throws IOException {
        return new NodeHttpClient(cluster.file, cluster.file.token(), TestCluster.TIMEOUT)
                .sendPost(cluster.file.getNode(0), path, Map.of(), json)
                .getText();
    }

    private static HttpURLConnection openConnection(String path) throws IOException {
        return (HttpURLConnection)
                URI.create(cluster.file.getNode(0).httpUrl() + path).toURL().openConnection(Proxy.NO_PROXY);
    }
}
