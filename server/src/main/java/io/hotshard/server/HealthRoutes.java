package io.hotshard.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.Health;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.admin.SharedResult;
import io.hotshard.server.admin.Verdict;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.node.Node;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The public probes: liveness for a supervisor, readiness for a load balancer, and the cluster's verdict. */
final class HealthRoutes {
    private static final Logger LOGGER = LoggerFactory.getLogger(HealthRoutes.class);
    private static final long VERDICT_LIFETIME_MS = 500;

    private enum Status {
        OK,
        DRAINING,
        NO_APPLICATION,
        NO_LEADER,
        REPLICA_CLOSED,
        REJOINING,
        DEPLOYING,
        WARMING_UP,
        UNAVAILABLE;

        HttpResponseStatus getHttpStatus() {
            return this == OK ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE;
        }
    }

    private record HealthBody(Status status, Health health, String summary) {}

    private final Node node;
    private final AdminClient admin;
    private final Supplier<CompletableFuture<Verdict>> ownVerdict;
    private final BooleanSupplier isDeploying;
    private final SharedResult<Verdict> verdict;
    private final SharedResult<NodeStatus> sharedStatus;
    private final RejoinMonitor rejoinMonitor;
    /** The directory's voter that last gave a verdict, so that only one probe waits for those before it. */
    private volatile int surveyorIndex;

    /** ownVerdict surveys the cluster from this node. isDeploying tells whether its replaced jar has yet to reach all shards. */
    HealthRoutes(
            Node node,
            AdminClient admin,
            Supplier<CompletableFuture<Verdict>> ownVerdict,
            BooleanSupplier isDeploying) {
        this.isDeploying = isDeploying;
        this.node = node;
        this.admin = admin;
        this.ownVerdict = ownVerdict;
        this.sharedStatus =
                SharedResult.shareWhileRunning(() -> node.collectMemberStatus().join());
        this.rejoinMonitor = new RejoinMonitor(node.getNodeId(), System::nanoTime);
        this.verdict = new SharedResult<>(this::fetchVerdict, () -> VERDICT_LIFETIME_MS, System::nanoTime);
    }

    void addTo(HttpRouter router) {
        addProbe(router, "/health/live", _ -> completedFuture(createResponse(Status.OK)));
        addProbe(router, "/health/ready", status -> judgeReadiness(status).thenApply(HealthRoutes::createResponse));
        addProbe(router, "/health", this::probeHealth);
        router.addRoute(
                HttpMethod.GET,
                AdminPaths.VERDICT,
                Access.MONITOR,
                _ -> ownVerdict.get().thenApply(ApiResponse::createJson));
    }

    /** A status passes through every replica's thread, so a node with a blocked thread answers no probe. */
    private void addProbe(HttpRouter router, String path, Function<NodeStatus, CompletableFuture<ApiResponse>> probe) {
        // HAProxy's health check uses OPTIONS by default.
        for (HttpMethod method : List.of(HttpMethod.GET, HttpMethod.OPTIONS)) {
            router.addRoute(
                    method, path, Access.PUBLIC, _ -> sharedStatus.getResult().thenCompose(probe));
        }
    }

    /** The outage of other shards does not count, or one shard could take every node out of a load balancer. */
    private CompletableFuture<Status> judgeReadiness(NodeStatus status) {
        Status local = judgeNode(status);
        if (local == Status.OK && isRejoining(status)) {
            return completedFuture(Status.REJOINING);
        }
        if (local == Status.OK && isDeploying.getAsBoolean()) {
            return completedFuture(Status.DEPLOYING);
        }
        if (local == Status.OK && status.warmingUp()) {
            return completedFuture(Status.WARMING_UP);
        }
        return local == Status.OK && listDataReplicas(status).isEmpty()
                ? verdict.getResult().thenApply(HealthRoutes::judgeCluster)
                : completedFuture(local);
    }

    private boolean isRejoining(NodeStatus status) {
        return rejoinMonitor.isRejoining(
                status.directoryVersion(),
                status.shards().stream().collect(Collectors.toMap(ShardStatus::shardId, ShardStatus::replica)));
    }

    private Status judgeNode(NodeStatus status) {
        List<ShardStatus> replicas = listDataReplicas(status);
        if (node.isDraining()) {
            return Status.DRAINING;
        }
        if (!status.closedShards().isEmpty()) {
            return Status.REPLICA_CLOSED;
        }
        if (status.lacksApplication()) {
            return Status.NO_APPLICATION;
        }
        boolean hasLeader = replicas.stream().anyMatch(shard -> shard.replica().leaderNodeId() != Frames.NO_NODE);
        return hasLeader || replicas.isEmpty() ? Status.OK : Status.NO_LEADER;
    }

    private static Status judgeCluster(Verdict result) {
        return result.health() == Health.UNAVAILABLE ? Status.UNAVAILABLE : Status.OK;
    }

    /** All nodes ask the same one, so that probing each of N nodes does not cause N surveys of N nodes. */
    private Verdict fetchVerdict() {
        List<Integer> nodeIds =
                node.getClusterState().getShard(DirectoryShard.SHARD_ID).getDataNodeIds();
        for (int attempt = 0; attempt < nodeIds.size(); attempt++) {
            int index = surveyorIndex % nodeIds.size();
            int nodeId = nodeIds.get(index);
            if (nodeId == node.getNodeId()) {
                break;
            }
            try {
                return admin.getVerdict(node.getClusterState().getNode(nodeId));
            } catch (IOException e) {
                LOGGER.debug("nodeId={} gave no verdict", nodeId, e);
                surveyorIndex = index + 1;
            }
        }
        return ownVerdict.get().join();
    }

    /** A node that is cut off answers at once, since its requests for a verdict would only time out. */
    private CompletableFuture<ApiResponse> probeHealth(NodeStatus nodeStatus) {
        Status local = judgeNode(nodeStatus);
        if (local != Status.OK) {
            return completedFuture(createResponse(local));
        }
        return verdict.getResult().thenApply(result -> {
            Status status = judgeCluster(result);
            return ApiResponse.createJson(
                    status.getHttpStatus(), new HealthBody(status, result.health(), result.summary()));
        });
    }

    private static ApiResponse createResponse(Status status) {
        return ApiResponse.createJson(status.getHttpStatus(), Map.of("status", status));
    }

    private static List<ShardStatus> listDataReplicas(NodeStatus status) {
        return status.shards().stream()
                .filter(shard -> shard.shardId() != DirectoryShard.SHARD_ID)
                .filter(shard -> shard.replica().role() != ReplicaStatus.Role.ARBITER)
                .toList();
    }
}
