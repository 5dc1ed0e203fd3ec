package io.hotshard.cli;

import static io.hotshard.cli.CommandRunner.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.server.TestCluster;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import io.hotshard.server.config.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs commands on a serving cluster while the first entry of the cluster file is faulty. */
final class FirstNodeFaultTest {
    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private HttpServer mockNode;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(directory, 4, 3, Transport.LOOPBACK, Map.of(), null).startAllNodes();
        mockNode = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        mockNode.start();
    }

    @AfterEach
    void stopMockNode() {
        mockNode.stop(0);
    }

    @Test
    void addsNodeWhileFirstNodeIsCutOff() throws IOException {
        cluster.admin.partitionNode(0, TestCluster.TIMEOUT);
        cluster.waitForStatus(status ->
                status.directory().leaderNodeId() != null && status.directory().leaderNodeId() != 0);

        runCommand(0, "add-node", "--host=127.0.0.1:1", "--cluster=" + directory.resolve("cluster.json"));

        assertEquals(5, cluster.admin.getClusterState().getNodes().size());
    }

    @ParameterizedTest
    @CsvSource({"401, UNAUTHENTICATED", "503, UNAVAILABLE"})
    void callsNextNodeAfterRefusal(int statusCode, String error) throws IOException {
        String body = "{\"error\":\"" + error + "\",\"outcome\":\"NOT_APPLIED\"}";
        Path file = directory.resolve("faulty.json");
        replaceFirstNode(HttpHandlers.of(statusCode, new Headers(), body)).writeFile(file);

        String output = runCommand(0, "call", "depositFunds", "{\"fanId\":1,\"amountCents\":5}", "--cluster=" + file);

        assertTrue(output.contains("\"balanceCents\":5"), output);
    }

    @Test
    void waitsOnlyOnceForPausedNode() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        AdminClient admin =
                new AdminClient(replaceFirstNode(_ -> requestCount.incrementAndGet()), Duration.ofSeconds(2));

        admin.getClusterState();
        admin.getClusterState();

        assertEquals(1, requestCount.get());
    }

    @Test
    void asksForNoRunningNodeOfShardThatIsCreatedDuringSurvey() {
        AtomicBoolean hasIsolated = new AtomicBoolean();
        ClusterFile file = replaceFirstNode(exchange -> {
            if (!hasIsolated.getAndSet(true)) {
                cluster.admin.submitCommand(new Command.Isolate("event:1"));
                long hash = Isolation.hashPartition("event:1");
                cluster.admin.waitForState(state -> state.getOwner(hash).dedicated(), TestCluster.TIMEOUT);
                cluster.admin.waitUntilHealthy(TestCluster.TIMEOUT);
            }
            exchange.close();
        });

        ShardSummary shard = new AdminClient(file, TestCluster.TIMEOUT)
                .surveyCluster()
                .status()
                .shards()
                .get(4);

        assertTrue(List.of(0).containsAll(shard.neededNodeIds()), shard::toString);
    }

    private ClusterFile replaceFirstNode(HttpHandler handler) {
        mockNode.createContext("/", handler);
        String address = "127.0.0.1:" + mockNode.getAddress().getPort();
        return cluster.file.withNode(new ClusterFile.Node(0, address, "http://" + address, null, null));
    }
}
