package io.hotshard.server.console;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.admin.NodeStatus;
import io.hotshard.server.admin.SharedResult;
import io.hotshard.server.admin.Verdict;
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
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The read-only web console: public static files, and snapshots of the cluster that need a token. */
public final class ConsoleRoutes {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConsoleRoutes.class);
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

    private final SharedResult<Snapshot> snapshots;

    /** cluster must have the admin token. Its nodes only seed the first survey. newerStateListener gets the cluster state before each snapshot that is ahead of this node, whose tokens can be outdated. */
    public ConsoleRoutes(ClusterFile cluster, int servingNodeId, Consumer<ClusterState> newerStateListener) {
        AdminClient admin = new AdminClient(cluster, NODE_TIMEOUT);
        SnapshotBuilder builder = new SnapshotBuilder(servingNodeId);
        // A page that polls once per interval must find the snapshot expired, despite jitter.
        this.snapshots = new SharedResult<>(
                () -> takeSnapshot(admin, builder, servingNodeId, newerStateListener),
                () -> builder.getIntervalMs() * 9 / 10,
                System::nanoTime);
    }

    /** Returns the verdict that the console shows. */
    public CompletableFuture<Verdict> getVerdict() {
        return snapshots.getResult().thenApply(Snapshot::verdict);
    }

    /** Returns the console's address on node. */
    public static String formatUrl(ClusterFile.Node node) {
        return node.httpUrl() + PATH;
    }

    public void addTo(HttpRouter router) {
        router.addRoute(
                HttpMethod.GET,
                AdminPaths.CONSOLE_SNAPSHOT,
                Access.CONSOLE,
                _ -> snapshots.getResult().thenApplyAsync(ConsoleRoutes::createResponse));
        ApiResponse page = addFile(router, PATH, "index.html", "text/html");
        addFile(router, PATH + "/console.css", "console.css", "text/css");
        addFile(router, PATH + "/icon.svg", "icon.svg", "image/svg+xml");
        SCRIPTS.forEach(name -> addFile(router, PATH + "/" + name, name, "text/javascript"));
        // This route matches every path with its prefix, so it follows the files.
        router.addRoute(
                HttpMethod.GET,
                PATH + "/",
                Access.PUBLIC,
                request -> CompletableFuture.completedFuture(
                        request.pathSuffix().isEmpty()
                                ? page
                                : HttpRouter.createNotFoundResponse(PATH + "/" + request.pathSuffix())));
    }

    private static Snapshot takeSnapshot(
            AdminClient admin, SnapshotBuilder builder, int servingNodeId, Consumer<ClusterState> newerStateListener) {
        long timeNs = System.nanoTime();
        long timeMs = System.currentTimeMillis();
        ClusterSurvey survey = admin.surveyCluster();
        NodeStatus ownReport = survey.reportsByNodeId().get(servingNodeId);
        if (survey.reportsByNodeId().values().stream()
                .anyMatch(report -> ownReport == null || report.directoryVersion() > ownReport.directoryVersion())) {
            try {
                newerStateListener.accept(admin.getClusterState());
            } catch (IOException e) {
                LOGGER.debug("No node gave its cluster state", e);
            }
        }
        return builder.buildSnapshot(survey, timeNs, timeMs);
    }

    private static ApiResponse createResponse(Snapshot snapshot) {
        return ApiResponse.createJson(snapshot).withHeader("cache-control", "no-store");
    }

    private static ApiResponse addFile(HttpRouter router, String path, String resourceName, String mediaType) {
        try (InputStream input = Objects.requireNonNull(ConsoleRoutes.class.getResourceAsStream(resourceName))) {
            ApiResponse response = new ApiResponse(
                    HttpResponseStatus.OK, mediaType + "; charset=utf-8", input.readAllBytes(), FILE_HEADERS);
            router.addRoute(HttpMethod.GET, path, Access.PUBLIC, _ -> CompletableFuture.completedFuture(response));
            return response;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
