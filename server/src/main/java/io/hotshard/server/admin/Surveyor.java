package io.hotshard.server.admin;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.ConnectionFailures;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.protocol.Frames;
import io.hotshard.server.admin.ClusterStatus.NodeSummary;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Discovers the nodes of a cluster and collects their reports. Methods block. Thread-safe. */
final class Surveyor {
    /** The reports of the nodes that answered, and the newest cluster state among them. */
    record Survey(ClusterState state, Map<Integer, NodeStatus> reports) {
        /** Returns the nodes that answered and are not removed, with the directory's leader first. */
        List<Integer> listCommandNodeIds() {
            int leaderNodeId = new ShardAssessment(state.getShard(DirectoryShard.SHARD_ID), reports)
                    .findLeader()
                    .map(ShardStatus::nodeId)
                    .orElse(Frames.NO_NODE);
            return state.getNodes().stream()
                    .filter(node -> !node.isRemoved() && reports.containsKey(node.nodeId()))
                    .map(NodeRecord::nodeId)
                    .sorted(Comparator.comparing(nodeId -> nodeId != leaderNodeId))
                    .toList();
        }
    }

    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private static final int MAX_CONCURRENT_REQUESTS = 256;
    private static final long UNRESPONSIVE_SKIP_NS = TimeUnit.SECONDS.toNanos(30);

    private final ClusterFile cluster;
    private final NodeHttpClient http;
    private final String statusPath;

    /** The nodes of the cluster file, and the other nodes of the cluster states fetched so far. */
    private final Map<Integer, ClusterFile.Node> nodesById = new ConcurrentSkipListMap<>();

    /** Also has the removed nodes, which an older state can still name. */
    private final Map<Integer, ClusterFile.Node> seenNodesById = new ConcurrentHashMap<>();

    /** The nodes that refused the token of their latest request. */
    private final Set<Integer> refusingNodeIds = ConcurrentHashMap.newKeySet();

    /** When each node last left a request unanswered, unless it has answered since. */
    private final Map<Integer, Long> timeoutTimesNsByNodeId = new ConcurrentHashMap<>();

    Surveyor(ClusterFile cluster, NodeHttpClient http) {
        this(cluster, http, AdminPaths.STATUS);
    }

    Surveyor(ClusterFile cluster, NodeHttpClient http, String statusPath) {
        this.statusPath = statusPath;
        this.cluster = cluster;
        this.http = http;
        addUnseenNodes(cluster.nodes());
    }

    /** A node that gives no report appears as unreachable. Throws PERMISSION_DENIED if all that answer refuse the token. */
    ClusterSurvey surveyCluster() {
        Map<Integer, String> errors = new ConcurrentHashMap<>();
        try {
            long wallTimeMs = System.currentTimeMillis();
            Survey survey = surveyNodes(errors);
            List<Integer> removedNodeIds = survey.state().getNodes().stream()
                    .filter(NodeRecord::isRemoved)
                    .map(NodeRecord::nodeId)
                    .toList();
            ClusterStatus status =
                    new ClusterAssessment(survey.state(), survey.reports(), errors).createStatus(wallTimeMs);
            if (collectRemovedVoterReports(status, survey, errors)) {
                status = new ClusterAssessment(survey.state(), survey.reports(), errors).createStatus(wallTimeMs);
            }
            return new ClusterSurvey(status, survey.reports(), removedNodeIds);
        } catch (IOException e) {
            List<NodeSummary> nodes = cluster.nodes().stream()
                    .map(node -> new NodeSummary(
                            node.id(),
                            node.address(),
                            node.httpUrl(),
                            false,
                            false,
                            false,
                            false,
                            null,
                            null,
                            errors.getOrDefault(node.id(), e.getMessage()),
                            false,
                            List.of()))
                    .toList();
            return new ClusterSurvey(
                    new ClusterStatus(
                            Verdict.UNKNOWN,
                            nodes,
                            List.of(),
                            List.of(),
                            null,
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of(),
                            List.of()),
                    Map.of());
        }
    }

    /**
     * A restored directory can have removed a node that has the most recent log of a shard without a leader. Returns whether
     * such a node has added its report. The request has the token, so no node is asked that the shard's record omits.
     */
    private boolean collectRemovedVoterReports(ClusterStatus status, Survey survey, Map<Integer, String> errors) {
        ClusterState state = survey.state();
        Map<Integer, NodeStatus> reports = survey.reports();
        List<Integer> nodeIds = status.shards().stream()
                .filter(shard -> shard.leaderNodeId() == null)
                .flatMap(shard -> state.getShard(shard.shardId()).replicas().getNodeIds().stream())
                .filter(nodeId -> state.getNode(nodeId).isRemoved() && !reports.containsKey(nodeId))
                .distinct()
                .toList();
        collectReports(nodeIds, reports, errors);
        // Another node can have taken over the address.
        reports.entrySet()
                .removeIf(entry ->
                        nodeIds.contains(entry.getKey()) && entry.getValue().nodeId() != entry.getKey());
        return nodeIds.stream().anyMatch(reports::containsKey);
    }

