package io.hotshard.engine.execution;

import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.call.Call;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.loan.Reservation;
import io.hotshard.engine.transaction.LendableAccesses;
import io.hotshard.storage.results.ResultStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalInt;
import org.agrona.collections.Int2IntCounterMap;

/** The calls that wait for lendable rows. They have a limit per shard, so a dead shard delays only its own calls. */
final class ParkedCalls {
    private static final int MAX_BYTES_PER_SHARD = 8 * 1024 * 1024;
    private static final long MAX_BYTES = 64 * 1024 * 1024;

    /** Scheduled calls cannot be refused. Above this, those that are due stay in their rows. */
    private static final long MAX_DUE_CALL_BYTES = 16 * 1024 * 1024;

    private final Loans loans;
    /** Each call is at its parkedIndex. */
    private final List<Call> calls = new ArrayList<>();

    private final ArrayDeque<Call> awakenedCalls = new ArrayDeque<>();
    private final Int2IntCounterMap parkedBytesByShardId = new Int2IntCounterMap(0);
    private long parkedBytes;
    private long dueCallBytes;

    /** Written so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    ParkedCalls(Loans loans) {
        this.loans = loans;
    }

    List<Call> getCalls() {
        return calls;
    }

    /** Returns a shard for which call would wait and is not allowed to. A parked call keeps the share that it has. */
    OptionalInt findShardWithoutCapacity(ClientCall call, LendableAccesses accesses) {
        if (parkedBytes < MAX_BYTES_PER_SHARD) {
            return OptionalInt.empty();
        }
        return accesses.streamMissingKeys()
                .mapToInt(loans::getHoldingShardId)
                .filter(shardId -> call.reservation == null
                        ? parkedBytes >= MAX_BYTES || isShardFull(shardId)
                        : shardId != call.blockingShardId && isShardFull(shardId))
                .findFirst();
    }

    boolean hasCapacityForDueCalls() {
        return dueCallBytes < MAX_DUE_CALL_BYTES;
    }

    /** Parks call, for the first time or again, until all rows that its execution accessed are here. */
    void parkCall(Call call, LendableAccesses accesses) {
        parkCall(call, accesses.getSortedKeys());
    }

    /** Parks call until the lent row with this key is here. */
    void parkCall(Call call, RowKey key) {
        parkCall(call, new RowKey[] {key});
    }

    private void parkCall(Call call, RowKey[] sortedKeys) {
        if (call.reservation == null) {
            call.reservation = new Reservation(() -> awakenedCalls.add(call));
            call.parkedIndex = calls.size();
            calls.add(call);
            addParkedBytes(call, call.getParkedBytes());
        }
        if (loans.reserveRows(call.reservation, sortedKeys)) {
            throw new IllegalStateException("a missing row was reserved without a wait");
        }
        chargeAwaitedShard(call, call.reservation);
    }

    /** Queues a call that waits for nothing but its turn. */
    void queueCall(Call call) {
        awakenedCalls.add(call);
    }

    boolean hasAwakenedCalls() {
        return !awakenedCalls.isEmpty();
    }

    /** A call's objects leave the processor's cache while it waits. In this short loop their misses overlap. */
    void prefetchAwakenedCalls(int callCount, ResultStore results) {
        long sum = 0;
        Iterator<Call> iterator = awakenedCalls.iterator();
        for (int index = 0; index < callCount && iterator.hasNext(); index++) {
            if (iterator.next() instanceof ClientCall call && call.reservation != null) {
                sum += call.caller.callId() + call.ownershipEpoch + call.reservation.prefetchKeys();
                results.queuePrefetch(call.partitionHash, call.requestIdHigh, call.requestIdLow);
            }
        }
        results.runPrefetches();
        prefetchSink = sum;
    }

    Call takeAwakenedCall() {
        return awakenedCalls.removeFirst();
    }

    /** Returns whether an awakened call has all its rows. If not, it waits for the next. */
    boolean acquireRows(Call call) {
        if (call.reservation == null || loans.continueReservation(call.reservation)) {
            return true;
        }
        chargeAwaitedShard(call, call.reservation);
        return false;
    }

    /** Releases the rows of a call that has ended, if it was ever parked. */
    void removeCall(Call call) {
        if (call.reservation == null) {
            return;
        }
        loans.releaseReservation(call.reservation);
        call.reservation = null;
        addParkedBytes(call, -call.getParkedBytes());
        Call lastCall = calls.removeLast();
        if (lastCall != call) {
            lastCall.parkedIndex = call.parkedIndex;
            calls.set(call.parkedIndex, lastCall);
        }
    }

    private boolean isShardFull(int shardId) {
        return parkedBytesByShardId.get(shardId) >= MAX_BYTES_PER_SHARD;
    }

    /** A call that has its rows from one shard and waits for another must not use up the first one's share. */
    private void chargeAwaitedShard(Call call, Reservation reservation) {
        int shardId = loans.getHoldingShardId(reservation.getAwaitedKey());
        if (shardId != call.blockingShardId) {
            addParkedBytes(call, -call.getParkedBytes());
            call.blockingShardId = shardId;
            addParkedBytes(call, call.getParkedBytes());
        }
    }

    private void addParkedBytes(Call call, int byteCount) {
        if (call instanceof DueCall) {
            dueCallBytes += byteCount;
        } else {
            parkedBytes += byteCount;
            parkedBytesByShardId.addAndGet(call.blockingShardId, byteCount);
        }
    }
}
