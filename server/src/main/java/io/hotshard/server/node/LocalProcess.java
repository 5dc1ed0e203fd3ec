package io.hotshard.server.node;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.config.NodeConfig;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * This run of a node. Several processes can have a node's configuration, and only the one that answers at the node's
 * address is the node. See journal/design/connection-identity.md. Thread-safe.
 */
final class LocalProcess {
    private static final SecureRandom RANDOM = new SecureRandom();

    private final NodeConfig config;
    private final long processId = RANDOM.nextLong(Hello.NO_PROCESS + 1, Long.MAX_VALUE);
    private final CompletableFuture<String> fatalError = new CompletableFuture<>();
    private final ActiveVersion activeVersion;

    /** Creates a process that only probes other nodes, and so stores and announces no version. */
    LocalProcess(NodeConfig config) {
        this(config, ClusterVersions.V1, _ -> {}, _ -> {});
    }

    LocalProcess(
            NodeConfig config,
            int clusterVersion,
            ActiveVersion.Store versionStore,
            Consumer<ClusterVersions> announcer) {
        this.config = config;
        this.activeVersion = new ActiveVersion(clusterVersion, versionStore, announcer, fatalError::complete);
    }

    ActiveVersion getActiveVersion() {
        return activeVersion;
    }

    ClusterVersions getVersions() {
        return activeVersion.getVersions();
    }

    long getProcessId() {
        return processId;
    }

    Hello createHello(int targetNodeId, boolean probe) {
        NodeIdentity target = new NodeIdentity(config.cluster().id(), targetNodeId);
        return new Hello(
                target, config.nodeId(), processId, probe, config.credentials().getNodeSecret(), getVersions());
    }

    CompletableFuture<String> getFatalError() {
        return fatalError;
    }

    void failAsDuplicate() {
        fatalError.complete(
                "another process already runs as nodeId=" + config.nodeId()
                        + " and answers at that node's address, so this one stops; run each node directory on its own host only, and use 'hotshard add-node' for a new host");
    }
}
