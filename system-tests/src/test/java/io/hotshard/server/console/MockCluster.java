package io.hotshard.server.console;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.Placement;
import io.hotshard.cluster.ReplicaLayout;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.config.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One HTTP server that answers for any number of nodes. Shard i has replicas on nodes i, i + 1 and i + 2, of which the
 * first leads while it has a majority.
 */
final class MockCluster implements AutoCloseable {
    static final int HOT_SHARD_ID = 2;
    static final int HOT_REJECTIONS_PER_SECOND = 50_000;

    final Set<Integer> unreachableNodeIds = ConcurrentHashMap.newKeySet();
    /** The time since the replicas opened, to which all counters are proportional. */
    final AtomicLong uptimeSeconds = new AtomicLong(100);

    final AtomicLong failingScheduledCallCount = new AtomicLong();
    /** The nodes whose history conflicts with that of node 0. */
    final Set<Integer> conflictingNodeIds = ConcurrentHashMap.newKeySet();

    final Set<Integer> nodeIdsWithoutApplication = ConcurrentHashMap.newKeySet();

    final Set<Integer> nodeIdsWithFullDisk = ConcurrentHashMap.newKeySet();
    final Set<Integer> nodeIdsWithWriteRefusal = ConcurrentHashMap.newKeySet();
    final Set<Integer> nodeIdsWithLateClock = ConcurrentHashMap.newKeySet();
    /** The nodes that answer the surveyor, but no leader. */
    final Set<Integer> cutOffNodeIds = ConcurrentHashMap.newKeySet();

    /** The nodes that have no connection to each other. */
    final Set<Integer> mutuallyDisconnectedNodeIds = ConcurrentHashMap.newKeySet();

    /** Whether the reports lack the field that the release b781a51f does not have. */
    volatile boolean isOlderRelease;

    /** The nodes whose replica of the directory has not caught up. */
    final Set<Integer> laggingDirectoryNodeIds = ConcurrentHashMap.newKeySet();

    /** The term of each node's copy of shard 0's hot partitions. The leaders' term is 1. */
    final Map<Integer, Integer> hotCopyTermsByNodeId = new ConcurrentHashMap<>();

    final Set<Integer> electingShardIds = ConcurrentHashMap.newKeySet();
    final Set<Integer> witnessNodeIds = ConcurrentHashMap.newKeySet();

    volatile boolean hasMeasuredHotPartitions = true;
    volatile int idEpoch;
    volatile long shardRefusalsPerSecond;
    volatile boolean hasDirectoryLeader = true;
    volatile boolean isDirectoryVerified = true;
    volatile int reportedLeaderNodeId = -1;

    private final int nodeCount;
    private final HttpServer server;
    private final ClusterState state;

