package io.hotshard.engine.loan;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** The queue of the calls whose wait has ended, and the bytes of those that wait with a {@link Reservation}. */
public final class RowWaiters {
    final Int2IntCounterMap reservedBytesByShardId = new Int2IntCounterMap(0);

    /** A ring buffer, since the executor prefetches calls by their index. */
    private @Nullable RowWaiter[] awakenedCalls = new RowWaiter[64];

    private int headIndex;
    private int awakenedCallCount;
    private int partitionedCallCount;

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
        partitionedCallCount = Math.max(0, partitionedCallCount - 1);
        return call;
    }

    public void wakeCall(RowWaiter call) {
        if (awakenedCallCount == awakenedCalls.length) {
            doubleCapacity();
        }
        awakenedCalls[getSlot(awakenedCallCount++)] = call;
    }

    /**
     * Moves those of the first maxCallCount calls that match condition ahead of the others. It does nothing until the calls
     * of the previous partition have been taken, so that none starves.
     */
    public void partitionAwakenedCalls(int maxCallCount, Predicate<RowWaiter> condition) {
        if (partitionedCallCount > 0) {
            return;
        }
        int callCount = Math.min(maxCallCount, awakenedCallCount);
        partitionedCallCount = callCount;
        RowWaiter[] otherCalls = new RowWaiter[callCount];
        int matchCount = 0;
        for (int index = 0; index < callCount; index++) {
            RowWaiter call = getAwakenedCall(index);
            if (condition.test(call)) {
                awakenedCalls[getSlot(matchCount++)] = call;
            } else {
                otherCalls[index - matchCount] = call;
            }
        }
        for (int index = matchCount; index < callCount; index++) {
            awakenedCalls[getSlot(index)] = otherCalls[index - matchCount];
        }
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
