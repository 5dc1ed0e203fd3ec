package io.hotshard.engine.call;

import io.hotshard.api.Catalog;
import io.hotshard.api.ScheduledCall;
import io.hotshard.api.TransactionFunction;
import java.util.List;

/** A scheduled call whose time has come. Its arguments stay in its row, and are decoded for each execution. */
public final class DueCall extends TransactionCall {
    /** What has let a call start. */
    public enum Admission {
        /** A client has scheduled a call for about this time. The permit covers only a limited rate of loans. */
        RESERVED_PERMIT,
        /** A client has scheduled a call while this one was queued. */
        CLIENT_PERMIT,
        /** The pace of the partitions that have only begun to wait. */
        NEW_QUEUE_PACE,
        PACE;

        public boolean hasPermit() {
            return this == RESERVED_PERMIT || this == CLIENT_PERMIT;
        }
    }

    public final ScheduledCall key;
    public final Admission admission;

    /** Whether an earlier attempt under this leader has ended without a result. */
    public boolean isRetry;

    /**
     * Whether the first execution ignores the partition lock, because the lock has delayed the start already, or because
     * the wait would suspend a queue that other partitions share.
     */
    public boolean isLockExempt;

    /** Identifies the share of the heap that the call uses while it is parked. */
    public int shareId;

    /** How many executions of this attempt have missed a row. */
    public int discardedExecutionCount;

    public DueCall(ScheduledCall key, Admission admission, long partitionHash) {
        this.key = key;
        this.admission = admission;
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
