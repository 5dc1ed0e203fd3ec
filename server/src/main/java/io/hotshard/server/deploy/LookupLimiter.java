package io.hotshard.server.deploy;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.server.http.FunctionRoutes.FunctionCaller;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Limits a node's unanswered lookups for each shard. A leader has room for only so many calls that await a lookup, and
 * those for one unavailable shard must not take it all. Thread-safe.
 */
final class LookupLimiter implements FunctionCaller {
    static final int MAX_LOOKUPS_PER_SHARD = 256;

    private final FunctionCaller caller;
    private final LongToIntFunction shardIdFinder;
    private final Map<Integer, Semaphore> permitsByShardId = new ConcurrentHashMap<>();

    LookupLimiter(FunctionCaller caller, LongToIntFunction shardIdFinder) {
        this.caller = caller;
        this.shardIdFinder = shardIdFinder;
    }

    @Override
    public CompletableFuture<byte[]> forwardCall(EncodedCall lookup, @Nullable RequestId requestId) {
        int shardId = shardIdFinder.applyAsInt(lookup.getPartitionHash());
        Semaphore permits = permitsByShardId.computeIfAbsent(shardId, _ -> new Semaphore(MAX_LOOKUPS_PER_SHARD));
        if (!permits.tryAcquire()) {
            String message = "shardId=" + shardId + " has yet to answer " + MAX_LOOKUPS_PER_SHARD + " lookups";
            return CompletableFuture.failedFuture(
                    new HotshardException(ErrorCode.OVERLOADED, Outcome.NOT_APPLIED, message));
        }
        return CompletableFuture.completedFuture(lookup)
                .thenCompose(_ -> caller.forwardCall(lookup, requestId))
                .whenComplete((_, _) -> permits.release());
    }
}
