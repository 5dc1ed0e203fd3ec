package io.hotshard.engine.execution;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.call.CallState;
import io.hotshard.engine.call.Starvation;
import io.hotshard.engine.call.TransactionCall;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeySpans;
import io.hotshard.engine.loan.BorrowedValue;
import io.hotshard.engine.loan.CallGate;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.LendableAccesses;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.protocol.Clock;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Parks the calls that have missed rows, and lets those finish that need other rows in each execution. For a new key that
 * changes, a call borrows an interval. If the time selects a partition or an existing row, the call borrows the rows for one
 * of the {@link PlannedTimes}, and executes when the shard's time reaches that. If other calls' commits select it, the call
 * takes the {@link PartitionLock}. All three only choose when calls execute.
 */
final class StarvingCalls {
    /** A wrong prediction of the rows causes one change. */
    private static final int MIN_KEY_CHANGE_COUNT = 2;

    /** A call then retains its ID for further rows, since the row that the ID selects may determine them. */
    private static final int MAX_ID_RENEWAL_COUNT = 3;

    /** A holder can need two loans. After a slower one, the lock would delay other calls and then time out. */
    private static final long MAX_LOCKING_WAIT_NS = PartitionLock.TIMEOUT_NS / 2;

    /** Calls that may never commit execute together at this interval, so that their loans share few batches. */
    private static final long RETRY_INTERVAL_NS = 16_000_000;

    /**
     * What a call would access at a later time.
     *
     * @param isRepeatable false for a random key, which the lock cannot keep constant
     */
    private record Prediction(RowKeys keys, boolean dependsOnTime, boolean isRepeatable) {}

    private record Wait(
            CallState state, RowKeys keys, @Nullable CallGate gate) {}

    private final Clock clock;
    private final FunctionRunner runner;
    private final Transaction transaction;
    private final ShardMetadata metadata;
    private final ParkedCalls parkedCalls;
    private final PartitionLock lock;
    private final LoanManager loans;
    private final IdDependentKeys idDependentKeys;
    private final PlannedTimes plannedTimes = new PlannedTimes();
    private @Nullable CallGate retryGate;
    private long retryNs;

    StarvingCalls(
            Clock clock,
            FunctionRunner runner,
            Transaction transaction,
            ShardMetadata metadata,
            LoanManager loans,
            ParkedCalls parkedCalls,
            PartitionLock lock,
            IdDependentKeys idDependentKeys) {
        this.clock = clock;
        this.runner = runner;
        this.transaction = transaction;
        this.metadata = metadata;
        this.parkedCalls = parkedCalls;
        this.lock = lock;
        this.loans = loans;
        this.idDependentKeys = idDependentKeys;
    }

    /** Returns the least time at which a call has planned to execute, or Long.MAX_VALUE. */
    long getPlannedTimeMs() {
        return plannedTimes.getFirstTimeMs();
    }

    /** Wakes the calls whose planned time, reserved ID or retry is due, and those that have waited too long for the lock. */
    void runTimers() {
        plannedTimes.openDueGates(metadata.getTimeMs());
        idDependentKeys.openDueGates();
        if (retryGate != null && clock.getMonotonicNs() >= retryNs) {
            retryGate.openGate();
            retryGate = null;
        }
        if (lock.isHeld()) {
            lock.checkTimeout(clock.getMonotonicNs());
        }
    }

    /** Parks call, whose execution has just missed a row. argumentDecoder is that of {@link IdDependentKeys#selectKeys}. */
    <C extends TransactionCall> void parkCall(C call, Predicate<C> argumentDecoder) {
        if (call.reservedId != 0 && call.transactionId != 0) {
            RowKeys lastKeys = idDependentKeys.findKeysOfReservedId(call, argumentDecoder);
            boolean hasKeyChanged = loans.hasUnusedRows(call, lastKeys);
            boolean hasPlan = call.starvation != null && call.starvation.plannedTimeMs != 0;
            boolean keepsId =
                    lock.isHolder(call) || (!hasKeyChanged && !hasPlan && call.idRenewalCount >= MAX_ID_RENEWAL_COUNT);
            if (!call.keepsTransactionId || !keepsId) {
                parkWithRenewedId(call, argumentDecoder, lastKeys, hasKeyChanged);
                return;
            }
        }
        boolean hadReservedId = call.keepsTransactionId;
        RowKeys keys = idDependentKeys.selectKeys(call, argumentDecoder);
        if (call.transactionId != 0 && !call.keepsTransactionId && !call.isParked()) {
            metadata.releaseId(call.transactionId);
        }
        if (call.keepsTransactionId && !hadReservedId) {
            // The call now waits for those with lower IDs. If it stayed older than them, it would not yield the rows
            // that they need.
            parkedCalls.releaseRows(call);
            call.lockReleaseCount = lock.getReleaseCount();
        }
        boolean hasChangedTable = false;
        if (call.getKeyChangeCount() > 0) {
            keys = keys.copyKeys();
            hasChangedTable = loans.widenChangedKeys(call, keys);
        }
        startWait(call, planWait(call, argumentDecoder, keys, null, hasChangedTable));
    }

