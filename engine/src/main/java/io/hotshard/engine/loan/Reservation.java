package io.hotshard.engine.loan;

import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The claims of one parked call on the lendable rows that it needs. Reusable after {@link Loans#releaseReservation}. */
public abstract class Reservation {
    private static final long INITIAL_HOLD_TIMEOUT_NS = 50_000_000;

    long timestamp = CallTimestamps.NONE;
    long timestampIssuedNs;

    /** Whether {@link Loans} checks this reservation on each timer tick. */
    boolean isTimed;

    /** The group that has requested the call's rows, until the call claims them. */
    @Nullable
    OptimisticGroup group;

    long groupRowMask;

    private @Nullable RowClaim firstClaim;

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

    /** Loads what the call will touch into the processor's cache. The caller must store the meaningless result. */
    public final long prefetchRows() {
        return group == null ? 0 : group.keys.getPartitionHash(Long.numberOfTrailingZeros(groupRowMask));
    }

    /** Returns whether the call has been woken. All claimed rows then stay present until it has executed. */
    final boolean isReady() {
        return isReady;
    }

    final boolean isWaitingForRows() {
        return missingRowCount > 0;
    }

    /** The call must be waiting for rows. */
    final TrackedRow findMissingRow() {
        RowClaim claim = Objects.requireNonNull(firstClaim);
        while (claim.row.isPresent()) {
            claim = Objects.requireNonNull(claim.nextOfCall);
        }
        return claim.row;
    }

    /** Does nothing if row is already claimed. */
    final void claimRow(TrackedRow row) {
        for (RowClaim claim = firstClaim; claim != null; claim = claim.nextOfCall) {
            if (claim.row == row) {
                return;
            }
        }
        firstClaim = new RowClaim(this, row, firstClaim);
        row.addClaim(firstClaim);
        claimCount++;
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
            for (RowClaim claim = firstClaim; claim != null; claim = claim.nextOfCall) {
                claim.row.releaseUnlessRetained();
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
        releaseClaims(row -> {
            boolean isDeferred = condition.test(row);
            if (isDeferred) {
                deferKey(row.partitionHash, row.tableId, row.firstKey, row.secondKey);
            }
            return isDeferred;
        });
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
        if (firstClaim != null) {
            releaseClaims(row -> keys.findKey(row.partitionHash, row.tableId, row.firstKey, row.secondKey) < 0);
        }
    }

    /** Releases all claims, and restores the initial state. */
    final void reset() {
        releaseClaims(_ -> true);
        timestamp = CallTimestamps.NONE;
        isReady = false;
        deferredKeys = null;
        holdTimeoutNs = INITIAL_HOLD_TIMEOUT_NS;
    }

    private void releaseClaims(Predicate<TrackedRow> condition) {
        RowClaim claim = firstClaim;
        firstClaim = null;
        while (claim != null) {
            RowClaim nextClaim = claim.nextOfCall;
            if (condition.test(claim.row)) {
                claimCount--;
                missingRowCount -= claim.row.isPresent() ? 0 : 1;
                claim.row.removeClaim(claim);
                claim.row.releaseUnlessRetained();
            } else {
                claim.nextOfCall = firstClaim;
                firstClaim = claim;
            }
            claim = nextClaim;
        }
    }

    private void setReady(boolean newIsReady) {
        isReady = newIsReady;
        for (RowClaim claim = firstClaim; claim != null; claim = claim.nextOfCall) {
            claim.row.addReadyClaims(newIsReady ? 1 : -1);
        }
    }
}
