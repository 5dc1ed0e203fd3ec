package io.hotshard.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A response. If it has streamedParts, they replace body, and each is sent when it completes. They never fail. */
public record ApiResponse(
        HttpResponseStatus status,
        String contentType,
        byte[] body,
        Map<String, String> headers,
        List<CompletableFuture<byte[]>> streamedParts) {
    public static final String JSON_CONTENT_TYPE = "application/json";
    private static final ObjectMapper MAPPER = new ObjectMapper();

    public ApiResponse(HttpResponseStatus status, String contentType, byte[] body) {
        this(status, contentType, body, Map.of());
    }

    public ApiResponse(HttpResponseStatus status, String contentType, byte[] body, Map<String, String> headers) {
        this(status, contentType, body, headers, List.of());
    }

    static ApiResponse createJsonLines(List<CompletableFuture<byte[]>> lines) {
        return new ApiResponse(HttpResponseStatus.OK, "application/jsonl", new byte[0], Map.of(), lines);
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

    public ApiResponse withHeader(String name, String value) {
        Map<String, String> newHeaders = new HashMap<>(headers);
        newHeaders.put(name, value);
        return new ApiResponse(status, contentType, body, newHeaders, streamedParts);
    }
}
