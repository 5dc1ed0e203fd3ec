package io.hotshard.engine.loan;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** The queue of the calls whose wait has ended, and the bytes of those that wait with a {@link Reservation}. */
public final class RowWaiters {
    final Int2IntCounterMap reservedBytesByShardId = new Int2IntCounterMap(0);

    /** A ring buffer, since the executor prefetches calls by their index. */
    private @Nullable RowWaiter[] awakenedCalls = new RowWaiter[64];

    private int headIndex;
    private int awakenedCallCount;

    public int getAwakenedCallCount() {
        return awakenedCallCount;
    }

    public RowWaiter getAwakenedCall(int index) {
        return Objects.requireNonNull(awakenedCalls[getSlot(index)]);
    }

    public RowWaiter takeAwakenedCall() {
        RowWaiter call = getAwakenedCall(0);
        awakenedCalls[headIndex] = null;
        headIndex = getSlot(1);
        awakenedCallCount--;
        return call;
    }

    public void wakeCall(RowWaiter call) {
        if (awakenedCallCount == awakenedCalls.length) {
            doubleCapacity();
        }
        awakenedCalls[getSlot(awakenedCallCount++)] = call;
    }

    private void doubleCapacity() {
        awakenedCalls = Arrays.copyOf(awakenedCalls, 2 * awakenedCallCount);
        System.arraycopy(awakenedCalls, 0, awakenedCalls, awakenedCallCount, headIndex);
        Arrays.fill(awakenedCalls, 0, headIndex, null);
    }

    private int getSlot(int index) {
        return (headIndex + index) & (awakenedCalls.length - 1);
    }
}
