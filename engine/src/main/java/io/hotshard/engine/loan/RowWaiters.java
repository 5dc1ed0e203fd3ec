package io.hotshard.engine.loan;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** The queue of the calls whose wait has ended, and the bytes of those that wait with a {@link Reservation}. */
public final class RowWaiters {
    final Int2IntCounterMap reservedBytesByShardId = new Int2IntCounterMap(0);
    long reservationCount;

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

    /** Reports that one group of each call has been answered, and wakes the calls that await no other. */
    void recordAnswers(RowWaiter[] calls, int callCount) {
        for (int index = 0; index < callCount; index++) {
            RowWaiter call = calls[index];
            call.pendingGroupCount = Math.max(0, call.pendingGroupCount - 1);
        }
        // A separate loop, because its mispredicted branches would keep the cache misses from overlapping.
        for (int index = 0; index < callCount; index++) {
            if (calls[index].pendingGroupCount == 0) {
                wakeCall(calls[index]);
            }
        }
    }

    /** Copies in bulk, because the type check of a single array store would read each call, which is a cache miss. */
    void wakeCalls(RowWaiter[] calls, int callCount) {
        while (awakenedCallCount + callCount > awakenedCalls.length) {
            doubleCapacity();
        }
        int tailIndex = getSlot(awakenedCallCount);
        int unwrappedCount = Math.min(callCount, awakenedCalls.length - tailIndex);
        System.arraycopy(calls, 0, awakenedCalls, tailIndex, unwrappedCount);
        System.arraycopy(calls, unwrappedCount, awakenedCalls, 0, callCount - unwrappedCount);
        awakenedCallCount += callCount;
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
        int oldCapacity = awakenedCalls.length;
        awakenedCalls = Arrays.copyOf(awakenedCalls, 2 * oldCapacity);
        System.arraycopy(awakenedCalls, 0, awakenedCalls, oldCapacity, headIndex);
        Arrays.fill(awakenedCalls, 0, headIndex, null);
    }

    private int getSlot(int index) {
        return (headIndex + index) & (awakenedCalls.length - 1);
    }
}
