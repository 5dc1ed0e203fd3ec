package io.hotshard.server.http;

import io.hotshard.api.Catalog;
import io.hotshard.api.schema.FunctionSignature;
import io.hotshard.server.access.Token;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An authorized request.
 *
 * @param pathSuffix the decoded path after a prefix route's path, else empty
 * @param parameters the decoded query parameters
 * @param revocationCheck whether the secret of token has been revoked since. A route that holds the request must test it.
 */
public record ApiRequest(
        String pathSuffix,
        Map<String, List<String>> parameters,
        HttpHeaders headers,
        byte[] body,
        Token token,
        BooleanSupplier revocationCheck) {
    /** Throws PERMISSION_DENIED unless the token can call the function. One that catalog lacks counts as read-only. */
    public void requireFunction(String functionName, Catalog catalog) {
        if (!token.allowsAllCalls()) {
            FunctionSignature signature = catalog.findSignature(functionName);
            if (!token.allowsFunction(functionName, signature == null || signature.readOnly())) {
                throw token.createDenial("function '" + functionName + "'");
            }
        }
    }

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
