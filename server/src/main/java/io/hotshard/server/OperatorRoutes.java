package io.hotshard.server;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.LogText;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.replication.ReplicaOptions;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.admin.SharedResult;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiRequest;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.node.Node;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP routes through which operators watch and administer one node. */
public final class OperatorRoutes {
    private static final Logger LOGGER = LoggerFactory.getLogger(OperatorRoutes.class);
    private static final long RESET_TIMEOUT_MS = 20_000;
    /** Applies while scrapers leave their responses unread. */
    private static final long REUSED_METRICS_LIFETIME_MS = 5_000;

    private final Node node;
    private final @Nullable Instant certificateExpiry;

    public OperatorRoutes(Node node, @Nullable Instant certificateExpiry) {
        this.node = node;
        this.certificateExpiry = certificateExpiry;
    }

    public void addTo(HttpRouter router) {
        // Formatting takes too long for an event loop, and for a repetition with each request.
        LongSupplier lifetimeMs =
                () -> node.getHttpAdmission().hasUnreadPublicBodies() ? REUSED_METRICS_LIFETIME_MS : 0;
        SharedResult<ApiResponse> metrics = new SharedResult<>(this::formatMetrics, lifetimeMs, System::nanoTime);
        SharedResult<ApiResponse> compressedMetrics =
                new SharedResult<>(() -> metrics.getResult().join().compressBody(), lifetimeMs, System::nanoTime);
        router.addRoute(
                HttpMethod.GET,
                "/metrics",
                Access.PUBLIC,
                request -> (ApiResponse.acceptsGzip(request.headers()) ? compressedMetrics : metrics).getResult());
        router.addRoute(HttpMethod.GET, AdminPaths.STATUS, Access.MONITOR, this::getStatus);
        router.addRoute(HttpMethod.GET, AdminPaths.CLUSTER_STATE, Access.MONITOR, _ -> getClusterState());
        router.addRoute(HttpMethod.POST, AdminPaths.COMMANDS, Access.ADMIN, this::submitCommand);
        router.addRoute(HttpMethod.POST, AdminPaths.FORCE_VERIFICATION, Access.ADMIN, this::forceVerification);
        router.addRoute(HttpMethod.POST, AdminPaths.ADOPT_VOTERS, Access.ADMIN, this::adoptVoters);
        router.addRoute(
                HttpMethod.POST, AdminPaths.CANCEL_FORCED_VERIFICATION, Access.ADMIN, this::cancelForcedVerification);
        router.addRoute(HttpMethod.POST, AdminPaths.ABANDON_REPLICA, Access.ADMIN, this::abandonReplica);
        router.addRoute(HttpMethod.POST, AdminPaths.ACCEPT_DATA_LOSS, Access.ADMIN, this::acceptDataLoss);
        router.addRoute(HttpMethod.POST, AdminPaths.RESET_EXPIRY_FLOOR, Access.ADMIN, this::resetExpiryFloor);
        router.addRoute(HttpMethod.POST, AdminPaths.WAIVE_VOTERS, Access.ADMIN, this::waiveVoters);
        router.addRoute(HttpMethod.POST, AdminPaths.WAIVE_WITNESSES, Access.ADMIN, this::waiveWitnesses);
    }

    private ApiResponse formatMetrics() {
        return Metrics.createResponse(
                        node.collectStatus().join(),
                        node.getClusterState(),
                        node.getCatalog(),
                        node.getDroppedFrames(),
                        certificateExpiry)
                .withHeader("vary", "accept-encoding");
    }

    /** The probes also serve a caller that does not await them, such as the console, in its later requests. */
    private CompletionStage<ApiResponse> getStatus(ApiRequest request) {
        CompletableFuture<?> probes = node.probeReplicaPeers();
        CompletableFuture<NodeStatus> status = request.findParameter(AdminPaths.AWAIT_PROBES_PARAMETER) == null
                ? node.collectStatus()
                : probes.thenComposeAsync(_ -> node.collectStatus());
        return status.thenApplyAsync(ApiResponse::createJson);
    }

    private CompletionStage<ApiResponse> getClusterState() {
        return CompletableFuture.supplyAsync(() -> new ApiResponse(
                HttpResponseStatus.OK,
                "application/octet-stream",
                node.getClusterState().createDelta(0).encodeBytes()));
    }

    private CompletionStage<ApiResponse> submitCommand(ApiRequest request) {
        Class<?> type = Arrays.stream(Command.class.getPermittedSubclasses())
                .filter(candidate -> candidate.getSimpleName().equals(request.pathSuffix()))
                .findFirst()
                .orElseThrow(() -> new InvalidArgumentException("the path names no known command"));
        Command command = (Command) RecordJson.parseRecord(type.asSubclass(Record.class), request.body());
        if (command instanceof Command.PutSetting setting) {
            LOGGER.info(
                    "token={} changes setting={}",
                    request.token().name(),
                    LogText.escapeControlCharacters(setting.name()));
        }
        return node.submitCommand(command, request.revocationCheck())
                .thenApply(version -> ApiResponse.createJson(Map.of("version", version)));
    }

