package io.hotshard.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.protocol.Hello;
import io.hotshard.protocol.NodeIdentity;
import io.hotshard.server.access.AuditLog;
import io.hotshard.server.access.Scope;
import io.hotshard.server.access.Token;
import io.hotshard.server.access.TokenAuthority;
import io.hotshard.server.admin.AdminPaths;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Authorizes requests and passes them to routes. Thread-safe. */
public final class HttpRouter {
    private static final String BEARER_PREFIX = "Bearer ";
    private static final Token ANONYMOUS = Token.createUnlisted("(anonymous)", Scope.MONITOR);

    /** Of one path, for the requests without a token. Those of closed connections count until their handlers end. */
    static final int MAX_PUBLIC_REQUEST_COUNT = 2048;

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
    private final TokenAuthority tokens;
    private final AuditLog auditLog = new AuditLog();
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private final Semaphore largeBodyPermits = new Semaphore(BodyLimiter.MAX_LARGE_BODY_COUNT);
    private final Semaphore operatorBodyPermits = new Semaphore(BodyLimiter.MAX_LARGE_OPERATOR_BODY_COUNT);
    private final Semaphore reservedBodyPermits = new Semaphore(BodyLimiter.RESERVED_OPERATOR_BODY_COUNT);
    private final Map<String, Semaphore> publicPermitsByPath = new ConcurrentHashMap<>();

    public HttpRouter(NodeIdentity identity, TokenAuthority tokens) {
        this.identity = identity;
        this.tokens = tokens;
    }

    /** Creates a router whose two tokens never change. */
    public HttpRouter(NodeIdentity identity, String applicationToken, String adminToken) {
        this(identity, new TokenAuthority(applicationToken, adminToken));
    }

    /** Adds a route. A path that ends in a slash, other than the root, matches every path that starts with it. */
    public void addRoute(HttpMethod method, String path, Access access, Handler handler) {
        Handler limitedHandler =
                access == Access.PUBLIC ? request -> servePublicRequest(path, handler, request) : handler;
        routes.add(new Route(method, path, access, limitedHandler));
        if (method.equals(HttpMethod.GET)) {
            routes.add(new Route(HttpMethod.HEAD, path, access, limitedHandler));
        }
    }

    private CompletionStage<ApiResponse> servePublicRequest(String path, Handler handler, ApiRequest request) {
        Semaphore permits = publicPermitsByPath.computeIfAbsent(path, _ -> new Semaphore(MAX_PUBLIC_REQUEST_COUNT));
        if (!permits.tryAcquire()) {
            throw new HotshardException(
                    ErrorCode.OVERLOADED,
                    Outcome.NOT_APPLIED,
                    "the node is handling " + MAX_PUBLIC_REQUEST_COUNT + " other requests for " + path);
        }
        return completedFuture(request).thenCompose(handler::handleRequest).whenComplete((_, _) -> permits.release());
    }

    /** Returns the token that each route requires, by its method and path, as in "GET /metrics". */
    public Map<String, Access> getAccessByRoute() {
        return routes.stream().collect(Collectors.toMap(route -> route.method() + " " + route.path(), Route::access));
    }

    /** Returns the response to request, which the caller may release at once. The stage never fails. */
    CompletionStage<ApiResponse> routeRequest(Channel channel, FullHttpRequest request) {
        if (tokens.knowsTokens()
                || !request.method().equals(HttpMethod.POST)
                || !matchesPath(request.uri(), path -> path.startsWith(AdminPaths.PREFIX))) {
            return routeNow(channel, request);
        }
        // A recovery can begin as soon as the intact node has started, from which this one is about to get the tokens.
        FullHttpRequest retained = request.retain();
        return tokens.awaitTokens()
                .thenComposeAsync(_ -> routeNow(channel, retained), channel.eventLoop())
                .whenComplete((_, _) -> retained.release());
    }

    private CompletionStage<ApiResponse> routeNow(Channel channel, FullHttpRequest request) {
        try {
            return invokeRoute(channel, request).exceptionally(ErrorResponses::createResponse);
        } catch (RuntimeException e) {
            return completedFuture(ErrorResponses.createResponse(e));
        }
    }

