package io.hotshard.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.schema.SchemaLineage;
import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.recovery.RecoveryStep;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.server.admin.NodeHttpClient.Response;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inspects and administers a cluster through its nodes' HTTP ports. Methods block. Thread-safe. */
public final class AdminClient {
    @FunctionalInterface
    private interface Probe<T> {
        T fetchValue() throws IOException;
    }

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
    /** Above the time for which a node tries to reach the controller. */
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration WARM_UP_POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration COMMAND_REPEAT_INTERVAL = Duration.ofSeconds(1);
    private static final Duration STATE_POLL_INTERVAL = Duration.ofMillis(200);
    private final Surveyor surveyor;
    private final Surveyor probingSurveyor;
    private final NodeHttpClient http;
    private final NodeHttpClient commandHttp;

    public AdminClient(ClusterFile cluster) {
        this(cluster, REQUEST_TIMEOUT);
    }

    public AdminClient(ClusterFile cluster, Duration requestTimeout) {
        String token = cluster.getPrivilegedToken();
        this.http = new NodeHttpClient(cluster, token, requestTimeout);
        this.commandHttp = new NodeHttpClient(cluster, token, COMMAND_TIMEOUT);
        this.surveyor = new Surveyor(cluster, http);
        this.probingSurveyor = new Surveyor(
                cluster,
                new NodeHttpClient(cluster, token, requestTimeout.plus(AdminPaths.PROBE_TIMEOUT)),
                AdminPaths.STATUS + "?" + AdminPaths.AWAIT_PROBES_PARAMETER + "=true");
    }

    /** Asks all nodes at once. A node that gives no report appears as unreachable. */
    public ClusterStatus getClusterStatus() {
        return surveyCluster().status();
    }

    /** Like {@link #getClusterStatus}, but restartSafe counts only the connections that have just answered a probe. */
    public ClusterStatus probeClusterStatus() {
        return probingSurveyor.surveyCluster().status();
    }

    /** Returns {@link #getClusterStatus} with the nodes' own reports. */
    public ClusterSurvey surveyCluster() {
        return surveyor.surveyCluster();
    }

    /** Returns a node of the cluster file, or of a cluster state that was fetched before. */
    public ClusterFile.Node getNode(int nodeId) {
        return surveyor.getNode(nodeId);
    }

    /** Returns the nodes that are not removed. One that the cluster file lists has the file's addresses. */
    public List<ClusterFile.Node> listCurrentNodes() throws IOException {
        return listNodes(getClusterState());
    }

    /** state is the one that this client fetched last. */
    List<ClusterFile.Node> listNodes(ClusterState state) {
        return state.getNodes().stream()
                .filter(node -> !node.isRemoved())
                .map(node -> getNode(node.nodeId()))
                .toList();
    }

    /** Returns the verdict of a recent survey that node has made. */
    public Verdict getVerdict(NodeRecord node) throws IOException {
        return surveyor.getVerdict(node);
    }

    public Reachability fetchReachability(int nodeId) throws IOException {
        return surveyor.fetchReachability(nodeId);
    }

    public NodeStatus getNodeStatus(int nodeId) throws IOException {
        return surveyor.getNodeStatus(nodeId);
    }

    /** Locates a partition such as event:42. */
    public Location locatePartition(String partition) throws IOException {
        Surveyor.Survey survey = surveyor.surveyNodes();
        ShardRecord shard = survey.state().getOwner(hashKnownPartition(survey, partition));
        Integer leaderNodeId = new ShardAssessment(shard, survey.reports())
                .findLeader()
                .map(ShardStatus::nodeId)
                .orElse(null);
        return new Location(shard.shardId(), leaderNodeId, shard.replicas().getNodeIds());
    }

    /** Returns the newest cluster state that any responsive node has. */
    public ClusterState getClusterState() throws IOException {
        return surveyor.surveyResponsiveNodes().state();
    }

    /** Asks the directory's members according to known. Throws unless their majority confirms a leader, which gives the state. */
    public ClusterState fetchConfirmedState(ClusterState known) throws IOException {
        return surveyor.fetchConfirmedState(known);
    }

    /** Returns a cheaper replacement of {@link #getClusterState} for a long-running process. Its states can be seconds old. */
    public StatePoller createStatePoller() {
        return surveyor.createStatePoller();
    }

    /** Returns the schemas that can have written the rows of any replica whose node answers. */
    public SchemaLineage fetchShardLineage() throws IOException {
        return surveyor.surveyResponsiveNodes().reports().values().stream()
                .flatMap(report -> report.shards().stream())
                .map(shard -> shard.engine().lineage())
                .reduce(SchemaLineage.EMPTY, SchemaLineage::mergeWith);
    }

    /** Returns the ID that the nodes report, or null if their release reports none. */
    public @Nullable UUID fetchClusterId() throws IOException {
        return surveyor.surveyResponsiveNodes().reports().values().stream()
                .flatMap(report -> Stream.ofNullable(report.clusterId()))
                .findFirst()
                .orElse(null);
    }

