package io.hotshard.testkit;

import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.LongArrayList;

/** The calls of one function that ended within one period. Latency runs from a call's first submission. */
final class CallRecorder {
    private static final long SECOND_NS = 1_000 * EventQueue.MS;

    private final long periodStartNs;
    private final int secondCount;
    private final LongArrayList latenciesNs = new LongArrayList();
    private final Int2IntCounterMap resultCountsBySecond = new Int2IntCounterMap(0);
    private int errorCount;

    CallRecorder(long periodStartNs, int secondCount) {
        this.periodStartNs = periodStartNs;
        this.secondCount = secondCount;
    }

    void recordResult(long startNs, long endNs) {
        latenciesNs.addLong(endNs - startNs);
        resultCountsBySecond.incrementAndGet((int) ((endNs - periodStartNs) / SECOND_NS));
    }

    void recordError() {
        errorCount++;
    }

    int getErrorCount() {
        return errorCount;
    }

    /** Returns the results per second. */
    int getGoodput() {
        return latenciesNs.size() / secondCount;
    }

    /** Returns the number of results in the second that had the fewest. */
    int getMinGoodput() {
        return IntStream.range(0, secondCount)
                .map(resultCountsBySecond::get)
                .min()
                .orElseThrow();
    }

    /** Returns a percentile of the results' latencies, or infinity if there was no result. */
    double computeLatencyMs(int percentile) {
        return latenciesNs
                .longStream()
                .sorted()
                .skip((long) latenciesNs.size() * percentile / 100)
                .mapToDouble(latencyNs -> (double) latencyNs / EventQueue.MS)
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }
}
