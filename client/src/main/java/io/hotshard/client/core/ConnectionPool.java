package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.protocol.NodeZones;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The connections to nodes, which are opened on demand, and the newest directory that any of them has sent. */
final class ConnectionPool {
    private static final Backoff RECONNECT_BACKOFF = new Backoff(MILLISECONDS.toNanos(4), MILLISECONDS.toNanos(250));
    /** The time between connections to further seed nodes while there is no directory. */
    private static final long SEED_INTERVAL_NS = MILLISECONDS.toNanos(50);

    /** A thousand TLS handshakes at once would all run into the response timeout. */
    private static final int MAX_FIRST_CONNECTIONS = 32;

    private static final long FIRST_CONNECTION_CHECK_NS = MILLISECONDS.toNanos(10);
    private static final int MAX_DESCRIBED_FAILURES = 3;
    /** A client with a wrong token need not ask all nodes of a large cluster. */
    private static final int MAX_REFUSAL_COUNT = 8;

    /** The events that concern calls. */
    interface Handler {
        void handleDirectory(Directory directory);

        void handleReplies(NodeConnection node, byte[] frame);

        void handleRelayNotice(NodeConnection node, RelayFrame notice);

        void handleDisconnect(NodeConnection node, List<PendingCall<?>> unansweredCalls);

        /** The cluster refuses this client for a reason that a retry cannot fix. */
        void handleRefusal(CallError error);
    }

    private final Map<Integer, String> seedAddresses;
    private final @Nullable UUID clusterId;
    private final String token;
    private final Connector connector;
    private final Clock clock;
    private final RandomGenerator random;
    private final Handler handler;
    private final DirectoryRefresher refresher;
    private final Map<Integer, NodeConnection> nodesById = new LinkedHashMap<>();
    private final Set<Long> connectedPartitionHashes = new LinkedHashSet<>();
    private final RelayRanking relayRanking;
    /** The nodes of an earlier directory that a cluster restored from copies does not have. */
    private final Map<Integer, String> formerAddressesByNodeId = new HashMap<>();

    private final Set<Integer> failedSeedNodeIds = new HashSet<>();
    /** The nodes whose last connection ended with a refusal that a retry cannot fix, since any node was last ready. */
    private final Map<NodeConnection, CallError> refusalsByNode = new LinkedHashMap<>();

    // The nodes whose first connections may still be in progress, and those that wait for one of these to end.
    private final List<NodeConnection> connectingNodes = new ArrayList<>();
    private final Queue<NodeConnection> queuedNodes = new ArrayDeque<>();

    private @Nullable Directory directory;
    /** The ranges of directory before any redirect. */
    private RangeMap publishedRanges = RangeMap.UNASSIGNED;
    /** The redirects that {@link #discardRedirects} has removed from directory. */
    private RangeMap discardedRedirects = RangeMap.UNASSIGNED;

    private List<Integer> seedNodeIds;
    private List<Integer> contactNodeIds;
    private int localNodeId = Frames.NO_NODE;
    private @Nullable String zone;
    private boolean keepAllOpen;
    private int seedIndex;
    private long nextSeedTimeNs;
    /** No timer of the pool or its nodes is earlier. */
    private long nextCheckTimeNs;

    ConnectionPool(
            Map<Integer, String> seedAddresses,
            @Nullable UUID clusterId,
            String token,
            Connector connector,
            Clock clock,
            RandomGenerator random,
            Handler handler) {
        this.seedAddresses = new HashMap<>(seedAddresses);
        this.seedNodeIds = seedAddresses.keySet().stream().sorted().toList();
        this.clusterId = clusterId;
        this.token = token;
        this.connector = connector;
        this.clock = clock;
        this.random = random;
        this.handler = handler;
        this.relayRanking = new RelayRanking(random);
        this.seedIndex = random.nextInt(seedNodeIds.size());
        this.contactNodeIds = seedNodeIds;
        this.refresher = new DirectoryRefresher(this, seedIndex);
    }

    @Nullable
    Directory getDirectory() {
        return directory;
    }

    NodeConnection getNode(int nodeId) {
        return nodesById.computeIfAbsent(nodeId, id -> new NodeConnection(this, id));
    }

