package io.hotshard.server;

import io.hotshard.client.ClusterFile;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.server.access.PeerTokenFetcher;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.application.QuarantineExchange;
import io.hotshard.server.backup.BackupRoute;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.InitialApplication;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.NodeDirectory;
import io.hotshard.server.config.Setting;
import io.hotshard.server.console.ConsoleRoutes;
import io.hotshard.server.deploy.ApplicationCode;
import io.hotshard.server.deploy.ApplicationHost;
import io.hotshard.server.feed.ChangesRoute;
import io.hotshard.server.feed.ServingShardMonitor;
import io.hotshard.server.http.FunctionRoutes;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.http.WatchRoute;
import io.hotshard.server.net.ConnectionLimit;
import io.hotshard.server.node.DataDirectory;
import io.hotshard.server.node.FirstStartGate;
import io.hotshard.server.node.Node;
import io.hotshard.server.node.NodeTls;
import io.hotshard.server.node.StartupVersionCheck;
import io.hotshard.server.warmup.WarmUps;
import io.hotshard.storage.Prefaulter;
import io.hotshard.storage.results.EncodingBuffers;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node as its configuration directory describes it, with its HTTP API. */
public final class Server implements AutoCloseable {
    static {
        Executor executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("prefaulter").daemon().factory());
        // Started by the first task of a scratch node, the thread would inherit the warm-up's low priority.
        // It needs the normal one, because it holds a kernel lock that a shard thread needs to allocate memory.
        executor.execute(() -> {});
        Prefaulter.startPrefaulting(executor::execute);
        EncodingBuffers.preallocatePool();
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(Server.class);
    /** A replica that has more unapplied entries is replaying its log. */
    private static final long MAX_LIVE_UNAPPLIED_ENTRY_COUNT = 100;

    private final DataDirectory data;
    private final ApplicationHost applications;
    private final QuarantineExchange quarantines;
    private final WarmUps warmUps;
    private final Node node;
    private final ConsoleRoutes console;
    private final HealthRoutes health;
    private final ServingShardMonitor servingShards;
    private final ForwardingClients forwardingClients;
    private final HttpRouter router;
    private final PeerTokenFetcher tokenFetcher;

    private Server(
            NodeConfig config,
            ClusterFile cluster,
            ApplicationHost applications,
            DataDirectory data,
            @Nullable NodeTls tls)
            throws IOException {
        this.data = data;
        this.applications = applications;
        this.quarantines = new QuarantineExchange(data.getPath().resolve("quarantines.json"), cluster, config.nodeId());
        this.warmUps = new WarmUps(
                config, applications.getEngineApplication(), tls, data.getPath().resolve("warm-up"));
        this.node = Node.startNode(
                "node-" + config.nodeId(), config, applications.getEngineCatalog(), data, tls, warmUps::isFirstPending);
        this.console = new ConsoleRoutes(cluster, config.nodeId(), node.getTokens()::applyState);
        this.router = new HttpRouter(config.getIdentity(), node.getTokens());
        this.tokenFetcher = new PeerTokenFetcher(node.getTokens(), applications.createStartPeers());
        AdminClient admin = new AdminClient(cluster);
        this.health = new HealthRoutes(node, admin, console::getVerdict, applications::isDeployUnconfirmed);
        this.servingShards = new ServingShardMonitor(config.nodeId(), admin);
        this.forwardingClients = new ForwardingClients(node, cluster);
    }

    /** Checks the configuration, and returns once the node listens on both ports. It then warms up. */
    public static Server startServer(NodeDirectory directory) throws IOException {
        return startServer(directory, null);
    }

    /** dataOverride replaces the configured data directory. A shared directory's first start blocks; see {@link FirstStartGate}. */
    public static Server startServer(NodeDirectory directory, @Nullable Path dataOverride) throws IOException {
        NodeConfig config = directory.readConfig();
        ApplicationCode initialApplication = loadApplication(directory, config);
        NodeTls tls = config.cluster().usesTls() ? NodeTls.loadCertificates(directory) : null;
        Path dataPath = dataOverride != null
                ? dataOverride.toAbsolutePath()
                : directory.path().resolve(config.dataDirectory());
        boolean hasRunningPeer = StartupVersionCheck.checkRelease(dataPath, config, tls);
        Path marker = directory.sharedNodeId() == null
                ? directory.getFirstStartMarker()
                : new FirstStartGate(dataPath, config, tls)
                        .waitForMarkerRemoval(directory.getFirstStartMarker(), hasRunningPeer);
        boolean isFirstStart = DataDirectory.isFirstStart(marker);
        DataDirectory data = DataDirectory.openDirectory(dataPath, config, marker);
        ClusterFile cluster = config.createClusterFile(tls == null ? null : tls.getCaCertificate());
        Server server = null;
        try {
            ApplicationHost applications = new ApplicationHost(
                    initialApplication, data.getPath().resolve("application"), cluster, config, isFirstStart);
            server = new Server(config, cluster, applications, data, tls);
            server.serveHttp(
                    config.cluster().id(),
                    tls == null ? null : directory.readCertificateExpiry(),
                    config.getIntSetting(Setting.FAULT_INJECTION) == 1);
            server.tokenFetcher.startFetching();
            server.quarantines.startReporting(server.node::getClusterState, applications::getEngineCatalog);
            server.warmUps.startFirst(server::isLoadingReplicas);
            applications.followDeployments(
                    server.node, server.forwardingClients::getCurrentLoopClient, server.warmUps::followApplication);
        } catch (IOException | RuntimeException e) {
            if (server != null) {
                server.close();
            }
            data.close();
            throw e;
        }
        LOGGER.info(
                "nodeId={} listens on {} and {}, with release {}",
                config.nodeId(),
                config.getAddress().formatAddress(),
                config.getAddress().formatHttpUrl(tls != null),
                ReleaseName.CURRENT);
        warnOfLoweredLimit(config.getIntSetting(Setting.MAX_CLIENT_CONNECTIONS));
        return server;
    }

