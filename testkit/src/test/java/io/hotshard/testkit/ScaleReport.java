package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ClusterState;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/**
 * What the clients of a large cluster saw in one period, and what that cost its nodes.
 *
 * @param usages per second, by node ID
 * @param electionCount the terms that all shards began
 * @param oldestCallMs the age of the oldest unanswered call at the end
 * @param state the directory at the end
 */
record ScaleReport(
        CallRecorder purchases,
        CallRecorder background,
        List<SimulatedCpu.Usage> usages,
        long electionCount,
        long oldestCallMs,
        ClusterState state) {
    static final String HEADER = " paid/s    p50    p99  errors | other/s    p50    p99  errors"
            + " | packets/s p50    max | CPU% p50 max | oldest terms isolated";

    String formatRow() {
        return String.format(
                Locale.ROOT,
                "%s | %s | %13d %6d | %8d %3d | %6d %5d %8d",
                formatCalls(purchases),
                formatCalls(background),
                sortUsages(SimulatedCpu.Usage::packetCount)[usages.size() / 2],
                sortUsages(SimulatedCpu.Usage::packetCount)[usages.size() - 1],
                sortUsages(SimulatedCpu.Usage::busyNs)[usages.size() / 2] / (10 * EventQueue.MS),
                sortUsages(SimulatedCpu.Usage::busyNs)[usages.size() - 1] / (10 * EventQueue.MS),
                oldestCallMs,
                electionCount,
                state.getDataShards().stream()
                        .filter(shard -> shard.dedicated() && !shard.ranges().isEmpty())
                        .count());
    }

    void assertPromptAnswers(int maxLatencyMs) {
        for (CallRecorder calls : List.of(purchases, background)) {
            assertEquals(0, calls.getErrorCount(), this::toString);
            assertTrue(calls.computeLatencyMs(99) <= maxLatencyMs, this::toString);
        }
        assertTrue(oldestCallMs <= maxLatencyMs, this::toString);
    }

    @Override
    public String toString() {
        return "\n" + HEADER + "\n" + formatRow();
    }

    private static String formatCalls(CallRecorder calls) {
        return String.format(
                Locale.ROOT,
                "%7d %6.0f %6.0f %7d",
                calls.getGoodput(),
                calls.computeLatencyMs(50),
                calls.computeLatencyMs(99),
                calls.getErrorCount());
    }

    private long[] sortUsages(ToLongFunction<SimulatedCpu.Usage> figure) {
        return usages.stream().mapToLong(figure).sorted().toArray();
    }
}
