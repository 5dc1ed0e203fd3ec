package io.hotshard.server.deploy;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.cluster.deployment.Deployment;
import io.hotshard.cluster.deployment.Documents;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.HttpRouter;
import io.hotshard.server.legacy.LegacyNodeReport;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** The administrative routes through which jars reach the nodes. No route activates a jar. */
record ApplicationRoutes(
        ApplicationFiles files,
        ApplicationStore store,
        @Nullable LegacyNodeReport legacyReport) {
    static final String DEPLOYMENT_PATH = "/v1/admin/application/deployment";
    static final String ACTIVATED_HISTORY_PATH = "/v1/admin/application/activated-history";
    static final String LEGACY_REPORT_PATH = "/v1/admin/application/legacy-report";
    static final String UPLOAD_PATH = "/v1/admin/application/upload";
    static final String PARTS_PATH = "/v1/admin/application/parts/";
    static final String PART_CONTENT_TYPE = "application/octet-stream";

    void addTo(HttpRouter router) {
        router.addRoute(HttpMethod.GET, DEPLOYMENT_PATH, Access.ADMIN, _ -> respondOffLoop(this::readDeployment));
        router.addRoute(
                HttpMethod.GET,
                ACTIVATED_HISTORY_PATH,
                Access.EXPORT,
                _ -> respondOffLoop(() -> createResponse(store.getState().activatedHistory())));
        if (legacyReport != null) {
            router.addRoute(
                    HttpMethod.GET,
                    LEGACY_REPORT_PATH,
                    Access.ADMIN,
                    _ -> respondOffLoop(() -> createResponse(legacyReport)));
        }
        router.addRoute(
                HttpMethod.GET,
                PARTS_PATH,
                Access.EXPORT,
                request -> respondOffLoop(() -> readPart(request.pathSuffix())));
        router.addRoute(
                HttpMethod.POST, UPLOAD_PATH, Access.ADMIN, request -> respondOffLoop(() -> storePart(request.body())));
    }

    private ApiResponse readPart(String digest) throws IOException {
        byte[] part = store.findPart(digest);
        if (part == null) {
            throw new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "this node lacks part " + digest);
        }
        return new ApiResponse(HttpResponseStatus.OK, PART_CONTENT_TYPE, part);
    }

    private ApiResponse readDeployment() {
        Deployment deployment = store.getState().deployment();
        if (deployment == null || deployment.revision() == 0) {
            throw new HotshardException(
                    ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "this node has no deployment from the directory");
        }
        return createResponse(deployment);
    }

    private static ApiResponse createResponse(Record document) {
        return new ApiResponse(HttpResponseStatus.OK, "application/json", Documents.encodeJson(document));
    }

    private ApiResponse storePart(byte[] part) throws IOException {
        files.storeUpload(part);
        return ApiResponse.createJson(Map.of("status", "OK"));
    }

    private static CompletionStage<ApiResponse> respondOffLoop(Callable<ApiResponse> handler) {
        CompletableFuture<ApiResponse> response = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                response.complete(handler.call());
            } catch (Exception e) {
                response.completeExceptionally(e);
            }
        });
        return response;
    }
}