    public @Nullable SettingRecord findSetting(String name) throws IOException {
        return getClusterState().findSetting(name);
    }

    /** Has the controller store command, and returns the version of the cluster state that reflects it. */
    public long submitCommand(Command command) throws IOException {
        String path = AdminPaths.COMMANDS + command.getClass().getSimpleName();
        String json = new String(RecordJson.formatRecord((Record) command), StandardCharsets.UTF_8);
        Response response = postToAnyNode(path, json);
        JsonNode body = new ObjectMapper().readTree(response.body());
        if (!response.isOk()) {
            throw new IOException(body.path("message").asText());
        }
        return body.path("version").asLong();
    }

    /** Submits command, and returns once the cluster state meets isDone. The cluster continues after a timeout. */
    public ClusterState runCommand(Command command, Predicate<ClusterState> isDone, Duration timeout)
            throws IOException {
        long version = submitCommand(command);
        return waitForState(state -> state.getVersion() >= version && isDone.test(state), timeout);
    }

    /**
     * Repeats {@link Command.PrepareStop} until no shard depends on nodeId, since each command covers only the losses that the
     * controller has noticed. timeout applies to each command's copies, and to the start of the last command.
     */
    public void prepareStop(int nodeId, Duration timeout) throws IOException {
        Predicate<ClusterState> hasCopied = state -> state.getShardsOnNode(nodeId).stream()
                .allMatch(shard -> shard.replicas().leavingNodeIds().isEmpty());
        waitUntil(
                () -> {
                    runCommand(new Command.PrepareStop(nodeId), hasCopied, timeout);
                    return probeClusterStatus();
                },
                status -> status.nodes().stream().allMatch(node -> node.nodeId() != nodeId || node.restartSafe()),
                COMMAND_REPEAT_INTERVAL,
                timeout);
    }

    /**
     * Submits command, and returns once its partitions have moved to their shards, or at once after a dry run. Throws
     * IOException with the reason if the nodes cannot carry them, or if a partition has not arrived.
     */
    public ClusterState isolatePartitions(Command.IsolatePartitions command, Duration timeout) throws IOException {
        List<String> partitions =
                command.partitions().stream().map(PartitionRate::partition).toList();
        if (command.dryRun()) {
            return runCommand(command, _ -> true, timeout);
        }
        ClusterState state = runCommand(
                command,
                next -> partitions.stream().map(Isolation::hashPartition).allMatch(next::isPartitionPlaced),
                timeout);
        List<String> missingPartitions = partitions.stream()
                .filter(partition ->
                        !state.getOwner(Isolation.hashPartition(partition)).dedicated())
                .toList();
        if (!missingPartitions.isEmpty()) {
            throw new IOException(
                    "the isolation of " + missingPartitions
                            + " was refused by a full node, or cancelled by a node failure or by another command; see 'hotshard status', and repeat it");
        }
        return state;
    }

    /** Refuses a misspelled kind, for which an empty shard would otherwise be created. */
    public void requireKnownKinds(List<String> partitions) throws IOException {
        Surveyor.Survey survey = surveyor.surveyResponsiveNodes();
        partitions.forEach(partition -> hashKnownPartition(survey, partition));
    }

    private static long hashKnownPartition(Surveyor.Survey survey, String partition) {
        long hash = Isolation.hashPartition(partition);
        List<String> kinds = survey.reports().values().iterator().next().partitionKinds();
        String kind = partition.substring(0, partition.indexOf(':'));
        if (!kinds.contains(kind)) {
            throw new IllegalArgumentException("partition kind '" + kind + "' is not one of " + kinds);
        }
        return hash;
    }

    /** Returns the first cluster state that meets condition. */
    public ClusterState waitForState(Predicate<ClusterState> condition, Duration timeout) throws IOException {
        return waitUntil(this::getClusterState, condition, STATE_POLL_INTERVAL, timeout);
    }

    /** Stops the executor of shardId on nodeId for duration, while its replication continues. */
    public void stallExecutor(int nodeId, int shardId, Duration duration) throws IOException {
        postCommand(nodeId, AdminPaths.STALL_EXECUTOR + "?shardId=" + shardId + "&durationMs=" + duration.toMillis());
    }

    /** Makes nodeId drop all frames to and from other nodes for duration. */
    public void partitionNode(int nodeId, Duration duration) throws IOException {
        postCommand(nodeId, AdminPaths.PARTITION_NODE + "?durationMs=" + duration.toMillis());
    }

    /** Adds delay to each disk task of nodeId, for duration. */
    public void slowDisk(int nodeId, Duration delay, Duration duration) throws IOException {
        postCommand(
                nodeId, AdminPaths.SLOW_DISK + "?delayMs=" + delay.toMillis() + "&durationMs=" + duration.toMillis());
    }

