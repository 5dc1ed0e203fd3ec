package io.hotshard.server.admin;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.PartitionKind;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.protocol.Directory;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import io.hotshard.server.admin.NodeHttpClient.Response;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Inspects and administers a cluster through its nodes' HTTP ports. Methods block. Thread-safe. */
public final class AdminClient {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    private static final Pattern PARTITION = Pattern.compile("(\\w+):(-?[0-9]{1,19})");
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_CONCURRENT_REQUESTS = 256;

    private final ClusterFile cluster;
    private final NodeHttpClient http;

    public AdminClient(ClusterFile cluster) {
        this(cluster, REQUEST_TIMEOUT);
    }

    public AdminClient(ClusterFile cluster, Duration requestTimeout) {
        this.cluster = cluster;
        String token = Objects.requireNonNullElse(cluster.adminToken(), cluster.token());
        this.http = new NodeHttpClient(cluster, token, requestTimeout);
    }

    /** Asks all nodes at once. A node that gives no report appears as unreachable. */
    public ClusterStatus getClusterStatus() {
        return surveyCluster().status();
    }

    /** Returns {@link #getClusterStatus} with the nodes' own reports. */
    public ClusterSurvey surveyCluster() {
        Map<Integer, String> errors = new ConcurrentHashMap<>();
        Map<Integer, NodeStatus> reports = collectReports(errors);
        return new ClusterSurvey(assessReports(reports, errors), reports);
    }

    private ClusterStatus assessReports(Map<Integer, NodeStatus> reports, Map<Integer, String> errors) {
        try {
            Directory directory = fetchDirectory(reports);
            IntStream.range(0, directory.getNodeCount())
                    .filter(nodeId -> !reports.containsKey(nodeId))
                    .forEach(nodeId -> errors.putIfAbsent(nodeId, "not in the cluster file"));
            return new ClusterAssessment(directory, reports, errors).createStatus();
        } catch (IOException e) {
            List<NodeSummary> nodes = cluster.nodes().stream()
                    .map(node -> new NodeSummary(
                            node.id(),
                            node.address(),
                            false,
                            errors.getOrDefault(node.id(), e.getMessage()),
                            false,
                            List.of()))
                    .toList();
            return new ClusterStatus(false, nodes, List.of(), List.of());
        }
    }

    public NodeStatus getNodeStatus(int nodeId) throws IOException {
        NodeStatus status = MAPPER.readValue(fetchBody(nodeId, AdminPaths.STATUS), NodeStatus.class);
        if (status.nodeId() != nodeId) {
            throw new IOException("nodeId=" + status.nodeId() + " answers at the address of nodeId=" + nodeId);
        }
        return status;
    }

    /** Locates a partition such as event:42. */
    public Location locatePartition(String partition) throws IOException {
        Matcher matcher = PARTITION.matcher(partition);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("partition '" + partition + "' is not KIND:ID, such as event:42");
        }
        Map<Integer, String> errors = new ConcurrentHashMap<>();
        Map<Integer, NodeStatus> reports = collectReports(errors);
        List<String> kinds = reports.values().stream()
                .findAny()
                .orElseThrow(() -> new IOException("no node gave its status: " + errors))
                .partitionKinds();
        if (!kinds.contains(matcher.group(1))) {
            throw new IllegalArgumentException("partition kind '" + matcher.group(1) + "' is not one of " + kinds);
        }
        Directory directory = fetchDirectory(reports);
        int shardId = directory.findShardId(
                PartitionKind.define(matcher.group(1)).hashPartition(Long.parseLong(matcher.group(2))));
        List<Integer> replicaNodeIds = directory.getReplicaNodeIds(shardId);
        Integer leaderNodeId = new ShardAssessment(shardId, replicaNodeIds, reports)
                .findLeader()
                .map(ShardStatus::nodeId)
                .orElse(null);
        return new Location(shardId, leaderNodeId, replicaNodeIds);
    }

    /** Stops the executor of shardId on nodeId for duration, while its replication continues. */
    public void stallExecutor(int nodeId, int shardId, Duration duration) throws IOException {
        postCommand(nodeId, AdminPaths.STALL_EXECUTOR + "?shardId=" + shardId + "&durationMs=" + duration.toMillis());
    }

    /** Returns the number of calls that wait for the executor of shardId on nodeId. */
    public int getQueuedCallCount(int nodeId, int shardId) throws IOException {
        return getNodeStatus(nodeId)
                .findShard(shardId)
                .orElseThrow(() -> new IOException("nodeId=" + nodeId + " has no open replica of shardId=" + shardId))
                .engine()
                .queuedCallCount();
    }

    /** Lets the replica of shardId on nodeId count as verified without proof. Acknowledged transactions can be lost. */
    public void forceVerification(int nodeId, int shardId) throws IOException {
        postCommand(nodeId, AdminPaths.FORCE_VERIFICATION + "?shardId=" + shardId);
    }

    public ClusterStatus waitUntilHealthy(Duration timeout) throws IOException {
        return waitForStatus(ClusterStatus::healthy, timeout);
    }

    /** Returns the first status that meets condition. After timeout, the IOException describes the last status. */
    public ClusterStatus waitForStatus(Predicate<ClusterStatus> condition, Duration timeout) throws IOException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (true) {
            ClusterStatus status = getClusterStatus();
            if (condition.test(status)) {
                return status;
            }
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IOException("the cluster is not in the expected state after " + timeout.toMillis() + " ms\n"
                        + StatusReport.formatStatus(status));
            }
            try {
                Thread.sleep(POLL_INTERVAL);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for the cluster");
            }
        }
    }

    private Map<Integer, NodeStatus> collectReports(Map<Integer, String> errors) {
        Map<Integer, NodeStatus> reports = new ConcurrentHashMap<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(
                MAX_CONCURRENT_REQUESTS, Thread.ofVirtual().factory())) {
            for (ClusterFile.Node node : cluster.nodes()) {
                executor.execute(() -> {
                    try {
                        reports.put(node.id(), getNodeStatus(node.id()));
                    } catch (IOException | IllegalArgumentException e) {
                        errors.put(node.id(), e.getClass().getSimpleName() + ": " + e.getMessage());
                    }
                });
            }
        }
        return reports;
    }

    private Directory fetchDirectory(Map<Integer, NodeStatus> reports) throws IOException {
        IOException lastError = new IOException("no node is reachable");
        for (int nodeId : reports.keySet()) {
            try {
                return Directory.decodeFrame(fetchBody(nodeId, AdminPaths.DIRECTORY));
            } catch (IOException e) {
                lastError = e;
            }
        }
        throw lastError;
    }

    private byte[] fetchBody(int nodeId, String path) throws IOException {
        return requireOk(http.sendGet(cluster.getNode(nodeId), path)).body();
    }

    private void postCommand(int nodeId, String pathAndQuery) throws IOException {
        requireOk(http.sendPost(cluster.getNode(nodeId), pathAndQuery, Map.of(), "{}"));
    }

    private static Response requireOk(Response response) throws IOException {
        if (!response.isOk()) {
            throw new IOException("HTTP " + response.statusCode() + " " + response.getText());
        }
        return response;
    }
}