    Survey surveyNodes() throws IOException {
        return surveyNodes(new ConcurrentHashMap<>());
    }

    /** Does not wait again for a node that has just timed out, unless no other node answers. */
    Survey surveyResponsiveNodes() throws IOException {
        Map<Integer, String> errors = collectRecentTimeouts();
        if (errors.isEmpty()) {
            return surveyNodes();
        }
        try {
            return surveyNodes(errors);
        } catch (IOException | HotshardException e) {
            return surveyNodes();
        }
    }

    /** See {@link AdminClient#fetchConfirmedState}. The controller applies each change on its own node first. */
    ClusterState fetchConfirmedState(ClusterState known) throws IOException {
        ShardRecord directory = known.getShard(DirectoryShard.SHARD_ID);
        Map<Integer, NodeStatus> reports = new ConcurrentHashMap<>();
        for (Map<Integer, String> errors : List.of(collectRecentTimeouts(), new ConcurrentHashMap<Integer, String>())) {
            collectReports(directory.replicas().listMemberNodeIds(), reports, errors);
            Optional<ShardStatus> leader = new ShardAssessment(directory, reports).findConfirmedLeader();
            if (leader.isPresent()) {
                ClusterState state = fetchState(leader.get().nodeId());
                // A new leader's controller may not have read the directory yet.
                if (state.getVersion() >= known.getVersion()
                        && reports.values().stream()
                                .allMatch(report -> report.directoryVersion() <= state.getVersion())) {
                    return state;
                }
            }
        }
        throw new IOException("no majority of the directory's members confirms a leader with the newest state");
    }

    private Map<Integer, String> collectRecentTimeouts() {
        Map<Integer, String> errors = new ConcurrentHashMap<>();
        timeoutTimesNsByNodeId.forEach((nodeId, timeNs) -> {
            if (System.nanoTime() - timeNs < UNRESPONSIVE_SKIP_NS) {
                errors.put(nodeId, "timed out recently");
            }
        });
        return errors;
    }

    NodeStatus getNodeStatus(int nodeId) throws IOException {
        NodeStatus status = MAPPER.readValue(fetchBody(nodeId, statusPath), NodeStatus.class);
        // Jackson leaves an absent field null. This is the newest field that the assessment needs.
        if (status.cpu() == null) {
            throw new IOException(
                    "nodeId=" + nodeId + " " + NodeSummary.OLDER_RELEASE + "; use that release's hotshard command");
        }
        return status;
    }

    StatePoller createStatePoller() {
        return new StatePoller(new StatePoller.Source() {
            @Override
            public ClusterState surveyState() throws IOException {
                return surveyResponsiveNodes().state();
            }

            @Override
            public ClusterState fetchState(int nodeId) throws IOException {
                ClusterState state = Surveyor.this.fetchState(nodeId);
                adoptNodes(state);
                return state;
            }
        });
    }

    private ClusterState fetchState(int nodeId) throws IOException {
        return ClusterState.EMPTY.applyDelta(StateDelta.decodeBytes(fetchBody(nodeId, AdminPaths.CLUSTER_STATE)));
    }

    Verdict getVerdict(NodeRecord node) throws IOException {
        return MAPPER.readValue(
                http.sendGet(convertNode(node), AdminPaths.VERDICT).requireOk().body(), Verdict.class);
    }

    Reachability fetchReachability(int nodeId) throws IOException {
        JsonNode snapshot = MAPPER.readTree(fetchBody(nodeId, AdminPaths.CONSOLE_SNAPSHOT));
        Set<Integer> shardIds = new HashSet<>();
        for (JsonNode shard : snapshot.path("shards")) {
            if (shard.hasNonNull("leaderNodeId")
                    && !shard.path("health").asText().equals(Health.UNAVAILABLE.name())) {
                shardIds.add(shard.path("shardId").asInt());
            }
        }
        Set<Integer> nodeIds = new HashSet<>();
        for (JsonNode node : snapshot.path("nodes")) {
            if (!node.path("health").asText().equals(Health.UNAVAILABLE.name())) {
                nodeIds.add(node.path("nodeId").asInt());
            }
        }
        return new Reachability(shardIds, nodeIds);
    }

    ClusterFile.Node getNode(int nodeId) {
        ClusterFile.Node node = seenNodesById.get(nodeId);
        return node != null ? node : cluster.getNode(nodeId);
    }

    /** Returns the nodes that a survey would ask first. */
    List<ClusterFile.Node> listKnownNodes() {
        addUnseenNodes(cluster.nodeSource().listNodes());
        return List.copyOf(nodesById.values());
    }

