package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.cli.CommandRunner;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.server.access.Scope;
import io.hotshard.server.access.Token;
import io.hotshard.server.access.TokenList;
import io.hotshard.server.access.TokenManager;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.admin.SettingUpdater;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.Credentials;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.WalletRequest;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the token commands on a cluster of three nodes. */
final class TokenLifecycleTest {
    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private Path clusterFile;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, 3, Transport.LOOPBACK, Map.of("controlPollIntervalMs", 200L))
                .startAllNodes();
        clusterFile = directory.resolve("cluster.json");
    }

    @Test
    void rotatesTokenWithoutFailingCall() throws IOException {
        AtomicReference<HotshardClient> client = new AtomicReference<>(cluster.connectClient());
        AtomicBoolean isStopped = new AtomicBoolean();
        CompletableFuture<Long> depositCount = CompletableFuture.supplyAsync(() -> {
            long count = 0;
            for (; !isStopped.get(); count++) {
                synchronized (client) {
                    client.get()
                            .call(Functions.DEPOSIT_FUNDS, new DepositRequest(1, 1))
                            .getValue();
                }
                LockSupport.parkNanos(1_000_000);
            }
            return count;
        });

        String secret = runCommand(0, "token", "rotate", "application").strip();
        try (HotshardClient _ = client.get();
                HotshardClient rotated = connectClient(secret)) {
            synchronized (client) {
                client.set(rotated);
            }
            assertEquals(200, readWalletOverHttp(2, cluster.file.token()));
            runCommand(0, "token", "rotate", "application", "--finish");
            isStopped.set(true);

            assertEquals(
                    depositCount.join(),
                    rotated.call(Functions.GET_WALLET, new WalletRequest(1))
                            .getValue()
                            .balanceCents());
        }
        assertEquals(401, readWalletOverHttp(2, cluster.file.token()));
        assertEquals(200, readWalletOverHttp(2, secret));
    }

    @Test
    void repeatsEachStepOfRotation() throws IOException {
        String lostSecret = runCommand(0, "token", "rotate", "application").strip();
        String secret = runCommand(0, "token", "rotate", "application").strip();
        for (String validSecret : List.of(cluster.file.token(), lostSecret, secret)) {
            assertEquals(200, readWalletOverHttp(2, validSecret));
        }

        runCommand(0, "token", "rotate", "application", "--finish");
        runCommand(0, "token", "rotate", "application", "--finish");

        assertEquals(401, readWalletOverHttp(2, cluster.file.token()));
        assertEquals(401, readWalletOverHttp(2, lostSecret));
        assertEquals(200, readWalletOverHttp(2, secret));
    }

    @Test
    void namesStoppedNodeWhenRevocationIsRepeated() throws IOException {
        cluster.stopNode(2);
        runCommand(0, "token", "revoke", "application");

        String output = runCommand(1, "token", "revoke", "application");

        assertTrue(output.contains("nodes [2] can still accept it"), output);
    }

    @Test
    void rotatesTokensOfFullList() throws IOException {
        List<Token> tokens = new ArrayList<>(new TokenManager(cluster.file).listTokens());
        int freeBytes = SettingRecord.MAX_VALUE_BYTES - Documents.encodeJson(new TokenList(1, tokens)).length;
        tokens.add(new Token(
                "large",
                Scope.READ,
                List.of("f".repeat(freeBytes - 160)),
                List.of(),
                List.of(Token.hashSecret("large"))));
        new SettingUpdater(cluster.admin)
                .updateSetting(TokenList.SETTING_NAME, _ -> Documents.encodeJson(new TokenList(1, tokens)));
        assertTrue(runCommand(1, "token", "create", "web", "--scope", "read").contains("exceed"));

        String applicationSecret =
                runCommand(0, "token", "rotate", "application").strip();
        String adminSecret = runCommand(0, "token", "rotate", "admin").strip();
        new ClusterFile(applicationSecret, adminSecret, null, cluster.file.nodes()).writeFile(clusterFile);
        runCommand(0, "token", "rotate", "admin", "--finish");

        assertEquals(401, postAsInitialAdmin(1));
        assertEquals(200, readWalletOverHttp(2, applicationSecret));
    }

    @Test
    void closesConnectionsOfRevokedTokenAndNamesStoppedNode() throws IOException {
        String secret = new ObjectMapper()
                .readTree(runCommand(0, "token", "create", "analytics", "--scope", "export", "--json"))
                .path("token")
                .asText();
        String listing = runCommand(0, "token", "list");
        assertTrue(listing.contains("analytics") && !listing.contains(secret), listing);
        Path exportFile = directory.resolve("export.json");
        new ClusterFile(secret, null, null, cluster.file.nodes()).writeFile(exportFile);
        CommandRunner.runCommand(
                0, "backup", "--directory", directory.resolve("backup").toString(), "--cluster", exportFile.toString());
        assertTrue(CommandRunner.runCommand(1, "token", "revoke", "application", "--cluster", exportFile.toString())
                .contains("scope export"));
        cluster.stopNode(2);
        try (FrameSocket socket = FrameSocket.connectClient(cluster.file, secret);
                InputStream stream = openChangeStream(secret)) {
            assertTrue(runCommand(0, "token", "revoke", "analytics").contains("Nodes [2] are unreachable"));

            assertThrows(EOFException.class, socket::receiveFrame);
            IOException end = assertThrows(IOException.class, stream::readAllBytes);
            assertFalse(end instanceof SocketTimeoutException, end.toString());
        }
    }

    @Test
    void closesStreamOfRevokedTokenDespitePipelinedRequestOfAnother() throws IOException {
        String secret = runCommand(0, "token", "create", "analytics", "--scope", "export")
                .strip();
        String requestFormat =
                "POST /v1/admin/changes HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s";
        String body = "{\"tables\": [\"orders\"]}";
        String largeBody = body + " ".repeat(9_000);
        URI url = URI.create(cluster.file.getNode(0).httpUrl());
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
            InputStream stream = socket.getInputStream();
            socket.getOutputStream()
                    .write((requestFormat.formatted(secret, body.length(), body)
                                    + requestFormat.formatted(cluster.file.adminToken(), largeBody.length(), largeBody))
                            .getBytes(StandardCharsets.UTF_8));
            assertEquals("HTTP/1.1 200", new String(stream.readNBytes(12), StandardCharsets.UTF_8));

            runCommand(0, "token", "revoke", "analytics");

            long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
            while (stream.read() >= 0) {
                assertTrue(System.nanoTime() < deadlineNs, "the stream of the revoked token continues");
            }
        }
    }

    @Test
    void refusesBackupWithTableTokenWithoutRetrying() throws IOException {
        String secret = runCommand(0, "token", "create", "orders", "--scope", "export", "--tables", "orders")
                .strip();
        new ClusterFile(secret, null, null, cluster.file.nodes()).writeFile(clusterFile);

        String output = runCommand(
                1, "backup", "--directory", directory.resolve("backup").toString());

        assertTrue(output.contains("does not allow a backup") && !output.contains("unavailable"), output);
    }

    @Test
    void revivesNoTokenOfInitOnEmptiedNode() throws IOException {
        String adminSecret =
                runCommand(0, "token", "create", "operator", "--scope", "admin").strip();
        String readSecret =
                runCommand(0, "token", "create", "web", "--scope", "read").strip();
        assertTrue(runCommand(1, "token", "revoke", "admin").contains("uses the secret that it would remove"));
        new ClusterFile(readSecret, adminSecret, null, cluster.file.nodes()).writeFile(clusterFile);
        runCommand(0, "token", "revoke", "admin");
        runCommand(0, "token", "revoke", "application");
        cluster.stopNode(0);
        cluster.deleteData(0);
        cluster.startNode(0);
        assertEquals(401, readWalletOverHttp(0, cluster.file.adminToken()));

        // The nodes exchange the application and forward calls without those tokens.
        new AdminClient(ClusterFile.readFile(clusterFile)).waitUntilHealthy(TestCluster.TIMEOUT);
        assertEquals(200, readWalletOverHttp(0, readSecret));

        cluster.close();
        cluster.deleteData(0);
        for (int startCount = 0; startCount < 2; startCount++) {
            cluster.close();
            cluster.startNode(0);
            assertEquals(503, postAsInitialAdmin(0));
        }
        cluster.startNode(1);
        assertEquals(401, postAsInitialAdmin(1));
        long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (postAsInitialAdmin(0) == 503) {
            assertTrue(System.nanoTime() < deadlineNs, "nodeId=0 has not got the tokens without a directory");
        }
        assertEquals(401, postAsInitialAdmin(0));
    }

    @Test
    void replacesNodeSecretInThreeRollingRestarts() throws IOException {
        cluster.fundWallets();
        String oldSecret =
                cluster.getNodeDirectory(0).readConfig().credentials().getNodeSecret();
        String newSecret = Credentials.generateSecret();
        for (List<String> secrets :
                List.of(List.of(oldSecret, newSecret), List.of(newSecret, oldSecret), List.of(newSecret))) {
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                File configFile =
                        cluster.getNodeDirectory(nodeId).getConfigFile().toFile();
                JsonNode config = new ObjectMapper().readTree(configFile);
                ((ObjectNode) config.path("credentials")).putPOJO("nodeSecrets", secrets);
                new ObjectMapper().writeValue(configFile, config);
                cluster.stopNode(nodeId);
                cluster.startAllNodes();
                assertEquals(200, readWalletOverHttp(nodeId, cluster.file.token()));
            }
        }
        assertEquals(TestCluster.getFundedBalances(), cluster.readBalances());
    }

    @Test
    void readsNodeSecretOfEarlierReleaseAsFirstEntryAndRefusesItsCopy() {
        String oldSecret = Credentials.generateSecret();
        String newSecret = Credentials.generateSecret();
        Function<List<String>, List<String>> readSecrets = secrets ->
                new Credentials(cluster.file.token(), cluster.file.adminToken(), secrets, oldSecret).nodeSecrets();

        assertEquals(List.of(oldSecret, newSecret), readSecrets.apply(List.of(newSecret)));
        // After the removal of the list's entry, the copy would be the first secret again.
        for (List<String> secrets : List.of(List.of(oldSecret, newSecret), List.of(newSecret, oldSecret))) {
            String message = assertThrows(ConfigurationException.class, () -> readSecrets.apply(secrets))
                    .getMessage();
            assertTrue(message.contains("delete the key nodeSecret"), message);
        }
    }

    @Test
    void refusesInvalidToken() {
        assertTrue(runCommand(1, "token", "create", "admin", "--scope", "read").contains("exists"));
        assertTrue(runCommand(1, "token", "create", "a b", "--scope", "read").contains("does not match"));
        assertTrue(runCommand(1, "token", "create", "web", "--scope", "read", "--functions", "depositFunds")
                .contains("is not one of"));
        assertTrue(runCommand(1, "token", "create", "web", "--scope", "read", "--tables", "orders")
                .contains("needs the scope export"));
        assertTrue(runCommand(2, "token", "create", "web", "--scope", "read", "--functions", ",")
                .contains("at least one name"));
        assertTrue(runCommand(1, "token", "revoke", "web").contains("is not one of"));
    }

    private InputStream openChangeStream(String secret) throws IOException {
        URLConnection connection = URI.create(cluster.file.getNode(1).httpUrl() + AdminPaths.CHANGES)
                .toURL()
                .openConnection(Proxy.NO_PROXY);
        connection.setRequestProperty("Authorization", "Bearer " + secret);
        connection.setReadTimeout((int) TestCluster.TIMEOUT.toMillis());
        connection.setDoOutput(true);
        connection.getOutputStream().write("{\"tables\": [\"wallets\"]}".getBytes(StandardCharsets.UTF_8));
        return connection.getInputStream();
    }

    private int postAsInitialAdmin(int nodeId) throws IOException {
        return sendPost(nodeId, cluster.file.adminToken(), AdminPaths.FORCE_VERIFICATION, "{}");
    }

    private int readWalletOverHttp(int nodeId, String secret) throws IOException {
        return sendPost(nodeId, secret, "/v1/functions/getWallet", "{\"fanId\": 1}");
    }

    private int sendPost(int nodeId, String secret, String path, String json) throws IOException {
        return new NodeHttpClient(cluster.file, secret, TestCluster.TIMEOUT)
                .sendPost(cluster.file.getNode(nodeId), path, Map.of(), json)
                .statusCode();
    }

    private HotshardClient connectClient(String secret) {
        return HotshardClient.connect(
                new ClusterFile(secret, null, null, cluster.file.nodes()),
                ClientOptions.DEFAULT.withTimeout(TestCluster.TIMEOUT));
    }

    private String runCommand(int expectedExitCode, String... arguments) {
        return CommandRunner.runCommand(expectedExitCode, clusterFile, arguments);
    }
}
