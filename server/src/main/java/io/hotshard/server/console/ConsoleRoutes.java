package io.hotshard.server.console;

import io.hotshard.client.ClusterFile;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.HttpRouter;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The read-only web console: public static files, and snapshots of the cluster that need a token. */
public final class ConsoleRoutes {
    private static final String PATH = "/console";
    /** A paused node delays every snapshot by this much. */
    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(1);

    private static final List<String> SCRIPTS = List.of("main.js", "charts.js", "dom.js", "events.js", "views.js");
    private static final Map<String, String> FILE_HEADERS = Map.of(
            "content-security-policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
                    + " require-trusted-types-for 'script'",
            "referrer-policy",
            "no-referrer",
            "cache-control",
            "no-cache");

    private final SnapshotCache snapshots;

    /** cluster must have all nodes and the admin token. */
    public ConsoleRoutes(ClusterFile cluster, int servingNodeId) {
        this.snapshots = new SnapshotCache(
                new AdminClient(cluster, NODE_TIMEOUT)::surveyCluster,
                new SnapshotBuilder(cluster, servingNodeId),
                System::nanoTime);
    }

    /** Returns the console's address on node. */
    public static String formatUrl(ClusterFile.Node node) {
        return node.httpUrl() + PATH;
    }

    public void addTo(HttpRouter router) {
        router.addRoute(HttpMethod.GET, "/v1/console/snapshot", Access.APPLICATION, _ -> snapshots.getResponse());
        addFile(router, PATH, "index.html", "text/html");
        addFile(router, PATH + "/console.css", "console.css", "text/css");
        addFile(router, PATH + "/icon.svg", "icon.svg", "image/svg+xml");
        SCRIPTS.forEach(name -> addFile(router, PATH + "/" + name, name, "text/javascript"));
    }

    private static void addFile(HttpRouter router, String path, String resourceName, String mediaType) {
        try (InputStream input = Objects.requireNonNull(ConsoleRoutes.class.getResourceAsStream(resourceName))) {
            ApiResponse response = new ApiResponse(
                    HttpResponseStatus.OK, mediaType + "; charset=utf-8", input.readAllBytes(), FILE_HEADERS);
            router.addRoute(HttpMethod.GET, path, Access.PUBLIC, _ -> CompletableFuture.completedFuture(response));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
