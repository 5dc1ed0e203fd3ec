package io.hotshard.engine.loan;

import org.jspecify.annotations.Nullable;

/**
 * The part of a call that {@link Loans} manages. While the call waits in an {@link OptimisticGroup}, these fields are
 * its only state. It gets a {@link Reservation} once it must claim rows.
 */
public abstract class RowWaiter {
    /** Set from the first time that the call waits for a row. */
    CallTimestamps.@Nullable Timestamp timestamp;

    /** The group that has requested the call's rows, until the call has returned or claimed them. */
    @Nullable
    OptimisticGroup group;

    long groupRowMask;

    @Nullable
    Reservation reservation;

    int keyChangeCount;
    int excludedKeyCount;

    /** Returns how often the parked call has borrowed an interval that excluded the key which it then needed. */
    public final int getExcludedKeyCount() {
        return excludedKeyCount;
    }

    /** Returns how often the parked call has borrowed a row, and then needed another one instead. */
    public final int getKeyChangeCount() {
        return keyChangeCount;
    }

    /** Returns the constant number of bytes that count against the limit of the shard which the call awaits. */
    public abstract int getChargedBytes();

    /** Returns whether the rows were requested before the first execution, so that the call may not need them. */
    protected abstract boolean isAwaitingPredictedRows();

    /** Returns whether nobody waits for the call's result any more, so that it can be refused. */
    public boolean isAbandoned(long nowNs) {
        return false;
    }

    public final boolean isParked() {
        return timestamp != null;
    }

    /** Loads what the call will touch into the processor's cache. The caller must store the meaningless result. */
    public final long prefetchRows() {
        return group == null ? 0 : group.keys.getPartitionHash(Long.numberOfTrailingZeros(groupRowMask));
    }
}
