package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.loan.LoanMessage.Grant;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An acquire for calls that expect their rows to be free. A call is in one group for each of its owners. It never waits, and has
 * one grant. A row gets a {@link BorrowedRow} only if its call waits again, or if another call needs it. Otherwise its
 * call uses it through {@link GrantedRows}.
 */
final class OptimisticGroup extends RowGroup {

    private static final RowWaiter[] NO_CALLS = {};

    /** Empty once no call has a share. */
    RowWaiter[] calls;

    int callCount;

    /** The timestamp of the oldest known call of another shard that waits for any of the rows. */
    long contenderTimestamp = CallTimestamps.NONE;

    // See PredictedAcquires.
    boolean hasPredictedCalls;
    long deadlineNs = Long.MAX_VALUE;

    /** See {@link HeldGrants}. */
    long answeredNs;

    /** Whether a call is also in the group of another owner. */
    boolean sharesCalls;

    /** The sum of {@link RowWaiter#getChargedBytes} over the calls. */
    int chargedBytes;

    long loanId;

    private @Nullable Grant grant;
    private int removedShareCount;

    OptimisticGroup(RemoteOwner owner, long acquireNumber, int expectedRowCount) {
        super(owner, acquireNumber, CallTimestamps.NONE, expectedRowCount);
        calls = new RowWaiter[Math.ceilDiv(expectedRowCount, 2)];
    }

    /** Adds the keys of call whose index has a bit in keyMask, and records them in share. */
    void addCall(RowWaiter call, GroupShare share, RowKeys callKeys, long keyMask) {
        long rowMask = LoanMessage.getMaskOfFirstRows(Long.bitCount(keyMask)) << keys.getKeyCount();
        keys.addKeys(callKeys, keyMask);
        pendingRowMask |= rowMask;
        if (callCount == calls.length) {
            calls = Arrays.copyOf(calls, 2 * callCount);
        }
        calls[callCount++] = call;

        share.group = this;
        share.groupRowMask = rowMask;
        int callBytes = call.getChargedBytes();
        chargedBytes += callBytes;
        owner.chargedBytes += callBytes;
    }

    /** Reports that a call has returned, claimed or detached its share. */
    void removeShare() {
        if (++removedShareCount == callCount) {
            calls = NO_CALLS;
            callCount = 0;
        }
    }

    /** Gives share a group of only its keys, none of them granted, so that a long wait keeps no other call's memory. */
    void detachShare(GroupShare share) {
        int rowCount = Long.bitCount(share.groupRowMask);
        OptimisticGroup group = new OptimisticGroup(owner, acquireNumber, rowCount);
        group.keys.addKeys(keys, share.groupRowMask);
        share.group = group;
        share.groupRowMask = LoanMessage.getMaskOfFirstRows(rowCount);
        removeShare();
    }

    Grant getGrant() {
        return Objects.requireNonNull(grant);
    }

    void setGrant(Grant newGrant, BorrowedMemory memory) {
        grant = newGrant;
        loanId = newGrant.loanId();
        memory.addBytes(newGrant.values().length);
    }

    /** Drops the grant's values once each call has returned or claimed its rows. */
    void releaseUnusedGrant(BorrowedMemory memory) {
        if ((presentRowMask & ~trackedRowMask) == 0 && grant != null) {
            memory.addBytes(-grant.values().length);
            grant = null;
        }
    }

    /** Returns declinedRowMask, plus each granted row that overlaps a declined one. */
    long findContendedRows(long declinedRowMask) {
        if (declinedRowMask == 0) {
            return 0;
        }
        long rowMask = declinedRowMask;
        KeyInterval declinedKey = new KeyInterval();
        KeyInterval grantedKey = new KeyInterval();
        for (long mask = declinedRowMask; mask != 0; mask &= mask - 1) {
            keys.readKey(Long.numberOfTrailingZeros(mask), declinedKey);
            for (long grantedMask = presentRowMask & ~rowMask; grantedMask != 0; grantedMask &= grantedMask - 1) {
                int index = Long.numberOfTrailingZeros(grantedMask);
                if (keys.isInTableAt(index, declinedKey)
                        && keys.readKey(index, grantedKey).overlapsInterval(declinedKey)) {
                    rowMask |= 1L << index;
                }
            }
        }
        return rowMask;
    }

    /** Loads what a call with rowMask will touch into the processor's cache. */
    long prefetchRows(long rowMask) {
        return keys.getPartitionHash(Long.numberOfTrailingZeros(rowMask))
                + (grant == null ? 0 : grant.values().length)
                + owner.prefetchReturnPath();
    }

    @Override
    long prefetchState() {
        return keys.prefetchState() + calls.length;
    }

    @Override
    long getLoanId(long rowMask) {
        return loanId;
    }
}
