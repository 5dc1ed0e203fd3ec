package io.hotshard.server.http;

/** The classes of HTTP requests. Each has its own memory, so that none can exhaust that of another. */
enum RequestClass {
    /** Function calls and watches with a token. */
    CALL,
    /** All other requests with a token. */
    OPERATOR,
    /** The requests of a connection that has presented no valid token. */
    ANONYMOUS;

    static boolean isCallUri(String uri) {
        return HttpRouter.matchesPath(
                uri, path -> path.startsWith(FunctionRoutes.BATCH_PATH) || path.startsWith(WatchRoute.PATH));
    }
}
