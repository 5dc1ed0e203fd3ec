package io.hotshard.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.hotshard.api.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The path and the response bodies of {@code POST /v1/functions/NAME/cancel}. */
public final class CancellationRoute {
    public static final String PATH_SUFFIX = "/cancel";

    private CancellationRoute() {}

    /** A function that is itself named "cancel" has the suffix too, but no name before it. */
    static boolean isCancellationPath(String path) {
        return path.startsWith(FunctionRoutes.FUNCTIONS_PATH)
                && path.endsWith(PATH_SUFFIX)
                && path.length() >= FunctionRoutes.FUNCTIONS_PATH.length() + PATH_SUFFIX.length();
    }

    /** resultJson is the request's result, or null if it is cancelled. */
    static byte[] formatBody(byte @Nullable [] resultJson) {
        if (resultJson == null) {
            return "{\"cancelled\":true}".getBytes(UTF_8);
        }
        ByteWriter body = new ByteWriter();
        body.writeBytes("{\"cancelled\":false,\"result\":".getBytes(UTF_8));
        body.writeBytes(resultJson);
        body.writeByte('}');
        return body.toByteArray();
    }
}
