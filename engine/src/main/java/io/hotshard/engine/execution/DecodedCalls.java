package io.hotshard.engine.execution;

import io.hotshard.engine.call.ClientCall;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The group of calls between their decoding and their first execution. The next group reuses the objects of those that
 * did not have to wait, so these stay in the processor's cache.
 */
final class DecodedCalls {
    private @Nullable ClientCall[] slots = new ClientCall[16];
    private int startIndex;
    private int endIndex;

    int getCallCount() {
        return endIndex - startIndex;
    }

    ClientCall getCall(int index) {
        return Objects.requireNonNull(slots[startIndex + index]);
    }

    List<ClientCall> listCalls() {
        return IntStream.range(0, getCallCount()).mapToObj(this::getCall).toList();
    }

    /** Returns an object for the next {@link #addCall}. */
    ClientCall getReusableCall() {
        ClientCall call = endIndex < slots.length ? slots[endIndex] : null;
        return call == null || call.hasWaited() ? new ClientCall() : call;
    }

    void addCall(ClientCall call) {
        if (endIndex == slots.length) {
            slots = Arrays.copyOf(slots, 2 * endIndex);
        }
        slots[endIndex++] = call;
    }

    ClientCall takeCall() {
        ClientCall call = getCall(0);
        if (++startIndex == endIndex) {
            startIndex = 0;
            endIndex = 0;
        }
        return call;
    }

    /** Drops the calls that have been taken, which refer to connections and to the classes of an application. */
    void releaseFreeSlots() {
        Arrays.fill(slots, 0, startIndex, null);
        Arrays.fill(slots, endIndex, slots.length, null);
    }
}