    /**
     * Connects to the usable relay of shardId that this client prefers, and returns it, or null if there is none. Unless
     * the relay is in the client's zone, this also connects to a standby in another zone.
     */
    @Nullable
    NodeConnection openRelay(int shardId, @Nullable NodeConnection leader, int leaderLoad, long nowNs) {
        if (shardId >= Objects.requireNonNull(directory).getShardCount()) {
            return null;
        }
        List<Integer> relayNodeIds = directory.getRelayNodeIds(shardId);
        if (relayNodeIds.contains(localNodeId)
                || directory.getReplicaNodeIds(shardId).contains(localNodeId)) {
            return null;
        }
        NodeZones zones = directory.getZones();
        List<Integer> localNodeIds =
                zones.selectLocalRelays(zone != null ? zone : zones.getZone(localNodeId), relayNodeIds);
        List<NodeConnection> relays = relayNodeIds.stream()
                .map(this::getNode)
                .filter(node -> node != leader && node.canRelay(leaderLoad, nowNs))
                .toList();
        NodeConnection relay = relayRanking.selectRelay(relays, localNodeIds, zones);
        if (relay != null) {
            relay.ensureOpen(nowNs);
            NodeConnection standby = relayRanking.selectStandby(relays, relay, zones);
            if (standby != null && !localNodeIds.contains(relay.getNodeId())) {
                standby.ensureOpen(nowNs);
            }
        }
        return relay;
    }

    boolean canRelay(int shardId, NodeConnection node) {
        Directory current = Objects.requireNonNull(directory);
        return current.canRelay(node.getNodeId())
                || current.getRelayNodeIds(shardId).contains(node.getNodeId());
    }

    void recordRelayFailure(NodeConnection relay) {
        relayRanking.recordFailure(Objects.requireNonNull(directory).getZones().getZone(relay.getNodeId()));
    }

    /** Returns whether both the application and the cluster have prepared for high fan-in at shardId. */
    boolean expectsHighFanIn(int shardId) {
        if (directory == null || !directory.hasReservedRelays(shardId)) {
            return false;
        }
        for (long hash : connectedPartitionHashes) {
            if (directory.findShardId(hash) == shardId) {
                return true;
            }
        }
        return false;
    }

    Collection<NodeConnection> getNodes() {
        return nodesById.values();
    }

    boolean isConnecting() {
        return getNodes().stream().anyMatch(NodeConnection::isConnecting);
    }

    void setLocalNodeId(int nodeId) {
        localNodeId = nodeId;
    }

    void setZone(@Nullable String value) {
        zone = value;
    }

    void keepAllNodesOpen() {
        keepAllOpen = true;
        scheduleCheck(0);
    }

    void keepReplicasOpen(long partitionHash) {
        connectedPartitionHashes.add(partitionHash);
        scheduleCheck(0);
    }

    /** Opens and times out connections. Returns when to call it again. */
    long poll(long nowNs) {
        if (nowNs >= nextCheckTimeNs) {
            nextCheckTimeNs = Long.MAX_VALUE;
            for (NodeConnection node : List.copyOf(nodesById.values())) {
                scheduleCheck(node.checkResponseDeadline(nowNs));
            }
            if (directory == null) {
                openNextSeed(nowNs);
            } else {
                openPermanentConnections(directory, nowNs);
                scheduleCheck(refresher.poll(nowNs));
            }
            openQueuedNodes(nowNs);
        }
        return nextCheckTimeNs;
    }

    long getNextCheckTimeNs() {
        return nextCheckTimeNs;
    }

    /** Returns the latest connection failures among nodes as a suffix for an error message. */
    String describeFailures(Collection<NodeConnection> nodes) {
        return nodes.stream()
                .filter(node -> node.getLastFailure() != null && contactNodeIds.contains(node.getNodeId()))
                .limit(MAX_DESCRIBED_FAILURES)
                .map(node -> "; node " + node.getNodeId() + " at " + getAddress(node.getNodeId()) + ": "
                        + node.getLastFailure())
                .collect(Collectors.joining());
    }

    /** Asks for the directory, since all known replicas of a shard may have been replaced. */
    void refreshDirectory(long nowNs) {
        if (directory != null) {
            refresher.refreshDirectory(nowNs);
        }
    }

