package io.hotshard.server.console;

import io.hotshard.server.admin.ClusterSurvey;
import io.hotshard.server.http.ApiResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Surveys the cluster on demand, and about once per interval at most, however many pages ask. Thread-safe. */
final class SnapshotCache {
    private final Supplier<ClusterSurvey> surveyor;
    private final SnapshotBuilder builder;
    private final LongSupplier nanoClock;
    private @Nullable CompletableFuture<ApiResponse> latestResponse;
    private long expiryTimeNs;

    SnapshotCache(Supplier<ClusterSurvey> surveyor, SnapshotBuilder builder, LongSupplier nanoClock) {
        this.surveyor = surveyor;
        this.builder = builder;
        this.nanoClock = nanoClock;
    }

    /** Does not block. A survey starts only after the previous one has finished, which also serializes builder. */
    synchronized CompletableFuture<ApiResponse> getResponse() {
        long nowNs = nanoClock.getAsLong();
        if (latestResponse == null || (latestResponse.isDone() && nowNs - expiryTimeNs >= 0)) {
            // A page that polls once per interval must find the snapshot expired, despite jitter.
            expiryTimeNs = nowNs + TimeUnit.MILLISECONDS.toNanos(builder.getIntervalMs()) * 9 / 10;
            latestResponse = CompletableFuture.supplyAsync(() -> createResponse(nowNs), Thread::startVirtualThread);
        }
        return latestResponse;
    }

    private ApiResponse createResponse(long timeNs) {
        long timeMs = System.currentTimeMillis();
        return ApiResponse.createJson(builder.buildSnapshot(surveyor.get(), timeNs, timeMs))
                .withHeader("cache-control", "no-store");
    }
}
