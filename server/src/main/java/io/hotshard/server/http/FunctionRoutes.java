package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.client.core.SeenPositions;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes that call and describe an application's functions. */
public final class FunctionRoutes {
    public static final String BATCH_PATH = "/v1/functions";
    public static final String FUNCTIONS_PATH = BATCH_PATH + "/";
    public static final String REQUEST_ID_HEADER = "Idempotency-Key";
    /** The calls per second that the node's leaders execute. Clients avoid a node that has far more than the others. */
    public static final String LOAD_HEADER = "hotshard-load";

    public static final String POSITION_HEADER = "hotshard-position";

    /** The part of {@link HotshardClient} that the routes use. */
    public interface FunctionCaller {
        CompletableFuture<byte[]> forwardCall(EncodedCall call, @Nullable RequestId requestId);
    }

    private final Supplier<FrontEndSchemas> schemaSupplier;
    private final BiFunction<ApiRequest, SeenPositions, FunctionCaller> callerFactory;
    private final PositionHeader positionHeader;
    private final LongSupplier loadSupplier;
    private final HttpCallMonitor monitor;
    private final ResultFormatter formatter = new ResultFormatter();

    /** The suppliers are called for each request, on the connection's event loop. */
    public FunctionRoutes(
            UUID clusterId,
            Supplier<FrontEndSchemas> schemaSupplier,
            Supplier<HotshardClient> clientSupplier,
            LongSupplier loadSupplier,
            HttpCallMonitor monitor) {
        this(
                schemaSupplier,
                (request, positions) -> (call, requestId) ->
                        clientSupplier.get().forwardCall(call, requestId, positions, request.revocationCheck()),
                clusterId,
                loadSupplier,
                monitor);
    }

    FunctionRoutes(
            Supplier<FrontEndSchemas> schemaSupplier,
            BiFunction<ApiRequest, SeenPositions, FunctionCaller> callerFactory,
            UUID clusterId,
            LongSupplier loadSupplier,
            HttpCallMonitor monitor) {
        this.schemaSupplier = schemaSupplier;
        this.callerFactory = callerFactory;
        this.positionHeader = new PositionHeader(clusterId);
        this.loadSupplier = loadSupplier;
        this.monitor = monitor;
    }

    public void addTo(HttpRouter router) {
        router.addRoute(HttpMethod.POST, FUNCTIONS_PATH, Access.APPLICATION, this::serveSingleCall);
        router.addRoute(HttpMethod.POST, BATCH_PATH, Access.APPLICATION, this::serveBatch);
        router.addRoute(
                HttpMethod.GET,
                "/v1/openapi.json",
                Access.APPLICATION,
                _ -> CompletableFuture.completedFuture(ApiResponse.createJson(
                        OpenApiDocument.describeCatalog(schemaSupplier.get().current()))));
    }

    private CompletionStage<ApiResponse> serveSingleCall(ApiRequest request) {
        String path = request.pathSuffix();
        boolean isCancellation = path.endsWith(CancellationRoute.PATH_SUFFIX);
        String functionName = isCancellation ? path.substring(0, path.lastIndexOf('/')) : path;
        JsonCall call =
                new JsonCall(functionName, request.headers().getAll(REQUEST_ID_HEADER), request.body(), isCancellation);
        return new CallerHeaders(request.headers(), positionHeader)
                .serveCall(positions -> serveCall(call, request, positions))
                .thenApply(this::addLoadHeader);
    }

    private CompletionStage<ApiResponse> serveBatch(ApiRequest request) {
        CallerHeaders caller = new CallerHeaders(request.headers(), positionHeader);
        List<CompletableFuture<byte[]>> lines = new ArrayList<>();
        for (JsonCall call : CallBatch.parseCalls(request.body())) {
            int index = lines.size();
            lines.add(caller.serveCall(positions -> serveCall(call, request, positions))
                    .thenApply(response -> CallBatch.formatLine(index, response)));
        }
        return CompletableFuture.completedFuture(addLoadHeader(ApiResponse.createJsonLines(lines)));
    }

    private ApiResponse addLoadHeader(ApiResponse response) {
        return response.withHeader(LOAD_HEADER, Long.toString(loadSupplier.getAsLong()));
    }

    private CompletableFuture<ApiResponse> serveCall(JsonCall call, ApiRequest request, SeenPositions positions) {
        FrontEndSchemas schemas = schemaSupplier.get();
        boolean isSingleDelivery = SingleDelivery.isDeclared(request.headers());
        long startNs = System.nanoTime();

        return CompletableFuture.completedFuture(call)
                .thenRun(() -> request.requireFunction(call.getFunctionName(), schemas.current()))
                .thenCompose(_ -> JsonCallForwarder.fetchResult(
                        call, schemas, callerFactory.apply(request, positions), ClientOptions.DEFAULT.timeout()))
                .thenCompose(result ->
                        formatter.formatResult(result, bytes -> schemas.formatResult(call.getFunctionName(), bytes)))
                .handle((json, wrappedFailure) -> {
                    Throwable failure = wrappedFailure == null ? null : wrappedFailure.getCause();
                    boolean isCancelled = call.isCancellation()
                            && failure instanceof HotshardException error
                            && error.getErrorCode() == ErrorCode.REQUEST_CANCELLED;
                    monitor.recordCall(call, startNs, isCancelled ? null : failure);
                    if (wrappedFailure != null && !isCancelled) {
                        return ErrorResponses.createResponse(wrappedFailure)
                                .resolveOutcome(call.excludesOtherEffects(isSingleDelivery));
                    }
                    byte[] body = call.isCancellation() ? CancellationRoute.formatBody(json) : json;
                    return new ApiResponse(HttpResponseStatus.OK, ApiResponse.JSON_CONTENT_TYPE, body);
                });
    }
}
