package io.hotshard.server.node;

import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.server.ReleaseName;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares this release with the stored data and with the first peer that answers, before a starting node changes its
 * data directory. If no peer answers, the node starts, and the handshakes of its links make the same comparison.
 */
public final class StartupVersionCheck {
    private static final int MAX_PROBE_COUNT = 5;
    /** Bounds the resolution of host names. Connecting and the handshake have shorter timeouts of their own. */
    private static final long TIMEOUT_MS = 10_000;

    /** How the releases before 0.4.0 refuse a HELLO. */
    private static final String LEGACY_REFUSAL =
            "protocol version=" + Frames.PROTOCOL_VERSION + " is not the supported version=";

    private final NodeConfig config;
    private final int ownVersion;
    private final List<NodeRecord> nodes;
    /** Whether the start would make the directory unusable for a release before 0.4.0 that created the cluster. */
    private final boolean convertsData;

    /** The starting thread evaluates the result, which throws if the node must not start. */
    private final CompletableFuture<BooleanSupplier> outcome = new CompletableFuture<>();

    private int pendingProbeCount;

    private StartupVersionCheck(Path dataPath, NodeConfig config) throws IOException {
        this.config = config;
        this.ownVersion = DataDirectory.readClusterVersion(dataPath, config);
        this.convertsData = config.cluster().initialVersion() == null
                && new VersionMarker(dataPath).findVersion().isEmpty();
        this.nodes = DataDirectory.readCachedState(dataPath, config).getNodes();
    }

    /** Returns whether a peer answered. Throws IncompatibleReleaseException if this release is too old or too new. */
    public static boolean checkRelease(Path dataPath, NodeConfig config, @Nullable NodeTls tls) throws IOException {
        StartupVersionCheck check = new StartupVersionCheck(dataPath, config);
        NodeLoop loop = NodeLoop.startLoop("version-check");
        PeerDialer dialer = new PeerDialer(config, tls, loop, new LocalProcess(config), InetAddress::getAllByName);
        try {
            loop.execute(() -> check.startProbes(dialer));
            return check.outcome
                    .completeOnTimeout(() -> false, TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join()
                    .getAsBoolean();
        } finally {
            CompletableFuture.runAsync(dialer::stopDialing, loop).join();
            loop.stopLoop();
        }
    }

    /** Consecutive IDs are in different zones, so some of these nodes run while one zone is stopped. */
    private void startProbes(PeerDialer dialer) {
        List<NodeRecord> peers = nodes.stream()
                .filter(node -> !node.isRemoved() && node.nodeId() != config.nodeId())
                .sorted(Comparator.comparing(node -> node.nodeId() < config.nodeId()))
                .limit(MAX_PROBE_COUNT)
                .toList();
        pendingProbeCount = peers.size();
        for (NodeRecord peer : peers) {
            String peerName = "nodeId=" + peer.nodeId() + " at " + peer.address();
            dialer.proveSecret(
                    peer.nodeId(),
                    NodeAddress.parseAddress(peer.address()),
                    answer -> handleAnswer(peerName, answer),
                    reason -> handleFailure(peerName, reason));
        }
        completeIfUnanswered();
    }

    private void handleAnswer(String peerName, Hello answer) {
        outcome.complete(() -> {
            IncompatibleReleaseException.checkVersion(
                    peerName, Math.max(ownVersion, answer.versions().active()));
            return true;
        });
    }

    private void handleFailure(String peerName, String reason) {
        if (convertsData && reason.contains(LEGACY_REFUSAL)) {
            outcome.complete(() -> {
                throw new IncompatibleReleaseException(peerName + " runs a release before 0.4.0, from which there is no"
                        + " rolling upgrade to " + ReleaseName.CURRENT
                        + "; stop all nodes first, or start this node with its previous release");
            });
        }
        pendingProbeCount--;
        completeIfUnanswered();
    }

    private void completeIfUnanswered() {
        if (pendingProbeCount == 0) {
            outcome.complete(() -> false);
        }
    }
}
