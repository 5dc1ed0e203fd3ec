package io.hotshard.engine.execution;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.call.CallState;
import io.hotshard.engine.call.FunctionCall;
import io.hotshard.engine.call.Starvation;
import io.hotshard.engine.key.KeySpans;
import io.hotshard.engine.loan.CallGate;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.protocol.Clock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Parks the calls that have missed rows, and lets those finish that need other rows in each execution. For a new key that
 * changes, a call borrows an interval. If other calls' commits change which partition or existing row it needs, it takes the
 * {@link PartitionLock}. Both only choose when calls execute.
 */
final class StarvingCalls {
    /** A wrong prediction of the rows causes one change. */
    private static final int MIN_KEY_CHANGE_COUNT = 2;

    /** A holder can need two loans. After a slower one, the lock would delay other calls and then time out. */
    private static final long MAX_LOCKING_WAIT_NS = PartitionLock.TIMEOUT_NS / 2;

    /** After this many key changes of a holder, the lock does not help it, as with a key from the system clock. */
    private static final int MAX_HOLDER_KEY_CHANGE_COUNT = 8;

    private static final int MAX_LOCK_BACKOFF_EXPONENT = 4;

    /** About the duration of a loan, and prime, so that it changes most remainders of the time. */
    private static final long PROBE_DELAY_MS = 11;

    /** Calls that may never commit execute together at this interval, so that their loans share few batches. */
    private static final long RETRY_INTERVAL_NS = 16_000_000;

    private final Clock clock;
    private final FunctionRunner runner;
    private final Transaction transaction;
    private final ShardMetadata metadata;
    private final ParkedCalls parkedCalls;
    private final PartitionLock lock;
    private final Loans loans;
    private final IdDependentKeys idDependentKeys;
    private @Nullable CallGate retryGate;
    private long retryNs;

    StarvingCalls(
            Clock clock,
            FunctionRunner runner,
            Transaction transaction,
            ShardMetadata metadata,
            Loans loans,
            ParkedCalls parkedCalls,
            PartitionLock lock) {
        this.clock = clock;
        this.runner = runner;
        this.transaction = transaction;
        this.metadata = metadata;
        this.parkedCalls = parkedCalls;
        this.lock = lock;
        this.loans = loans;
        this.idDependentKeys = new IdDependentKeys(runner, transaction, loans);
    }

    /** Wakes the calls that have waited too long for the lock, and those whose retry is due. */
    void runTimers() {
        if (retryGate != null && clock.getMonotonicNs() >= retryNs) {
            retryGate.openGate();
            retryGate = null;
        }
        if (lock.isHeld()) {
            lock.checkTimeout(clock.getMonotonicNs());
        }
    }

    /** Parks call, whose execution has just missed a row. argumentDecoder is that of {@link IdDependentKeys#selectKeys}. */
    <C extends FunctionCall> void parkCall(C call, Predicate<C> argumentDecoder) {
        RowKeys keys = idDependentKeys.selectKeys(call, argumentDecoder);
        if (call.transactionId != 0 && !call.keepsTransactionId && !call.isParked()) {
            metadata.releaseId(call.transactionId);
        }
        CallGate gate = null;
        if (call.getKeyChangeCount() > 0) {
            RowKeys accessedKeys = keys.copyKeys();
            keys = keys.copyKeys();
            boolean hasChangedTable = loans.widenChangedKeys(call, keys);
            if (call.getKeyChangeCount() >= MIN_KEY_CHANGE_COUNT && recordStarvation(call)) {
                if (isLockUseful(call, argumentDecoder, accessedKeys, hasChangedTable ? widenToTables(keys) : keys)) {
                    lock.requestLock(call, keys);
                } else {
                    lock.releaseLock(call);
                    gate = obtainRetryGate();
                }
            }
        }
        parkedCalls.parkCall(call, CallState.AWAITING_ROWS, keys, gate);
    }

    private CallGate obtainRetryGate() {
        if (retryGate == null) {
            retryGate = new CallGate();
            retryNs = clock.getMonotonicNs() + RETRY_INTERVAL_NS;
        }
        return retryGate;
    }

    /** Records another wait of a starving call, and returns whether its last loan was fast and it has no backoff. */
    private boolean recordStarvation(FunctionCall call) {
        long nowNs = clock.getMonotonicNs();
        Starvation starvation = call.starvation != null ? call.starvation : new Starvation();
        boolean wasLoanFast = call.starvation != null && nowNs - starvation.parkedNs <= MAX_LOCKING_WAIT_NS;
        call.starvation = starvation;
        starvation.parkedNs = nowNs;
        releaseUselessLock(call, starvation, nowNs);
        return wasLoanFast && nowNs >= starvation.lockBackoffEndNs;
    }

    private void releaseUselessLock(FunctionCall call, Starvation starvation, long nowNs) {
        boolean hasKeyChanged = call.getKeyChangeCount() != starvation.keyChangeCount;
        starvation.keyChangeCount = call.getKeyChangeCount();
        if (hasKeyChanged
                && lock.isHolder(call)
                && ++starvation.holderKeyChangeCount % MAX_HOLDER_KEY_CHANGE_COUNT == 0) {
            int exponent =
                    Math.min(starvation.holderKeyChangeCount / MAX_HOLDER_KEY_CHANGE_COUNT, MAX_LOCK_BACKOFF_EXPONENT);
            starvation.lockBackoffEndNs = nowNs + (PartitionLock.TIMEOUT_NS << (2 * exponent));
            lock.releaseLock(call);
        }
    }

    /** Returns the gate for which a call must wait before the execution that has just succeeded is repeated, or null. */
    @Nullable
    CallGate findLockGate(FunctionCall call) {
        boolean isExempt = !lock.isHeld()
                || call.getState() == CallState.RESUMED_AFTER_LOCK
                || call.function.isReadOnly()
                || !parkedCalls.hasCapacityForLockWait(
                        call, transaction.getLendableAccesses().getKeys());
        return isExempt
                ? null
                : lock.findGate(call, transaction.getLendableAccesses().getKeys());
    }

    void parkForLock(FunctionCall call, CallGate gate) {

        parkedCalls.parkCall(
                call, CallState.AWAITING_LOCK, transaction.getLendableAccesses().getKeys(), gate);
    }

    /**
     * The lock keeps only the rows constant. So on the same rows, the call must need no row beyond accessedKeys now, and none
     * beyond laterKeys at a later time. The result is not stored, since a key that is random among few values can also depend on a row.
     */
    private <C extends FunctionCall> boolean isLockUseful(
            C call, Predicate<C> argumentDecoder, RowKeys accessedKeys, RowKeys laterKeys) {
        return !missesOtherRow(call, argumentDecoder, metadata.getTimeMs(), accessedKeys)
                && !missesOtherRow(call, argumentDecoder, metadata.getTimeMs() + PROBE_DELAY_MS, laterKeys);
    }

    private <C extends FunctionCall> boolean missesOtherRow(
            C call, Predicate<C> argumentDecoder, long timeMs, RowKeys expectedKeys) {
        if (!argumentDecoder.test(call)) {
            return false;
        }
        transaction.runAtPredictedTime(timeMs, () -> runner.runFunction(call, transaction, new ByteWriter()));
        call.arguments = null;
        return transaction.getLendableAccesses().hasMissingRowOutside(expectedKeys);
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