    MockCluster(int nodeCount) throws IOException {
        this.nodeCount = nodeCount;
        this.state = createState();
        this.server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_024);
        server.createContext("/", this::handleRequest);
        server.start();
    }

    static long getOkRate(int shardId) {
        return 100 + shardId * 37L % 200;
    }

    ClusterFile createClusterFile() {
        String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/";
        List<ClusterFile.Node> nodes = IntStream.range(0, nodeCount)
                .mapToObj(nodeId -> new ClusterFile.Node(nodeId, "node" + nodeId + ":7400", url + nodeId, null, null))
                .toList();
        return new ClusterFile("token", "admin-token", null, nodes);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath();
            int nodeId = Integer.parseInt(path.substring(1, path.indexOf('/', 1)));
            byte[] body = path.endsWith(AdminPaths.CLUSTER_STATE)
                    ? state.createDelta(0).encodeBytes()
                    : formatReport(nodeId).getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(unreachableNodeIds.contains(nodeId) ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private ClusterState createState() {
        List<NodeRecord> nodes = IntStream.range(0, nodeCount)
                .mapToObj(nodeId -> NodeAddress.parseAddress("node" + nodeId).createRecord(nodeId, true, false))
                .toList();
        return Placement.createInitialState(nodes, nodeCount, ReplicaLayout.createConsecutive(nodeCount, 3));
    }

    private List<Integer> getReplicaNodeIds(int shardId) {
        return state.getShard(shardId).getDataNodeIds();
    }

    private String formatReport(int nodeId) {
        String report = formatNode(nodeId);
        return isOlderRelease ? report.replace("\"cpu\"", "\"unknownField\"") : report;
    }

    private String formatNode(int nodeId) {
        String replicas = state.getShardsOnNode(nodeId).stream()
                .map(shard -> formatReplica(shard.shardId(), nodeId))
                .collect(Collectors.joining(","));
        List<Integer> connectedNodeIds = IntStream.range(0, nodeCount)
                .filter(peerId -> peerId != nodeId && !mutuallyDisconnectedNodeIds.containsAll(List.of(nodeId, peerId)))
                .boxed()
                .toList();
        String hotCopy =
                hotCopyTermsByNodeId.containsKey(nodeId) ? """
                {"shardId": 0, "term": %d, "rates": [{"partition": "event:42", "callsPerSecond": 80000}]}""".formatted(hotCopyTermsByNodeId.get(nodeId)) : "";
        return """
                {"nodeId": %d, "applicationVersion": %d, "partitionKinds": [], "closedShards": [], "quarantines": [],
                 "lastHotPartitions": [%s], "httpErrorCounts": {"ERROR_OF_LATER_RELEASE": 0},
                 "fieldOfLaterRelease": 1, "connectedNodeIds": %s,
                 "cpu": {"speed": 3000, "stolenPercent": 0, "contendedPercent": 0},
                 "shards": [%s]}""".formatted(
                nodeId, nodeIdsWithoutApplication.contains(nodeId) ? -1 : 0, hotCopy, connectedNodeIds, replicas);
    }

    private String formatReplica(int shardId, int nodeId) {
        List<Integer> reachableNodeIds = getReplicaNodeIds(shardId).stream()
                .filter(replicaNodeId ->
                        !unreachableNodeIds.contains(replicaNodeId) && !cutOffNodeIds.contains(replicaNodeId))
                .toList();
        boolean leading = reachableNodeIds.size() >= 2
                && reachableNodeIds.getFirst() == nodeId
                && !electingShardIds.contains(shardId)
                && (hasDirectoryLeader || shardId != DirectoryShard.SHARD_ID);
        String followers = reachableNodeIds.stream()
                .filter(followerNodeId -> leading && followerNodeId != nodeId)
                .map(followerNodeId -> "{\"nodeId\": %d, \"reachable\": true, \"verified\": true, \"caughtUp\": %b}"
                        .formatted(
                                followerNodeId,
                                shardId != DirectoryShard.SHARD_ID
                                        || !laggingDirectoryNodeIds.contains(followerNodeId)))
                .collect(Collectors.joining(","));
        return """
                {"shardId": %d, "nodeId": %d, "serving": %b, "writeRefusal": %s, "rowCount": 1000000, "engine": %s,
                 "history": {"conflictingShardIds": [], "uncheckedShardIds": [],
                  "witnesses": {"state": "CHECKED", "awaitedNodeIds": [], "awaitedShardIds": [], "conflictingNodeIds": []}},
                 "witnessNodeIds": %s, "abandonedLogFiles": [],
                 "progress": {"wallTimeMs": %d, "diskFull": %b, "stalledNodeIds": [], "unresponsiveShardIds": []},
                 "replica": {"role": "%s", "leaderNodeId": %d, "term": 1, "verified": %b, "followers": [%s],
                  "outdatedNodeIds": [], "conflictingNodeIds": %s,
                  "membership": {"voterNodeIds": %s, "outgoingVoterNodeIds": [], "dataNodeIds": %<s, "outgoingDataNodeIds": []}}}""".formatted(
                shardId,
                nodeId,
                leading,
                nodeIdsWithWriteRefusal.contains(nodeId) ? "\"out of disk space\"" : "null",
                formatEngine(
                        shardId, shardId == nodeId || shardId == DirectoryShard.SHARD_ID ? uptimeSeconds.get() : 0),
                witnessNodeIds,
                System.currentTimeMillis() - (nodeIdsWithLateClock.contains(nodeId) ? 120_000 : 0),
                nodeIdsWithFullDisk.contains(nodeId),
                leading ? "LEADER" : "FOLLOWER",
                reportedLeaderNodeId,
                isDirectoryVerified || shardId != DirectoryShard.SHARD_ID,
                followers,
                nodeId == 0 ? conflictingNodeIds : Set.of(),
                getReplicaNodeIds(shardId));
    }

    /** Every reply takes from 1,024 to 2,048 microseconds. */
    private String formatEngine(int shardId, long seconds) {
        long okCount = seconds * getOkRate(shardId);
        long rejectionRate = shardId == HOT_SHARD_ID ? HOT_REJECTIONS_PER_SECOND : 0;
        String hotPartition = """
                {"partition": "event:%d", "callsPerSecond": %d, "shardRefusalsPerSecond": %d, "replies":
                 {"okPerSecond": %d, "rejectionsPerSecond": %d, "p50Ms": 1.5, "p99Ms": 2}}""".formatted(
                shardId, getOkRate(shardId) + rejectionRate, shardRefusalsPerSecond, getOkRate(shardId), rejectionRate);
        return """
                {"idEpoch": %d, "failingScheduledCalls": {"callCount": %d, "lastError": "expireHold threw"},
                 "earlyGrants": {"awaitedShardIds": []},
                 "batchCount": %d, "latencies": {"purchaseSeats":
                  {"bucketCounts": [0, 0, 0, 0, %d, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]}},
                 "replyCounts": {"purchaseSeats": {"OK": %d, "SOLD_OUT": %d}}, "refusedCallCount": %d,
                 "hotPartitions": [%s]}""".formatted(
                        idEpoch,
                        failingScheduledCallCount.get(),
                        seconds,
                        okCount,
                        okCount,
                        seconds * rejectionRate,
                        seconds,
                        hasMeasuredHotPartitions ? hotPartition : "");
    }
}
