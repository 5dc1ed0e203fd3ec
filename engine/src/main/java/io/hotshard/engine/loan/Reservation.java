package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyInterval;
import io.hotshard.protocol.Frames;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The claims of one parked call on the lendable rows that it needs. */
final class Reservation {
    private static final int UNCHARGED = Integer.MIN_VALUE;
    static final long INITIAL_HOLD_TIMEOUT_NS = 50_000_000;

    final long timestamp;

    /** Orders the reservations with equal timestamps. */
    final long sequenceNumber;

    /** Whether {@link LoanManager} checks this reservation on each timer tick. */
    boolean isTimed;

    private final RowWaiter call;
    private final RowWaiters waiters;
    private int awaitedShardId = UNCHARGED;
    private @Nullable RowClaim firstClaim;

    private int claimCount;
    private int missingRowCount;
    private boolean isReady;

    /** The keys that the call needs but does not claim, until the rows that it does claim have arrived. */
    private @Nullable RowKeys deferredKeys;

    private long holdTimeoutNs = INITIAL_HOLD_TIMEOUT_NS;
    private long holdStartNs;

    Reservation(RowWaiter call, RowWaiters waiters, boolean isReady) {
        this.call = call;
        this.waiters = waiters;
        this.timestamp = Objects.requireNonNull(call.timestamp).value();
        this.sequenceNumber = waiters.reservationCount++;
        this.isReady = isReady;
    }

    int getAwaitedShardId() {
        return awaitedShardId;
    }

    /** A call that has its rows from one shard and waits for another must not use up the first one's limit. */
    void setAwaitedShardId(int shardId) {
        chargeShard(-call.getChargedBytes());
        awaitedShardId = shardId;
        chargeShard(call.getChargedBytes());
    }

    private void chargeShard(int byteCount) {
        if (awaitedShardId != UNCHARGED) {
            waiters.reservedBytesByShardId.addAndGet(awaitedShardId, byteCount);
        }
    }

    /** Returns whether the call has been woken. All claimed rows then stay present until it has executed. */
    boolean isReady() {
        return isReady;
    }

    boolean isWaitingForRows() {
        return missingRowCount > 0;
    }

    /** The call must be waiting for rows. */
    TrackedRow findMissingRow() {
        RowClaim claim = Objects.requireNonNull(firstClaim);
        while (claim.row.isPresent()) {
            claim = Objects.requireNonNull(claim.nextOfCall);
        }
        return claim.row;
    }

    /** Returns the heap of the values of the borrowed rows that are here. */
    long countBorrowedBytes() {
        long byteCount = 0;
        for (RowClaim claim = firstClaim; claim != null; claim = claim.nextOfCall) {
            byteCount += claim.row instanceof BorrowedRow row ? row.getChargedBytes() : 0;
        }
        return byteCount;
    }

    /** Returns the gate of an owner of a claimed row for whose returns the outbox has no capacity, or null. */
    @Nullable
    OutboxGate findClosedGate() {
        OutboxGate gate = null;
        for (RowClaim claim = firstClaim; claim != null && gate == null; claim = claim.nextOfCall) {
            gate = claim.row instanceof BorrowedRow row
                    ? row.getGroup().owner.returns.findClosedGate()
                    : null;
        }
        return gate;
    }

