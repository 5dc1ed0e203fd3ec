package io.hotshard.client.core;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of one connection, by call ID. An ID is never reused, so a late reply to an abandoned attempt
 * matches no other call. The table picks IDs whose slot is free, so there are no collisions to resolve.
 */
final class CallTable {
    /** Leaves room for the IDs that one more frame can take or skip. */
    private static final int MAX_CALL_ID = Integer.MAX_VALUE - (1 << 28);

    private @Nullable PendingCall<?>[] slots = new PendingCall<?>[16];
    private int callCount;
    private int nextCallId;

    /** The calls that have been routed anew while this connection may still deliver their results. */
    private final Map<Integer, PendingCall<?>> supersededCallsById = new HashMap<>();

    /** Stores call under a new ID, which it assigns to call.callId. */
    void addCall(PendingCall<?> call) {
        if (2 * callCount >= slots.length) {
            growTable();
        }
        int mask = slots.length - 1;
        while (slots[nextCallId & mask] != null) {
            nextCallId++;
        }
        call.callId = nextCallId++;
        slots[call.callId & mask] = call;
        callCount++;
    }

    boolean containsCall(PendingCall<?> call) {
        return slots[call.callId & (slots.length - 1)] == call;
    }

    @Nullable
    PendingCall<?> removeCall(int callId) {
        int slot = callId & (slots.length - 1);
        PendingCall<?> call = slots[slot];
        if (call == null || call.callId != callId) {
            return null;
        }
        slots[slot] = null;
        callCount--;
        return call;
    }

    /** Removes and returns the calls that match, in about the order in which they were added. */
    List<PendingCall<?>> removeCalls(Predicate<PendingCall<?>> filter) {
        List<PendingCall<?>> removedCalls = new ArrayList<>();
        for (int offset = 0; offset < slots.length && callCount > 0; offset++) {
            PendingCall<?> call = slots[(nextCallId + offset) & (slots.length - 1)];
            if (call != null && filter.test(call)) {
                removeCall(call.callId);
                removedCalls.add(call);
            }
        }
        return removedCalls;
    }

    /** Keeps the ID of call, which has been removed from this table, for {@link #removeSupersededCall}. */
    void addSupersededCall(PendingCall<?> call) {
        supersededCallsById.put(call.callId, call);
    }

    @Nullable
    PendingCall<?> removeSupersededCall(int callId) {
        return supersededCallsById.remove(callId);
    }

    void pruneSupersededCalls() {
        supersededCallsById.values().removeIf(call -> call.isComplete);
    }

    /** Returns whether the connection must be replaced because its IDs are running out. */
    boolean isExhausted() {
        return nextCallId > MAX_CALL_ID;
    }

    /** IDs that differ under the old mask also differ under the new one. */
    private void growTable() {
        @Nullable PendingCall<?>[] oldSlots = slots;
        slots = new PendingCall<?>[2 * oldSlots.length];
        for (PendingCall<?> call : oldSlots) {
            if (call != null) {
                slots[call.callId & (slots.length - 1)] = call;
            }
        }
    }
}
