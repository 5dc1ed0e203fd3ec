package io.hotshard.server.feed;

import io.hotshard.client.core.UnreadableShard;
import io.hotshard.client.net.Addresses;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.Reachability;
import io.hotshard.server.admin.SharedResult;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether another node can read a shard that this node cannot. It works only on demand. Thread-safe. */
public final class ServingShardMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServingShardMonitor.class);
    private static final long SURVEY_INTERVAL_MS = 3_000;
    private static final int CONNECT_TIMEOUT_MS = 1_000;
    private static final int MAX_PEER_COUNT = 3;

    private final int ownNodeId;
    private final AdminClient admin;
    private final Predicate<NodeSummary> isHostUnreachable;
    private final SharedResult<Predicate<UnreadableShard>> survey;

    /** The peers that could read a shard according to the last survey. The next one asks them again. */
    private final Set<Integer> readerNodeIds = ConcurrentHashMap.newKeySet();

    private volatile Predicate<UnreadableShard> lastResult = _ -> false;
    private int surveyCount;

    public ServingShardMonitor(int ownNodeId, AdminClient admin) {
        this(ownNodeId, admin, ServingShardMonitor::isHostUnreachable);
    }

    ServingShardMonitor(int ownNodeId, AdminClient admin, Predicate<NodeSummary> isHostUnreachable) {
        this.ownNodeId = ownNodeId;
        this.admin = admin;
        this.isHostUnreachable = isHostUnreachable;
        this.survey = new SharedResult<>(() -> lastResult = surveyPeers(), () -> SURVEY_INTERVAL_MS, System::nanoTime);
    }

    /** Returns the result of the last survey, and starts the next one if it is due. Does not block. */
    boolean isServing(UnreadableShard shard) {
        var _ = survey.getResult();
        return lastResult.test(shard);
    }

    /**
     * Unreachable nodes can be stopped or beyond a partition. The end of a stream puts its withheld changes at risk, so those
     * need more evidence of a partition. Calls never overlap.
     */
    Predicate<UnreadableShard> surveyPeers() {
        ClusterStatus status = admin.getClusterStatus();
        Map<Integer, Reachability> reportsByNodeId = new ConcurrentHashMap<>();
        List<NodeSummary> cutNodes =
                status.nodes().stream().filter(node -> !node.reachable()).toList();
        Set<Integer> cutNodeIds = cutNodes.stream().map(NodeSummary::nodeId).collect(Collectors.toSet());
        boolean isHalfCut = 2 * cutNodes.size() == status.nodes().size();
        AtomicBoolean hasAnsweringHost = new AtomicBoolean();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int nodeId : selectPeerNodeIds(status.nodes())) {
                executor.execute(() -> fetchReport(nodeId, reportsByNodeId));
            }
            if (isHalfCut) {
                cutNodes.forEach(node -> executor.execute(() -> {
                    if (!isHostUnreachable.test(node)) {
                        hasAnsweringHost.set(true);
                    }
                }));
            }
        }
        readerNodeIds.clear();
        boolean assumesPartition =
                2 * cutNodes.size() > status.nodes().size() || (isHalfCut && !hasAnsweringHost.get());
        return shard -> findReader(shard, reportsByNodeId)
                || assumesPartition
                || (!shard.hasWithheldChanges() && (isHalfCut || canServeBeyondPartition(shard, status, cutNodeIds)));
    }

    private Set<Integer> selectPeerNodeIds(List<NodeSummary> nodes) {
        List<Integer> peerNodeIds = nodes.stream()
                .filter(node -> node.reachable() && node.nodeId() != ownNodeId)
                .map(NodeSummary::nodeId)
                .toList();
        Set<Integer> selected = new HashSet<>();
        peerNodeIds.stream()
                .filter(readerNodeIds::contains)
                .limit(MAX_PEER_COUNT)
                .forEach(selected::add);
        // Nodes with adjacent IDs often fail together. Successive surveys ask all peers in turn.
        int peerCount = Math.min(peerNodeIds.size(), MAX_PEER_COUNT);
        for (int index = 0; index < peerCount; index++) {
            int peerIndex = surveyCount + index * peerNodeIds.size() / peerCount;
            selected.add(peerNodeIds.get(Math.floorMod(peerIndex, peerNodeIds.size())));
        }
        surveyCount++;
        return selected;
    }

    private void fetchReport(int nodeId, Map<Integer, Reachability> reportsByNodeId) {
        try {
            reportsByNodeId.put(nodeId, admin.fetchReachability(nodeId));
        } catch (IOException e) {
            LOGGER.debug("nodeId={} did not list its serving shards", nodeId, e);
        }
    }

    /** Returns whether a peer can read shard, and records that peer. */
    private boolean findReader(UnreadableShard shard, Map<Integer, Reachability> reportsByNodeId) {
        for (Map.Entry<Integer, Reachability> entry : reportsByNodeId.entrySet()) {
            Reachability report = entry.getValue();
            // This node's directory can be too old to name any replica.
            if (report.servingShardIds().contains(shard.shardId())
                    && (shard.sourceNodeIds().isEmpty()
                            || !Collections.disjoint(report.reachableNodeIds(), shard.sourceNodeIds()))) {
                readerNodeIds.add(entry.getKey());
                return true;
            }
        }
        return false;
    }

    private static boolean canServeBeyondPartition(
            UnreadableShard shard, ClusterStatus status, Set<Integer> cutNodeIds) {
        return !Collections.disjoint(cutNodeIds, shard.sourceNodeIds())
                && status.shards().stream()
                        .anyMatch(summary -> summary.shardId() == shard.shardId()
                                && summary.hasMajority(replica -> cutNodeIds.contains(replica.nodeId())));
    }

    /** The host of a stopped or paused node refuses or accepts a connection. So can a firewall or a proxy, during a partition. */
    private static boolean isHostUnreachable(NodeSummary node) {
        InetSocketAddress address = Addresses.parseAddress(node.address());
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.getHostString(), address.getPort()), CONNECT_TIMEOUT_MS);
            return false;
        } catch (IOException e) {
            return !(e instanceof ConnectException);
        }
    }
}