    private CompletionStage<ApiResponse> forceVerification(ApiRequest request) {
        return runCommand(request, "force verification", ShardReplica::forceVerification);
    }

    private CompletionStage<ApiResponse> cancelForcedVerification(ApiRequest request) {
        return runCommand(request, "cancel any forced verification", ShardReplica::cancelForcedVerification);
    }

    private CompletionStage<ApiResponse> abandonReplica(ApiRequest request) {
        int shardId = getIntParameter(request, "shardId", Integer.MAX_VALUE);
        LOGGER.warn("An administrator asked shardId={} to abandon its incomplete replica", shardId);
        return node.abandonIncompleteReplica(shardId).thenApply(_ -> createOkResponse());
    }

    private CompletionStage<ApiResponse> adoptVoters(ApiRequest request) {
        int shardId = getIntParameter(request, "shardId", Integer.MAX_VALUE);
        ShardRecord shard = node.getClusterState().findShard(shardId);
        if (shard == null) {
            throw new InvalidArgumentException("shardId=" + shardId + " is not in the directory");
        }
        List<Integer> nodeIds =
                request.findParameter("nodeIds") == null ? shard.getDataNodeIds() : parseNodeIds(request);
        if (nodeIds.size() > ReplicaOptions.MAX_VOTER_COUNT
                || Set.copyOf(nodeIds).size() < nodeIds.size()) {
            throw new InvalidArgumentException(
                    "nodeIds=" + nodeIds + " must be at most " + ReplicaOptions.MAX_VOTER_COUNT + " distinct node IDs");
        }
        return runCommand(request, "adopt the voters " + nodeIds, replica -> replica.adoptInitialVoters(nodeIds));
    }

    private CompletionStage<ApiResponse> waiveVoters(ApiRequest request) {
        List<Integer> nodeIds = parseNodeIds(request);
        return runCommand(
                request, "resume without the destroyed voters " + nodeIds, replica -> replica.waiveVoters(nodeIds));
    }

    private CompletionStage<ApiResponse> waiveWitnesses(ApiRequest request) {
        List<Integer> nodeIds = parseNodeIds(request);
        return runCommand(
                request,
                "resume without the destroyed witnesses " + nodeIds,
                replica -> replica.waiveWitnesses(nodeIds));
    }

    private static List<Integer> parseNodeIds(ApiRequest request) {
        String text = request.findParameter("nodeIds");
        if (text == null || !text.matches("[0-9]{1,9}(,[0-9]{1,9}){0,15}")) {
            throw new InvalidArgumentException("query parameter nodeIds must be 1 to 16 node IDs, separated by commas");
        }
        return Arrays.stream(text.split(",", -1)).map(Integer::valueOf).toList();
    }

    private CompletionStage<ApiResponse> acceptDataLoss(ApiRequest request) {
        return runCommand(request, "accept data loss", ShardReplica::acceptDataLoss);
    }

    /** Answers once the reset has committed. */
    private CompletionStage<ApiResponse> resetExpiryFloor(ApiRequest request) {
        CompletableFuture<Boolean> isCommitted =
                new CompletableFuture<Boolean>().completeOnTimeout(false, RESET_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        Consumer<ShardReplica> command = replica -> {
            if (!replica.resetFutureFloor(() -> isCommitted.complete(true))) {
                isCommitted.complete(false);
            }
        };
        return runCommand(request, "reset its expiry floor", command)
                .thenCompose(response -> isCommitted.thenApply(committed -> {
                    if (!committed) {
                        throw new HotshardException(
                                ErrorCode.UNAVAILABLE,
                                Outcome.UNKNOWN,
                                "the reset has not committed; repeat the command");
                    }
                    return response;
                }));
    }

    private CompletionStage<ApiResponse> runCommand(
            ApiRequest request, String description, Consumer<ShardReplica> command) {
        int shardId = getIntParameter(request, "shardId", Integer.MAX_VALUE);
        LOGGER.warn("An administrator asked shardId={} to {}", shardId, description);
        return node.submitCommand(shardId, command).thenApply(_ -> createOkResponse());
    }

    static ApiResponse createOkResponse() {
        return ApiResponse.createJson(Map.of("status", "OK"));
    }

    static int getIntParameter(ApiRequest request, String name, int maxValue) {
        String text = request.findParameter(name);
        if (text == null || !text.matches("[0-9]{1,10}") || Long.parseLong(text) > maxValue) {
            throw new InvalidArgumentException("query parameter " + name + " must be an integer from 0 to " + maxValue);
        }
        return Integer.parseInt(text);
    }
}