    /** Returns the directory's serving nodes, and the seed nodes that are newer than the directory. */
    List<Integer> getContactNodeIds() {
        return contactNodeIds;
    }

    Map<Integer, String> getContactAddresses() {
        return contactNodeIds.stream().collect(Collectors.toMap(nodeId -> nodeId, this::getAddress));
    }

    void scheduleCheck(long timeNs) {
        nextCheckTimeNs = Math.min(nextCheckTimeNs, timeNs);
    }

    /** Opens node's connection as soon as fewer than MAX_FIRST_CONNECTIONS are in progress. */
    void queueFirstConnection(NodeConnection node, long nowNs) {
        queuedNodes.add(node);
        openQueuedNodes(nowNs);
    }

    Connector.Connection openConnection(int nodeId, Connector.Listener listener) {
        if (getNode(nodeId).hasFailedToConnect() && !failedSeedNodeIds.remove(nodeId)) {
            failedSeedNodeIds.add(nodeId);
        }
        Connector.Connection connection = connector.openConnection(nodeId, getAddress(nodeId), listener);
        connection.sendFrame(Hello.createForClient(new NodeIdentity(clusterId, nodeId), token)
                .withTokenListVersion(connector.getTokenListVersion())
                .encodeFrame());
        return connection;
    }

    long getMonotonicNs() {
        return clock.getMonotonicNs();
    }

    long drawReconnectTimeNs(int failureCount) {
        return clock.getMonotonicNs() + RECONNECT_BACKOFF.drawDelayNs(failureCount, random);
    }

    void handleDirectory(Directory candidate) {
        refusalsByNode.clear();
        if (directory == null || candidate.getVersion() > directory.getVersion()) {
            for (int nodeId = candidate.getNodeCount();
                    directory != null && nodeId < directory.getNodeCount();
                    nodeId++) {
                formerAddressesByNodeId.put(nodeId, getAddress(nodeId));
            }
            directory = candidate;
            publishedRanges = candidate.getRangeMap();
            discardedRedirects = RangeMap.UNASSIGNED;
            updateContactNodes();
            handler.handleDirectory(candidate);
        }
    }

    /** A node that is already a seed keeps its address. */
    void addSeeds(Map<Integer, String> addressesByNodeId) {
        addressesByNodeId.forEach(seedAddresses::putIfAbsent);
        seedNodeIds = seedAddresses.keySet().stream().sorted().toList();
        updateContactNodes();
    }

    private void updateContactNodes() {
        Directory current = directory;
        contactNodeIds = current == null
                ? seedNodeIds
                : Stream.concat(
                                current.getServingNodeIds().stream(),
                                seedNodeIds.stream().filter(nodeId -> nodeId >= current.getNodeCount()))
                        .toList();
        scheduleCheck(0);
    }

    /** Corrects the directory until its next version, so that a move completes while the directory shard is down. */
    void followRedirect(int senderShardId, ShardRange range) {
        Directory current = Objects.requireNonNull(directory);
        if (range.shardId() < current.getShardCount()) {
            setRoutes(current, current.applyRedirect(current.getRangeMap(), senderShardId, range));
        }
    }

    /**
     * Discards the redirects to shardId, which does not answer and so cannot correct an outdated one. It cannot repeat its
     * own either, so those that were discarded earlier apply again.
     */
    void discardRedirects(int shardId) {
        Directory current = Objects.requireNonNull(directory);
        RangeMap routes = current.getRangeMap();
        if (routes.equals(publishedRanges) && discardedRedirects.equals(RangeMap.UNASSIGNED)) {
            return;
        }
        List<ShardRange> redirectedRanges = routes.getRangesOfShard(shardId).stream()
                .filter(range -> !publishedRanges.isAssigned(range))
                .toList();
        for (ShardRange redirect : discardedRedirects.getRanges()) {
            if (redirectedRanges.isEmpty() && redirect.shardId() != Frames.NO_SHARD) {
                routes = routes.withReassignedRange(shardId, redirect);
            }
        }
        redirectedRanges.forEach(range -> discardedRedirects = discardedRedirects.withRange(range));
        for (ShardRange published : publishedRanges.getRanges()) {
            if (published.overlapsAny(redirectedRanges)) {
                routes = routes.withReassignedRange(shardId, published);
            }
        }
        setRoutes(current, routes);
    }

