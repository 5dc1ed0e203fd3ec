package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.client.ClusterFile;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.backup.BackupDirectory;
import io.hotshard.server.config.Transport;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that exits with 0 has produced its whole output. */
final class CommandOutputTest {
    private static final String RESPONSE =
            "HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncontent-length: 15\r\n\r\n{\"status\":\"OK\"}";

    @TempDir
    private Path directory;

    @Test
    void acceptsNoTruncatedResponse() throws Exception {
        assertEquals("{\"status\":\"OK\"}", fetchResponse(RESPONSE));
        for (int length = 1; length < RESPONSE.length(); length++) {
            String prefix = RESPONSE.substring(0, length);
            assertThrows(IOException.class, () -> fetchResponse(prefix), prefix);
        }
    }

    @Test
    void refusesTheDirectoryOfAnotherBackup() throws IOException {
        try (TestCluster _ = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            Path backup = directory.resolve("backup");
            String[] command = {"backup", "--cluster=" + directory.resolve("cluster.json"), "--directory=" + backup};
            try (BackupDirectory _ = BackupDirectory.lockEmptyDirectory(backup)) {
                String output = CommandRunner.runCommand(1, command);
                assertTrue(output.contains("another backup is writing"), output);
            }
            CommandRunner.runCommand(0, command);
            assertTrue(CommandRunner.runCommand(1, command).contains("is not empty"));
        }
    }

    @Test
    void callsThroughAnHttpUrlThatEndsInASlash() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.LOOPBACK, Map.of()).startAllNodes()) {
            Path file = directory.resolve("client.json");
            String httpUrl = cluster.file.getNode(0).httpUrl();
            Files.writeString(file, Files.readString(file).replace(httpUrl, httpUrl + "/"));
            String output = CommandRunner.runCommand(0, "call", "getWallet", "{\"fanId\":1}", "--cluster=" + file);
            assertTrue(output.contains("WALLET_NOT_FOUND"), output);
        }
    }

    /** Returns the body that the client reads from a server that sends response and closes. */
    private static String fetchResponse(String response) throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            FutureTask<Boolean> responder = new FutureTask<>(() -> {
                try (ServerSocket listener = server;
                        Socket socket = listener.accept()) {
                    BufferedReader request =
                            new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
                    boolean hasRequest = request.lines().anyMatch(String::isEmpty);
                    socket.getOutputStream().write(response.getBytes(StandardCharsets.UTF_8));
                    return hasRequest;
                }
            });
            String address = "127.0.0.1:" + server.getLocalPort();
            Thread.startVirtualThread(responder);
            ClusterFile.Node node = new ClusterFile.Node(0, address, "http://" + address, null, null);
            ClusterFile cluster = new ClusterFile("token", null, null, List.of(node));
            try {
                return new NodeHttpClient(cluster, "token", TestCluster.TIMEOUT)
                        .sendGet(node, "/")
                        .requireOk()
                        .getText();
            } finally {
                assertTrue(responder.get());
            }
        }
    }
}