    /**
     * Moves call behind the other reserved IDs, since their calls would otherwise take their next loans one at a time. It
     * retains its intervals and its count of key changes.
     *
     * @param lastKeys what call needs with its previous ID, so that they differ from its claims only for other causes
     */
    private <C extends TransactionCall> void parkWithRenewedId(
            C call, Predicate<C> argumentDecoder, RowKeys lastKeys, boolean hasKeyChanged) {
        boolean hasChangedTable = loans.widenChangedKeys(call, lastKeys);
        loans.widenToPresentIntervals(lastKeys);
        RowKeys keys = idDependentKeys.renewId(call, argumentDecoder, lastKeys);
        if (hasKeyChanged) {
            call.lockReleaseCount = lock.getReleaseCount();
        }
        Wait wait = planWait(call, argumentDecoder, keys, lastKeys, hasChangedTable);
        loans.renewTimestamp(call, lastKeys);
        startWait(call, wait);
    }

    private void startWait(TransactionCall call, Wait wait) {
        parkedCalls.parkCall(call, wait.state(), wait.keys(), wait.gate());
    }

    /** lastKeys are those of {@link #parkWithRenewedId}, or null if call's ID was not renewed. */
    private <C extends TransactionCall> Wait planWait(
            C call, Predicate<C> argumentDecoder, RowKeys keys, @Nullable RowKeys lastKeys, boolean hasChangedTable) {
        if (call.getKeyChangeCount() < MIN_KEY_CHANGE_COUNT) {
            return new Wait(CallState.AWAITING_ROWS, keys, IdReservations.findClosedGate(call));
        }
        boolean mayLock = recordStarvation(call, Objects.requireNonNullElse(lastKeys, keys));
        Starvation starvation = Objects.requireNonNull(call.starvation);
        long leadTimeMs = PlannedTimes.computeTimeMs(metadata.getTimeMs(), starvation.leadMs);
        long timeMs = call.keepsTransactionId ? plannedTimes.orderReservedTimeMs(leadTimeMs) : leadTimeMs;
        // The call plans a time only if it would then need a row beyond these.
        RowKeys coveredKeys = hasChangedTable ? widenToTables(keys) : keys;
        Prediction prediction =
                transaction.runAtPredictedTime(timeMs, () -> predictKeys(call, argumentDecoder, coveredKeys));
        boolean dependsOnlyOnTime = prediction.dependsOnTime() && !starvation.dependsOnRows;
        // A call can have requested the lock when its predicted time selected an owned row.
        if (!prediction.isRepeatable() || (dependsOnlyOnTime && call.keepsTransactionId)) {
            lock.releaseLock(call);
        } else if (mayLock && !dependsOnlyOnTime) {
            lock.requestLock(call, keys);
        }
        CallGate turnGate = prediction.dependsOnTime() || call.keepsTransactionId ? lock.findTurnGate(call) : null;
        starvation.plannedTimeMs = 0;
        if (turnGate != null) {
            // The holder's commit changes this call's keys, so an earlier plan or ID would only prolong the lock.
            if (call.keepsTransactionId) {
                idDependentKeys.cancelReservation(call);
            }
            return new Wait(CallState.AWAITING_LOCK, keys, turnGate);
        } else if (prediction.dependsOnTime()) {
            starvation.plannedTimeMs = timeMs;
            starvation.plannedKeys = prediction.keys();
            if (lastKeys == null) {
                loans.widenChangedKeys(call, prediction.keys());
            } else {
                IdDependentKeys.copySpans(lastKeys, prediction.keys());
            }
            return new Wait(
                    CallState.AWAITING_ROWS,
                    prediction.keys(),
                    plannedTimes.obtainGate(timeMs, call.keepsTransactionId));
        }
        boolean hasBackoff = lock.getBackoffs().hasBackoff(call, starvation.parkedNs);
        return new Wait(
                CallState.AWAITING_ROWS, keys, hasBackoff ? obtainRetryGate() : IdReservations.findClosedGate(call));
    }

    /** Executes call twice on the same rows, and discards both executions. */
    private <C extends TransactionCall> Prediction predictKeys(
            C call, Predicate<C> argumentDecoder, RowKeys coveredKeys) {
        if (!tryRunProbe(call, argumentDecoder)) {
            return new Prediction(coveredKeys, false, true);
        }
        LendableAccesses accesses = transaction.getLendableAccesses();
        boolean dependsOnTime = accesses.hasMissingRowOutside(coveredKeys)
                || accesses.getKeys().listKeys().stream().anyMatch(key -> !isCovered(key, coveredKeys));
        RowKeys keys = idDependentKeys.selectKeys(call, argumentDecoder).copyKeys();
        boolean isRepeatable = !tryRunProbe(call, argumentDecoder) || !accesses.hasMissingRowOutside(keys);
        return new Prediction(keys, dependsOnTime, isRepeatable);
    }

