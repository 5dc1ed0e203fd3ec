package io.hotshard.server.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An authorized request.
 *
 * @param pathSuffix the decoded path after a prefix route's path, else empty
 * @param parameters the decoded query parameters
 */
public record ApiRequest(String pathSuffix, Map<String, List<String>> parameters, HttpHeaders headers, byte[] body) {
    /** Throws InvalidArgumentException if the header that decides this is malformed. */
    public boolean shouldQuoteLargeIntegers() {
        return CallerHeaders.shouldQuoteLargeIntegers(headers);
    }

    /** Returns the first value of a query parameter, or null. */
    public @Nullable String findParameter(String name) {
        List<String> values = parameters.get(name);
        return values == null ? null : values.getFirst();
    }
}
