package io.hotshard.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.protocol.NodeIdentity;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Authorizes requests and passes them to routes. Thread-safe. */
public final class HttpRouter {
    private static final String BEARER_PREFIX = "Bearer ";

    /** Runs on an event loop, so it must not block. A {@link HotshardException} becomes the matching error response. */
    @FunctionalInterface
    public interface Handler {
        CompletionStage<ApiResponse> handleRequest(ApiRequest request);
    }

    private record Route(HttpMethod method, String path, Access access, Handler handler) {
        boolean matchesPath(String requestPath) {
            boolean prefix = path.length() > 1 && path.endsWith("/");
            return prefix ? requestPath.startsWith(path) : requestPath.equals(path);
        }
    }

    private final NodeIdentity identity;
    private final byte[] applicationToken;
    private final byte[] adminToken;
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private final Semaphore largeBodyPermits = new Semaphore(BodyLimiter.MAX_LARGE_BODY_COUNT);

    public HttpRouter(NodeIdentity identity, String applicationToken, String adminToken) {
        if (applicationToken.isEmpty() || adminToken.isEmpty()) {
            throw new IllegalArgumentException("applicationToken and adminToken must not be empty");
        }
        this.identity = identity;
        this.applicationToken = applicationToken.getBytes(StandardCharsets.UTF_8);
        this.adminToken = adminToken.getBytes(StandardCharsets.UTF_8);
    }

    /** Adds a route. A path that ends in a slash, other than the root, matches every path that starts with it. */
    public void addRoute(HttpMethod method, String path, Access access, Handler handler) {
        routes.add(new Route(method, path, access, handler));
        if (method.equals(HttpMethod.GET)) {
            routes.add(new Route(HttpMethod.HEAD, path, access, handler));
        }
    }

    /** Returns the token that each route requires, by its method and path, as in "GET /metrics". */
    public Map<String, Access> getAccessByRoute() {
        return routes.stream().collect(Collectors.toMap(route -> route.method() + " " + route.path(), Route::access));
    }

    /** Returns the response to request, which the caller may release at once. The stage never fails. */
    CompletionStage<ApiResponse> routeRequest(FullHttpRequest request) {
        try {
            return invokeRoute(request).exceptionally(ErrorResponses::createResponse);
        } catch (RuntimeException e) {
            return completedFuture(ErrorResponses.createResponse(e));
        }
    }

    private CompletionStage<ApiResponse> invokeRoute(FullHttpRequest request) {
        NodeIdentity target = findTarget(request);
        if (target != null && !identity.matchesTarget(target)) {
            return completedFuture(ApiResponse.createRefusal(
                    HttpResponseStatus.MISDIRECTED_REQUEST, "MISDIRECTED_REQUEST", identity.describeMismatch(target)));
        }
        QueryStringDecoder uri = decodeUri(request.uri());
        for (Route route : routes) {
            if (route.method().equals(request.method()) && route.matchesPath(uri.path())) {
                requireAccess(route.access(), request.headers().get(HttpHeaderNames.AUTHORIZATION));
                if (failsPrecondition(request)) {
                    return completedFuture(ApiResponse.createRefusal(
                            HttpResponseStatus.PRECONDITION_FAILED,
                            ErrorCode.INVALID_ARGUMENT.name(),
                            "If-Match cannot match, because no resource has an entity tag"));
                }
                SingleDelivery.validateHeader(request.headers());
                String pathSuffix = uri.path().substring(route.path().length());
                byte[] body = ByteBufUtil.getBytes(request.content());
                return route.handler()
                        .handleRequest(new ApiRequest(pathSuffix, uri.parameters(), request.headers(), body));
            }
        }
        return completedFuture(createUnroutedResponse(request.method(), uri.path()));
    }

    /** Returns whether the path of uri, as the routes see it, starts with pathPrefix. A malformed uri has no route. */
    static boolean hasPathPrefix(String uri, String pathPrefix) {
        return matchesPath(uri, path -> path.startsWith(pathPrefix));
    }

