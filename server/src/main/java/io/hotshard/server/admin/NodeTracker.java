package io.hotshard.server.admin;

import io.hotshard.api.HotshardException;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.NodeSource;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a cluster's nodes in the background. A long-running command creates all its clients from {@link #getClusterFile}. */
public final class NodeTracker implements NodeSource, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeTracker.class);
    private static final long POLL_INTERVAL_MS = 1_000;
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

    private final ClusterFile cluster;
    private final Surveyor surveyor;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("node-tracker").daemon().factory());

    public NodeTracker(ClusterFile cluster) {
        this.cluster = cluster;
        this.surveyor =
                new Surveyor(cluster, new NodeHttpClient(cluster, cluster.getPrivilegedToken(), REQUEST_TIMEOUT));
        StatePoller poller = surveyor.createStatePoller();
        var _ = timer.scheduleWithFixedDelay(() -> pollState(poller), 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Returns a file with the current nodes, whose clients also learn the later ones. */
    public ClusterFile getClusterFile() {
        return cluster.withNodes(listNodes()).withNodeSource(this);
    }

    @Override
    public List<ClusterFile.Node> listNodes() {
        return surveyor.listKnownNodes();
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private static void pollState(StatePoller poller) {
        try {
            poller.pollState();
        } catch (IOException | HotshardException e) {
            // The command reports the failures of its own requests.
            LOGGER.debug("The current nodes are unknown: {}", e.getMessage());
        }
    }
}
