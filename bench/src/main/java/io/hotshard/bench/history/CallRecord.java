package io.hotshard.bench.history;

import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.hotshard.bench.workload.Operation;
import java.lang.foreign.MemorySegment;

/** One call's arguments and answer in fixed-size form. Events and fans are indexes into the run's dataset. */
public class CallRecord {
    public static final int NONE = -1;
    static final int BYTES = 80;

    private static final Operation[] OPERATIONS = Operation.values();
    private static final Status[] STATUSES = Status.values();

    public final Operation operation;
    public Status status = Status.UNANSWERED;
    public long requestIdHigh;
    public long requestIdLow;
    /** The call took effect between sendUs and replyUs, which count from the start of the run. */
    public long sendUs;

    public long replyUs;
    public int eventIndex = NONE;
    public int fanIndex = NONE;
    public int recipientIndex = NONE;
    /** Whether firstSeat is an argument. Otherwise an OK result sets it. */
    public boolean namedSeats;
    /** A call's seats are always adjacent: quantity seats from firstSeat. */
    public int firstSeat;

    public int quantity;
    /** The amount that the call names, or the total that its result names. */
    public int amountCents;
    /** The order or hold that the call names, or 0 if the generator had none. */
    public long subjectId;
    /**
     * The new order or hold, the balance, the number of taken seats, or the length of an order list (NONE if it has
     * several pages).
     */
    public long resultValue;
    /** A hold's expiry time, from the start of the run. */
    public int expiresAtMs;

    public CallRecord(Operation operation) {
        this.operation = operation;
    }

    public final boolean isOk() {
        return status == Status.OK;
    }

    public final boolean isPaidOrder() {
        return isOk() && operation.createsOrder();
    }

    public final boolean hasSameResult(CallRecord other) {
        return status == other.status
                && firstSeat == other.firstSeat
                && quantity == other.quantity
                && amountCents == other.amountCents
                && resultValue == other.resultValue
                && expiresAtMs == other.expiresAtMs;
    }

    public final CallRecord createRetry() {
        CallRecord retry = new CallRecord(operation);
        retry.copyRequestFrom(this);
        return retry;
    }

    /** Makes this call a retry of original. */
    public final void copyRequestFrom(CallRecord original) {
        requestIdHigh = original.requestIdHigh;
        requestIdLow = original.requestIdLow;
        sendUs = original.sendUs;
        eventIndex = original.eventIndex;
        fanIndex = original.fanIndex;
        recipientIndex = original.recipientIndex;
        namedSeats = original.namedSeats;
        subjectId = original.subjectId;
        firstSeat = namedSeats ? original.firstSeat : 0;
        quantity = operation.takesSeats() ? original.quantity : 0;
        boolean namesAmount = operation == Operation.DEPOSIT_FUNDS || operation == Operation.TRANSFER_FUNDS;
        amountCents = namesAmount ? original.amountCents : 0;
    }

    final void writeTo(MemorySegment memory, long offset) {
        memory.set(JAVA_LONG, offset, requestIdHigh);
        memory.set(JAVA_LONG, offset + 8, requestIdLow);
        memory.set(JAVA_LONG, offset + 16, sendUs);
        memory.set(JAVA_LONG, offset + 24, replyUs);
        memory.set(JAVA_LONG, offset + 32, subjectId);
        memory.set(JAVA_LONG, offset + 40, resultValue);
        memory.set(JAVA_INT, offset + 48, eventIndex);
        memory.set(JAVA_INT, offset + 52, fanIndex);
        memory.set(JAVA_INT, offset + 56, recipientIndex);
        memory.set(JAVA_INT, offset + 60, firstSeat);
        memory.set(JAVA_INT, offset + 64, quantity);
        memory.set(JAVA_INT, offset + 68, amountCents);
        memory.set(JAVA_INT, offset + 72, expiresAtMs);
        memory.set(JAVA_BYTE, offset + 76, (byte) operation.ordinal());
        memory.set(JAVA_BYTE, offset + 77, (byte) status.ordinal());
        memory.set(JAVA_BOOLEAN, offset + 78, namedSeats);
    }

    static CallRecord readFrom(MemorySegment memory, long offset) {
        CallRecord call = new CallRecord(OPERATIONS[memory.get(JAVA_BYTE, offset + 76)]);
        call.requestIdHigh = memory.get(JAVA_LONG, offset);
        call.requestIdLow = memory.get(JAVA_LONG, offset + 8);
        call.sendUs = memory.get(JAVA_LONG, offset + 16);
        call.replyUs = memory.get(JAVA_LONG, offset + 24);
        call.subjectId = memory.get(JAVA_LONG, offset + 32);
        call.resultValue = memory.get(JAVA_LONG, offset + 40);
        call.eventIndex = memory.get(JAVA_INT, offset + 48);
        call.fanIndex = memory.get(JAVA_INT, offset + 52);
        call.recipientIndex = memory.get(JAVA_INT, offset + 56);
        call.firstSeat = memory.get(JAVA_INT, offset + 60);
        call.quantity = memory.get(JAVA_INT, offset + 64);
        call.amountCents = memory.get(JAVA_INT, offset + 68);
        call.expiresAtMs = memory.get(JAVA_INT, offset + 72);
        call.status = STATUSES[memory.get(JAVA_BYTE, offset + 77)];
        call.namedSeats = memory.get(JAVA_BOOLEAN, offset + 78);
        return call;
    }

    @Override
    public String toString() {
        return operation.getFunctionName() + "[status=" + status + " eventIndex=" + eventIndex + " fanIndex=" + fanIndex
                + " firstSeat=" + firstSeat + " quantity=" + quantity + " amountCents=" + amountCents + " subjectId="
                + subjectId + " resultValue=" + resultValue + " sendUs=" + sendUs + " replyUs=" + replyUs + "]";
    }
}
