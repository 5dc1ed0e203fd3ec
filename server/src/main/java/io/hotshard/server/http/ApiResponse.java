package io.hotshard.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.hotshard.api.Outcome;
import io.hotshard.server.http.ErrorResponses.ErrorBody;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A response. If it has streamedParts, they replace body, and each is sent when it completes. They never fail.
 *
 * @param producer replaces body unless it is null
 * @param refusal the error, if this delivery had no effect but body says UNKNOWN because another one may have
 */
public record ApiResponse(
        HttpResponseStatus status,
        String contentType,
        byte[] body,
        Map<String, String> headers,
        List<CompletableFuture<byte[]>> streamedParts,
        @Nullable StreamedBody producer,
        @Nullable ErrorBody refusal) {
    public static final String JSON_CONTENT_TYPE = "application/json";
    private static final String JSON_LINES_CONTENT_TYPE = "application/jsonl";
    /** The weight 0 refuses a coding (RFC 9110, 12.5.3). */
    private static final Pattern ACCEPTS_GZIP =
            Pattern.compile("(?i)(^|,)\\s*gzip(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))\\s*(;|,|$)");

    /** The second header turns off nginx's buffering. */
    private static final Map<String, String> STREAM_HEADERS =
            Map.of("cache-control", "no-store", "x-accel-buffering", "no");

    private static final ObjectMapper MAPPER = new ObjectMapper();

    public ApiResponse(HttpResponseStatus status, String contentType, byte[] body) {
        this(status, contentType, body, Map.of());
    }

    public ApiResponse(HttpResponseStatus status, String contentType, byte[] body, Map<String, String> headers) {
        this(status, contentType, body, headers, List.of(), null, null);
    }

    static ApiResponse createJsonLines(List<CompletableFuture<byte[]>> lines) {
        return new ApiResponse(
                HttpResponseStatus.OK, JSON_LINES_CONTENT_TYPE, new byte[0], STREAM_HEADERS, lines, null, null);
    }

    public static ApiResponse createJsonStream(BodyProducer lines) {
        StreamedBody body = (context, _, lastChunkWriter) -> BodyStream.startProducer(context, lines, lastChunkWriter);
        return new ApiResponse(
                HttpResponseStatus.OK, JSON_LINES_CONTENT_TYPE, new byte[0], STREAM_HEADERS, List.of(), body, null);
    }

    static ApiResponse createEventStream(EventStream events) {
        return new ApiResponse(
                HttpResponseStatus.OK, "text/event-stream", new byte[0], STREAM_HEADERS, List.of(), events, null);
    }

    boolean isOk() {
        return status.equals(HttpResponseStatus.OK);
    }

    /** Returns a 200 response with value as Jackson serializes it. */
    public static ApiResponse createJson(Object value) {
        return createJson(HttpResponseStatus.OK, value);
    }

    public static ApiResponse createJson(HttpResponseStatus status, Object value) {
        try {
            return new ApiResponse(status, JSON_CONTENT_TYPE, MAPPER.writeValueAsBytes(value));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static boolean acceptsGzip(HttpHeaders requestHeaders) {
        return ACCEPTS_GZIP
                .matcher(String.join(",", requestHeaders.getAll(HttpHeaderNames.ACCEPT_ENCODING)))
                .find();
    }

    /** Takes too long for an event loop. */
    public ApiResponse compressBody() {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
            output.write(body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new ApiResponse(status, contentType, compressed.toByteArray(), headers)
                .withHeader("content-encoding", "gzip");
    }

    public ApiResponse withHeader(String name, String value) {
        Map<String, String> newHeaders = new HashMap<>(headers);
        newHeaders.put(name, value);
        return new ApiResponse(status, contentType, body, newHeaders, streamedParts, producer, refusal);
    }

    /** Returns the response to a delivery that had no effect. Its body has the outcome UNKNOWN. */
    static ApiResponse createRefusal(HttpResponseStatus status, String error, String message) {
        byte[] body = createJson(new ErrorBody(error, message, Outcome.UNKNOWN)).body;
        return new ApiResponse(
                status,
                JSON_CONTENT_TYPE,
                body,
                Map.of(),
                List.of(),
                null,
                new ErrorBody(error, message, Outcome.NOT_APPLIED));
    }

    /** Gives a refusal the outcome NOT_APPLIED if excludesOtherEffects, which means that no other delivery can have an effect. */
    ApiResponse resolveOutcome(boolean excludesOtherEffects) {
        return refusal != null && excludesOtherEffects
                ? new ApiResponse(status, contentType, createJson(refusal).body, headers)
                : this;
    }
}
