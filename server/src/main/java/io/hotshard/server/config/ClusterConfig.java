package io.hotshard.server.config;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.Placement;
import io.hotshard.cluster.ReplicaLayout;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.replication.ReplicaOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The initial layout, which is equal on all nodes and never changes. A node's ID is its index in nodes, and the last
 * reservedNodeCount nodes are reserved.
 *
 * @param replicaLayout null in a cluster that the first release created, whose replicas are on consecutive nodes
 * @param initialVersion the cluster version at the creation; null if a release before 0.4.0 created the cluster
 */
public record ClusterConfig(
        UUID id,
        long creationTimeMs,
        int shardCount,
        int replicaCount,
        Transport transport,
        List<NodeAddress> nodes,
        int reservedNodeCount,
        @Nullable ReplicaLayout replicaLayout,
        @Nullable Integer initialVersion) {
    private static final int MAX_SHARD_COUNT = 65_536;
    private static final int DEFAULT_REPLICA_COUNT = 3;

    public ClusterConfig {
        if (id == null
                || transport == null
                || nodes == null
                || nodes.isEmpty()
                || nodes.stream().anyMatch(Objects::isNull)) {
            throw new ConfigurationException("id, transport and a list of at least one node are required");
        }
        if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
            throw new ConfigurationException("shardCount=" + shardCount + " must be from 1 to " + MAX_SHARD_COUNT);
        }
        if (reservedNodeCount < 0 || nodes.size() > NodeRecord.MAX_COUNT) {
            throw new ConfigurationException(
                    "reservedNodeCount=" + reservedNodeCount + " must not be negative, and nodeCount=" + nodes.size()
                            + " must not exceed " + NodeRecord.MAX_COUNT);
        }
        if (replicaCount > ReplicaOptions.MAX_VOTER_COUNT) {
            throw new ConfigurationException(
                    "replicaCount=" + replicaCount + " exceeds the maximum of " + ReplicaOptions.MAX_VOTER_COUNT);
        }
        if (replicaCount < 1 || replicaCount > nodes.size() - reservedNodeCount) {
            throw new ConfigurationException("replicaCount=" + replicaCount + " must be from 1 to the node count, "
                    + (nodes.size() - reservedNodeCount));
        }
        if (replicaLayout != null && !replicaLayout.isValidFor(nodes.size() - reservedNodeCount, replicaCount)) {
            throw new ConfigurationException(replicaLayout + " needs replicaCount=" + replicaCount
                    + " shardOffsets, and distinct offsets from 0 to " + (nodes.size() - reservedNodeCount - 1)
                    + " in each list; restore replicaLayout from another node");
        }
        if (initialVersion != null && initialVersion < ClusterVersions.V1) {
            throw new ConfigurationException(
                    "initialVersion=" + initialVersion + " must be at least " + ClusterVersions.V1);
        }
        requireDistinctPorts(nodes);
        nodes = List.copyOf(nodes);
    }

    /** Describes a new cluster, with a random ID and the current time. */
    public static ClusterConfig createCluster(
            List<NodeAddress> nodes, int shardCount, int replicaCount, Transport transport) {
        return new ClusterConfig(
                        UUID.randomUUID(),
                        System.currentTimeMillis(),
                        shardCount,
                        replicaCount,
                        transport,
                        nodes,
                        0,
                        null,
                        ClusterVersions.SUPPORTED.latest())
                .withScatteredReplicas();
    }

    private ClusterConfig withScatteredReplicas() {
        ReplicaLayout layout = ReplicaLayout.createScattered(createNodeRecords(), replicaCount);
        return new ClusterConfig(
                id,
                creationTimeMs,
                shardCount,
                replicaCount,
                transport,
                nodes,
                reservedNodeCount,
                layout,
                initialVersion);
    }

    public ClusterConfig withReservedNodes(List<NodeAddress> reservedNodes) {
        return new ClusterConfig(
                id,
                creationTimeMs,
                shardCount,
                replicaCount,
                transport,
                Stream.concat(nodes.stream(), reservedNodes.stream()).toList(),
                reservedNodeCount + reservedNodes.size(),
                replicaLayout,
                initialVersion);
    }

    /**
     * Returns requestedCount, or if that is null, 3. A single node, which cannot be mistaken for a replicated cluster,
     * gets 1. Any other cluster that is too small for 3 replicas is refused.
     */
    public static int selectReplicaCount(
            @Nullable Integer requestedCount, int unreservedNodeCount, int reservedNodeCount) {
        if (requestedCount != null) {
            return requestedCount;
        }
        if (unreservedNodeCount + reservedNodeCount == 1) {
            return 1;
        }
        if (unreservedNodeCount < DEFAULT_REPLICA_COUNT) {
            throw new ConfigurationException(
                    "the default of " + DEFAULT_REPLICA_COUNT + " replicas needs as many unreserved nodes, not "
                            + unreservedNodeCount + "; add nodes, or pass --replicas " + unreservedNodeCount
                            + " for a cluster that stops when one node fails");
        }
        return DEFAULT_REPLICA_COUNT;
    }

    public boolean usesTls() {
        return transport == Transport.TLS;
    }

    public ClusterState createInitialState() {
        return Placement.createInitialState(
                createNodeRecords(),
                shardCount,
                Objects.requireNonNullElse(
                        replicaLayout,
                        ReplicaLayout.createConsecutive(nodes.size() - reservedNodeCount, replicaCount)));
    }

    private List<NodeRecord> createNodeRecords() {
        return IntStream.range(0, nodes.size())
                .mapToObj(nodeId ->
                        nodes.get(nodeId).createRecord(nodeId, usesTls(), nodeId >= nodes.size() - reservedNodeCount))
                .toList();
    }

    public ClusterFile createClusterFile(Credentials credentials, @Nullable String caCertificate) {
        List<ClusterFile.Node> fileNodes = IntStream.range(0, nodes.size())
                .mapToObj(nodeId -> new ClusterFile.Node(
                        nodeId,
                        nodes.get(nodeId).formatAddress(),
                        nodes.get(nodeId).formatHttpUrl(usesTls()),
                        null,
                        null))
                .toList();
        return new ClusterFile(id, credentials.applicationToken(), credentials.adminToken(), caCertificate, fileNodes);
    }

    private static void requireDistinctPorts(List<NodeAddress> nodes) {
        Set<String> endpoints = new HashSet<>();
        for (NodeAddress node : nodes) {
            if (!endpoints.add(node.host() + " " + node.port())
                    || !endpoints.add(node.host() + " " + node.httpPort())) {
                throw new ConfigurationException("node " + node.formatAddress() + " with httpPort=" + node.httpPort()
                        + " shares a port with another node; give each node on a host two ports of its own");
            }
        }
    }
}