    /** Delays the frames that nodeId receives from senderNodeIds by delay, and those of its clients by clientDelay. */
    public void delayNetwork(
            int nodeId, List<Integer> senderNodeIds, Duration delay, Duration clientDelay, Duration duration)
            throws IOException {
        postCommand(
                nodeId,
                AdminPaths.DELAY_NETWORK + "?nodeIds="
                        + senderNodeIds.stream().map(String::valueOf).collect(Collectors.joining(",")) + "&delayUs="
                        + delay.toNanos() / 1_000 + "&clientDelayUs=" + clientDelay.toNanos() / 1_000 + "&durationMs="
                        + duration.toMillis());
    }

    /** Returns the number of calls that wait for the executor of shardId on nodeId. */
    public int getQueuedCallCount(int nodeId, int shardId) throws IOException {
        return getNodeStatus(nodeId)
                .findShard(shardId)
                .orElseThrow(() -> new IOException("nodeId=" + nodeId + " has no open replica of shardId=" + shardId))
                .engine()
                .queuedCallCount();
    }

    public void runRecoveryStep(RecoveryStep step) throws IOException {
        String path = switch (step.action()) {
            case ABANDON_REPLICA -> AdminPaths.ABANDON_REPLICA;
            case CANCEL_FORCED_VERIFICATION -> AdminPaths.CANCEL_FORCED_VERIFICATION;
            case FORCE_VERIFICATION -> AdminPaths.FORCE_VERIFICATION;
            case ADOPT_VOTERS -> AdminPaths.ADOPT_VOTERS;
            case WAIVE_VOTERS -> AdminPaths.WAIVE_VOTERS;
            case WAIVE_WITNESSES -> AdminPaths.WAIVE_WITNESSES;
        };
        String nodeIds = step.nodeIds().stream().map(String::valueOf).collect(Collectors.joining(","));
        postCommand(
                step.nodeId(), path + "?shardId=" + step.shardId() + (nodeIds.isEmpty() ? "" : "&nodeIds=" + nodeIds));
    }

    /** Makes shardId, which nodeId leads, continue without the lost history on which other shards depend. */
    public void acceptDataLoss(int nodeId, int shardId) throws IOException {
        postCommand(nodeId, AdminPaths.ACCEPT_DATA_LOSS + "?shardId=" + shardId);
    }

    /** Lowers an expiry floor in the future of shardId, which nodeId leads. Returns once that has committed. */
    public void resetExpiryFloor(int nodeId, int shardId) throws IOException {
        commandHttp
                .sendPost(getNode(nodeId), AdminPaths.RESET_EXPIRY_FLOOR + "?shardId=" + shardId, Map.of(), "{}")
                .requireOk();
    }

    public ClusterStatus waitUntilHealthy(Duration timeout) throws IOException {
        return waitForStatus(ClusterStatus::healthy, timeout);
    }

    /**
     * Returns once no reachable node is warming up. Polls rarely, since each answer takes CPU time from the warm-up.
     */
    public void waitUntilWarm(Duration timeout) throws IOException {
        waitUntil(this::getClusterStatus, status -> !status.hasWarmingNode(), WARM_UP_POLL_INTERVAL, timeout);
    }

    /** Returns the first survey that meets condition. */
    public ClusterSurvey waitForSurvey(Predicate<ClusterSurvey> condition, Duration timeout) throws IOException {
        return waitUntil(this::surveyCluster, condition, POLL_INTERVAL, timeout);
    }

    /** Returns the first status that meets condition. After timeout, the IOException describes the last status. */
    public ClusterStatus waitForStatus(Predicate<ClusterStatus> condition, Duration timeout) throws IOException {
        return waitUntil(this::getClusterStatus, condition, POLL_INTERVAL, timeout);
    }

    private <T> T waitUntil(Probe<T> probe, Predicate<T> condition, Duration interval, Duration timeout)
            throws IOException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (true) {
            T value = probe.fetchValue();
            if (condition.test(value)) {
                return value;
            }
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IOException("the cluster is not in the expected state after " + timeout.toMillis() + " ms\n"
                        + StatusReport.formatStatus(
                                value instanceof ClusterStatus status ? status : getClusterStatus()));
            }
            try {
                Thread.sleep(interval);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for the cluster");
            }
        }
    }

    /** Another node can be cut off from the controller, so the directory's leader gets the command first. */
    private Response postToAnyNode(String path, String json) throws IOException {
        IOException lastError = new IOException("only removed nodes answered");
        for (int nodeId : surveyor.surveyResponsiveNodes().listCommandNodeIds()) {
            try {
                return commandHttp.sendPost(surveyor.getNode(nodeId), path, Map.of(), json);
            } catch (IOException e) {
                lastError = e;
            }
        }
        throw lastError;
    }

    private void postCommand(int nodeId, String pathAndQuery) throws IOException {
        http.sendPost(surveyor.getNode(nodeId), pathAndQuery, Map.of(), "{}").requireOk();
    }
}
