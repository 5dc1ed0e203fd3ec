package io.hotshard.engine.execution;

import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.loan.Reservation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2IntCounterMap;

/** The calls that wait for lendable rows. They have a limit per shard, so a dead shard delays only its own calls. */
final class ParkedCalls {
    private static final int MAX_BYTES_PER_SHARD = 8 * 1024 * 1024;
    private static final long MAX_BYTES = 64 * 1024 * 1024;

    private final Loans loans;
    /** Each call is at its parkedIndex. */
    private final List<Call> calls = new ArrayList<>();

    private final ArrayDeque<Call> awakenedCalls = new ArrayDeque<>();
    private final Int2IntCounterMap parkedBytesByShardId = new Int2IntCounterMap(0);
    private long parkedBytes;

    ParkedCalls(Loans loans) {
        this.loans = loans;
    }

    List<Call> getCalls() {
        return calls;
    }

    boolean hasCapacityFor(RowKey missingKey) {
        return parkedBytes < MAX_BYTES
                && parkedBytesByShardId.get(loans.getHoldingShardId(missingKey)) < MAX_BYTES_PER_SHARD;
    }

    /** Parks call, for the first time or again, until it holds sortedKeys, of which missingKey is not here. */
    void parkCall(Call call, RowKey missingKey, RowKey[] sortedKeys) {
        if (call.reservation == null) {
            call.reservation = new Reservation(() -> awakenedCalls.add(call));
            call.parkedIndex = calls.size();
            calls.add(call);
            // Scheduled calls cannot be refused, so they do not use up the clients' share.
            if (!(call instanceof DueCall)) {
                call.blockingShardId = loans.getHoldingShardId(missingKey);
                addParkedBytes(call, call.getParkedBytes());
            }
        }
        if (loans.reserveRows(call.reservation, sortedKeys)) {
            throw new IllegalStateException("missingKey=" + missingKey + " was reserved without a wait");
        }
    }

    /** Queues a call that waits for nothing but its turn. */
    void queueCall(Call call) {
        awakenedCalls.add(call);
    }

    boolean hasAwakenedCalls() {
        return !awakenedCalls.isEmpty();
    }

    Call takeAwakenedCall() {
        return awakenedCalls.removeFirst();
    }

    /** Returns whether an awakened call has all its rows. If not, it waits for the next. */
    boolean acquireRows(Call call) {
        return call.reservation == null || loans.continueReservation(call.reservation);
    }

    /** Releases the rows of a call that has ended, if it was ever parked. */
    void removeCall(Call call) {
        if (call.reservation == null) {
            return;
        }
        loans.releaseReservation(call.reservation);
        call.reservation = null;
        if (!(call instanceof DueCall)) {
            addParkedBytes(call, -call.getParkedBytes());
        }
        Call lastCall = calls.removeLast();
        if (lastCall != call) {
            lastCall.parkedIndex = call.parkedIndex;
            calls.set(call.parkedIndex, lastCall);
        }
    }

    private void addParkedBytes(Call call, int byteCount) {
        parkedBytes += byteCount;
        parkedBytesByShardId.addAndGet(call.blockingShardId, byteCount);
    }
}
