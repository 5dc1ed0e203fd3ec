package io.hotshard.engine.statistics;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The replies of one batch until its release. An entry counts those with one counter and one arrival time. Reusable. */
public final class PendingLatencies {
    private static final int INITIAL_CAPACITY = 16;

    private ReplyCounter[] counters = new ReplyCounter[INITIAL_CAPACITY];
    private long[] arrivalTimesNs = new long[INITIAL_CAPACITY];
    private int[] replyCounts = new int[INITIAL_CAPACITY];
    private int entryCount;
    private @Nullable CallTrace oldestCall;

    /** Returns whether a call that arrived at arrivalNs will have the batch's highest latency so far. */
    public boolean isOldestArrival(long arrivalNs) {
        return oldestCall == null || arrivalNs < oldestCall.arrivalNs();
    }

    public void setOldestCall(CallTrace call) {
        oldestCall = call;
    }

    void addReply(ReplyCounter counter, long arrivalNs) {
        int index = counter.pendingEntryIndex;
        if (index < entryCount && counters[index] == counter && arrivalTimesNs[index] == arrivalNs) {
            replyCounts[index]++;
        } else {
            addEntry(counter, arrivalNs);
        }
    }

    /** Records the latencies of a release at nowNs, empties this object, and returns the call with the highest. */
    public @Nullable CallTrace recordRelease(long nowNs) {
        for (int index = 0; index < entryCount; index++) {
            counters[index].recordLatency((nowNs - arrivalTimesNs[index]) / 1000, replyCounts[index]);
        }
        CallTrace slowestCall = oldestCall;
        entryCount = 0;
        oldestCall = null;
        return slowestCall;
    }

    private void addEntry(ReplyCounter counter, long arrivalNs) {
        if (entryCount == counters.length) {
            counters = Arrays.copyOf(counters, 2 * entryCount);
            arrivalTimesNs = Arrays.copyOf(arrivalTimesNs, 2 * entryCount);
            replyCounts = Arrays.copyOf(replyCounts, 2 * entryCount);
        }
        counters[entryCount] = counter;
        arrivalTimesNs[entryCount] = arrivalNs;
        replyCounts[entryCount] = 1;
        counter.pendingEntryIndex = entryCount++;
    }
}
