package io.hotshard.server.http;

import io.hotshard.api.InvalidArgumentException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A node that refuses a request knows only that this delivery had no effect. The sender can declare that there is no other,
 * and only then does the refusal have the outcome NOT_APPLIED.
 */
public final class SingleDelivery {
    public static final String HEADER = "Hotshard-Single-Delivery";

    private SingleDelivery() {}

    static boolean isDeclared(HttpHeaders headers) {
        return "true".equalsIgnoreCase(headers.get(HEADER));
    }

    /** Returns whether no other delivery of request can have an effect. A cancellation always follows another delivery. */
    static boolean excludesOtherEffects(FullHttpRequest request) {
        // The decoder substitutes a GET for a request whose first line is invalid.
        boolean isSafeMethod = request.decoderResult().isSuccess()
                && (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD));
        return isSafeMethod
                || (isDeclared(request.headers())
                        && !HttpRouter.matchesPath(request.uri(), path -> mayContainCancellation(request, path)));
    }

    /** The body of a request that the decoder has refused can be incomplete. */
    private static boolean mayContainCancellation(FullHttpRequest request, String path) {
        if (!path.equals(FunctionRoutes.BATCH_PATH)) {
            return CancellationRoute.isCancellationPath(path);
        }
        return request.decoderResult().isFailure()
                || CallBatch.mayContainCancellation(request.content().toString(StandardCharsets.ISO_8859_1));
    }

    static void validateHeader(HttpHeaders headers) {
        if (!headers.contains(HEADER)) {
            return;
        }
        List<String> values = headers.getAll(HEADER);
        if (values.size() > 1 || !(isDeclared(headers) || values.getFirst().equalsIgnoreCase("false"))) {
            throw new InvalidArgumentException(HEADER + " must occur once, with the value true or false");
        }
    }
}
