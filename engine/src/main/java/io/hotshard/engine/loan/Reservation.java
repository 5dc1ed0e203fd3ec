package io.hotshard.engine.loan;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The claims of one parked call on the lendable rows that it needs. Reusable after {@link Loans#releaseReservation}. */
public abstract class Reservation {
    private static final long INITIAL_HOLD_TIMEOUT_NS = 50_000_000;

    long timestamp = CallTimestamps.NONE;
    long timestampIssuedNs;

    /** Whether {@link Loans} checks this reservation on each timer tick. */
    boolean isTimed;

    /** The elements from claimCount on are spare. */
    private RowClaim[] claims = new RowClaim[2];

    private int claimCount;
    private int missingRowCount;
    private boolean isReady;

    /** The keys that the call needs but does not claim, until the rows that it does claim have arrived. */
    private @Nullable RowKeys deferredKeys;

    private long holdTimeoutNs = INITIAL_HOLD_TIMEOUT_NS;
    private long holdStartNs;

    /** Must only queue the call. The executor later passes this to {@link Loans#continueReservation}. */
    protected abstract void wakeCall();

    /** Reports a shard from which the call awaits a row, at the start of a wait and periodically during it. */
    protected abstract void setAwaitedShardId(int shardId);

    /** Returns whether the call has been woken. All claimed rows then stay present until it has executed. */
    final boolean isReady() {
        return isReady;
    }

    final boolean isWaitingForRows() {
        return missingRowCount > 0;
    }

    /** The call must be waiting for rows. */
    final TrackedRow findMissingRow() {
        int index = 0;
        while (claims[index].row.isPresent()) {
            index++;
        }
        return claims[index].row;
    }

    /** Does nothing if row is already claimed. */
    final void claimRow(TrackedRow row) {
        for (int index = 0; index < claimCount; index++) {
            if (claims[index].row == row) {
                return;
            }
        }
        if (claimCount == claims.length) {
            claims = Arrays.copyOf(claims, 2 * claimCount);
        }
        if (claims[claimCount] == null) {
            claims[claimCount] = new RowClaim(this, row);
        }
        RowClaim claim = claims[claimCount++];
        claim.row = row;
        row.addClaim(claim);
        missingRowCount += row.isPresent() ? 0 : 1;
    }

    final void addMissingRows(int rowCount) {
        missingRowCount += rowCount;
        if (missingRowCount == 0) {
            endWait();
        }
    }

    final void startWait(long nowNs) {
        holdStartNs = nowNs;
        if (isReady) {
            setReady(false);
            for (int index = 0; index < claimCount; index++) {
                claims[index].row.releaseUnlessRetained();
            }
        }
    }

    final void endWait() {
        setReady(true);
        wakeCall();
    }

    /** Defers the present rows of a call that has held them too long. The timeout doubles, so a slow call finishes. */
    final void checkHoldTimeout(long nowNs) {
        if (missingRowCount == claimCount) {
            holdStartNs = nowNs;
        } else if (nowNs - holdStartNs >= holdTimeoutNs) {
            holdStartNs = nowNs;
            holdTimeoutNs *= 2;
            deferClaims(TrackedRow::isPresent);
        }
    }

    /** Releases the claims on the rows that match condition, and keeps their keys. */
    final void deferClaims(Predicate<TrackedRow> condition) {
        for (int index = claimCount - 1; index >= 0; index--) {
            TrackedRow row = claims[index].row;
            if (condition.test(row)) {
                deferKey(row.partitionHash, row.tableId, row.firstKey, row.secondKey);
                releaseClaim(index);
            }
        }
    }

    final void deferKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        if (deferredKeys == null) {
            deferredKeys = new RowKeys(1);
        }
        deferredKeys.addKey(partitionHash, tableId, firstKey, secondKey);
    }

    final @Nullable RowKeys getDeferredKeys() {
        return deferredKeys;
    }

    final @Nullable RowKeys takeDeferredKeys() {
        RowKeys keys = deferredKeys;
        deferredKeys = null;
        return keys;
    }

    final void releaseClaimsExcept(RowKeys keys) {
        for (int index = claimCount - 1; index >= 0; index--) {
            TrackedRow row = claims[index].row;
            if (keys.findKey(row.partitionHash, row.tableId, row.firstKey, row.secondKey) < 0) {
                releaseClaim(index);
            }
        }
    }

    /** Releases all claims, and restores the initial state. */
    final void reset() {
        while (claimCount > 0) {
            releaseClaim(claimCount - 1);
        }
        timestamp = CallTimestamps.NONE;
        isReady = false;
        deferredKeys = null;
        holdTimeoutNs = INITIAL_HOLD_TIMEOUT_NS;
    }

    private void releaseClaim(int index) {
        RowClaim claim = claims[index];
        if (index < --claimCount) {
            claims[index] = claims[claimCount];
            claims[claimCount] = claim;
        }
        missingRowCount -= claim.row.isPresent() ? 0 : 1;
        claim.row.removeClaim(claim);
        claim.row.releaseUnlessRetained();
    }

    private void setReady(boolean newIsReady) {
        isReady = newIsReady;
        for (int index = 0; index < claimCount; index++) {
            claims[index].row.addReadyClaims(newIsReady ? 1 : -1);
        }
    }
}
