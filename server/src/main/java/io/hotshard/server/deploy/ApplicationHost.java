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
import io.hotshard.cluster.controller.DeploymentPolicy;
import io.hotshard.cluster.deployment.ApplicationDescriptor;
import io.hotshard.cluster.deployment.ApplicationHistory;
import io.hotshard.cluster.deployment.Blob;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.DeploymentAgent;
import io.hotshard.cluster.deployment.DeploymentAgent.DurableState;
import io.hotshard.cluster.deployment.DeploymentAgent.State;
import io.hotshard.cluster.deployment.DeploymentHost;
import io.hotshard.cluster.deployment.IncompatibleApplicationException;
import io.hotshard.cluster.deployment.Release;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.FinalizedVersion;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.legacy.LegacyVersion;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.ConfigurationException;
import io.hotshard.server.config.InitialApplication;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.deploy.ReleaseLoader.LoadedRelease;
import io.hotshard.server.http.FrontEndSchemas;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.legacy.DeploymentConverter;
import io.hotshard.server.legacy.LegacyApplicationFiles;
import io.hotshard.server.legacy.LegacyNodeReport;
import io.hotshard.server.legacy.LegacyResultLookup;
import io.hotshard.server.legacy.LegacyVersions;
import io.hotshard.server.node.FatalFailures;
import io.hotshard.server.node.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's {@link DeploymentAgent} with real files, peers and class loaders. Thread-safe. */
public final class ApplicationHost implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationHost.class);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(1);
    private static final long MIN_RETRY_DELAY_MS = 500;
    private static final long MAX_RETRY_DELAY_MS = 4000;
    private static final long MAINTENANCE_INTERVAL_MS = 1000;
    /** Below every shard's version, so that a replica neither leads nor executes. */
    private static final long NO_VERSION = -1;

    private record Running(LoadedApplication application, Catalog engineCatalog, FrontEndSchemas frontEndSchemas) {}

    /** The agent belongs to this thread once the constructor has returned. */
    private final ScheduledExecutorService loader = createExecutor("application-loader");

    private final ScheduledExecutorService maintainer = createExecutor("application-maintainer");
    private final int nodeId;
    private final int initialVersion;
    private final ClusterFile initialCluster;
    private final LoadedApplication configuredApplication;
    private final byte @Nullable [] configuredJar;
    private final Catalog inactiveCatalog;
    private final ApplicationFiles files;
    private final ApplicationPeers peers;
    private final ApplicationStore store;
    private final ReleaseLoader releases;
    private final @Nullable LegacyNodeReport legacyReport;
    private final ShardVersionProbe versionProbe = new ShardVersionProbe(this::forwardCall);
    private final LegacyResultLookup legacyResults = new LegacyResultLookup(this::loadLegacyCatalog, this::forwardCall);
    private final DeploymentAgent agent;

    private volatile @Nullable Node node;
    private volatile @Nullable Supplier<HotshardClient> clientSupplier;
    private volatile Consumer<LoadedApplication> applicationListener = _ -> {};
    private volatile @Nullable Running running;

    // These belong to the maintainer's thread.
    private @Nullable ShardConfirmation shardConfirmation;
    private List<Integer> unconfirmedShardIds = List.of();

    // These belong to the loader's thread.
    private @Nullable ScheduledFuture<?> retry;
    private boolean hasBegunDeploy;
    private String lastFailure = "";
    private long retryDelayMs = MIN_RETRY_DELAY_MS;

    /**
     * Loads the application if the node can know it before it runs. Throws ConfigurationException if the configured
     * application has changed, and is incompatible with the cluster's data.
     */
    public ApplicationHost(
            ApplicationCode configured, Path directory, ClusterFile cluster, NodeConfig config, boolean isFirstStart)
            throws IOException {
        nodeId = config.nodeId();
        initialVersion = Objects.requireNonNullElse(config.cluster().initialVersion(), ClusterVersions.V1);
        initialCluster = cluster;
        ApplicationDescriptor initial = InitialApplication.findDescriptor(config);
        files = ApplicationFiles.openDirectory(directory);
        peers = new ApplicationPeers(cluster, this::listPeers, ApplicationPeers.REQUEST_TIMEOUT);
        store = new ApplicationStore(files, peers);
        ApplicationDescriptor descriptor = configured.describeApplication(store::addConfiguredPart);
        DurableState stored = store.getState();
        legacyReport = initial == null ? readLegacyReport(descriptor) : null;
        if (legacyReport != null && stored.configuredId() == null) {
            stored = new DurableState(
                    stored.deployment(), legacyReport.findConfiguredId(descriptor), stored.activatedHistory());
        }
        if (stored.configuredId() != null && !stored.configuredId().equals(descriptor.id())) {
            configured = configured.enableVersions();
            descriptor = configured.describeApplication(store::addConfiguredPart);
        }
        configuredApplication = configured.application;
        configuredJar = configured.jar;
        inactiveCatalog = new Catalog(
                configuredApplication.application(),
                NO_VERSION,
                configuredApplication.catalog().getMonitor());
        releases = new ReleaseLoader(configured, descriptor, store::readPart);
        agent = new DeploymentAgent(
                new Environment(),
                descriptor,
                initial == null ? null : Deployment.createInitial(initial, store::addConfiguredPart),
                stored,
                isFirstStart);
        readDeploymentOfPeers();
        try {
            agent.runStep();
        } catch (IncompatibleApplicationException | UnsupportedFormatException e) {
            throw new ConfigurationException(String.valueOf(e.getMessage()), e);
        } catch (IOException | RuntimeException e) {
            reportFailure(e);
        }
    }

    /** Returns the application that the shards run, or else the configured one. */
    public LoadedApplication getEngineApplication() {
        Running current = running;
        return current == null ? configuredApplication : current.application();
    }

    /** Until the node has the application, the catalog executes nothing. */
    public Catalog getEngineCatalog() {
        Running current = running;
        return current == null ? inactiveCatalog : current.engineCatalog();
    }

    /** Throws UNAVAILABLE until the node has the application. */
    public FrontEndSchemas getFrontEndSchemas() {
        Running current = running;
        if (current == null) {
            throw new HotshardException(
                    ErrorCode.UNAVAILABLE,
                    Outcome.NOT_APPLIED,
                    "this node has yet to get the application that the directory names");
        }
        return current.frontEndSchemas();
    }

    /** Returns whether this node deploys its configured application, and a shard can still run the replaced one. */
    public boolean isDeployUnconfirmed() {
        return store.isDeployUnconfirmed();
    }

    /** Returns a client of the other nodes, with a timeout that is short enough for a node's start. */
    public ApplicationPeers createStartPeers() {
        return new ApplicationPeers(initialCluster, this::listPeers, START_TIMEOUT);
    }

    public void addRoutes(HttpRouter router) {
        new ApplicationRoutes(files, store, legacyReport).addTo(router);
    }

    /**
     * Applies each new deployment to startedNode, in the background. onFollowed then receives the application that the
     * shards run, whether or not that has changed. clients provides the client through which the node calls the shards.
     */
    public void followDeployments(
            Node startedNode, Supplier<HotshardClient> clients, Consumer<LoadedApplication> onFollowed) {
        clientSupplier = clients;
        applicationListener = onFollowed;
        node = startedNode;
        startedNode.addSettingListener(
                Deployment.SETTING_NAME,
                (setting, onApplied) ->
                        executeOnLoader(() -> runAgent(() -> agent.receiveSetting(setting, onApplied))));
        executeOnLoader(() -> runAgent(() -> {}));
        var _ = maintainer.scheduleWithFixedDelay(
                this::runMaintenance, 0, MAINTENANCE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        loader.shutdownNow();
        maintainer.shutdownNow();
        legacyResults.close();
        loader.close();
        maintainer.close();
    }

    private LegacyNodeReport readLegacyReport(ApplicationDescriptor configured) throws IOException {
        return new LegacyApplicationFiles(files.directory(), files::readDigestedFile, files::findPart)
                .readReport(configured, !files.hasStateFile(), store::addConfiguredPart);
    }

    /** A node that has missed a deploy would otherwise warm up, and offer over HTTP, the replaced version. */
    private void readDeploymentOfPeers() {
        try {
            createStartPeers().fetchDeployments().forEach(agent::receiveDeployment);
        } catch (IOException e) {
            LOGGER.debug("No peer has a copy of the deployment", e);
        }
    }

    @FunctionalInterface
    private interface AgentInput {
        void deliverInput() throws IOException;
    }

    private void runAgent(AgentInput input) {
        if (retry != null) {
            retry.cancel(false);
        }
        try {
            input.deliverInput();
            boolean isComplete = agent.runStep();
            lastFailure = "";
            retryDelayMs = MIN_RETRY_DELAY_MS;
            if (isComplete) {
                return;
            }
        } catch (IncompatibleApplicationException | UnsupportedFormatException e) {
            Objects.requireNonNull(node).getFatalError().complete(String.valueOf(e.getMessage()));
            return;
        } catch (IOException | RuntimeException | Error e) {
            reportFailure(e);
            retryDelayMs = Math.min(retryDelayMs + MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
        }
        if (!loader.isShutdown()) {
            retry = loader.schedule(() -> runAgent(() -> {}), retryDelayMs, TimeUnit.MILLISECONDS);
        }
    }

    private void confirmDeploy() throws IOException {
        Running current = running;
        if (!store.isDeployUnconfirmed() || current == null) {
            return;
        }
        // After a restart, the node can run the replaced version while its own is only staged.
        DurableState stored = store.getState();
        Release staged = Objects.requireNonNull(stored.deployment()).staged();
        long version = staged.applicationId().equals(stored.configuredId())
                ? staged.version()
                : current.engineCatalog().getVersion();
        if (shardConfirmation == null) {
            List<ClusterFile.Node> nodes =
                    PeerNodes.listNodes(Objects.requireNonNull(node).getClusterState());
            shardConfirmation =
                    ShardConfirmation.createForVersion(new AdminClient(initialCluster.withNodes(nodes)), version);
        }
        List<Integer> shardIds = shardConfirmation.fetchUnconfirmedShardIds();
        if (!shardIds.isEmpty() && !shardIds.equals(unconfirmedShardIds)) {
            LOGGER.warn("This node is not ready until shardIds={} have confirmed version={}", shardIds, version);
        }
        unconfirmedShardIds = shardIds;
        if (shardIds.isEmpty()) {
            store.markDeployConfirmed();
        }
    }

    private void runMaintenance() {
        try {
            store.maintainFiles();
            confirmDeploy();
            narrowLegacyVersions();
        } catch (IOException | InterruptedException e) {
            LOGGER.debug("Cannot confirm the deploy or narrow the legacy versions now", e);
        } catch (RuntimeException | Error e) {
            FatalFailures.reportIfOutOfMemory(e);
            LOGGER.warn("Cannot maintain the application's files, and will retry: {}", e.toString());
        }
    }

    /** A restore installs its versions while the shards answer no query, and the compare-and-set protects them. */
    private void narrowLegacyVersions() throws IOException, InterruptedException {
        Environment environment = new Environment();
        Deployment deployment = store.getState().deployment();
        if (deployment == null
                || deployment.getPhase() != Deployment.Phase.RUNNING
                || !environment.isDirectoryVoter()) {
            return;
        }
        List<LegacyVersion> versions = LegacyVersions.readVersions(deployment, store::readPart);
        List<LegacyVersion> narrowed = legacyResults.fetchNarrowedVersions(
                versions,
                deployment.engines().version(),
                Objects.requireNonNull(node).getClusterState().getDirectory());
        if (!narrowed.equals(versions)) {
            environment.submitDeployment(
                    deployment.replaceLegacyVersions(LegacyVersions.writeVersions(narrowed, store::uploadPart)));
        }
    }

    private Catalog loadLegacyCatalog(LegacyVersion version) throws IOException {
        return version.jarPartDigests().isEmpty()
                ? LoadedApplication.loadFile(null).catalog()
                : LoadedApplication.loadJar(new Blob(version.jarPartDigests()).readContent(store::readPart), 0)
                        .catalog();
    }

    private Catalog createCatalog(LoadedRelease loaded) {
        return loaded.application()
                .catalog()
                .withRelease(
                        loaded.release().applicationId(),
                        loaded.history().computeLineage(loaded.release().version()),
                        loaded.history().schemas(),
                        legacyResults);
    }

    private void reportFailure(Throwable failure) {
        FatalFailures.reportIfOutOfMemory(failure);
        if (!failure.toString().equals(lastFailure)) {
            lastFailure = failure.toString();
            LOGGER.warn("Cannot load the cluster's application, and will retry: {}", lastFailure);
        }
    }

    private void executeOnLoader(Runnable task) {
        try {
            loader.execute(task);
        } catch (RejectedExecutionException e) {
            LOGGER.debug("The node is stopping, so it ignores the deployment", e);
        }
    }

    private CompletableFuture<byte[]> forwardCall(EncodedCall call, @Nullable RequestId requestId) {
        Supplier<HotshardClient> clients = clientSupplier;
        return clients != null
                ? clients.get().forwardCall(call, requestId)
                : CompletableFuture.failedFuture(
                        new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "the node is starting"));
    }

    /** The initial nodes can all be gone, so the cluster state replaces them as soon as the node runs. */
    private List<ClusterFile.Node> listPeers() {
        Node current = node;
        return (current == null ? initialCluster.nodes() : PeerNodes.listNodes(current.getClusterState()))
                .stream().filter(peer -> peer.id() != nodeId).toList();
    }

    private static ScheduledExecutorService createExecutor(String threadName) {
        return Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
    }

    /** Before the node has started, no command is submitted, and the node gets its catalog at its start. */
    private final class Environment implements DeploymentHost {
        private @Nullable Deployment loggedDeployment;

        @Override
        public byte[] readPart(String digest) throws IOException {
            return store.readPart(digest);
        }

        @Override
        public void uploadPart(byte[] part) throws IOException {
            if (node != null) {
                store.uploadPart(part);
            }
        }

        @Override
        public ApplicationHistory loadRelease(Release release) throws IOException {
            return releases.loadRelease(release).history();
        }

        @Override
        public void runDeployment(Deployment deployment, Runnable onRunning) throws IOException {
            LoadedRelease engines = releases.loadRelease(deployment.engines());
            LoadedRelease frontEnds = releases.loadRelease(deployment.frontEnds());
            LoadedRelease staged = Objects.requireNonNullElse(releases.findRelease(deployment.staged()), engines);
            legacyResults.updateVersions(LegacyVersions.readVersions(deployment, store::readPart));
            Running next = new Running(
                    engines.application(),
                    createCatalog(engines),
                    new FrontEndSchemas(
                            createCatalog(frontEnds),
                            createCatalog(staged),
                            () -> versionProbe.confirmVersion(
                                    deployment.engines().version())));
            running = next;
            Node current = node;
            if (current != null) {
                current.updateCatalog(next.engineCatalog(), onRunning);
            }
            if (loggedDeployment == null
                    || !deployment.listReleases().equals(loggedDeployment.listReleases())
                    || deployment.getPhase() != loggedDeployment.getPhase()) {
                LOGGER.info(
                        "Application versions: staged={} engines={} frontEnds={}",
                        deployment.staged().version(),
                        deployment.engines().version(),
                        deployment.frontEnds().version());
            }
            loggedDeployment = deployment;
            applicationListener.accept(next.application());
        }

        @Override
        public @Nullable String findConfiguredJarProblem() throws IOException {
            try {
                if (configuredJar != null) {
                    LoadedApplication.checkLibraries(configuredJar);
                }
                return null;
            } catch (ConfigurationException e) {
                return e.getMessage();
            }
        }

        @Override
        public @Nullable Blob retainReplacedJar(Deployment current, Release next) throws IOException {
            return LegacyVersions.retainReplacedJar(current, next, this::readPart, this::uploadPart);
        }

        @Override
        public void reportOutdatedApplication() {
            Objects.requireNonNull(node).updateCatalog(inactiveCatalog, () -> {});
        }

        @Override
        public void storeState(DurableState state) {
            hasBegunDeploy |= agent.getState() == State.PROPOSING || agent.getState() == State.AWAITING_DEPLOY;
            if (requiresConfirmation(state)) {
                store.markDeployUnconfirmed();
            }
            store.storeState(state);
            releases.unloadOtherReleases(Objects.requireNonNull(state.deployment()));
        }

        /** Returns whether next is the first state with a configured application that this node deploys, or that has replaced its jar. */
        private boolean requiresConfirmation(DurableState next) {
            String previousId = store.getState().configuredId();
            if (agent.getState() == State.PROPOSING || Objects.equals(previousId, next.configuredId())) {
                return false;
            }
            String stagedId = Objects.requireNonNull(next.deployment()).staged().applicationId();
            return hasBegunDeploy
                    || (previousId != null && configuredJar != null && stagedId.equals(next.configuredId()));
        }

        @Override
        public boolean isVersion3Active() {
            Node current = node;
            return initialVersion >= ClusterVersions.V3
                    || (current != null
                            && FinalizedVersion.readVersion(current.getClusterState()) >= ClusterVersions.V3);
        }

        @Override
        public boolean isDirectoryVoter() {
            Node current = node;
            return current != null
                    && current.getClusterState()
                            .getShard(DirectoryShard.SHARD_ID)
                            .getDataNodeIds()
                            .contains(nodeId);
        }

        @Override
        public void submitDeployment(Deployment deployment) {
            Node current = node;
            if (current != null) {
                var _ = current.submitCommand(DeploymentPolicy.createCommand(deployment));
            }
        }

        @Override
        public Deployment convertLegacySetting() throws IOException, IncompatibleApplicationException {
            Map<Integer, LegacyNodeReport> reportsByNodeId = new TreeMap<>(peers.fetchLegacyReports());
            reportsByNodeId.put(nodeId, Objects.requireNonNull(legacyReport));
            return new DeploymentConverter(store::readPart, store::uploadPart)
                    .convertSetting(Objects.requireNonNull(node).getClusterState(), reportsByNodeId);
        }
    }
}
