package io.hotshard.engine.execution;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.call.CallState;
import io.hotshard.engine.call.FunctionCall;
import io.hotshard.engine.call.Starvation;
import io.hotshard.engine.loan.CallGate;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.Transaction;
import io.hotshard.protocol.Clock;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Parks the calls that have missed rows, and lets those finish that need other rows in each execution. If the keys depend on
 * the time, the call borrows the rows for a future time, and executes when the shard's time reaches that. If they depend on
 * rows, it takes the {@link PartitionLock}. Both only choose when calls execute. See journal/bugs/loans/changing-row-keys.md.
 */
final class StarvingCalls {
    /** A wrong prediction of the rows causes one change. */
    private static final int MIN_KEY_CHANGE_COUNT = 2;
    /** Planned times are multiples of this, so that few slices have one. It is also the least lead. */
    private static final long TIME_STEP_MS = 8;

    private static final long MAX_LEAD_MS = 2_048;
    /** A holder can need two loans. After a slower one, the lock would delay other calls and then time out. */
    private static final long MAX_LOCKING_WAIT_NS = PartitionLock.TIMEOUT_NS / 2;

    /** The wait for a planned time with this lead is below MAX_LOCKING_WAIT_NS. */
    private static final long MAX_LOCKING_LEAD_MS = 64;

    /** After this many key changes of a holder, the lock does not help it, as with a key from the system clock. */
    private static final int MAX_HOLDER_KEY_CHANGE_COUNT = 8;

    private static final int MAX_LOCK_BACKOFF_EXPONENT = 4;

    private final Clock clock;
    private final FunctionRunner runner;
    private final Transaction transaction;
    private final ShardMetadata metadata;
    private final ParkedCalls parkedCalls;
    private final PartitionLock lock;
    private final NavigableMap<Long, CallGate> gatesByTimeMs = new TreeMap<>();

    /** The lead of the lock's holders, during which other calls wait. It falls until a loan takes longer. */
    private long holderLeadMs = MAX_LOCKING_LEAD_MS;

    StarvingCalls(
            Clock clock,
            FunctionRunner runner,
            Transaction transaction,
            ShardMetadata metadata,
            ParkedCalls parkedCalls,
            PartitionLock lock) {
        this.clock = clock;
        this.runner = runner;
        this.transaction = transaction;
        this.metadata = metadata;
        this.parkedCalls = parkedCalls;
        this.lock = lock;
    }

    /** Returns the least time at which a call has planned to execute, or Long.MAX_VALUE. */
    long getPlannedTimeMs() {
        return gatesByTimeMs.isEmpty() ? Long.MAX_VALUE : gatesByTimeMs.firstKey();
    }

    /** Wakes the calls whose planned time has come, and those that have waited too long for the lock. */
    void runTimers() {
        // The time can also go back, after all clocks were wrong.
        while (!gatesByTimeMs.isEmpty()
                && (gatesByTimeMs.firstKey() <= metadata.getTimeMs()
                        || gatesByTimeMs.firstKey() > metadata.getTimeMs() + 2 * MAX_LEAD_MS)) {
            gatesByTimeMs.pollFirstEntry().getValue().openGate();
        }
        if (lock.isHeld()) {
            lock.checkTimeout(clock.getMonotonicNs());
        }
    }

