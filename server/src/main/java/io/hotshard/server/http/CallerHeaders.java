package io.hotshard.server.http;

import io.hotshard.api.InvalidArgumentException;
import io.hotshard.client.core.SeenPositions;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.json.LargeIntegers;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What an HTTP request states about its caller: the positions that it has seen, and whether it reads large integers exactly. */
final class CallerHeaders {
    static final String LARGE_INTEGERS_HEADER = "Hotshard-Large-Integers";

    private final PositionHeader positionHeader;
    private final Map<Integer, HistoryPosition> positionsByShardId;
    private final boolean quotesLargeIntegers;

    /** Throws InvalidArgumentException if a header is malformed. */
    CallerHeaders(HttpHeaders headers, PositionHeader positionHeader) {
        this.positionHeader = positionHeader;
        positionsByShardId = positionHeader.parseEntries(headers.getAll(FunctionRoutes.POSITION_HEADER));
        quotesLargeIntegers = shouldQuoteLargeIntegers(headers);
    }

    static boolean shouldQuoteLargeIntegers(HttpHeaders headers) {
        String integerType = headers.get(LARGE_INTEGERS_HEADER, "string");
        if (!integerType.equals("string") && !integerType.equals("number")) {
            throw new InvalidArgumentException("the " + LARGE_INTEGERS_HEADER + " header must be string or number");
        }
        return integerType.equals("string");
    }

    /** Runs one call of the request, and adapts its response to the caller. */
    CompletableFuture<ApiResponse> serveCall(Function<SeenPositions, CompletableFuture<ApiResponse>> call) {
        CallPositions positions = new CallPositions();
        return call.apply(positions).thenApply(response -> positions.addHeader(formatIntegers(response)));
    }

    private ApiResponse formatIntegers(ApiResponse response) {
        return quotesLargeIntegers
                ? new ApiResponse(
                        response.status(),
                        response.contentType(),
                        LargeIntegers.quoteIntegers(response.body()),
                        response.headers())
                : response;
    }

    private final class CallPositions implements SeenPositions {
        private @Nullable String responseEntry;

        @Override
        public HistoryPosition getPosition(int shardId) {
            return positionsByShardId.getOrDefault(shardId, HistoryPosition.NONE);
        }

        @Override
        public void recordPosition(int shardId, HistoryPosition position) {
            if (!position.equals(HistoryPosition.NONE)) {
                responseEntry = positionHeader.formatEntry(shardId, position);
            }
        }

        ApiResponse addHeader(ApiResponse response) {
            return responseEntry == null
                    ? response
                    : response.withHeader(FunctionRoutes.POSITION_HEADER, responseEntry);
        }
    }
}
