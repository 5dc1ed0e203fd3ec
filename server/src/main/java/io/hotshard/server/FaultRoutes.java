package io.hotshard.server;

import static io.hotshard.server.OperatorRoutes.createOkResponse;
import static io.hotshard.server.OperatorRoutes.getIntParameter;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.config.Setting;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiRequest;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.node.Node;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP routes that inject faults into one node. They refuse every request unless {@link Setting#FAULT_INJECTION} is 1. */
final class FaultRoutes {
    private static final Logger LOGGER = LoggerFactory.getLogger(FaultRoutes.class);
    private static final int MAX_FAULT_MS = 60_000;
    /** Delayed frames are charged to no memory budget. */
    private static final int MAX_NETWORK_DELAY_US = 100_000;

    private final Node node;
    private final boolean isEnabled;

    FaultRoutes(Node node, boolean isEnabled) {
        this.node = node;
        this.isEnabled = isEnabled;
    }

    void addTo(HttpRouter router) {
        addRoute(router, AdminPaths.STALL_EXECUTOR, this::stallExecutor);
        addRoute(router, AdminPaths.PARTITION_NODE, this::partitionNode);
        addRoute(router, AdminPaths.SLOW_DISK, this::slowDisk);
        addRoute(router, AdminPaths.DELAY_NETWORK, this::delayNetwork);
    }

    private void addRoute(HttpRouter router, String path, Function<ApiRequest, CompletionStage<ApiResponse>> handler) {
        router.addRoute(HttpMethod.POST, path, Access.ADMIN, isEnabled ? handler::apply : _ -> refuseRequest());
    }

    private static CompletionStage<ApiResponse> refuseRequest() {
        return CompletableFuture.failedFuture(new HotshardException(
                ErrorCode.PERMISSION_DENIED,
                Outcome.NOT_APPLIED,
                "this route injects a fault, and requires the node setting " + Setting.FAULT_INJECTION.getKey()
                        + "=1"));
    }

    private CompletionStage<ApiResponse> stallExecutor(ApiRequest request) {
        int durationMs = getIntParameter(request, "durationMs", MAX_FAULT_MS);
        int shardId = getIntParameter(request, "shardId", Integer.MAX_VALUE);
        LOGGER.warn("An administrator asked shardId={} to stall the executor for durationMs={}", shardId, durationMs);
        return node.submitCommand(shardId, replica -> replica.stallExecutor(durationMs))
                .thenApply(_ -> createOkResponse());
    }

    private CompletionStage<ApiResponse> partitionNode(ApiRequest request) {
        int durationMs = getIntParameter(request, "durationMs", MAX_FAULT_MS);
        node.getInjectedFaults().startPartition(durationMs);
        LOGGER.warn("An administrator partitioned this node from all others for durationMs={}", durationMs);
        return CompletableFuture.completedFuture(createOkResponse());
    }

    private CompletionStage<ApiResponse> delayNetwork(ApiRequest request) {
        int delayUs = getIntParameter(request, "delayUs", MAX_NETWORK_DELAY_US);
        int clientDelayUs = getIntParameter(request, "clientDelayUs", MAX_NETWORK_DELAY_US);
        int durationMs = getIntParameter(request, "durationMs", MAX_FAULT_MS);
        node.getInjectedFaults().startNetworkDelay(delayUs, parseNodeFilter(request), clientDelayUs, durationMs);
        LOGGER.warn(
                "An administrator delayed received frames by delayUs={} and clientDelayUs={} for durationMs={}",
                delayUs,
                clientDelayUs,
                durationMs);
        return CompletableFuture.completedFuture(createOkResponse());
    }

    /** Without the parameter nodeIds, every node passes. */
    private static IntPredicate parseNodeFilter(ApiRequest request) {
        String text = request.findParameter("nodeIds");
        if (text == null) {
            return _ -> true;
        }
        List<String> fields = List.of(text.split(",", -1));
        if (!fields.stream().allMatch(field -> field.matches("[0-9]{1,9}"))) {
            throw new InvalidArgumentException("query parameter nodeIds must be node IDs, separated by commas");
        }
        return fields.stream().map(Integer::valueOf).collect(Collectors.toSet())::contains;
    }

    private CompletionStage<ApiResponse> slowDisk(ApiRequest request) {
        int delayMs = getIntParameter(request, "delayMs", MAX_FAULT_MS);
        int durationMs = getIntParameter(request, "durationMs", MAX_FAULT_MS);
        node.getInjectedFaults().startSlowDisk(delayMs, durationMs);
        LOGGER.warn("An administrator delayed each disk task by delayMs={} for durationMs={}", delayMs, durationMs);
        return CompletableFuture.completedFuture(createOkResponse());
    }
}