    /** Parks call, whose execution has just missed a row. argumentDecoder is that of {@link IdOrderingRunner}. */
    <C extends FunctionCall> void parkCall(C call, Predicate<C> argumentDecoder) {
        RowKeys keys = transaction.getLendableAccesses().getKeys();
        boolean hasWaitedForLock = call.getState() == CallState.RESUMED_AFTER_LOCK;
        if (call.getKeyChangeCount() < MIN_KEY_CHANGE_COUNT) {
            parkedCalls.parkCall(call, CallState.AWAITING_ROWS, keys, null);
            return;
        }
        long nowNs = clock.getMonotonicNs();
        Starvation starvation = call.starvation != null ? call.starvation : new Starvation();
        boolean wasLoanPrompt = call.starvation != null && nowNs - starvation.parkedNs <= MAX_LOCKING_WAIT_NS;
        boolean wasOnTime = starvation.plannedTimeMs == metadata.getTimeMs();
        long waitMs = TimeUnit.NANOSECONDS.toMillis(nowNs - starvation.parkedNs);
        call.starvation = starvation;
        starvation.parkedNs = nowNs;
        starvation.dependsOnRows |= wasOnTime;
        if (starvation.dependsOnRows && lock.isHolder(call)) {
            boolean wasLate = !wasOnTime && !hasWaitedForLock;
            holderLeadMs =
                    Math.clamp(wasLate ? waitMs * 3 / 2 : holderLeadMs * 7 / 8, TIME_STEP_MS, MAX_LOCKING_LEAD_MS);
            if (wasLate) {
                starvation.minHolderLeadMs = holderLeadMs;
            }
            starvation.leadMs = Math.max(holderLeadMs, starvation.minHolderLeadMs);
        } else if (wasOnTime) {
            starvation.leadMs = Math.min(starvation.leadMs, MAX_LOCKING_LEAD_MS);
        } else if (!hasWaitedForLock || starvation.leadMs == 0) {
            starvation.leadMs =
                    starvation.leadMs == MAX_LEAD_MS ? TIME_STEP_MS : Math.max(2 * starvation.leadMs, TIME_STEP_MS);
        }
        releaseUselessLock(call, starvation, nowNs);

        RowKeys currentKeys = keys.copyKeys();
        long timeMs = Math.ceilDiv(metadata.getTimeMs() + starvation.leadMs, TIME_STEP_MS) * TIME_STEP_MS;
        RowKeys futureKeys = predictKeys(call, argumentDecoder, timeMs);
        boolean dependsOnTime = futureKeys != null && !futureKeys.hasSameKeys(currentKeys);
        if (wasLoanPrompt && nowNs >= starvation.lockBackoffEndNs && (!dependsOnTime || starvation.dependsOnRows)) {
            if (futureKeys != null
                    && dependsOnTime
                    && hasNondeterministicKey(call, argumentDecoder, timeMs, futureKeys)) {
                lock.releaseLock(call);
            } else {
                lock.requestLock(call, currentKeys);
            }
        }
        CallGate turnGate = dependsOnTime ? lock.findTurnGate(call) : null;
        starvation.plannedTimeMs = dependsOnTime && turnGate == null ? timeMs : 0;
        if (turnGate != null) {
            // The holder's commit changes this call's keys, and a time that was planned before it would only prolong
            // the lock.
            parkedCalls.parkCall(call, CallState.AWAITING_LOCK, currentKeys, turnGate);
        } else if (futureKeys != null && dependsOnTime) {
            parkedCalls.parkCall(
                    call,
                    CallState.AWAITING_ROWS,
                    futureKeys,
                    gatesByTimeMs.computeIfAbsent(timeMs, _ -> new CallGate()));
        } else {
            parkedCalls.parkCall(call, CallState.AWAITING_ROWS, currentKeys, null);
        }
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
                || isPlanExempt(call.starvation)
                || !parkedCalls.hasCapacityForLockWait(
                        call, transaction.getLendableAccesses().getKeys());
        return isExempt
                ? null
                : lock.findGate(call, transaction.getLendableAccesses().getKeys());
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

    void parkForLock(FunctionCall call, CallGate gate) {
        if (call.starvation != null) {
            call.starvation.wasDelayedByLock = true;
        }
        parkedCalls.parkCall(
                call, CallState.AWAITING_LOCK, transaction.getLendableAccesses().getKeys(), gate);
    }

    /**
     * Returns whether a second execution at timeMs, on the same rows, misses a row that is not in firstKeys. The lock cannot
     * stabilize such a key. The result is not stored, since a key that is random among few values can also depend on a row.
     */
    private <C extends FunctionCall> boolean hasNondeterministicKey(
            C call, Predicate<C> argumentDecoder, long timeMs, RowKeys firstKeys) {
        return predictKeys(call, argumentDecoder, timeMs) != null
                && transaction.getLendableAccesses().hasMissingRowOutside(firstKeys);
    }

    /** Returns the keys that call would access at timeMs, or null if it has none or cannot be decoded. */
    private <C extends FunctionCall> @Nullable RowKeys predictKeys(C call, Predicate<C> argumentDecoder, long timeMs) {
        if (!argumentDecoder.test(call)) {
            return null;
        }
        transaction.runAtPredictedTime(timeMs, () -> runner.runFunction(call, transaction, new ByteWriter()));
        call.arguments = null;
        return transaction.getLendableAccesses().isEmpty()
                ? null
                : transaction.getLendableAccesses().getKeys().copyKeys();
    }
}
