package io.hotshard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.HotshardClient;
import io.hotshard.server.TestCluster;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchRouteTest {
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of()).startAllNodes();
        cluster.fundWallets();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        HTTP.shutdownNow();
        cluster.close();
    }

    @Test
    void streamsEachChangeAcrossLeaderFailure() throws Exception {
        long fanId = 1_000;
        int leaderNodeId = cluster.admin.locatePartition("fan:" + fanId).leaderNodeId();
        HttpResponse<Stream<String>> response = HTTP.send(
                createRequest((leaderNodeId + 1) % 3, "getWallet", "{\"fanId\": " + fanId + "}", "")
                        .build(),
                HttpResponse.BodyHandlers.ofLines());
        assertEquals(
                "text/event-stream",
                response.headers().firstValue("content-type").orElseThrow());
        try (Stream<String> lines = response.body();
                HotshardClient client = cluster.connectClient()) {
            Iterator<String> results =
                    lines.filter(line -> line.startsWith("data: {\"status\"")).iterator();
            assertEquals("data: {\"status\":\"WALLET_NOT_FOUND\"}", results.next());
            client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1));
            assertEquals("data: {\"status\":\"OK\",\"balanceCents\":1}", results.next());
            cluster.stopNode(leaderNodeId);
            client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1));
            String result = results.next();
            // An error during the failover makes the stream repeat its result.
            assertTrue((result.endsWith(":1}") ? results.next() : result).endsWith("\"balanceCents\":2}"));
        } finally {
            cluster.startAllNodes();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            depositFunds | {"fanId":1,"amountCents":1} | ''               | 400 | writes
            getWallet    | {"fanId":1}                 | &intervalMs=99   | 400 | from 100 to
            getWallet    | {"fanId":1}                 | &intervalMs=soon | 400 | intervalMs
            getWallet    | {"fanId":1}                 | &interval=500    | 400 | unknown
            getWallet    | {"fan":1}                   | ''               | 400 | fan
            getWallet    | {"fanId":1}                 | &jos%E9=1        | 400 | UTF-8
            getNothing   | {}                          | ''               | 404 | getNothing
            """)
    void refusesInvalidWatch(String function, String arguments, String query, int expectedStatus, String expectedText)
            throws Exception {
        HttpResponse<String> response;
        do {
            response = HTTP.send(
                    createRequest(0, function, arguments, query).build(), HttpResponse.BodyHandlers.ofString());
        } while (response.statusCode() == 503);

        assertEquals(expectedStatus, response.statusCode(), response.body());
        assertTrue(response.body().contains(expectedText), response.body());
    }

    @Test
    void refusesUnescapedUtf8() throws Exception {
        URI node = URI.create(cluster.file.getNode(0).httpUrl());
        try (Socket socket = new Socket(node.getHost(), node.getPort())) {
            String request = "GET " + WatchRoute.PATH + "getWallet?arguments=%7B%22josé%22:1%7D HTTP/1.1\r\nHost: "
                    + node.getAuthority() + "\r\nConnection: close\r\nAuthorization: Bearer " + cluster.file.token()
                    + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(UTF_8));

            String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertTrue(response.startsWith("HTTP/1.1 400") && response.contains("percent-encoded UTF-8"), response);
        }
    }

    @Test
    void answersHeadWithoutStream() throws Exception {
        for (int count = 0; count < 2; count++) {
            HttpRequest request =
                    createRequest(0, "getWallet", "{\"fanId\":1}", "").HEAD().build();
            assertEquals(
                    200,
                    HTTP.send(request, HttpResponse.BodyHandlers.discarding()).statusCode());
        }
    }

    private static HttpRequest.Builder createRequest(int nodeId, String function, String arguments, String query) {
        String path = WatchRoute.PATH + function + "?arguments=" + URLEncoder.encode(arguments, UTF_8) + query;
        return HttpRequest.newBuilder(URI.create(cluster.file.getNode(nodeId).httpUrl() + path))
                .header("Authorization", "Bearer " + cluster.file.token());
    }
}
