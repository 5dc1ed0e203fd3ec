package io.hotshard.testkit;

import java.util.Locale;

/**
 * What a crowd saw in one period, and what that cost the node that first led the hot shard.
 *
 * @param leaderUsage per second
 * @param electionCount the terms that the hot shard began
 */
record CrowdReport(
        CallRecorder purchases,
        CallRecorder refunds,
        CallRecorder background,
        SimulatedCpu.Usage leaderUsage,
        long electionCount) {
    static final String HEADER =
            " paid/s  lowest    p50    p99  errors | HIGH p99 errors | other p99 | frames/s packets/s fsyncs/s CPU% terms";

    String formatRow() {
        return String.format(
                Locale.ROOT,
                "%7d %7d %6.0f %6.0f %7d | %8.0f %6d | %9.0f | %8d %9d %8d %4d %5d",
                purchases.getGoodput(),
                purchases.getMinGoodput(),
                purchases.computeLatencyMs(50),
                purchases.computeLatencyMs(99),
                purchases.getErrorCount(),
                refunds.computeLatencyMs(99),
                refunds.getErrorCount(),
                background.computeLatencyMs(99),
                leaderUsage.frameCount(),
                leaderUsage.packetCount(),
                leaderUsage.diskTaskCount(),
                leaderUsage.busyNs() / (10 * EventQueue.MS),
                electionCount);
    }

    @Override
    public String toString() {
        return "\n" + HEADER + "\n" + formatRow();
    }
}
