package io.hotshard.engine.execution;

import io.hotshard.engine.batch.RowKey;
import io.hotshard.engine.call.Call;
import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.call.DueCall;
import io.hotshard.engine.loan.Loans;
import io.hotshard.engine.loan.Reservation;
import io.hotshard.engine.loan.RowKeys;
import io.hotshard.engine.transaction.LendableAccesses;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** The calls that wait for lendable rows. They have a limit per shard, so a dead shard delays only its own calls. */
final class ParkedCalls {
    private static final int MAX_BYTES_PER_SHARD = 8 * 1024 * 1024;
    private static final long MAX_BYTES = 64 * 1024 * 1024;

    /** Scheduled calls cannot be refused. Above this, those that are due stay in their rows. */
    private static final long MAX_DUE_CALL_BYTES = 16 * 1024 * 1024;

    private static final int UNCHARGED = Integer.MIN_VALUE;

    /** The state of one parked call. */
    private final class Slot extends Reservation {
        private @Nullable Call call;

        private int byteCount;

        /** The shard against whose limit of parked bytes the call counts. */
        private int awaitedShardId = UNCHARGED;

        @Override
        protected void wakeCall() {
            awakenedCalls.add(Objects.requireNonNull(call));
        }

        /** A call that has its rows from one shard and waits for another must not use up the first one's share. */
        @Override
        protected void setAwaitedShardId(int shardId) {
            if (shardId != awaitedShardId && !(call instanceof DueCall)) {
                chargeShard(awaitedShardId, -byteCount);
                chargeShard(shardId, byteCount);
                awaitedShardId = shardId;
            }
        }
    }

    private final Loans loans;
    /** Includes the spare slots. */
    private final List<Slot> slots = new ArrayList<>();

    private final ArrayDeque<Slot> spareSlots = new ArrayDeque<>();

    private final ArrayDeque<Call> awakenedCalls = new ArrayDeque<>();
    private final Int2IntCounterMap parkedBytesByShardId = new Int2IntCounterMap(0);

    private long parkedBytes;
    private long dueCallBytes;

    ParkedCalls(Loans loans) {
        this.loans = loans;
    }

    int getCallCount() {
        return slots.size() - spareSlots.size();
    }

    List<Call> getCalls() {
        return slots.stream()
                .filter(slot -> slot.call != null)
                .map(slot -> Objects.requireNonNull(slot.call))
                .toList();
    }

    /** Returns a shard for which call would wait and is not allowed to. A parked call keeps the share that it has. */
    OptionalInt findShardWithoutCapacity(ClientCall call, LendableAccesses accesses) {
        if (parkedBytes < MAX_BYTES_PER_SHARD) {
            return OptionalInt.empty();
        }
        return accesses.streamAwaitedShardIds()
                .filter(shardId -> call.reservation instanceof Slot slot
                        ? shardId != slot.awaitedShardId && isShardFull(shardId)
                        : parkedBytes >= MAX_BYTES || isShardFull(shardId))
                .findFirst();
    }

    boolean hasCapacityForDueCalls() {
        return dueCallBytes < MAX_DUE_CALL_BYTES;
    }

    /** Parks call, for the first time or again, until all rows that its execution accessed are here. */
    void parkCall(Call call, LendableAccesses accesses) {
        parkCall(call, accesses.getKeys());
    }

    /** Parks call until the lent row with this key is here. */
    void parkCall(Call call, RowKey key) {
        RowKeys keys = new RowKeys(1);
        keys.addKey(key.partitionHash(), key.tableId(), key.firstKey(), key.secondKey());
        parkCall(call, keys);
    }

    private void parkCall(Call call, RowKeys keys) {
        if (call.reservation == null) {
            if (spareSlots.isEmpty()) {
                slots.add(new Slot());
                spareSlots.push(slots.getLast());
            }
            Slot slot = spareSlots.pop();
            slot.call = call;
            slot.byteCount = call.getParkedBytes();
            addParkedBytes(call, slot.byteCount);
            call.reservation = slot;
        }
        loans.reserveRows(call.reservation, keys);
    }

    /** Queues a call that waits for nothing but its turn. */
    void queueCall(Call call) {
        awakenedCalls.add(call);
    }

    boolean hasAwakenedCalls() {
        return !awakenedCalls.isEmpty();
    }

    Collection<Call> getAwakenedCalls() {
        return awakenedCalls;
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
        if (!(call.reservation instanceof Slot slot)) {
            return;
        }
        loans.releaseReservation(slot);
        slot.setAwaitedShardId(UNCHARGED);
        addParkedBytes(call, -slot.byteCount);
        call.reservation = null;
        slot.call = null;
        spareSlots.push(slot);
    }

    private boolean isShardFull(int shardId) {
        return parkedBytesByShardId.get(shardId) >= MAX_BYTES_PER_SHARD;
    }

    private void chargeShard(int shardId, int byteCount) {
        if (shardId != UNCHARGED) {
            parkedBytesByShardId.addAndGet(shardId, byteCount);
        }
    }

    private void addParkedBytes(Call call, int byteCount) {
        if (call instanceof DueCall) {
            dueCallBytes += byteCount;
        } else {
            parkedBytes += byteCount;
        }
    }
}
