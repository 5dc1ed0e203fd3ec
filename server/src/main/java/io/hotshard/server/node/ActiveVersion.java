package io.hotshard.server.node;

import io.hotshard.protocol.ClusterVersions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster version of a running node. A new version is first stored, then announced on every peer connection, and
 * only then used. So no frame of that version reaches a node that has not stored it. Only the peer loop raises it.
 */
final class ActiveVersion {
    /** Stores a version durably. It blocks the peer loop for one sync of a directory, once in each upgrade. */
    @FunctionalInterface
    interface Store {
        void storeVersion(int version) throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(ActiveVersion.class);

    private final Store store;
    private final Consumer<ClusterVersions> announcer;
    private final Consumer<String> onFatalError;
    private volatile ClusterVersions versions;

    ActiveVersion(int version, Store store, Consumer<ClusterVersions> announcer, Consumer<String> onFatalError) {
        this.versions = ClusterVersions.SUPPORTED.withActive(version);
        this.store = store;
        this.announcer = announcer;
        this.onFatalError = onFatalError;
    }

    /** Any thread. */
    ClusterVersions getVersions() {
        return versions;
    }

    /** Adopts a higher version of an authenticated peer. Returns why the two cannot exchange frames, or null. */
    @Nullable
    String tryAdoptPeerVersion(int peerNodeId, ClusterVersions peer) {
        try {
            raiseVersion("nodeId=" + peerNodeId, peer.active());
        } catch (IncompatibleReleaseException | UncheckedIOException e) {
            return String.valueOf(e.getMessage());
        }
        return versions.isCompatibleWithPeer(peer)
                ? null
                : "nodeId=" + peerNodeId + " supports " + peer.formatRange() + ", but the cluster has version "
                        + versions.active();
    }

    /** Does nothing unless version is higher than the active one. An unsupported version also stops the node. */
    void raiseVersion(String sourceName, int version) {
        if (version <= versions.active() || version < versions.oldest()) {
            return;
        }
        try {
            IncompatibleReleaseException.checkVersion(sourceName, version);
            store.storeVersion(version);
        } catch (IncompatibleReleaseException e) {
            onFatalError.accept(String.valueOf(e.getMessage()));
            throw e;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot store clusterVersion=" + version + ": " + e, e);
        }
        ClusterVersions raised = versions.withActive(version);
        announcer.accept(raised);
        versions = raised;
        LOGGER.info("The cluster version is now {}, as learned from {}", version, sourceName);
    }
}
