package io.hotshard.engine.execution;

import io.hotshard.engine.call.TransactionCall;
import io.hotshard.engine.loan.CallGate;
import io.hotshard.engine.loan.RowKeys;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Delays the commits that can change the rows from which one starving call computes its keys: those in its home partition,
 * and in the partitions of its lendable rows. The starving calls of a shard hold it in turn.
 */
final class PartitionLock {
    /** Bounds the delay that a failing owner causes for the calls of other partitions' owners. */
    static final long TIMEOUT_NS = 250_000_000;

    /** The first entry holds the lock. */
    private final SequencedMap<TransactionCall, RowKeys> keysByCall = new LinkedHashMap<>();

    /** Each opens when its call gets the lock, or when the queue is emptied. */
    private final Map<TransactionCall, CallGate> turnGatesByCall = new LinkedHashMap<>();

    private final LockBackoffs backoffs = new LockBackoffs();

    private CallGate gate = new CallGate();
    /** 0 until the holder's first slice. */
    private long deadlineNs;

    private int releaseCount;

    /** Changes whenever a holder loses the lock. */
    int getReleaseCount() {
        return releaseCount;
    }

    /**
     * Returns whether call has reserved its ID before the holder got the lock or its own ID. Only a finite number of such calls
     * can change the holder's keys. If they waited, one would commit for each holder, or the holder would wait for them in turn.
     */
    boolean isReservationExempt(TransactionCall call) {
        return call.reservedId != 0
                && (call.lockReleaseCount != releaseCount
                        || call.reservedId < keysByCall.firstEntry().getKey().reservedId);
    }

    boolean isHeld() {
        return !keysByCall.isEmpty();
    }

    /** Queues call, or replaces its keys. */
    void requestLock(TransactionCall call, RowKeys keys) {
        keysByCall.put(call, keys);
    }

    boolean isHolder(TransactionCall call) {
        return isHeld() && keysByCall.firstEntry().getKey() == call;
    }

    /** Returns the gate at which call can wait for the lock, or null unless it is queued behind the holder. */
    @Nullable
    CallGate findTurnGate(TransactionCall call) {
        return keysByCall.containsKey(call) && !isHolder(call)
                ? turnGatesByCall.computeIfAbsent(call, _ -> new CallGate())
                : null;
    }

    LockBackoffs getBackoffs() {
        return backoffs;
    }

    void removeEndedCall(TransactionCall call) {
        if (isHolder(call)) {
            backoffs.resetBackoff(call);
        }
        releaseLock(call);
    }

    void releaseLock(TransactionCall call) {
        boolean isHolder = isHolder(call);
        keysByCall.remove(call);
        turnGatesByCall.remove(call);
        if (isHolder) {
            CallGate turnGate =
                    isHeld() ? turnGatesByCall.remove(keysByCall.firstEntry().getKey()) : null;
            openGate();
            if (turnGate != null) {
                turnGate.openGate();
            }
        }
    }

    /** The queued calls may wait for the same failed owner, so each must execute again before it is queued again. */
    void checkTimeout(long nowNs) {
        if (deadlineNs == 0) {
            deadlineNs = nowNs + TIMEOUT_NS;
        } else if (nowNs >= deadlineNs) {
            keysByCall.clear();
            openGate();
            turnGatesByCall.values().forEach(CallGate::openGate);
            turnGatesByCall.clear();
        }
    }

    /** Returns the gate for which call must wait before it commits with the lendable rows of keys, or null. */
    @Nullable
    CallGate findGate(TransactionCall call, RowKeys keys) {
        Map.Entry<TransactionCall, RowKeys> holder = keysByCall.firstEntry();
        boolean isLocked = isLocked(holder, call.partitionHash);
        for (int index = 0; index < keys.getKeyCount() && !isLocked; index++) {
            isLocked = isLocked(holder, keys.getPartitionHash(index));
        }
        return isLocked && holder.getKey() != call ? gate : null;
    }

    private static boolean isLocked(Map.Entry<TransactionCall, RowKeys> holder, long partitionHash) {
        RowKeys keys = holder.getValue();
        boolean isLocked = partitionHash == holder.getKey().partitionHash;
        for (int index = 0; index < keys.getKeyCount() && !isLocked; index++) {
            isLocked = partitionHash == keys.getPartitionHash(index);
        }
        return isLocked;
    }

    private void openGate() {
        gate.openGate();
        gate = new CallGate();
        deadlineNs = 0;
        releaseCount++;
    }
}