    /** An interval that is here counts only if the call uses it already. A row of another call's plan can leave at any time. */
    private boolean isCovered(KeyInterval key, RowKeys coveredKeys) {
        if (loans.isOwned(key.partitionHash) || coveredKeys.containsKey(key)) {
            return true;
        }
        BorrowedValue row = loans.findBorrowedRow(key);
        return row != null && coveredKeys.listKeys().stream().anyMatch(other -> loans.findBorrowedRow(other) == row);
    }

    private <C extends TransactionCall> boolean tryRunProbe(C call, Predicate<C> argumentDecoder) {
        if (!argumentDecoder.test(call)) {
            return false;
        }
        runner.runFunction(call, transaction, new ByteWriter());
        call.arguments = null;
        return true;
    }

    private CallGate obtainRetryGate() {
        if (retryGate == null) {
            retryGate = new CallGate();
            retryNs = clock.getMonotonicNs() + RETRY_INTERVAL_NS;
        }
        return retryGate;
    }

    /** Records another wait of a starving call, and returns whether its last loan was fast and it has no backoff. */
    private boolean recordStarvation(TransactionCall call, RowKeys keys) {
        long nowNs = clock.getMonotonicNs();
        Starvation starvation = call.starvation != null ? call.starvation : new Starvation();
        boolean wasLoanFast = call.starvation != null && nowNs - starvation.parkedNs <= MAX_LOCKING_WAIT_NS;
        boolean wasOnTime = starvation.plannedTimeMs == metadata.getTimeMs();
        boolean hasWaitedForLock = call.getState() == CallState.RESUMED_AFTER_LOCK;
        starvation.dependsOnRows |=
                wasOnTime && !keys.listKeys().stream().allMatch(starvation.plannedKeys::containsKey);
        if (starvation.dependsOnRows && lock.isHolder(call)) {
            long waitMs = TimeUnit.NANOSECONDS.toMillis(nowNs - starvation.parkedNs);
            plannedTimes.adjustHolderLead(starvation, !wasOnTime && !hasWaitedForLock, waitMs);
        } else {
            PlannedTimes.adjustLead(starvation, wasOnTime, hasWaitedForLock);
        }
        call.starvation = starvation;
        starvation.parkedNs = nowNs;
        releaseUselessLock(call, starvation, nowNs);
        return wasLoanFast && !lock.getBackoffs().hasBackoff(call, nowNs);
    }

    private void releaseUselessLock(TransactionCall call, Starvation starvation, long nowNs) {
        boolean hasKeyChanged = call.getKeyChangeCount() != starvation.keyChangeCount;
        starvation.keyChangeCount = call.getKeyChangeCount();
        if (hasKeyChanged && lock.isHolder(call)) {
            lock.getBackoffs().recordKeyChange(call, nowNs);
        }
        if (lock.getBackoffs().hasBackoff(call, nowNs)) {
            lock.releaseLock(call);
        }
    }

    /**
     * Returns the gate for which a call must wait before the execution that has just succeeded is repeated. If it returns null,
     * it allocates the call's reserved ID, which remains usable during a wait.
     */
    @Nullable
    CallGate findLockGate(TransactionCall call) {
        boolean isExempt = !lock.isHeld()
                || call.getState() == CallState.RESUMED_AFTER_LOCK
                || call.function.isReadOnly()
                || isPlanExempt(call.starvation)
                || lock.isReservationExempt(call)
                || !parkedCalls.hasCapacityForLockWait(
                        call, transaction.getLendableAccesses().getKeys());
        CallGate gate = isExempt
                ? null
                : lock.findGate(call, transaction.getLendableAccesses().getKeys());
        if (gate == null) {
            idDependentKeys.allocateReservedId(call);
        }
        return gate;
    }

    /**
     * A call whose keys depend only on the time misses its planned time if it waits for the lock, so it waits only once.
     * Without that wait, a stream of new calls with fast loans could change the rows of a slower holder in each of its plans.
     */
    private static boolean isPlanExempt(@Nullable Starvation starvation) {
        return starvation != null
                && starvation.plannedTimeMs != 0
                && !starvation.dependsOnRows
                && starvation.wasDelayedByLock;
    }

    void parkForLock(TransactionCall call, CallGate gate) {
        if (call.starvation != null) {
            call.starvation.wasDelayedByLock = true;
        }
        parkedCalls.parkCall(
                call, CallState.AWAITING_LOCK, transaction.getLendableAccesses().getKeys(), gate);
    }

    /** While a call's partitions change, it cannot learn which intervals it needs within them. */
    private static RowKeys widenToTables(RowKeys keys) {
        RowKeys tables = keys.copyKeys();
        for (int index = 0; index < tables.getKeyCount(); index++) {
            tables.setSpans(index, KeySpans.packSpans(KeySpans.UNBOUNDED, KeySpans.UNBOUNDED));
        }
        return tables;
    }
}
