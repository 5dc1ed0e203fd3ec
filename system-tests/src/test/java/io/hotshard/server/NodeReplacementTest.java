package io.hotshard.server;

import static io.hotshard.cli.CommandRunner.runCommand;
import static io.hotshard.server.TestCluster.TIMEOUT;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.RequestId;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterResizer;
import io.hotshard.server.admin.NodeHttpClient;
import io.hotshard.server.application.TicketingJars;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replaces every node twice and then every disk, while clients keep running. */
final class NodeReplacementTest {
    private static final int NODE_COUNT = 3;
    private static final long JAVA_FAN_ID = 100;
    private static final long HTTP_FAN_ID = 101;

    @TempDir
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private volatile boolean isLoadStopped;

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void servesClientsAndCommandsAfterEveryNodeIsReplacedTwice(boolean hasConfiguredJar, boolean isDeployed)
            throws Exception {
        cluster = new TestCluster(
                        directory.resolve("cluster"),
                        NODE_COUNT,
                        Transport.LOOPBACK,
                        Map.of("controlPollIntervalMs", 200L),
                        hasConfiguredJar ? TicketingJars.buildJar(directory, "configured") : null)
                .startAllNodes();
        if (isDeployed) {
            runCommand(
                    0,
                    "deploy",
                    TicketingJars.buildJar(directory, "first").toString(),
                    "--cluster=" + getClusterFilePath());
        }
        cluster.fundWallets();
        try (HotshardClient idleClient = cluster.connectClient();
                HotshardClient busyClient = cluster.connectClient();
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Long> javaDepositCount = executor.submit(() -> repeatDeposit(() -> busyClient
                    .call(Functions.DEPOSIT_FUNDS, new DepositRequest(JAVA_FAN_ID, 1))
                    .getValue()));
            Future<Long> httpDepositCount = executor.submit(() -> repeatDeposit(this::depositOverHttp));
            try {
                replaceAllNodes();
                replaceAllNodes();
                checkHttpRoutes();
                killNodeAndReplaceDisks();
            } finally {
                isLoadStopped = true;
            }

            assertEquals(javaDepositCount.get(), readBalance(idleClient, JAVA_FAN_ID));
            assertEquals(httpDepositCount.get(), readBalance(idleClient, HTTP_FAN_ID));
            List<Object> wallets = new ArrayList<>();
            idleClient.exportTable(Tables.WALLETS, wallets::add);
            assertEquals(TestCluster.FAN_COUNT + 2, wallets.size());
        }
        checkCommands();
    }

    /** The old nodes stop at once, so a client cannot learn of the new ones from a failure of the first. */
    private void replaceAllNodes() throws IOException {
        List<ClusterFile.Node> oldNodes = readClusterFile().nodes();
        for (NodeAddress address :
                LoopbackPorts.createAddresses(LoopbackPorts.findFreeBasePort(NODE_COUNT), NODE_COUNT)) {
            cluster.startNode(new ClusterResizer(getClusterFilePath()).addNode(address, false));
        }
        waitUntilHealthy();
        for (ClusterFile.Node node : oldNodes) {
            new ClusterResizer(getClusterFilePath()).removeNode(node.id(), TIMEOUT);
        }
        for (ClusterFile.Node node : oldNodes) {
            cluster.stopNode(node.id());
        }
        waitUntilHealthy();
    }

    private void checkHttpRoutes() throws IOException {
        ClusterFile file = readClusterFile();
        NodeHttpClient http = new NodeHttpClient(file, file.token(), TIMEOUT);
        for (ClusterFile.Node node : file.nodes()) {
            http.sendPost(node, "/v1/functions/getWallet", Map.of(), "{\"fanId\": 1}")
                    .requireOk();
            http.sendGet(node, "/health/ready").requireOk();
            http.sendGet(node, "/health").requireOk();
            byte[] snapshot =
                    http.sendGet(node, "/v1/console/snapshot").requireOk().body();
            assertEquals(
                    NODE_COUNT,
                    new ObjectMapper().readTree(snapshot).path("nodes").size());
        }
    }

    private void killNodeAndReplaceDisks() throws IOException {
        for (ClusterFile.Node node : readClusterFile().nodes()) {
            cluster.stopNode(node.id());
            try (HotshardClient client =
                    HotshardClient.connect(readClusterFile(), ClientOptions.DEFAULT.withTimeout(TIMEOUT))) {
                for (long fanId = 0; fanId < TestCluster.FAN_COUNT; fanId++) {
                    assertEquals(TestCluster.DEPOSIT_CENTS, readBalance(client, fanId));
                }
            }
            cluster.deleteData(node.id());
            cluster.startNode(node.id());
            waitUntilHealthy();
        }
    }

    /** The file lists the initial nodes, and only one that still exists. */
    private void checkCommands() throws IOException, URISyntaxException {
        Path outdatedFile = directory.resolve("outdated.json");
        cluster.file.withNode(readClusterFile().nodes().getLast()).writeFile(outdatedFile);
        String clusterOption = "--cluster=" + outdatedFile;
        runCommand(0, "backup", "--directory=" + directory.resolve("backup"), clusterOption);
        runCommand(0, "deploy", TicketingJars.buildJar(directory, "last").toString(), clusterOption);
        runCommand(0, "export", Tables.EVENTS.getName(), clusterOption);
        runCommand(0, "isolate", "event:1", clusterOption);
        runCommand(0, "call", "getWallet", "{\"fanId\": 1}", clusterOption);
    }

    /** Returns the number of deposits. */
    private long repeatDeposit(Callable<?> deposit) throws Exception {
        long depositCount = 0;
        while (!isLoadStopped) {
            deposit.call();
            depositCount++;
            TimeUnit.MILLISECONDS.sleep(20);
        }
        return depositCount;
    }

    /** Retries on random nodes of the current cluster file, as behind a load balancer. */
    private NodeHttpClient.Response depositOverHttp() throws IOException, InterruptedException {
        Map<String, String> headers =
                Map.of("Idempotency-Key", RequestId.generate().toString());
        String arguments = "{\"fanId\": " + HTTP_FAN_ID + ", \"amountCents\": 1}";
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        while (true) {
            ClusterFile file = readClusterFile();
            ClusterFile.Node node = file.nodes()
                    .get(ThreadLocalRandom.current().nextInt(file.nodes().size()));
            try {
                return new NodeHttpClient(file, file.token(), Duration.ofSeconds(3))
                        .sendPost(node, "/v1/functions/depositFunds", headers, arguments)
                        .requireOk();
            } catch (IOException e) {
                if (System.nanoTime() - deadlineNs > 0) {
                    throw e;
                }
                TimeUnit.MILLISECONDS.sleep(20);
            }
        }
    }

    private static long readBalance(HotshardClient client, long fanId) {
        return client.call(Functions.GET_WALLET, new WalletRequest(fanId))
                .getValue()
                .balanceCents();
    }

    private void waitUntilHealthy() throws IOException {
        new AdminClient(readClusterFile()).waitUntilHealthy(TIMEOUT);
    }

    private ClusterFile readClusterFile() throws IOException {
        return ClusterFile.readFile(getClusterFilePath());
    }

    private Path getClusterFilePath() {
        return directory.resolve("cluster/cluster.json");
    }
}