    private CompletionStage<ApiResponse> invokeRoute(Channel channel, FullHttpRequest request) {
        NodeIdentity target = findTarget(request);
        if (target != null && !identity.matchesTarget(target)) {
            return completedFuture(ApiResponse.createRefusal(
                    HttpResponseStatus.MISDIRECTED_REQUEST, "MISDIRECTED_REQUEST", identity.describeMismatch(target)));
        }
        QueryStringDecoder uri = decodeUri(request.uri());
        for (Route route : routes) {
            if (route.method().equals(request.method()) && route.matchesPath(uri.path())) {
                Token token =
                        requireAccess(route.access(), channel, request.headers().get(HttpHeaderNames.AUTHORIZATION));
                if (route.access() == Access.ADMIN) {
                    auditLog.logRequest(token, request.method() + " " + request.uri());
                } else if (route.access() == Access.EXPORT) {
                    auditLog.logTransfer(channel, token, request.method() + " " + route.path());
                }
                if (failsPrecondition(request)) {
                    return completedFuture(ApiResponse.createRefusal(
                            HttpResponseStatus.PRECONDITION_FAILED,
                            ErrorCode.INVALID_ARGUMENT.name(),
                            "If-Match cannot match, because no resource has an entity tag"));
                }
                SingleDelivery.validateHeader(request.headers());
                String pathSuffix = uri.path().substring(route.path().length());
                byte[] body = ByteBufUtil.getBytes(request.content());
                BooleanSupplier revocationCheck =
                        token.equals(ANONYMOUS) ? () -> false : tokens.createRevocationCheck(channel);
                return route.handler()
                        .handleRequest(new ApiRequest(
                                pathSuffix, uri.parameters(), request.headers(), body, token, revocationCheck));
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
            if (!decoder.rawQuery().isEmpty()) {
                requireEscapedUtf8(decoder.rawQuery());
            }
            return decoder;
        } catch (IllegalArgumentException e) {
            throw new InvalidArgumentException("malformed URI: " + e.getMessage());
        }
    }

    /** The decoder would read unescaped bytes as Latin-1, and replace malformed ones, so that a key would name another row. */
    private static void requireEscapedUtf8(String query) {
        byte[] bytes = QueryStringDecoder.decodeComponent(query, StandardCharsets.ISO_8859_1)
                .getBytes(StandardCharsets.ISO_8859_1);
        if (query.chars().anyMatch(character -> character > Byte.MAX_VALUE)
                || !ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8)) {
            throw new IllegalArgumentException("the query must be percent-encoded UTF-8");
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

    public static ApiResponse createNotFoundResponse(String path) {
        return ApiResponse.createRefusal(HttpResponseStatus.NOT_FOUND, "NOT_FOUND", "no route has path " + path);
    }

    private ApiResponse createUnroutedResponse(HttpMethod method, String path) {
        String allowedMethods = routes.stream()
                .filter(route -> route.matchesPath(path))
                .map(route -> route.method().name())
                .distinct()
                .collect(Collectors.joining(", "));
        if (allowedMethods.isEmpty()) {
            return createNotFoundResponse(path);
        }
        String message = "path " + path + " accepts " + allowedMethods + ", not " + method;
        return ApiResponse.createRefusal(HttpResponseStatus.METHOD_NOT_ALLOWED, "METHOD_NOT_ALLOWED", message)
                .withHeader("allow", allowedMethods);
    }

    Semaphore getLargeBodyPermits() {
        return largeBodyPermits;
    }

    Semaphore getReservedBodyPermits() {
        return reservedBodyPermits;
    }

    Semaphore getOperatorBodyPermits() {
        return operatorBodyPermits;
    }

    /** Returns null unless request has a valid token. */
    @Nullable
    BooleanSupplier findRevocationCheck(HttpRequest request) {
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
        return authorization != null && hasBearerPrefix(authorization)
                ? tokens.findRevocationCheck(parseSecret(authorization))
                : null;
    }

    private static boolean hasBearerPrefix(String authorization) {
        return authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
    }

    /** Leaves the channel's secret unchanged, since a stream of an earlier request can still be using it. */
    void requireAnyToken(@Nullable String authorization) {
        tokens.authenticateSecret(parseSecret(authorization));
    }

    /** Like {@link #requireAnyToken}, for the admin scope. action completes the message of the error. */
    void requireAdminToken(@Nullable String authorization, String action) {
        Token token = tokens.authenticateSecret(parseSecret(authorization));
        if (!Access.ADMIN.admitsScope(token.scope())) {
            throw token.createDenial(action);
        }
    }

    /** Returns whether method and uri have a route for operators that admits the token. Throws like {@link #requireAnyToken}. */
    boolean admitsOperator(HttpMethod method, String uri, @Nullable String authorization) {
        Scope scope = tokens.authenticateSecret(parseSecret(authorization)).scope();
        return matchesPath(
                uri,
                path -> routes.stream()
                        .anyMatch(route -> (route.access() == Access.ADMIN || route.access() == Access.EXPORT)
                                && route.access().admitsScope(scope)
                                && route.method().equals(method)
                                && route.matchesPath(path)));
    }

    private static String parseSecret(@Nullable String authorization) {
        if (authorization == null || !hasBearerPrefix(authorization)) {
            throw new HotshardException(
                    ErrorCode.UNAUTHENTICATED,
                    Outcome.NOT_APPLIED,
                    "the Authorization header must be 'Bearer TOKEN' with a token of this cluster");
        }
        return authorization.substring(BEARER_PREFIX.length()).strip();
    }

    /** Returns the request's token. Its revocation closes channel, and so ends a streamed response. */
    private Token requireAccess(Access access, Channel channel, @Nullable String authorization) {
        if (access == Access.PUBLIC) {
            return ANONYMOUS;
        }
        String secret = parseSecret(authorization);
        if (access == Access.MONITOR && tokens.isUnconfirmedAdminToken(secret)) {
            // Such a node has no data, and its status tells an operator why.
            return ANONYMOUS;
        }
        Token token = tokens.authenticateChannel(channel, secret, Hello.NO_TOKEN_LIST_VERSION);
        if (!access.admitsScope(token.scope())) {
            throw token.createDenial("this route");
        }
        return token;
    }
}
