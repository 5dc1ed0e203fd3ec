package io.hotshard.server.deploy;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Setting;
import io.hotshard.server.deploy.ApplicationPeers.PeerState;
import io.hotshard.server.deploy.Deployment.Release;
import io.hotshard.server.http.FrontEndCatalogs;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.node.FatalFailures;
import io.hotshard.server.node.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one node on the versions of the application that the cluster's {@link Deployment} names. Thread-safe. */
public final class ApplicationHost implements AutoCloseable {
    static final String SETTING_NAME = "application";

    private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationHost.class);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
    private static final long RETRY_DELAY_MS = 1000;
    private static final long FILE_RETRY_DELAY_MS = 5000;
    private static final long JAR_DELETION_INTERVAL_MS = 60_000;
    private static final int MAX_ATTEMPTS_FOR_ABSENT_NODES = 10;

    @FunctionalInterface
    private interface Task {
        /** Returns false if the task must run again. */
        boolean runAttempt() throws IOException, IncompatibleApplicationException;
    }

    private record State(
            Deployment deployment, Map<Long, LoadedApplication> applicationsByVersion, Catalog engineCatalog) {
        LoadedApplication getApplication(Release release) {
            return Objects.requireNonNull(applicationsByVersion.get(release.version()));
        }
    }

    private final LoadedApplication initialApplication;
    private final Catalog uncheckedCatalog;
    private final ApplicationFiles files;
    private final ApplicationPeers peers;
    private final VersionRegistry versions;
    private final ScheduledExecutorService loader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("application-loader").daemon().factory());
    private final ExecutorService closer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("version-closer").daemon().factory());
    private final int nodeId;
    private final boolean isFirstStart;
    private volatile Supplier<List<ClusterFile.Node>> clusterNodes;
    private volatile LongToIntFunction shardIdFinder = _ -> 0;
    private final LookupLimiter lookups = new LookupLimiter(this::forwardCall, hash -> shardIdFinder.applyAsInt(hash));
    private volatile State state;
    private volatile @Nullable Supplier<HotshardClient> clientSupplier;
    private volatile byte[] latestSetting = {};

    /** False while the node cannot tell whether its application fits the cluster's data. */
    private volatile boolean activated;

    private volatile boolean hasPeerHistory;

    /** The newest deployment that came with a peer's history. The registry keeps that history if the activation fails. */
    private volatile Deployment peerDeployment = Deployment.INITIAL;

    /** The shards' version in the last deployment that this node has tried to load. */
    private volatile long requiredVersion;

    /** The consecutive attempts in which a majority of the nodes had no history. Only the loader uses it. */
    private int majorityAttemptCount;

    /**
     * Loads the newest deployment that this node or its peers know. The directory would tell the node too, but only
     * after it has warmed up and begun to answer HTTP requests. Throws ConfigurationException if the configured
     * application is incompatible with the cluster's data.
     */
    public ApplicationHost(
            ApplicationCode configured, Path directory, ClusterFile cluster, NodeConfig config, boolean hasUnusedMarker)
            throws IOException {
        // The first release left no trace of a used marker.
        this.isFirstStart = (hasUnusedMarker && !Files.exists(directory))
                || new ApplicationFiles(directory).hasUnfinishedFirstStart();
        // Nodes can make their first start at once, and only the application of init is known to be equal on all.
        boolean ownsData = (isFirstStart ? config.isInitialApplication(configured.jar) : Files.exists(directory))
                || cluster.nodes().size() == 1;
        this.initialApplication = configured.application;
        this.files = ApplicationFiles.openDirectory(directory);
        this.nodeId = config.nodeId();
        // These can all be gone. The cluster state replaces them as soon as the node runs.
        this.clusterNodes = cluster::nodes;
        this.peers = new ApplicationPeers(cluster, this::listPeers, PEER_TIMEOUT);
        this.versions = new VersionRegistry(
                configured,
                files,
                peers,
                new ShardVersionProbe(this::forwardCall),
                config.getSetting(Setting.RESULT_RETENTION_MS),
                ownsData,
                isFirstStart);
        this.uncheckedCatalog = new Catalog(
                initialApplication.application(),
                -1,
                initialApplication.catalog().getMonitor());
        this.state = new State(Deployment.INITIAL, Map.of(0L, initialApplication), uncheckedCatalog);
        Deployment deployment = findNewestDeployment();
        try {
            loadDeployment(deployment);
        } catch (IncompatibleApplicationException | UnsupportedFormatException e) {
            throw new ConfigurationException(String.valueOf(e.getMessage()), e);
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Starting without the cluster's application, so this node cannot lead yet: {}", e.toString());
        }
    }

    public LoadedApplication getEngineApplication() {
        State current = state;
        return current.getApplication(current.deployment().engines());
    }

    /**
     * Until the application has been checked, and the running nodes know of a replaced one, the catalog is older than
     * every shard's, so it executes nothing. The same holds while the node fails to load the shards' version.
     */
    public Catalog getEngineCatalog() {
        return versions.isAnnouncementDue() || isOutdated() ? uncheckedCatalog : state.engineCatalog();
    }

    /** Throws UNAVAILABLE until the application has been checked. */
    public FrontEndCatalogs getFrontEndCatalogs() {
        return versions.getCatalogs();
    }

    public void addRoutes(HttpRouter router) {
        // During the first activation, the registry reports its history before state is assigned.
        new ApplicationRoutes(files, () -> activated ? state.deployment() : versions.getDeployment(), versions)
                .addTo(router);
    }

    /**
     * Applies each new deployment to node, in the background. It retries until it succeeds or another arrives.
     * onFollowed then receives the application that the shards run, whether or not that has changed. clients provides
     * the client through which the node looks up results.
     */
    public void followDeployments(Node node, Supplier<HotshardClient> clients, Consumer<LoadedApplication> onFollowed) {
        clusterNodes = () -> PeerNodes.listNodes(node.getClusterState());
        shardIdFinder = hash -> node.getClusterState().getDirectory().findShardId(hash);
        clientSupplier = clients;
        scheduleTask(() -> exchangeHistory(node, onFollowed), 0);
        scheduleTask(this::completeAnnouncement, 0);
        scheduleTask(this::completeFiles, FILE_RETRY_DELAY_MS);
        scheduleTask(this::deleteExpiredJars, 0);
        closer.execute(new VersionCloser(node, this::forwardCall, versions, files, peers)::runAttempts);
        node.addSettingListener(SETTING_NAME, (setting, onApplied) -> {
            byte[] json = setting.value();
            latestSetting = json;
            scheduleTask(
                    () -> {
                        if (json == latestSetting) {
                            followDeployment(Deployment.decodeJson(json), node);
                            node.updateCatalog(getEngineCatalog(), onApplied);
                            onFollowed.accept(getEngineApplication());
                        }
                        return true;
                    },
                    0);
        });
    }

    @Override
    public void close() {
        loader.shutdownNow();
        closer.shutdownNow();
        loader.close();
        closer.close();
        versions.close();
    }

    private void followDeployment(Deployment deployment, Node node)
            throws IOException, IncompatibleApplicationException {
        try {
            loadDeployment(deployment);
        } finally {
            requiredVersion = deployment.engines().version();
            if (isOutdated()) {
                node.updateCatalog(uncheckedCatalog, () -> {});
            }
        }
    }

    private boolean isOutdated() {
        return state.deployment().engines().version() < requiredVersion;
    }

    /** Always runs again, since a node can get its history, and so learn of another jar, at any time. */
    private boolean completeAnnouncement() {
        try {
            // The peers' history can still show the configured application to be incompatible.
            if (hasPeerHistory || listPeers().isEmpty()) {
                versions.completeAnnouncement();
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot announce the configured application to all nodes yet", e);
        }
        return false;
    }

    private boolean completeFiles() {
        versions.completeFiles();
        scheduleTask(this::completeFiles, FILE_RETRY_DELAY_MS);
        return true;
    }

    private boolean deleteExpiredJars() {
        try {
            versions.deleteExpiredJars();
        } catch (IOException e) {
            LOGGER.warn("Cannot delete the jars of expired versions, and will retry: {}", e.toString());
        }
        scheduleTask(this::deleteExpiredJars, JAR_DELETION_INTERVAL_MS);
        return true;
    }

    private CompletableFuture<byte[]> forwardCall(EncodedCall call, @Nullable RequestId requestId) {
        Supplier<HotshardClient> clients = clientSupplier;
        return clients != null
                ? clients.get().forwardCall(call, requestId)
                : CompletableFuture.failedFuture(
                        new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "the node is starting"));
    }

    /** Completes the start of a node that found no peer up, or whose application was replaced. */
    private boolean exchangeHistory(Node node, Consumer<LoadedApplication> onFollowed)
            throws IOException, IncompatibleApplicationException {
        if (activated && listPeers().isEmpty()) {
            return false;
        }
        if (versions.lacksHistory() && isHistoryLost(node.getClusterState())) {
            LOGGER.warn(
                    "No node has the application's version history, so it restarts with the configured application");
            versions.permitHistoryStart();
        }
        if (!activated || !hasPeerHistory) {
            loadDeployment(findNewestDeployment());
            node.updateCatalog(getEngineCatalog(), () -> {});
            onFollowed.accept(getEngineApplication());
        }
        if (versions.isAnnouncementDue()) {
            versions.announceReplacement();
            node.updateCatalog(getEngineCatalog(), () -> {});
        }
        return hasPeerHistory;
    }

    /**
     * Returns whether the last node with a history is gone, and the others agree on the configured application. Until
     * the directory has reached this node, the others can just as well be emptied nodes whose peers are down, except at
     * a first start.
     */
    private boolean isHistoryLost(ClusterState clusterState) throws IOException {
        if (!isFirstStart && clusterState.getVersion() == ClusterState.INITIAL_VERSION) {
            return false;
        }
        int nodeCount = listPeers().size() + 1;
        long agreeingCount = nodeCount == 1 ? 1 : 1 + versions.countEqualPeersWithoutHistory(peers.fetchAllHistories());
        majorityAttemptCount = agreeingCount > nodeCount / 2 ? majorityAttemptCount + 1 : 0;
        return agreeingCount == nodeCount || majorityAttemptCount > MAX_ATTEMPTS_FOR_ABSENT_NODES;
    }

    private List<ClusterFile.Node> listPeers() {
        return clusterNodes.get().stream().filter(node -> node.id() != nodeId).toList();
    }

    private void scheduleTask(Task task, long delayMs) {
        try {
            var _ = loader.schedule(() -> runTask(task), delayMs, TimeUnit.MILLISECONDS);
        } catch (RejectedExecutionException e) {
            LOGGER.debug("The node is stopping, so it ignores the deployment", e);
        }
    }

    private void runTask(Task task) {
        try {
            if (!task.runAttempt()) {
                scheduleTask(task, RETRY_DELAY_MS);
            }
        } catch (IncompatibleApplicationException | UnsupportedFormatException e) {
            // The handler stops the node. The executor would only store the exception in a future.
            FatalFailures.reportFailure(e);
        } catch (IOException | RuntimeException | Error e) {
            FatalFailures.reportIfOutOfMemory(e);
            LOGGER.warn("Cannot load the cluster's application, and will retry: {}", e.toString());
            scheduleTask(task, RETRY_DELAY_MS);
        }
    }

    private PeerState fetchPeerState() {
        try {
            return peers.fetchPeerState();
        } catch (IOException e) {
            LOGGER.debug("No peer is up to report the application's versions", e);
            return PeerState.EMPTY;
        }
    }

    private Deployment findNewestDeployment() throws IOException {
        Deployment stored = files.readDeployment();
        try {
            return Deployment.selectNewest(List.of(stored, peers.fetchDeployment()));
        } catch (IOException e) {
            LOGGER.debug("No peer is up to confirm the deployment", e);
            return stored;
        }
    }

    /**
     * Loads requested, or a newer deployment of the peers that report the history. By an older one, the configured
     * application could appear to run, and be checked against the versions that have replaced it.
     */
    private void loadDeployment(Deployment requested) throws IOException, IncompatibleApplicationException {
        long revisionGap = requested.revision() - state.deployment().revision();
        boolean isStarting = !activated || !hasPeerHistory;
        if (revisionGap < 0) {
            return;
        }
        // A node that has skipped revisions may have skipped a whole version.
        PeerState peerState = isStarting || revisionGap > 1 ? fetchPeerState() : PeerState.EMPTY;
        VersionHistory peerHistory = peerState.history();
        peerDeployment = Deployment.selectNewest(List.of(peerState.deployment(), peerDeployment));
        Deployment deployment = Deployment.selectNewest(List.of(requested, peerDeployment));
        if (!activated || !peerHistory.entries().isEmpty()) {
            versions.admitConfiguredApplication(deployment, peerHistory);
        } else if (revisionGap == 0) {
            return;
        }
        activateDeployment(deployment);
        if (!peerHistory.entries().isEmpty()) {
            hasPeerHistory = true;
        }
    }

    private void activateDeployment(Deployment deployment) throws IOException {
        Map<Long, LoadedApplication> applicationsByVersion = new HashMap<>();
        for (Release release : deployment.listReleases()) {
            if (!applicationsByVersion.containsKey(release.version())) {
                applicationsByVersion.put(release.version(), loadRelease(release));
            }
        }
        Function<Release, LoadedApplication> getApplication =
                release -> Objects.requireNonNull(applicationsByVersion.get(release.version()));
        versions.activateDeployment(deployment, getApplication);
        Release engines = deployment.engines();
        Catalog engineCatalog = versions.createEngineCatalog(engines, getApplication.apply(engines), lookups);
        state = new State(deployment, applicationsByVersion, engineCatalog);
        activated = true;
        LOGGER.info(
                "Application versions: staged={} engines={} frontEnds={}",
                deployment.staged().version(),
                deployment.engines().version(),
                deployment.frontEnds().version());
    }

    private LoadedApplication loadRelease(Release release) throws IOException {
        if (release.jar() == null) {
            return initialApplication;
        }
        LoadedApplication loaded = state.applicationsByVersion().get(release.version());
        return loaded != null
                ? loaded
                : LoadedApplication.loadJar(release.jar().readContent(versions::readPart), release.version());
    }
}
