package io.hotshard.engine.execution;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.call.TransactionCall;
import io.hotshard.engine.loan.CallGate;
import io.hotshard.protocol.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Gives a parked call an ID above the shard's counter, so that it can borrow the rows which that ID selects. The call may use
 * the ID only while the counter is lower, and the counter then skips to it. IDs thus follow the commit order, and no other call
 * waits. The gaps, gates and timeouts only make it likely that the counter is still lower when the rows arrive. See
 * journal/bugs/clocks-and-ids/computed-keys-commit-out-of-order.md.
 */
final class IdReservations {
    /** Reservations skip at most 2,000 IDs per millisecond, which is half the rate of the clock's counter. */
    private static final long NS_PER_SKIPPED_ID = 500;

    /** The skipped IDs can be this far behind or ahead of that rate. */
    private static final long MAX_BURST_NS = 16_000_000;

    /** The IDs that other calls can take between two reserved ones. It grows eightfold whenever they take more. */
    private static final long MIN_GAP = 128;

    private static final int MAX_GAP_EXPONENT = 4;

    /** Bounds the wait of later reservations for a call whose owner is slow. It grows fourfold with each expiry. */
    private static final long MIN_TIMEOUT_NS = 50_000_000;

    private static final int MAX_TIMEOUT_EXPONENT = 3;

    private record Entry(TransactionCall call, long id, CallGate gate, long startNs, long deadlineNs) {}

    private final Clock clock;
    private final ShardMetadata metadata;
    /** In the order of their IDs. Only the first can have an open gate. */
    private final Deque<Entry> entries = new ArrayDeque<>();
    /** When the rate permits all IDs that have been reserved. */
    private long rateLimitNs;

    private long lastAllocatedId;

    IdReservations(Clock clock, ShardMetadata metadata) {
        this.clock = clock;
        this.metadata = metadata;
    }

    /** Replaces call's transactionId. The call must then wait at its {@link #findClosedGate gate}. */
    void reserveId(TransactionCall call) {
        long nowNs = clock.getMonotonicNs();
        rateLimitNs = Math.max(rateLimitNs, nowNs - MAX_BURST_NS);
        long minGap = MIN_GAP << (3 * call.idGapExponent);
        long gap = Math.max(minGap, (nowNs - rateLimitNs) / NS_PER_SKIPPED_ID);
        rateLimitNs += gap * NS_PER_SKIPPED_ID;
        long startNs = Math.max(nowNs, rateLimitNs - MAX_BURST_NS);
        long timeoutNs = MIN_TIMEOUT_NS << (2 * Math.min(call.expiredIdCount, MAX_TIMEOUT_EXPONENT));
        CallGate gate = new CallGate();
        call.transactionId = Math.max(metadata.getLastId(), entries.isEmpty() ? 0 : entries.getLast().id) + gap;
        call.keepsTransactionId = true;
        call.idGate = gate;
        entries.add(new Entry(call, call.transactionId, gate, startNs, startNs + timeoutNs));
    }

    /** Returns the gate that opens once the calls with lower reserved IDs have ended or timed out, or null. */
    static @Nullable CallGate findClosedGate(TransactionCall call) {
        return call.keepsTransactionId ? call.idGate : null;
    }

    /** Precedes each execution of a call with a reserved ID. It takes a new ID if the counter has reached that one. */
    void checkExpiry(TransactionCall call) {
        if (call.transactionId <= metadata.getLastId()) {
            openDueGates();
            call.keepsTransactionId = false;
            call.expiredIdCount = (byte) Math.min(call.expiredIdCount + 1, Byte.MAX_VALUE);
        }
    }

    /** Follows an execution with a reserved ID that has missed no row, and so can commit. */
    void allocateReservedId(TransactionCall call) {
        lastAllocatedId = call.transactionId;
        metadata.raiseLastId(lastAllocatedId);
        openDueGates();
    }

    void openDueGates() {
        if (entries.isEmpty()) {
            return;
        }
        long nowNs = clock.getMonotonicNs();
        while (!entries.isEmpty()) {
            Entry entry = entries.getFirst();
            TransactionCall call = entry.call;
            boolean isReserved = call.keepsTransactionId && call.transactionId == entry.id;
            boolean isUsable = isReserved && entry.id > metadata.getLastId();
            if (isUsable && nowNs < entry.startNs) {
                return;
            }
            if (findClosedGate(call) == entry.gate) {
                call.idGate = null;
                entry.gate.openGate();
            }
            if (isUsable && nowNs < entry.deadlineNs) {
                return;
            }
            // A wider gap would not help a call that a higher reserved ID has overtaken.
            if (isReserved && !isUsable && entry.id > lastAllocatedId) {
                call.idGapExponent = (byte) Math.min(call.idGapExponent + 1, MAX_GAP_EXPONENT);
            }
            entries.removeFirst();
        }
    }
}
