package io.hotshard.server.node;

import io.hotshard.api.HotshardException;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.config.ConfigFiles;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first start of a node with a shared configuration. No node can retire the shared marker, and a forgotten one would
 * turn lost volumes into a new, empty cluster. So each node copies it to its volume, and waits until it is deleted, or
 * until its shards have started without it.
 */
public final class FirstStartGate {
    private static final Logger LOGGER = LoggerFactory.getLogger(FirstStartGate.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A survey asks every node, so the interval between surveys grows with the cluster. */
    private static final Duration SURVEY_INTERVAL_PER_NODE = Duration.ofMillis(200);

    private final Path dataPath;
    private final NodeConfig config;
    private final @Nullable NodeTls tls;
    private final ClusterState initialState;
    private @Nullable AdminClient admin;

    public FirstStartGate(Path dataPath, NodeConfig config, @Nullable NodeTls tls) {
        this.dataPath = dataPath;
        this.config = config;
        this.tls = tls;
        this.initialState = config.cluster().createInitialState();
    }

    /** Returns the path of the node's own marker, which exists only before the first start of a new cluster. */
    public Path waitForMarkerRemoval(Path sharedMarker, boolean hasRunningPeer) throws IOException {
        Path ownMarker = dataPath.resolve(sharedMarker.getFileName());
        boolean hasData = new VersionMarker(dataPath).findVersion().isPresent();
        boolean resumesWait = !hasData && Files.exists(ownMarker);
        if (!resumesWait && !Files.exists(sharedMarker)) {
            return ownMarker;
        }
        if (hasData || (hasRunningPeer && !resumesWait)) {
            warnOfIgnoredMarker(sharedMarker);
        } else if ((hasRunningPeer && haveShardsStarted()) || !waitForFirstStart(sharedMarker, ownMarker)) {
            Files.delete(ownMarker);
            ConfigFiles.syncPath(dataPath);
            warnOfIgnoredMarker(sharedMarker);
        }
        return ownMarker;
    }

    /** Returns false if the node must join as one that has lost its disk. */
    private boolean waitForFirstStart(Path sharedMarker, Path ownMarker) throws IOException {
        if (!Files.exists(sharedMarker) && Files.exists(ownMarker)) {
            return true;
        }
        PrivateFiles.createDirectories(dataPath);
        ConfigFiles.writeText(ownMarker, "");
        LOGGER.info(
                "Ready for the first start: {} is empty. To create a new cluster, delete {} once all nodes have logged this",
                dataPath,
                sharedMarker);
        long surveyIntervalNs =
                SURVEY_INTERVAL_PER_NODE.toNanos() * initialState.getNodes().size();
        long nextSurveyNs = System.nanoTime() + surveyIntervalNs;
        while (Files.exists(sharedMarker)) {
            if (System.nanoTime() >= nextSurveyNs) {
                if (StartupVersionCheck.checkRelease(dataPath, config, tls) && haveShardsStarted()) {
                    return false;
                }
                nextSurveyNs = System.nanoTime() + surveyIntervalNs;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return true;
    }

    /**
     * Returns whether each initial shard of this node has had a leader. A running peer does not prove that: the nodes of a
     * new cluster see the marker's deletion at different times, and a shard needs most of them as initial members.
     */
    private boolean haveShardsStarted() {
        if (admin == null) {
            admin = new AdminClient(config.createClusterFile(tls == null ? null : tls.getCaCertificate()));
        }
        try {
            ClusterState state = admin.getClusterState();
            Collection<NodeStatus> reports =
                    admin.surveyCluster().reportsByNodeId().values();
            return initialState.getShardsOnNode(config.nodeId()).stream()
                    .allMatch(
                            shard -> state.findShard(shard.shardId()) == null || hasEntries(shard.shardId(), reports));
        } catch (IOException | HotshardException e) {
            LOGGER.debug("No peer has reported its shards", e);
            return false;
        }
    }

    private static boolean hasEntries(int shardId, Collection<NodeStatus> reports) {
        return reports.stream()
                .flatMap(report -> report.findShard(shardId).stream())
                .anyMatch(shard -> shard.replica().lastIndex() > 0);
    }

    private static void warnOfIgnoredMarker(Path sharedMarker) {
        LOGGER.warn("Ignoring {}, because the cluster has started before; delete it", sharedMarker);
    }
}
