package io.hotshard.cli;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.TestCluster;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs commands in a JVM in which the first address of each host name refuses connections. */
@Timeout(180)
final class HostAddressesTest {
    private static final String HOSTS = """
            127.0.0.2 localhost other.test
            127.0.0.1 localhost other.test
            """;

    @TempDir
    private Path directory;

    @ParameterizedTest
    @EnumSource(names = {"LOOPBACK", "TLS"})
    void reachesNodeThroughSecondAddress(Transport transport) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1, transport, Map.of()).startAllNodes()) {
            cluster.fundWallets();

            String output = runCommand("call", "getWallet", "{\"fanId\":1}");
            assertTrue(output.contains("balanceCents"), output);
            cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            output = runCommand("status");
            assertTrue(output.contains("The cluster is healthy"), output);
        }
    }

    @Test
    void verifiesCertificateAgainstHostNameAtSecondAddress() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, 1, Transport.TLS, Map.of()).startAllNodes()) {
            cluster.fundWallets();
            Path file = directory.resolve("cluster.json");
            Files.writeString(file, Files.readString(file).replace("localhost", "other.test"));

            String output = runCommand("status");

            assertTrue(output.contains("No subject alternative DNS name matching other.test"), output);
        }
    }

    @Test
    void sendsHostNameInHeaderToSecondAddress() throws Exception {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            byte[] body = ("host=" + exchange.getRequestHeaders().getFirst("Host")).getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try {
            String authority = "other.test:" + server.getAddress().getPort();
            new ClusterFile(
                            "token",
                            null,
                            null,
                            List.of(new ClusterFile.Node(0, authority, "http://" + authority, null, null)))
                    .writeFile(directory.resolve("cluster.json"));

            String output = runCommand("call", "getWallet", "{}");

            assertTrue(output.contains("host=" + authority), output);
        } finally {
            server.stop(0);
        }
    }

    private String runCommand(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djdk.net.hosts.file=" + Files.writeString(directory.resolve("hosts"), HOSTS),
                "--class-path=" + System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments));
        command.add("--cluster=" + directory.resolve("cluster.json"));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
