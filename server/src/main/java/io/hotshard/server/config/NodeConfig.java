package io.hotshard.server.config;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.ChangeRetention;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.protocol.NodeIdentity;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of node.json. Relative paths start at the directory of that file.
 *
 * @param applicationJar null for the application on the class path
 * @param initialApplication see {@link InitialApplication}
 * @param listenHost the interface to bind; null for loopback if the node's host is loopback, else for all interfaces
 * @param settings values by {@link Setting} key
 * @param address null for an initial node, whose address is in cluster.nodes
 */
public record NodeConfig(
        int version,
        int nodeId,
        String dataDirectory,
        @Nullable String applicationJar,
        @Nullable String initialApplication,
        @Nullable String listenHost,
        Map<String, Long> settings,
        Credentials credentials,
        ClusterConfig cluster,
        @Nullable NodeAddress address) {
    public static final int VERSION = 1;

    public NodeConfig {
        if (version != VERSION) {
            throw new ConfigurationException(
                    "version=" + version + " is not the supported version=" + VERSION + "; run a matching release");
        }
        if (dataDirectory == null || credentials == null || cluster == null) {
            throw new ConfigurationException("dataDirectory, credentials and cluster are required; restore them");
        }
        if (dataDirectory.isEmpty() || !dataDirectory.equals(dataDirectory.strip())) {
            throw new ConfigurationException("dataDirectory='" + dataDirectory
                    + "' is empty or has surrounding spaces; give the directory's exact path");
        }
        if (nodeId < 0 || (nodeId >= cluster.nodes().size()) != (address != null)) {
            throw new ConfigurationException("nodeId=" + nodeId + " must be an index of cluster.nodes, from 0 to "
                    + (cluster.nodes().size() - 1) + ", or else be higher and have an address");
        }
        String host = listenHost != null
                ? listenHost
                : (address != null ? address : cluster.nodes().get(nodeId)).host();
        if (cluster.transport() == Transport.LOOPBACK && !NodeAddress.isLoopbackHost(host)) {
            throw new ConfigurationException("cluster.transport=LOOPBACK cannot listen on host " + host
                    + "; create the cluster with TLS, or set PLAINTEXT on all nodes if the network is trusted");
        }
        settings = settings == null ? Map.of() : new TreeMap<>(settings);
        Setting.validateSettings(settings);
    }

    public NodeIdentity getIdentity() {
        return new NodeIdentity(cluster.id(), nodeId);
    }

    public NodeAddress getAddress() {
        return address != null ? address : cluster.nodes().get(nodeId);
    }

    /** Returns this configuration for a node that is added to the cluster. */
    public NodeConfig withAddedNode(int newNodeId, NodeAddress newAddress) {
        return new NodeConfig(
                version,
                newNodeId,
                dataDirectory,
                applicationJar,
                initialApplication,
                null,
                settings,
                credentials,
                cluster,
                newAddress);
    }

    /** Returns the cluster file with which this node calls the cluster. It lists this node and the initial nodes. */
    public ClusterFile createClusterFile(@Nullable String caCertificate) {
        String secret = credentials.getNodeSecret();
        ClusterFile initial = new ClusterFile(
                cluster.id(),
                credentials.deriveForwardingToken(secret),
                credentials.derivePeerToken(secret),
                caCertificate,
                cluster.createClusterFile(credentials, caCertificate).nodes());
        return address == null
                ? initial
                : initial.withNode(new ClusterFile.Node(
                        nodeId, address.formatAddress(), address.formatHttpUrl(cluster.usesTls()), null, null));
    }

    public ControlOptions createControlOptions() {
        return new ControlOptions(
                getSetting(Setting.CONTROL_POLL_INTERVAL_MS),
                getSetting(Setting.ARBITER_DELAY_MS),
                getSetting(Setting.REPAIR_DELAY_MS),
                getSetting(Setting.BALANCE_DELAY_MS),
                getSetting(Setting.HOT_CALLS_PER_SECOND),
                getSetting(Setting.ISOLATION_DELAY_MS),
                getSetting(Setting.ROW_MEMORY_BYTES),
                getSetting(Setting.MIN_USABLE_DISK_BYTES));
    }

    /** Returns the host to bind, or null for all interfaces. */
    public @Nullable String findBindHost() {
        String host = getAddress().host();
        return listenHost == null && NodeAddress.isLoopbackHost(host) ? host : listenHost;
    }

    public long getSetting(Setting setting) {
        return setting.getValue(settings);
    }

    public int getIntSetting(Setting setting) {
        return Math.toIntExact(getSetting(setting));
    }

    public NodeConfig withSettings(Map<String, Long> overrides) {
        Map<String, Long> merged = new TreeMap<>(settings);
        merged.putAll(overrides);
        return new NodeConfig(
                version,
                nodeId,
                dataDirectory,
                applicationJar,
                initialApplication,
                listenHost,
                merged,
                credentials,
                cluster,
                address);
    }

    /** Returns the options of each of this node's hostedReplicaCount replicas, which share its row memory equally. */
    public ShardOptions createShardOptions(int hostedReplicaCount) {
        return new ShardOptions(
                cluster.creationTimeMs(),
                getSetting(Setting.RESULT_RETENTION_MS),
                getSetting(Setting.ROW_MEMORY_BYTES) / Math.max(1, hostedReplicaCount),
                getSetting(Setting.RESULT_MEMORY_BYTES),
                getSetting(Setting.MAX_QUEUED_BYTES),
                getSetting(Setting.MIN_USABLE_DISK_BYTES),
                getIntSetting(Setting.LOG_SEGMENT_BYTES),
                getSetting(Setting.MIN_CHECKPOINT_INTERVAL_BYTES),
                getIntSetting(Setting.ELECTION_TIMEOUT_MS),
                (int) getSetting(Setting.BATCH_INTERVAL_US),
                getIntSetting(Setting.HOT_BORROWER_ROWS_PER_SECOND),
                new ChangeRetention(
                        getSetting(Setting.CHANGE_RETENTION_MS),
                        getSetting(Setting.CHANGE_RETENTION_BYTES),
                        getSetting(Setting.MAX_LOG_AGE_MS)));
    }
}
