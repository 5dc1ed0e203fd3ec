package io.hotshard.engine.statistics;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.hotshard.api.TransactionFunction;
import java.util.UUID;

/**
 * A call that has its reply, with the times of its arrival, of its first execution and of that reply.
 *
 * @param parked whether the call waited for rows or for the disk between startNs and endNs
 */
public record CallTrace(
        TransactionFunction<?, ?> function,
        long partitionHash,
        UUID requestId,
        long arrivalNs,
        long startNs,
        long endNs,
        boolean parked) {
    /** Several times the p99 latency of a busy shard on small machines. */
    public static final long SLOW_CALL_NS = 250_000_000;

    @Override
    public String toString() {
        return "requestId=" + (function.isReadOnly() ? "none" : requestId) + " function=" + function + " partition="
                + function.getHomeKind().formatPartition(partitionHash) + " queueMs="
                + NANOSECONDS.toMillis(startNs - arrivalNs) + (parked ? " parkedMs=" : " executionMs=")
                + NANOSECONDS.toMillis(endNs - startNs);
    }
}
