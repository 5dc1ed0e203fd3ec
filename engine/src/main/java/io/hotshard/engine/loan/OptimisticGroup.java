package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.loan.LoanMessage.Grant;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An acquire for whole calls that each need rows of only one owner, and expect them to be free. It never waits, and has
 * one grant. A row gets a {@link BorrowedRow} only if its call waits again, or if another call needs it. Otherwise its
 * call uses it through {@link GrantedRows}.
 */
final class OptimisticGroup extends RowGroup {

    RowWaiter[] calls;
    int callCount;

    /** The timestamp of the oldest known call of another shard that waits for any of the rows. */
    long contenderTimestamp = CallTimestamps.NONE;

    // See PredictedAcquires.
    boolean hasPredictedCalls;
    long deadlineNs = Long.MAX_VALUE;

    private @Nullable Grant grant;
    private long loanId;
    private int removedCallCount;

    OptimisticGroup(RemoteOwner owner, long acquireNumber, int expectedRowCount) {
        super(owner, acquireNumber, CallTimestamps.NONE, expectedRowCount);
        calls = new RowWaiter[Math.ceilDiv(expectedRowCount, 2)];
    }

    void addCall(RowWaiter call, RowKeys callKeys) {
        long rowMask = LoanMessage.getMaskOfFirstRows(callKeys.getKeyCount()) << keys.getKeyCount();
        keys.addKeys(callKeys);
        pendingRowMask |= rowMask;
        if (callCount == calls.length) {
            calls = Arrays.copyOf(calls, 2 * callCount);
        }
        calls[callCount++] = call;
        call.group = this;
        call.groupRowMask = rowMask;
        owner.chargedBytes += call.getChargedBytes();
    }

    void removeCall(RowWaiter call) {
        call.group = null;
        removedCallCount++;
        owner.chargedBytes -= call.getChargedBytes();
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
        if (removedCallCount == callCount && grant != null) {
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

    @Override
    long prefetchState() {
        return keys.prefetchState() + calls.length;
    }

    @Override
    long getLoanId(long rowMask) {
        return loanId;
    }
}
