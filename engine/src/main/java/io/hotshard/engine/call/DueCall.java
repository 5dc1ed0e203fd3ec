package io.hotshard.engine.call;

import io.hotshard.api.Catalog;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** A scheduled call whose time has come. Its arguments stay in its row, and are decoded for each execution. */
public final class DueCall extends TransactionCall {
    public final ScheduledCall key;
    /** See {@link DueCallPacer}. */
    public final boolean hasPermit;

    /** Whether an earlier attempt under this leader has failed. */
    public boolean isRetry;

    /** Whether its permit was reserved for its time. Such a permit does not cover loans. */
    public boolean isReserved;

    /** How many executions of this attempt have missed a row. */
    public int discardedExecutionCount;

    public DueCall(ScheduledCall key, boolean hasPermit, long partitionHash) {
        this.key = key;
        this.hasPermit = hasPermit;
        this.partitionHash = partitionHash;
    }

    /** Runs the function's home selector, which is application code. */
    public void bindArguments(
            Catalog catalog, TransactionFunction<?, ?> function, Record arguments, int argumentBytes) {
        bindFunction(catalog, function, arguments, argumentBytes);
    }

    /** A scheduled call cannot be refused, so it counts against no shard's limit. */
    @Override
    public int getChargedBytes() {
        return 0;
    }

    @Override
    public List<Caller> getCallers() {
        return List.of();
    }
}