    static boolean matchesPath(String uri, Predicate<String> condition) {
        try {
            return condition.test(decodeUri(uri).path());
        } catch (InvalidArgumentException _) {
            return false;
        }
    }

    /** No resource has an entity tag, so only "*" can match (RFC 9110, 13.1.1). */
    private static boolean failsPrecondition(FullHttpRequest request) {
        String entityTags = request.headers().get(HttpHeaderNames.IF_MATCH);
        return entityTags != null && !entityTags.equals("*");
    }

    private static @Nullable NodeIdentity findTarget(FullHttpRequest request) {
        String value = request.headers().get(NodeIdentity.HTTP_HEADER);
        try {
            return value == null ? null : NodeIdentity.parseHeader(value);
        } catch (IllegalArgumentException e) {
            throw new InvalidArgumentException(NodeIdentity.HTTP_HEADER + " must be of the form NODE_ID[@CLUSTER_ID]");
        }
    }

    private static QueryStringDecoder decodeUri(String uri) {
        try {
            // The decoder is lazy, and caches both parts.
            QueryStringDecoder decoder = HttpUtil.isOriginForm(uri)
                    ? new QueryStringDecoder(uri)
                    : new QueryStringDecoder(parseAbsoluteUri(uri));
            decoder.path();
            decoder.parameters();
            return decoder;
        } catch (IllegalArgumentException e) {
            throw new InvalidArgumentException("malformed URI: " + e.getMessage());
        }
    }

    /** A server must accept the form of target that a client sends to a proxy (RFC 9112, 3.2.2; RFC 9110, 4.2). */
    private static URI parseAbsoluteUri(String text) {
        URI uri = URI.create(text);
        String authority = uri.getRawAuthority();
        if (authority == null || !text.matches("(?i)https?://.*")) {
            throw new IllegalArgumentException("it is neither a path nor an absolute HTTP URL");
        }
        if (authority.startsWith(":") || authority.contains("@")) {
            throw new IllegalArgumentException("its authority must have a host and no user information");
        }
        return uri;
    }

    private ApiResponse createUnroutedResponse(HttpMethod method, String path) {
        String allowedMethods = routes.stream()
                .filter(route -> route.matchesPath(path))
                .map(route -> route.method().name())
                .collect(Collectors.joining(", "));
        if (allowedMethods.isEmpty()) {
            return ApiResponse.createRefusal(HttpResponseStatus.NOT_FOUND, "NOT_FOUND", "no route has path " + path);
        }
        String message = "path " + path + " accepts " + allowedMethods + ", not " + method;
        return ApiResponse.createRefusal(HttpResponseStatus.METHOD_NOT_ALLOWED, "METHOD_NOT_ALLOWED", message)
                .withHeader("allow", allowedMethods);
    }

    Semaphore getLargeBodyPermits() {
        return largeBodyPermits;
    }

    void requireAccess(Access requiredAccess, @Nullable String authorization) {
        Access grantedAccess = getGrantedAccess(authorization);
        if (grantedAccess.compareTo(requiredAccess) >= 0) {
            return;
        }
        if (grantedAccess == Access.PUBLIC) {
            throw new HotshardException(
                    ErrorCode.UNAUTHENTICATED,
                    Outcome.NOT_APPLIED,
                    "the Authorization header must be 'Bearer TOKEN' with a token of this cluster");
        }
        throw new HotshardException(
                ErrorCode.PERMISSION_DENIED, Outcome.NOT_APPLIED, "this route requires the admin token");
    }

    private Access getGrantedAccess(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return Access.PUBLIC;
        }
        byte[] token = authorization.substring(BEARER_PREFIX.length()).strip().getBytes(StandardCharsets.UTF_8);
        // The running time of isEqual depends only on the length of its first argument.
        if (MessageDigest.isEqual(token, adminToken)) {
            return Access.ADMIN;
        }
        return MessageDigest.isEqual(token, applicationToken) ? Access.APPLICATION : Access.PUBLIC;
    }
}