    private void setRoutes(Directory current, RangeMap routes) {
        if (!routes.equals(current.getRangeMap())) {
            directory = current.withRangeMap(routes);
        }
    }

    void handleReplies(NodeConnection node, byte[] frame) {
        refresher.recordReplies();
        handler.handleReplies(node, frame);
    }

    void handleRelayNotice(NodeConnection node, RelayFrame notice) {
        handler.handleRelayNotice(node, notice);
    }

    void handleDisconnect(NodeConnection node, List<PendingCall<?>> unansweredCalls) {
        nextSeedTimeNs = 0;
        scheduleCheck(0);
        handler.handleDisconnect(node, unansweredCalls);
        refusalsByNode.remove(node);
        reportConclusiveRefusal();
    }

    void handleRefusedHello(NodeConnection node, CallError error) {
        if (!error.code().isRetryable()
                && contactNodeIds.contains(node.getNodeId())
                && getNodes().stream().noneMatch(NodeConnection::isReady)) {
            refusalsByNode.put(node, error);
            reportConclusiveRefusal();
        }
    }

    /** One refusal proves nothing, because an outdated address can lead to a node of another cluster. */
    private void reportConclusiveRefusal() {
        if (refusalsByNode.isEmpty()) {
            return;
        }
        boolean isConclusive = directory == null
                ? seedNodeIds.stream().allMatch(nodeId -> getNode(nodeId).getLastFailure() != null)
                : refusalsByNode.size() > contactNodeIds.size() / 2;
        if (isConclusive || refusalsByNode.size() >= MAX_REFUSAL_COUNT) {
            handler.handleRefusal(refusalsByNode.values().iterator().next());
        }
    }

    private void openPermanentConnections(Directory current, long nowNs) {
        if (keepAllOpen) {
            openAllNodes(nowNs);
        } else {
            connectedPartitionHashes.stream().map(current::findShardId).forEach(shardId -> openShard(shardId, nowNs));
        }
    }

    private void openShard(int shardId, long nowNs) {
        for (int nodeId : Objects.requireNonNull(directory).getReplicaNodeIds(shardId)) {
            scheduleCheck(getNode(nodeId).ensureOpen(nowNs));
        }
        openRelay(shardId, null, Integer.MAX_VALUE, nowNs);
    }

    private void openAllNodes(long nowNs) {
        for (int index = 0; index < contactNodeIds.size(); index++) {
            // seedIndex is random, so clients that start together do not all connect to the same nodes first.
            NodeConnection node = getNode(contactNodeIds.get((seedIndex + index) % contactNodeIds.size()));
            scheduleCheck(node.ensureOpen(nowNs));
        }
    }

    private void openQueuedNodes(long nowNs) {
        connectingNodes.removeIf(node -> !node.isConnecting());
        while (!queuedNodes.isEmpty() && connectingNodes.size() < MAX_FIRST_CONNECTIONS) {
            NodeConnection node = queuedNodes.remove();
            connectingNodes.add(node);
            node.openConnection(nowNs);
        }
        if (!queuedNodes.isEmpty()) {
            scheduleCheck(nowNs + FIRST_CONNECTION_CHECK_NS);
        }
    }

    private void openNextSeed(long nowNs) {
        if (nowNs >= nextSeedTimeNs) {
            seedIndex = (seedIndex + 1) % seedNodeIds.size();
            getNode(seedNodeIds.get(seedIndex)).ensureOpen(nowNs);
            nextSeedTimeNs = nowNs + SEED_INTERVAL_NS;
        }
        scheduleCheck(nextSeedTimeNs);
    }

    /**
     * A seed address comes first, because the client may reach the node through address translation. It can also be
     * outdated, so failed attempts alternate between it and the directory's.
     */
    private String getAddress(int nodeId) {
        String seedAddress = seedAddresses.get(nodeId);
        if (directory == null || nodeId >= directory.getNodeCount()) {
            return Objects.requireNonNull(seedAddress != null ? seedAddress : formerAddressesByNodeId.get(nodeId));
        }
        return seedAddress != null && !failedSeedNodeIds.contains(nodeId)
                ? seedAddress
                : directory.getNodeAddress(nodeId);
    }
}