    /** Does nothing if row is already claimed. */
    void claimRow(TrackedRow row) {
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

    void addMissingRows(int rowCount) {
        missingRowCount += rowCount;
        if (missingRowCount == 0) {
            endWait();
        }
    }

    void startWait(long nowNs) {
        holdStartNs = nowNs;
        if (isReady) {
            setReady(false);
            for (RowClaim claim = firstClaim; claim != null; claim = claim.nextOfCall) {
                claim.row.releaseUnlessRetained();
            }
        }
    }

    void endWait() {
        setReady(true);
        waiters.wakeCall(call);
    }

    /** Defers the present rows of a call that has held them too long. The timeout doubles, so a slow call finishes. */
    void checkHoldTimeout(long nowNs) {
        if (missingRowCount == claimCount || isWaitingOnlyForOwnShard()) {
            holdStartNs = nowNs;
        } else if (nowNs - holdStartNs >= holdTimeoutNs) {
            holdStartNs = nowNs;
            holdTimeoutNs *= 2;
            deferClaims(TrackedRow::isPresent);
        }
    }

    /** Such a gate has a timeout of its own, and the call needs its rows when it opens. */
    private boolean isWaitingOnlyForOwnShard() {
        return missingRowCount == 1
                && findMissingRow() instanceof CallGate gate
                && gate.getAwaitedShardId() == Frames.NO_SHARD;
    }

    /**
     * Wakes an abandoned call that waits for another shard's row, so that the executor refuses it. It counts against the
     * owner's limit, although the row may be at a third shard. A waiter of an owned row counts against its borrower's.
     * The call keeps the claims whose acquires are still in a link, since only its owner's limit of calls bounds those.
     */
    void checkExpiry(long nowNs) {
        if (isWaitingForRows() && call.isAbandoned(nowNs) && !(findMissingRow() instanceof OwnedRow)) {
            deferClaims(row -> !hasUnacknowledgedAcquire(row));
            if (!isWaitingForRows()) {
                endWait();
            }
        }
    }

    private static boolean hasUnacknowledgedAcquire(TrackedRow row) {
        return row instanceof BorrowedRow borrowedRow
                && !borrowedRow.isPresent()
                && borrowedRow.getGroup().owner.isUnacknowledged(borrowedRow.getGroup());
    }

    /** Releases the claims on the rows that match condition, and keeps their keys. */
    void deferClaims(Predicate<TrackedRow> condition) {
        releaseClaims(row -> {
            boolean isDeferred = condition.test(row);
            if (isDeferred && !(row instanceof CallGate)) {
                deferKey(row);
            }
            return isDeferred;
        });
    }

    void deferKey(KeyInterval key) {
        if (deferredKeys == null) {
            deferredKeys = new RowKeys(1);
        }
        deferredKeys.addInterval(key);
    }

    @Nullable
    RowKeys getDeferredKeys() {
        return deferredKeys;
    }

    @Nullable
    RowKeys takeDeferredKeys() {
        RowKeys keys = deferredKeys;
        deferredKeys = null;
        return keys;
    }

    /** Returns the claimed rows of other shards that provide none of keys. */
    List<BorrowedRow> listUnusedRows(RowKeys keys) {
        List<BorrowedRow> rows = new ArrayList<>();
        for (RowClaim claim = firstClaim; claim != null; claim = claim.nextOfCall) {
            if (claim.row instanceof BorrowedRow row && !providesAnyKey(row, keys, false)) {
                rows.add(row);
            }
        }
        return rows;
    }

    /**
     * An interval among keys replaces the present ones. The start of an owned table stays claimed while the call needs a key
     * there, or two tables could take turns being lent.
     */
    void releaseClaimsExcept(RowKeys keys) {
        if (firstClaim != null) {
            releaseClaims(row -> !providesAnyKey(row, keys, true) && !isStartOfNeededTable(row, keys));
        }
    }

    private static boolean isStartOfNeededTable(TrackedRow row, RowKeys keys) {
        return row instanceof OwnedRow
                && row.isTableStart()
                && IntStream.range(0, keys.getKeyCount()).anyMatch(index -> keys.isInTableAt(index, row));
    }

    private static boolean providesAnyKey(TrackedRow row, RowKeys keys, boolean ignoresIntervals) {
        KeyInterval key = new KeyInterval();
        for (int index = 0; index < keys.getKeyCount(); index++) {
            if ((!ignoresIntervals || keys.isSingleKey(index)) && row.providesKey(keys.readKey(index, key))) {
                return true;
            }
        }
        return false;
    }

    void releaseAll() {
        releaseClaims(_ -> true);
        setAwaitedShardId(UNCHARGED);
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
