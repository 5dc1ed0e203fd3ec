package io.hotshard.engine.execution;

import io.hotshard.engine.call.CallState;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.call.ExecutorCall;
import io.hotshard.engine.call.ExportPageCall;
import io.hotshard.engine.call.TransactionCall;
import io.hotshard.engine.heap.HeapAccount;
import io.hotshard.engine.heap.HeapAccounts;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.loan.CallGate;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.transaction.LendableAccesses;
import io.hotshard.protocol.Frames;
import java.util.LinkedHashSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** Counts the calls that wait for lendable rows. They have a limit per shard, so a dead shard delays only its own. */
final class ParkedCalls {
    private static final int MAX_BYTES_PER_SHARD = 8 * 1024 * 1024;
    private static final long MAX_BYTES = 64 * 1024 * 1024;

    /** What a borrower and an owner each keep for a requested row, without its value. */
    private static final int KEY_HEAP_BYTES = 300;
    /** While the node has no capacity, the calls for each shard may still use one of this many parts of the reservation. */
    private static final int RESERVATION_PART_COUNT = 16;

    private final LoanManager loans;
    private final PartitionLock lock;
    private final HeapAccount heap;
    private final HeapAccount dueCallHeap;
    private final DueCallShares dueCallShares = new DueCallShares();
    private final Set<ExportPageCall> exportCalls = new LinkedHashSet<>();

    /** The least charged bytes of each shard since the heap has lacked capacity. Those calls use none of its reserved part. */
    private final Int2IntHashMap earlierBytesByShardId = new Int2IntHashMap(Integer.MAX_VALUE);

    private int callCount;
    private long parkedBytes;

    ParkedCalls(LoanManager loans, HeapAccounts accounts, PartitionLock lock) {
        this.lock = lock;
        this.heap = accounts.openAccount(HeapPool.WAITING_CALLS);
        this.dueCallHeap = accounts.openAccount(HeapPool.WAITING_CALLS);
        this.loans = loans;
    }

    int getCallCount() {
        return callCount;
    }

    Set<ExportPageCall> getExportCalls() {
        return exportCalls;
    }

    /** Returns a shard for which call would wait and is not allowed to. A parked call keeps the share that it has. */
    OptionalInt findShardWithoutCapacity(ClientCall call, LendableAccesses accesses) {
        boolean hasHeap = heap.hasCapacity();
        if (hasHeap && !earlierBytesByShardId.isEmpty()) {
            earlierBytesByShardId.clear();
        }
        if (hasSpareCapacity()) {
            return OptionalInt.empty();
        }
        LongUnaryOperator usableBytes = loans.hasWaiters(accesses.getKeys())
                ? ParkedCalls::computeSharedRowBytes
                : LongUnaryOperator.identity();
        long reservedBytes = usableBytes.applyAsLong(computeReservedShardBytes(call, accesses.getKeys()));
        IntPredicate isFull = shardId -> isShardFull(shardId, usableBytes.applyAsLong(MAX_BYTES_PER_SHARD))
                || (!hasHeap && isShardFull(shardId, updateEarlierBytes(shardId) + reservedBytes));
        return IntStream.of(accesses.listAwaitedShardIds())
                .filter(shardId -> call.isParked()
                        ? shardId != loans.getAwaitedShardId(call) && isFull.test(shardId)
                        : parkedBytes >= MAX_BYTES || isFull.test(shardId))
                .findFirst();
    }

    void checkInvariants() {
        assert callCount >= exportCalls.size() && (callCount > 0 || parkedBytes == 0)
                : "callCount=" + callCount + " has parkedBytes=" + parkedBytes + " and exportCount="
                        + exportCalls.size();
        if (callCount == 0) {
            heap.checkBalance(0);
            dueCallHeap.checkBalance(0);
        }
    }

    /** The earlier calls can wait for rows that an unavailable borrower has, and must not block the shard's other rows. */
    private int updateEarlierBytes(int shardId) {
        int byteCount = Math.min(earlierBytesByShardId.get(shardId), loans.countChargedBytes(shardId));
        earlierBytesByShardId.put(shardId, byteCount);
        return byteCount;
    }

    /** Returns whether a call may wait although it need not. */
    boolean hasSpareCapacity() {
        return parkedBytes < computeSharedRowBytes(MAX_BYTES_PER_SHARD) && heap.hasCapacity();
    }