    private static void warnOfLoweredLimit(int configuredLimit) {
        int limit = new ConnectionLimit(configuredLimit).getMaxClientCount();
        if (limit < configuredLimit) {
            LOGGER.warn(
                    "The limit of open files lowers maxClientConnections={} to {}; raise 'ulimit -Hn'",
                    configuredLimit,
                    limit);
        }
    }

    /** See {@link Node#getFatalError}. */
    public CompletableFuture<String> getFatalError() {
        return node.getFatalError();
    }

    /** Hands over the node's leaderships and answers its HTTP requests, so that {@link #close} interrupts neither. */
    public void drainNode() {
        node.drainNode();
    }

    @Override
    public void close() throws IOException {
        tokenFetcher.close();
        applications.close();
        warmUps.cancelAndWait();
        forwardingClients.close();
        node.close();
        quarantines.close();
        data.close();
    }

    HttpRouter getHttpRouter() {
        return router;
    }

    private boolean isLoadingReplicas() {
        NodeStatus status = node.collectMemberStatus().join();
        return !status.closedShards().isEmpty()
                || status.shards().stream().anyMatch(shard -> isCatchingUp(shard.replica()));
    }

    private static boolean isCatchingUp(ReplicaStatus replica) {
        return replica.role() == ReplicaStatus.Role.REJOINING
                || replica.lastIndex() - replica.appliedIndex() > MAX_LIVE_UNAPPLIED_ENTRY_COUNT;
    }

    private void serveHttp(UUID clusterId, @Nullable Instant certificateExpiry, boolean allowsFaultInjection) {
        new FunctionRoutes(
                        clusterId,
                        applications::getFrontEndSchemas,
                        forwardingClients::getCurrentLoopClient,
                        node::getLeaderCallsPerSecond,
                        node.getHttpCallMonitor())
                .addTo(router);
        new WatchRoute(applications::getFrontEndSchemas, forwardingClients::getCurrentLoopClient, node.getHeapBudget())
                .addTo(router);
        new NodeListRoute(node::getClusterState).addTo(router);
        applications.addRoutes(router);
        quarantines.addRoutes(router);
        new BackupRoute(node).addTo(router);
        new ChangesRoute(
                        forwardingClients::getCurrentLoopClient,
                        applications::getFrontEndSchemas,
                        node.getHeapBudget(),
                        servingShards)
                .addTo(router);
        new OperatorRoutes(node, certificateExpiry).addTo(router);
        new FaultRoutes(node, allowsFaultInjection).addTo(router);
        console.addTo(router);
        health.addTo(router);
        tokenFetcher.addTo(router);
        node.bindHttpPort(router);
    }

    private static ApplicationCode loadApplication(NodeDirectory directory, NodeConfig config) throws IOException {
        Path jarFile = config.applicationJar() == null ? null : directory.path().resolve(config.applicationJar());
        try {
            if (jarFile == null || InitialApplication.findDescriptor(config) != null) {
                return ApplicationCode.loadFile(jarFile);
            }
            // An earlier release created the cluster, so ApplicationHost enables versions only if the jar has changed.
            return ApplicationCode.loadUnmarkedFile(jarFile);
        } catch (ConfigurationException | ZipException | EOFException e) {
            String problem = e instanceof IOException ? "the jar is damaged: " + e : String.valueOf(e.getMessage());
            ConfigurationException error = directory.createKeyError("applicationJar", problem);
            // The volume of a missing jar can be mounted later, so only an existing jar is refused permanently.
            throw jarFile != null && Files.isRegularFile(jarFile) ? ApplicationCode.createRefusal(error) : error;
        }
    }
}
