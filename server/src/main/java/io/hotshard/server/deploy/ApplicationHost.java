package io.hotshard.server.deploy;

import io.hotshard.api.Catalog;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.deploy.Deployment.Release;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.node.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one node on the versions of the application that the cluster's {@link Deployment} names. Thread-safe. */
public final class ApplicationHost implements AutoCloseable {
    static final String SETTING_NAME = "application";

    private static final Logger LOGGER = LoggerFactory.getLogger(ApplicationHost.class);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);
    private static final long RETRY_DELAY_MS = 1000;

    private record State(Deployment deployment, Map<Long, LoadedApplication> applicationsByVersion) {
        LoadedApplication getApplication(Release release) {
            return Objects.requireNonNull(applicationsByVersion.get(release.version()));
        }
    }

    private final LoadedApplication foundingApplication;
    private final ApplicationFiles files;
    private final ApplicationPeers peers;
    private final ScheduledExecutorService loader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("application-loader").daemon().factory());
    private volatile List<ClusterFile.Node> peerNodes;
    private volatile State state;
    private volatile byte[] latestSetting = {};

    /**
     * Loads the newest deployment that this node or its peers know. The directory would tell the node too, but only
     * after it has warmed up and begun to answer HTTP requests.
     */
    public ApplicationHost(LoadedApplication foundingApplication, Path directory, ClusterFile cluster, int nodeId)
            throws IOException {
        this.foundingApplication = foundingApplication;
        this.files = ApplicationFiles.openDirectory(directory);
        this.peerNodes = cluster.nodes();
        this.peers = new ApplicationPeers(
                cluster,
                () -> peerNodes.stream().filter(node -> node.id() != nodeId).toList(),
                PEER_TIMEOUT);
        this.state = new State(Deployment.INITIAL, Map.of(0L, foundingApplication));
        Deployment deployment = findNewestDeployment();
        try {
            loadDeployment(deployment);
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Starting without the deployed application, so this node cannot lead yet: {}", e.toString());
        }
    }

    public LoadedApplication getEngineApplication() {
        State current = state;
        return current.getApplication(current.deployment().engines());
    }

    public Catalog getFrontEndCatalog() {
        State current = state;
        return current.getApplication(current.deployment().frontEnds()).catalog();
    }

    public void addRoutes(HttpRouter router) {
        new ApplicationRoutes(
                        files, () -> state.deployment(), () -> Schema.describeCatalog(foundingApplication.catalog()))
                .addTo(router);
    }

    /**
     * Applies each new deployment to node, in the background. It retries until it succeeds or another arrives.
     * onFollowed then receives the application that the shards run, whether or not that has changed.
     */
    public void followDeployments(Node node, Consumer<LoadedApplication> onFollowed) {
        node.addSettingListener(SETTING_NAME, (setting, onApplied) -> {
            latestSetting = setting.value();
            peerNodes = node.getClusterState().getNodes().stream()
                    .filter(peer -> !peer.isRemoved())
                    .map(peer -> new ClusterFile.Node(peer.nodeId(), peer.address(), peer.httpUrl(), null, null))
                    .toList();
            scheduleAttempt(
                    setting.value(),
                    application -> {
                        node.updateCatalog(application.catalog(), onApplied);
                        onFollowed.accept(application);
                    },
                    0);
        });
    }

    @Override
    public void close() {
        loader.shutdownNow();
        loader.close();
    }

    private void scheduleAttempt(byte[] setting, Consumer<LoadedApplication> onLoaded, long delayMs) {
        try {
            var _ = loader.schedule(() -> runAttempt(setting, onLoaded), delayMs, TimeUnit.MILLISECONDS);
        } catch (RejectedExecutionException e) {
            LOGGER.debug("The node is stopping, so it ignores the deployment", e);
        }
    }

    private void runAttempt(byte[] setting, Consumer<LoadedApplication> onLoaded) {
        try {
            if (setting == latestSetting) {
                loadDeployment(Deployment.decodeJson(setting));
                onLoaded.accept(getEngineApplication());
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("Cannot load the deployed application, and will retry: {}", e.toString());
            scheduleAttempt(setting, onLoaded, RETRY_DELAY_MS);
        }
    }

    private Deployment findNewestDeployment() throws IOException {
        Deployment stored = files.readDeployment();
        try {
            Deployment fetched = peers.fetchDeployment();
            return fetched.revision() > stored.revision() ? fetched : stored;
        } catch (IOException e) {
            LOGGER.debug("No peer is up to confirm the deployment", e);
            return stored;
        }
    }

    private void loadDeployment(Deployment deployment) throws IOException {
        if (deployment.revision() <= state.deployment().revision()) {
            return;
        }
        if (deployment.schemaHistory() != null) {
            // The node keeps a copy for the next deploy.
            deployment.schemaHistory().readContent(this::readPart);
        }
        Map<Long, LoadedApplication> applicationsByVersion = new HashMap<>();
        for (Release release : List.of(deployment.engines(), deployment.frontEnds(), deployment.staged())) {
            if (!applicationsByVersion.containsKey(release.version())) {
                applicationsByVersion.put(release.version(), loadRelease(release));
            }
        }
        files.writeDeployment(deployment);
        state = new State(deployment, applicationsByVersion);
        LOGGER.info(
                "Application versions: staged={} engines={} frontEnds={}",
                deployment.staged().version(),
                deployment.engines().version(),
                deployment.frontEnds().version());
    }

    private LoadedApplication loadRelease(Release release) throws IOException {
        if (release.jar() == null) {
            return foundingApplication;
        }
        LoadedApplication loaded = state.applicationsByVersion().get(release.version());
        return loaded != null
                ? loaded
                : LoadedApplication.loadJar(release.jar().readContent(this::readPart), release.version());
    }

    private byte[] readPart(String digest) throws IOException {
        byte[] part = files.findPart(digest);
        if (part == null) {
            part = peers.fetchPart(digest);
            files.writePart(part);
        }
        return part;
    }
}