    /** Returns whether call may wait for the partition lock. Such calls have a share that no failed owner can use up. */
    boolean hasCapacityForLockWait(ExecutorCall call, RowKeys keys) {
        return hasSpareCapacity()
                || (parkedBytes < MAX_BYTES && !isShardFull(Frames.NO_SHARD, computeReservedShardBytes(call, keys)));
    }

    /** Returns whether call, whose execution has missed rows of accesses, may wait for them. */
    boolean tryAdmitDueCall(DueCall call, LendableAccesses accesses) {
        int shareId = DueCallShares.computeShareId(accesses.listAwaitedShardIds());
        return dueCallShares.tryAssignShare(
                call, shareId, loans.hasWaiters(accesses.getKeys()), dueCallHeap.hasCapacity());
    }

    /** See {@link DueCallShares#pollDrainedShare}. */
    boolean pollDrainedShare() {
        return dueCallShares.pollDrainedShare();
    }

    /** Parks call until the lent row or interval has returned. */
    void parkExport(ExportPageCall call, KeyInterval lentKey) {
        RowKeys keys = new RowKeys(1);
        keys.addInterval(lentKey);
        exportCalls.add(call);
        parkCall(call, CallState.AWAITING_ROWS, keys, null);
    }

    /** Parks call, for the first time or again, until the rows of all keys are here and gate is open. */
    void parkCall(ExecutorCall call, CallState waitState, RowKeys keys, @Nullable CallGate gate) {
        call.transitionTo(waitState);
        if (!call.isParked()) {
            countCall(call, 1);
        }
        chargeHeap(call, measureHeapBytes(call, keys));
        loans.requestRows(call, keys, gate);
    }

    /** Parks a call that has not executed yet until the rows of keys are here, unless many calls wait already. */
    boolean tryParkForPredictedRows(ClientCall call, RowKeys keys) {
        if (!hasSpareCapacity() || !loans.tryRequestPredictedRows(call, keys)) {
            return false;
        }
        countCall(call, 1);
        chargeHeap(call, measureHeapBytes(call, keys));
        return true;
    }

    /** Releases the rows of a call that has ended, if it was ever parked. */
    void removeCall(ExecutorCall call) {
        if (call.isParked()) {
            releaseRows(call);
            if (call instanceof TransactionCall functionCall) {
                functionCall.keepsTransactionId = false;
                functionCall.reservedId = 0;
                functionCall.idRenewalCount = 0;
                functionCall.expiredIdCount = 0;
                functionCall.idGapExponent = 0;
                endStarvation(functionCall);
            } else {
                exportCalls.remove(call);
            }
        }
    }

    /** Makes the next wait of call start without rows, and with a new timestamp. */
    void releaseRows(ExecutorCall call) {
        if (call.isParked()) {
            loans.releaseRows(call);
            countCall(call, -1);
            chargeHeap(call, 0);
        }
    }

    private void endStarvation(TransactionCall call) {
        if (call.starvation != null) {
            call.starvation = null;
            if (lock.isHeld()) {
                lock.removeEndedCall(call);
            }
        }
    }

    /** The rest of a shard's limit is for rows without a waiter, since the others may be at an unavailable borrower. */
    private static long computeSharedRowBytes(long shardBytes) {
        return shardBytes - shardBytes / 8;
    }

    /** Converts one shard's part of the reservation to the charged bytes of calls like call. */
    private long computeReservedShardBytes(ExecutorCall call, RowKeys keys) {
        long partBytes = heap.getReservedBytes() / RESERVATION_PART_COUNT;
        return Math.clamp(partBytes * call.getChargedBytes() / measureHeapBytes(call, keys), 1, MAX_BYTES_PER_SHARD);
    }

    private static int measureHeapBytes(ExecutorCall call, RowKeys keys) {
        int callBytes = call instanceof DueCall dueCall ? dueCall.getParkedBytes() : call.getChargedBytes();
        return callBytes + keys.getKeyCount() * KEY_HEAP_BYTES;
    }

    private void chargeHeap(ExecutorCall call, int heapBytes) {
        (call instanceof DueCall ? dueCallHeap : heap).addBytes(heapBytes - call.parkedHeapBytes);
        if (call instanceof DueCall dueCall) {
            dueCallShares.addBytes(dueCall.shareId, heapBytes - call.parkedHeapBytes);
        }
        call.parkedHeapBytes = heapBytes;
    }

    private boolean isShardFull(int shardId, long maxShardBytes) {
        return loans.countChargedBytes(shardId) >= maxShardBytes;
    }

    private void countCall(ExecutorCall call, int increment) {
        callCount += increment;
        parkedBytes += (long) increment * call.getChargedBytes();
    }
}
