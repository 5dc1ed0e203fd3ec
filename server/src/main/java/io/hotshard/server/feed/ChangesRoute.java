package io.hotshard.server.feed;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Outcome;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.HotshardClient;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapLease;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.json.ChangeJsonWriter;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.server.admin.AdminPaths;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiRequest;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.FrontEndSchemas;
import io.hotshard.server.http.HttpRouter;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The administrative route that streams the change feed. This node is then the consumer of all shards. */
public final class ChangesRoute {
    // Together these bound the heap that the streams take without a lease.
    private static final int MAX_STREAM_COUNT = 8;
    private static final int BUFFER_BYTES = 1024 * 1024;

    /** Below the timeout of the TypeScript client and of the Kafka connector. */
    private static final long VERSION_CHECK_TIMEOUT_MS = 3_000;

    public record Request(
            List<String> tables,
            @Nullable Boolean snapshot,
            @Nullable String cursor,
            @Nullable String slice,
            @Nullable Boolean reset,
            @Nullable Boolean exitWhenIdle,
            @Nullable Boolean snapshotCursorOnly) {
        ChangeFeedOptions createOptions() {
            if (isSet(snapshotCursorOnly) && (isSet(snapshot) || cursor != null)) {
                throw new InvalidArgumentException("snapshotCursorOnly excludes snapshot and cursor");
            }
            return new ChangeFeedOptions(isSet(snapshot), cursor, slice, isSet(reset), isSet(exitWhenIdle));
        }

        private static boolean isSet(@Nullable Boolean flag) {
            return flag != null && flag;
        }
    }

    private final Supplier<HotshardClient> clients;
    private final Supplier<FrontEndSchemas> schemas;
    private final HeapBudget heap;
    private final ServingShardMonitor servingShards;
    private final Semaphore streamPermits = new Semaphore(MAX_STREAM_COUNT);

    public ChangesRoute(
            Supplier<HotshardClient> clients,
            Supplier<FrontEndSchemas> schemas,
            HeapBudget heap,
            ServingShardMonitor servingShards) {
        this.servingShards = servingShards;
        this.heap = heap;
        this.clients = clients;
        this.schemas = schemas;
    }

    public void addTo(HttpRouter router) {
        router.addRoute(
                HttpMethod.POST,
                AdminPaths.CHANGES,
                Access.EXPORT,
                request -> CompletableFuture.supplyAsync(() -> openStream(request), Thread::startVirtualThread));
    }

    private ApiResponse openStream(ApiRequest request) {
        boolean quotesLargeIntegers = request.shouldQuoteLargeIntegers();
        Request selection = RecordJson.parseRecord(Request.class, request.body());
        for (String table : selection.tables()) {
            if (!request.token().allowsTable(table)) {
                throw request.token().createDenial("table '" + table + "'");
            }
        }
        selection.tables().forEach(table -> requireTable(table, selection.cursor() != null));
        HeapLease pageLease = heap.openLease(HeapPool.HTTP_REQUESTS);
        JsonChangeFeed feed = openFeed(selection, pageLease);
        return ApiResponse.createJsonStream(stream -> {
            try (pageLease;
                    feed) {
                ChangeJsonWriter output = new ChangeJsonWriter(stream, quotesLargeIntegers);
                try {
                    if (Request.isSet(selection.snapshotCursorOnly())) {
                        feed.writeSnapshotCursor(output);
                    } else {
                        feed.writePages(output, servingShards::isServing);
                    }
                } catch (HotshardException e) {
                    output.writeError(e);
                }
            } finally {
                streamPermits.release();
            }
        });
    }

    /** A consumer gives up on an unknown table, so this node must not have missed the deploy that adds it. */
    private void requireTable(String name, boolean hasCursor) {
        FrontEndSchemas versions = schemas.get();
        try {
            JsonChangeFeed.requireTableId(versions.current(), name, hasCursor);
        } catch (InvalidArgumentException refusal) {
            versions.confirmRefusal(catalog -> catalog.findTable(name) != null, refusal)
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, VERSION_CHECK_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join();
            throw new HotshardException(
                    ErrorCode.UNAVAILABLE,
                    Outcome.NOT_APPLIED,
                    "this node lacks table '" + name + "', and may have missed a deploy");
        }
    }

    /** Takes a permit, unless it throws. */
    private JsonChangeFeed openFeed(Request request, HeapLease pageLease) {
        if (!streamPermits.tryAcquire()) {
            throw new HotshardException(
                    ErrorCode.OVERLOADED,
                    Outcome.NOT_APPLIED,
                    "this node already streams " + MAX_STREAM_COUNT + " change feeds; use another node");
        }
        try {
            return new JsonChangeFeed(
                    clients.get(),
                    this::selectDeclarations,
                    request.tables(),
                    request.createOptions(),
                    BUFFER_BYTES,
                    pageLease);
        } catch (IOException | RuntimeException e) {
            pageLease.close();
            streamPermits.release();
            throw new CompletionException(e);
        }
    }

    private JsonChangeFeed.Declarations selectDeclarations(long minVersion) {
        FrontEndSchemas versions = schemas.get();
        Catalog catalog = versions.current().getVersion() >= minVersion ? versions.current() : versions.staged();
        return new JsonChangeFeed.Declarations(catalog.getVersion(), catalog);
    }
}
