package io.hotshard.server.http;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.json.RecordJson;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The routes that call and describe an application's functions. */
public final class FunctionRoutes {
    public static final String FUNCTIONS_PATH = "/v1/functions/";
    public static final String REQUEST_ID_HEADER = "Idempotency-Key";

    /** The part of {@link HotshardClient} that the routes use. */
    interface FunctionCaller {
        <A extends Record, V extends Record> CompletableFuture<Result<V>> callAsync(
                TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId);
    }

    private final Supplier<Catalog> catalogSupplier;
    private final FunctionCaller caller;

    /** Both suppliers are called for each request, on the connection's event loop. */
    public FunctionRoutes(Supplier<Catalog> catalogSupplier, Supplier<HotshardClient> clientSupplier) {
        this(catalogSupplier, new FunctionCaller() {
            @Override
            public <A extends Record, V extends Record> CompletableFuture<Result<V>> callAsync(
                    TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId) {
                return clientSupplier.get().callAsync(function, arguments, requestId);
            }
        });
    }

    FunctionRoutes(Supplier<Catalog> catalogSupplier, FunctionCaller caller) {
        this.catalogSupplier = catalogSupplier;
        this.caller = caller;
    }

    public void addTo(HttpRouter router) {
        router.addRoute(HttpMethod.POST, FUNCTIONS_PATH, Access.APPLICATION, this::serveCall);
        router.addRoute(
                HttpMethod.GET,
                "/v1/openapi.json",
                Access.APPLICATION,
                _ -> CompletableFuture.completedFuture(
                        ApiResponse.createJson(OpenApiDocument.describeCatalog(catalogSupplier.get()))));
    }

    /** The arguments' constructor and home selector are application code, and run here on a shard's thread. */
    private CompletionStage<ApiResponse> serveCall(ApiRequest request) {
        Catalog catalog = catalogSupplier.get();
        FunctionMonitor monitor = catalog.getMonitor();
        monitor.beginExecution();
        try {
            return callFunction(getPublicFunction(catalog, request.pathSuffix()), request);
        } finally {
            monitor.endExecution();
        }
    }

    private static TransactionFunction<?, ?> getPublicFunction(Catalog catalog, String name) {
        TransactionFunction<?, ?> function = catalog.findFunction(name);
        if (function == null || function.isInternal() || function.isBulk()) {
            throw new HotshardException(
                    ErrorCode.UNKNOWN_FUNCTION, Outcome.NOT_APPLIED, "there is no function named '" + name + "'");
        }
        return function;
    }

    private <A extends Record, V extends Record> CompletionStage<ApiResponse> callFunction(
            TransactionFunction<A, V> function, ApiRequest request) {
        RequestId requestId = function.isReadOnly() ? null : parseRequestId(function, request);
        A arguments = RecordJson.parseRecord(function.getArgumentType(), request.body());
        return caller.callAsync(function, arguments, requestId)
                .thenApply(result -> new ApiResponse(
                        HttpResponseStatus.OK, ApiResponse.JSON_CONTENT_TYPE, RecordJson.formatResult(result)));
    }

    private static RequestId parseRequestId(TransactionFunction<?, ?> function, ApiRequest request) {
        List<String> values = request.headers().getAll(REQUEST_ID_HEADER);
        if (values.size() != 1) {
            throw new HotshardException(
                    ErrorCode.INVALID_REQUEST_ID,
                    Outcome.NOT_APPLIED,
                    function + " writes, so it needs one " + REQUEST_ID_HEADER + " header with a UUIDv7");
        }
        // The header's specification quotes the value, while most clients do not.
        String value = values.getFirst();
        boolean quoted = value.length() > 1 && value.startsWith("\"") && value.endsWith("\"");
        return RequestId.parse(quoted ? value.substring(1, value.length() - 1) : value);
    }
}
