package io.hotshard.server;

import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.NodeSource;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.config.ClusterConfig;
import io.hotshard.server.config.ClusterInitializer;
import io.hotshard.server.config.LoopbackPorts;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Transport;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.agrona.IoUtil;

/** Servers of the ticketing application in this process, with one shard for each. */
public final class TestCluster implements AutoCloseable {
    public static final Duration TIMEOUT = Duration.ofSeconds(60);
    public static final int FAN_COUNT = 12;
    public static final long DEPOSIT_CENTS = 100;

    /** Its clients learn of other nodes only from the cluster. */
    public final ClusterFile file;

    public final AdminClient admin;
    private final Path directory;
    private final Map<Integer, Server> servers = new HashMap<>();

    /** Writes the configuration, and starts no node. Nodes are addressed by host name. */
    public TestCluster(Path directory, int nodeCount, Transport transport, Map<String, Long> overrides)
            throws IOException {
        this(directory, nodeCount, transport, overrides, null);
    }

    /** Serves the application of jarFile, or ticketing if that is null. */
    public TestCluster(Path directory, int nodeCount, Transport transport, Map<String, Long> overrides, Path jarFile)
            throws IOException {
        this(directory, nodeCount, nodeCount, transport, overrides, jarFile);
    }

    public TestCluster(
            Path directory,
            int nodeCount,
            int replicaCount,
            Transport transport,
            Map<String, Long> overrides,
            Path jarFile)
            throws IOException {
        Map<String, Long> settings = new HashMap<>(Map.of(
                "warmUpMs",
                0L,
                "eventLoopCount",
                1L,
                "logSegmentBytes",
                1L << 18,
                "faultInjection",
                1L,
                "slowLeaderPercent",
                0L));
        settings.putAll(overrides);
        List<NodeAddress> addresses =
                LoopbackPorts.createAddresses(LoopbackPorts.findFreeBasePort(nodeCount), nodeCount).stream()
                        .map(address -> new NodeAddress("localhost", address.port(), address.httpPort(), null))
                        .toList();
        ClusterConfig config = ClusterConfig.createCluster(addresses, nodeCount, replicaCount, transport);
        this.directory = directory;
        this.file = new ClusterInitializer(config, settings, "data", jarFile)
                .writeCluster(directory)
                .withNodeSource(NodeSource.NONE);
        this.admin = new AdminClient(file);
    }

    /** Uses the configuration and the data that directory holds, and starts no node. */
    public TestCluster(Path directory) throws IOException {
        this.directory = directory;
        this.file = ClusterFile.readFile(directory.resolve(ClusterInitializer.CLUSTER_FILE_NAME));
        this.admin = new AdminClient(file);
    }

    public TestCluster startAllNodes() throws IOException {
        for (int nodeId = 0; nodeId < file.nodes().size(); nodeId++) {
            if (!servers.containsKey(nodeId)) {
                startNode(nodeId);
            }
        }
        admin.waitUntilHealthy(TIMEOUT);
        return this;
    }

    public void startNode(int nodeId) throws IOException {
        servers.put(nodeId, Server.startServer(getNodeDirectory(nodeId)));
    }

    public Server getServer(int nodeId) {
        return servers.get(nodeId);
    }

    public void stopNode(int nodeId) throws IOException {
        servers.remove(nodeId).close();
    }

    public void deleteData(int nodeId) throws IOException {
        deleteRecursively(getNodeDirectory(nodeId).path().resolve("data"));
    }

    private static void deleteRecursively(Path path) {
        IoUtil.delete(path.toFile(), false);
    }

    /** Copies every replica of shardId. The nodes must be stopped. */
    public void backUpShard(int shardId) throws IOException {
        copyReplicas("data/shard-" + shardId, "backup-" + shardId);
    }

    /** Replaces every replica of shardId with the copy that {@link #backUpShard} made. */
    public void restoreShard(int shardId) throws IOException {
        copyReplicas("backup-" + shardId, "data/shard-" + shardId);
    }

    private void copyReplicas(String sourceName, String targetName) throws IOException {
        for (int nodeId = 0; nodeId < file.nodes().size(); nodeId++) {
            Path nodePath = getNodeDirectory(nodeId).path();
            Path target = nodePath.resolve(targetName);
            if (Files.exists(target)) {
                deleteRecursively(target);
            }
            Files.copy(nodePath.resolve(sourceName), target);
            try (DirectoryStream<Path> sourceFiles = Files.newDirectoryStream(nodePath.resolve(sourceName))) {
                for (Path sourceFile : sourceFiles) {
                    Files.copy(sourceFile, target.resolve(sourceFile.getFileName()));
                }
            }
        }
    }

    /** Copies the node's files from the output of a certificate renewal. */
    public void installCertificates(int nodeId, Path renewedDirectory) throws IOException {
        for (String name : List.of("ca.crt", "node.crt", "node.key")) {
            Files.copy(
                    NodeDirectory.locateInCluster(renewedDirectory, nodeId)
                            .path()
                            .resolve(name),
                    getNodeDirectory(nodeId).path().resolve(name),
                    StandardCopyOption.REPLACE_EXISTING);
        }
    }

    public NodeDirectory getNodeDirectory(int nodeId) {
        return NodeDirectory.locateInCluster(directory, nodeId);
    }

    public ClusterStatus waitForStatus(Predicate<ClusterStatus> condition) throws IOException {
        return admin.waitForStatus(status -> !status.shards().isEmpty() && condition.test(status), TIMEOUT);
    }

    public HotshardClient connectClient() {
        return HotshardClient.connect(file, ClientOptions.DEFAULT.withTimeout(TIMEOUT));
    }

    /** Gives each fan DEPOSIT_CENTS, and passes one cent around all of them, which takes loans between the shards. */
    public void fundWallets() {
        try (HotshardClient client = connectClient()) {
            for (long fanId = 0; fanId < FAN_COUNT; fanId++) {
                client.call(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, DEPOSIT_CENTS))
                        .getValue();
            }
            for (long fanId = 0; fanId < FAN_COUNT; fanId++) {
                client.call(Functions.TRANSFER_FUNDS, new TransferFundsRequest(fanId, (fanId + 1) % FAN_COUNT, 1))
                        .getValue();
            }
        }
    }

    public List<Long> readBalances() {
        try (HotshardClient client = connectClient()) {
            return LongStream.range(0, FAN_COUNT)
                    .mapToObj(fanId -> client.call(Functions.GET_WALLET, new WalletRequest(fanId))
                            .getValue()
                            .balanceCents())
                    .toList();
        }
    }

    public static List<Long> getFundedBalances() {
        return LongStream.range(0, FAN_COUNT).mapToObj(_ -> DEPOSIT_CENTS).toList();
    }

    @Override
    public void close() throws IOException {
        for (int nodeId : List.copyOf(servers.keySet())) {
            stopNode(nodeId);
        }
    }
}
