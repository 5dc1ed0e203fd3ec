package io.hotshard.engine.request;

import io.hotshard.engine.call.ClientCall;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait for rows or for the disk, in a table with linear probing by {@link ClientCall#requestHash}. A
 * waiting call has left the processor's cache, so a probe reads only hashes.
 */
final class WaitingCalls {
    /** Most probes then end at their first slot, which the processor predicts. */
    private static final int MIN_SLOTS_PER_CALL = 4;

    private static final int EMPTY = 0;

    private int[] hashes = new int[64];
    private @Nullable ClientCall[] calls = new ClientCall[hashes.length];
    private int callCount;

    List<ClientCall> listCalls() {
        return Arrays.stream(calls).filter(Objects::nonNull).toList();
    }

    /** Returns the waiting attempt of call's request, or null. */
    @Nullable
    ClientCall findAttempt(ClientCall call) {
        if (callCount == 0) {
            return null;
        }
        int hash = getHash(call);
        for (int slot = wrapSlot(hash); hashes[slot] != EMPTY; slot = wrapSlot(slot + 1)) {
            if (hashes[slot] == hash && Objects.requireNonNull(calls[slot]).isSameRequest(call)) {
                return calls[slot];
            }
        }
        return null;
    }

    /** Loads call's slot into the processor's cache. The caller must store the meaningless result. */
    int prefetchSlot(ClientCall call) {
        return callCount == 0 ? 0 : hashes[wrapSlot(getHash(call))];
    }

    void addCall(ClientCall call) {
        if (++callCount * MIN_SLOTS_PER_CALL > hashes.length) {
            List<ClientCall> presentCalls = listCalls();
            hashes = new int[2 * hashes.length];
            calls = new ClientCall[hashes.length];
            presentCalls.forEach(this::insertCall);
        }
        insertCall(call);
    }

    /** Moves back each later call whose probe sequence passes the freed slot. */
    void removeCall(ClientCall call) {
        int freeSlot = call.waitingSlot;
        for (int slot = wrapSlot(freeSlot + 1); hashes[slot] != EMPTY; slot = wrapSlot(slot + 1)) {
            if (wrapSlot(slot - hashes[slot]) >= wrapSlot(slot - freeSlot)) {
                setSlot(freeSlot, hashes[slot], Objects.requireNonNull(calls[slot]));
                freeSlot = slot;
            }
        }
        hashes[freeSlot] = EMPTY;
        calls[freeSlot] = null;
        callCount--;
    }

    private void insertCall(ClientCall call) {
        int slot = wrapSlot(getHash(call));
        while (hashes[slot] != EMPTY) {
            slot = wrapSlot(slot + 1);
        }
        setSlot(slot, getHash(call), call);
    }

    private void setSlot(int slot, int hash, ClientCall call) {
        hashes[slot] = hash;
        calls[slot] = call;
        call.waitingSlot = slot;
    }

    private int wrapSlot(int slot) {
        return slot & (hashes.length - 1);
    }

    /** Never returns EMPTY. */
    private static int getHash(ClientCall call) {
        return (int) call.requestHash | Integer.MIN_VALUE;
    }
}
