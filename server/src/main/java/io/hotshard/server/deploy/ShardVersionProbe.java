package io.hotshard.server.deploy;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.protocol.ShardProgress;
import io.hotshard.server.http.FunctionRoutes.FunctionCaller;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Asks the shards for their version of the application. A node cannot tell by itself that it has missed a deploy. Thread-safe. */
final class ShardVersionProbe {
    /** Each goes to a random partition, so that one shard that is down rarely matters. */
    private static final int QUERY_COUNT = 8;

    /** Far less than the time for which a deploy waits for a silent node. */
    private static final long REUSE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long TIMEOUT_MS = 5000;

    private final FunctionCaller caller;
    private @Nullable CompletableFuture<Long> shardVersion;
    private long startNs;

    ShardVersionProbe(FunctionCaller caller) {
        this.caller = caller;
    }

    /** The future fails with UNAVAILABLE unless a shard confirms that it runs at most knownVersion. */
    CompletableFuture<Void> confirmVersion(long knownVersion) {
        return fetchVersion().handle((version, failure) -> {
            if (failure == null && version <= knownVersion) {
                return null;
            }
            throw new HotshardException(
                    ErrorCode.UNAVAILABLE,
                    Outcome.NOT_APPLIED,
                    "version=" + knownVersion + " of the application refuses the call on this node, but "
                            + (failure == null
                                    ? "the shards run version=" + version
                                    : "no shard has confirmed that it is the current one"));
        });
    }

    private synchronized CompletableFuture<Long> fetchVersion() {
        if (shardVersion != null && System.nanoTime() - startNs < REUSE_NS) {
            return shardVersion;
        }
        CompletableFuture<Long> firstAnswer = new CompletableFuture<>();
        startNs = System.nanoTime();
        shardVersion = firstAnswer.orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS);
        for (int index = 0; index < QUERY_COUNT; index++) {
            long partitionHash = ThreadLocalRandom.current().nextLong();
            var _ = caller.forwardCall(EncodedCall.createProgressQuery(partitionHash), null)
                    .thenAccept(result -> firstAnswer.complete(
                            ShardProgress.decodeResult(result).catalogVersion()));
        }
        return shardVersion;
    }
}
