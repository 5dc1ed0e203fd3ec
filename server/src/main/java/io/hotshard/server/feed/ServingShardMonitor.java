package io.hotshard.server.feed;

import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.SharedResult;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks other nodes whether a shard that this node cannot read serves them. It works only on demand. Thread-safe. */
public final class ServingShardMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServingShardMonitor.class);
    private static final long SURVEY_INTERVAL_MS = 3_000;
    private static final int MAX_PEER_COUNT = 3;

    private final int ownNodeId;
    private final AdminClient admin;
    private final SharedResult<IntPredicate> survey;
    private volatile IntPredicate lastResult = _ -> false;

    public ServingShardMonitor(int ownNodeId, AdminClient admin) {
        this.ownNodeId = ownNodeId;
        this.admin = admin;
        this.survey = new SharedResult<>(() -> lastResult = surveyPeers(), () -> SURVEY_INTERVAL_MS, System::nanoTime);
    }

    /** Returns the result of the last survey, and starts the next one if it is due. Does not block. */
    boolean isServing(int shardId) {
        var _ = survey.getResult();
        return lastResult.test(shardId);
    }

    /** A node that reaches fewer than half of the nodes assumes that it is cut off, and that all shards serve the others. */
    private IntPredicate surveyPeers() {
        List<NodeSummary> nodes = admin.getClusterStatus().nodes();
        List<Integer> peerNodeIds = nodes.stream()
                .filter(node -> node.reachable() && node.nodeId() != ownNodeId)
                .map(NodeSummary::nodeId)
                .toList();
        if (2 * (peerNodeIds.size() + 1) < nodes.size()) {
            return _ -> true;
        }
        // Nodes with adjacent IDs often fail together.
        int peerCount = Math.min(peerNodeIds.size(), MAX_PEER_COUNT);
        Set<Integer> shardIds = ConcurrentHashMap.newKeySet();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < peerCount; index++) {
                int nodeId = peerNodeIds.get(index * peerNodeIds.size() / peerCount);
                executor.execute(() -> shardIds.addAll(fetchShardIds(nodeId)));
            }
        }
        return shardIds::contains;
    }

    private Set<Integer> fetchShardIds(int nodeId) {
        try {
            return admin.fetchServingShardIds(nodeId);
        } catch (IOException e) {
            LOGGER.debug("nodeId={} did not list its serving shards", nodeId, e);
            return Set.of();
        }
    }
}
