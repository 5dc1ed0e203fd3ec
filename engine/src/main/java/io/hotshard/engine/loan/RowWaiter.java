package io.hotshard.engine.loan;

import org.jspecify.annotations.Nullable;

/**
 * The part of a call that {@link LoanManager} manages. While the call waits in {@link OptimisticGroup}s, its shares are
 * its only state. It gets a {@link Reservation} once it must claim rows.
 */
public abstract class RowWaiter extends GroupShare {
    public static final long NO_PARTITION = 0;

    /** A partition of this shard whose lendable rows the parked call needs too, or NO_PARTITION. It is only prefetched. */
    public long ownedPartitionHash;

    /** Set from the first time that the call waits for a row. */
    CallTimestamps.@Nullable Timestamp timestamp;

    /** The number of the call's groups whose owners have not answered. It stays 0 for a call with one group. */
    int pendingGroupCount;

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

    /** Returns whether a call that has claimed rows waits only for the executor, or is executing. */
    public final boolean isReady() {
        return reservation != null && reservation.isReady();
    }

    public final boolean isParked() {
        return timestamp != null;
    }

    /** Loads what the call will touch into the processor's cache. The caller must store the meaningless result. */
    public final long prefetchRows() {
        long sum = 0;
        for (GroupShare share = this; share != null && share.group != null; share = share.nextShare) {
            sum += share.group.prefetchRows(share.groupRowMask);
        }
        return sum;
    }

    final @Nullable GroupShare findShare(OptimisticGroup searchedGroup) {
        GroupShare share = this;
        while (share != null && share.group != searchedGroup) {
            share = share.nextShare;
        }
        return share;
    }

    final void clearShares() {
        for (GroupShare share = this; share != null; share = share.nextShare) {
            share.getGroup().removeShare();
        }
        group = null;
        nextShare = null;
    }
}
