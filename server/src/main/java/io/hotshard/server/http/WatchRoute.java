package io.hotshard.server.http;

import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.Decoder;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.client.core.FunctionCall;
import io.hotshard.client.core.WatchTable;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.protocol.json.LargeIntegers;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/** {@code GET /v1/watch/NAME?arguments=JSON&intervalMs=N}: the results of a read-only function as server-sent events. */
public final class WatchRoute {
    public static final String PATH = "/v1/watch/";

    private static final String ARGUMENTS_PARAMETER = "arguments";
    private static final String INTERVAL_PARAMETER = "intervalMs";

    private final Supplier<FrontEndSchemas> schemaSupplier;
    private final Supplier<HotshardClient> clientSupplier;
    private final PendingEvents pendingEvents;
    private final ResultFormatter formatter = new ResultFormatter();

    /** The suppliers are called on the connection's event loop. */
    public WatchRoute(
            Supplier<FrontEndSchemas> schemaSupplier, Supplier<HotshardClient> clientSupplier, HeapBudget heap) {
        this.pendingEvents = new PendingEvents(heap);
        this.schemaSupplier = schemaSupplier;
        this.clientSupplier = clientSupplier;
    }

    public void addTo(HttpRouter router) {
        router.addRoute(HttpMethod.GET, PATH, Access.APPLICATION, this::startWatch);
    }

    private CompletionStage<ApiResponse> startWatch(ApiRequest request) {
        validateParameters(request);
        String functionName = request.pathSuffix();
        Duration interval = parseInterval(request);
        EventEncoder encoder = new EventEncoder(this, functionName, request.shouldQuoteLargeIntegers());
        FrontEndSchemas schemas = schemaSupplier.get();
        request.requireFunction(functionName, schemas.current());
        FunctionSignature signature = schemas.current().findSignature(functionName);
        // A write's encoding would ask for a request ID instead.
        WatchTable.validateWatch(functionName, signature == null || signature.readOnly(), interval);

        String arguments = Objects.requireNonNullElse(request.findParameter(ARGUMENTS_PARAMETER), "{}");
        JsonCall call = new JsonCall(functionName, List.of(), arguments.getBytes(StandardCharsets.UTF_8), false);
        EncodedCall read;
        try {
            read = call.encodeCall(schemas.current());
        } catch (HotshardException refusal) {
            return schemas.confirmRefusal(call, refusal).thenCompose(_ -> CompletableFuture.failedFuture(refusal));
        }
        return CompletableFuture.completedFuture(ApiResponse.createEventStream(new EventStream(
                pendingEvents,
                listener -> clientSupplier.get().watchCall(functionName, read, encoder, interval, listener))));
    }

    private static void validateParameters(ApiRequest request) {
        // Its connection would keep a permit of BodyLimiter for as long as the watch lasts.
        if (request.body().length > BodyLimiter.MAX_SMALL_BODY_BYTES) {
            throw new InvalidArgumentException("a watch takes no body; pass the parameter " + ARGUMENTS_PARAMETER);
        }
        request.parameters().forEach((name, values) -> {
            if (!Set.of(ARGUMENTS_PARAMETER, INTERVAL_PARAMETER).contains(name) || values.size() > 1) {
                throw new InvalidArgumentException("a watch takes one " + ARGUMENTS_PARAMETER + " and one "
                        + INTERVAL_PARAMETER + " parameter, but '" + name + "' is unknown or repeated");
            }
        });
    }

    private static Duration parseInterval(ApiRequest request) {
        String text = request.findParameter(INTERVAL_PARAMETER);
        try {
            return text == null ? WatchTable.MIN_INTERVAL : Duration.ofMillis(Long.parseLong(text));
        } catch (NumberFormatException _) {
            throw new InvalidArgumentException(INTERVAL_PARAMETER + " must be an integer, not '" + text + "'");
        }
    }

    /** Equal for all streams that can share an event, so that a client encodes each result once. */
    private record EventEncoder(WatchRoute route, String functionName, boolean quotesLargeIntegers)
            implements Decoder<CompletableFuture<byte[]>> {
        @Override
        public CompletableFuture<byte[]> decode(ByteReader reader) {
            FrontEndSchemas schemas = route.schemaSupplier.get();
            return route.formatter.formatResult(FunctionCall.RESULT_COPIER.decode(reader), result -> {
                byte[] json = schemas.formatResult(functionName, result);
                return EventStream.formatEvent(
                        "result", quotesLargeIntegers ? LargeIntegers.quoteIntegers(json) : json);
            });
        }
    }
}