    private void addUnseenNodes(List<ClusterFile.Node> nodes) {
        for (ClusterFile.Node node : nodes) {
            if (seenNodesById.putIfAbsent(node.id(), node) == null) {
                nodesById.put(node.id(), node);
            }
        }
    }

    private byte[] fetchBody(int nodeId, String path) throws IOException {
        NodeHttpClient.Response response = http.sendGet(getNode(nodeId), path);
        switch (response.statusCode()) {
            case HttpURLConnection.HTTP_UNAUTHORIZED, HttpURLConnection.HTTP_FORBIDDEN -> refusingNodeIds.add(nodeId);
            default -> refusingNodeIds.remove(nodeId);
        }
        return response.requireOk().body();
    }

    private static ClusterFile.Node convertNode(NodeRecord node) {
        return new ClusterFile.Node(node.nodeId(), node.address(), node.httpUrl(), null, null);
    }

    /** Asks the known nodes, and then those that only their newest cluster state lists. Needs no directory leader. */
    private Survey surveyNodes(Map<Integer, String> errors) throws IOException {
        Map<Integer, NodeStatus> reports = new ConcurrentHashMap<>();
        addUnseenNodes(cluster.nodeSource().listNodes());
        collectReports(nodesById.keySet(), reports, errors);
        if (reports.isEmpty() && !refusingNodeIds.isEmpty()) {
            throw new HotshardException(
                    ErrorCode.PERMISSION_DENIED,
                    Outcome.NOT_APPLIED,
                    cluster.adminToken() == null
                            ? "the cluster is running, but this command needs adminToken, or a token of another scope; use cluster.json, not client.json"
                            : "the cluster is running, but refuses the cluster file's adminToken");
        }
        while (true) {
            ClusterState state = fetchNewestState(reports, errors);
            adoptNodes(state);
            int reportCount = reports.size();
            reports.values().removeIf(report -> precedesReplica(report, state));
            collectReports(nodesById.keySet(), reports, errors);
            // The known nodes can all be removed or cut off, and then have an outdated state.
            if (reports.size() == reportCount
                    || reports.values().stream().allMatch(report -> report.directoryVersion() <= state.getVersion())) {
                return new Survey(state, reports);
            }
        }
    }

    /** The wait for an unresponsive node separates the reports from the state, and a shard can be created meanwhile. */
    private static boolean precedesReplica(NodeStatus report, ClusterState state) {
        return state.getShardsWithMember(report.nodeId()).stream()
                .anyMatch(shard -> report.findShard(shard.shardId()).isEmpty()
                        && state.getShardVersion(shard.shardId()) > report.directoryVersion());
    }

    private void adoptNodes(ClusterState state) {
        // The newest nodes come first, so that nodesById is never empty.
        for (NodeRecord node : state.getNodes().reversed()) {
            ClusterFile.Node seen = seenNodesById.computeIfAbsent(node.nodeId(), _ -> convertNode(node));
            if (node.isRemoved()) {
                nodesById.remove(node.nodeId());
            } else {
                nodesById.putIfAbsent(node.nodeId(), seen);
            }
        }
    }

    /** Asks those of nodeIds that have neither a report nor an error yet. */
    private void collectReports(
            Iterable<Integer> nodeIds, Map<Integer, NodeStatus> reports, Map<Integer, String> errors) {
        try (ExecutorService executor = Executors.newFixedThreadPool(
                MAX_CONCURRENT_REQUESTS, Thread.ofVirtual().factory())) {
            for (int nodeId : nodeIds) {
                if (!reports.containsKey(nodeId) && !errors.containsKey(nodeId)) {
                    executor.execute(() -> collectReport(nodeId, reports, errors));
                }
            }
        }
    }

    private void collectReport(int nodeId, Map<Integer, NodeStatus> reports, Map<Integer, String> errors) {
        try {
            reports.put(nodeId, getNodeStatus(nodeId));
            timeoutTimesNsByNodeId.remove(nodeId);
        } catch (IOException | IllegalArgumentException e) {
            if (e instanceof SocketTimeoutException) {
                timeoutTimesNsByNodeId.put(nodeId, System.nanoTime());
            }
            errors.put(nodeId, ConnectionFailures.describeFailure(e));
        }
    }

    private ClusterState fetchNewestState(Map<Integer, NodeStatus> reports, Map<Integer, String> errors)
            throws IOException {
        IOException lastError = new IOException("no node gave its status: "
                + errors.values().stream().findFirst().orElse(""));
        List<NodeStatus> newestFirst = reports.values().stream()
                .sorted(Comparator.comparingLong(NodeStatus::directoryVersion).reversed())
                .toList();
        for (NodeStatus report : newestFirst) {
            try {
                return fetchState(report.nodeId());
            } catch (IOException e) {
                lastError = e;
            }
        }
        throw lastError;
    }
}
