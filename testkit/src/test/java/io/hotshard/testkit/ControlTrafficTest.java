package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** Compares the control plane's cost per node in a small and a large cluster. scripts/simulate sets the larger size. */
class ControlTrafficTest {
    private static final int SMALL_NODE_COUNT = 30;
    private static final int LARGE_NODE_COUNT = Integer.getInteger("simulation.nodeCount", 125);
    private static final int MEASURED_SECONDS = 10;
    private static final String ROW = "%6s %10s %10s %10s %16s %16s %14s%n";

    /** Frames and bytes are sent plus received, by each node in MEASURED_SECONDS. Times are simulated. */
    private record Cost(
            long formMs,
            long spreadMs,
            long repairStartMs,
            LongSummaryStatistics frames,
            LongSummaryStatistics bytes,
            LongSummaryStatistics peers) {}

    @Test
    void costPerNodeStaysNearlyFlat() {
        System.out.printf(
                ROW,
                "nodes",
                "form ms",
                "spread ms",
                "repair ms",
                "frames/s avg/max",
                "bytes/s avg/max",
                "peers avg/max");
        Cost small = measureCost(SMALL_NODE_COUNT);
        Cost large = measureCost(LARGE_NODE_COUNT);

        assertTrue(large.frames.getMax() <= 1.5 * small.frames.getMax(), large + " against " + small);
        assertTrue(large.bytes.getAverage() <= 1.5 * small.bytes.getAverage(), large + " against " + small);
        assertTrue(large.peers.getMax() <= 1.5 * small.peers.getMax(), large + " against " + small);
        assertTrue(large.repairStartMs <= 30_000, large.toString());
    }

    private static Cost measureCost(int nodeCount) {
        try (ControlledCluster test = new ControlledCluster(nodeCount, 0)) {
            List<SimulatedNode> nodes = test.cluster.getNodes();
            long formMs = measureMs(test, () -> test.cluster.waitUntilHealthy(ControlledCluster.TIMEOUT_MS));
            test.events.runFor(4_000);
            nodes.forEach(node -> node.getTraffic().resetControlCounts());
            long spreadMs = measureMs(test, () -> {
                assertNull(test.runCommand(nodeCount / 2, new Command.PutSetting("example", new byte[100], 0)));
                test.events.runUntil(
                        () -> nodes.stream().allMatch(node -> node.getState().findSetting("example") != null),
                        ControlledCluster.TIMEOUT_MS,
                        () -> "a node lacks the setting");
            });
            test.events.runFor(1000L * MEASURED_SECONDS - spreadMs);
            LongSummaryStatistics frames = summarizeTraffic(nodes, TrafficMeter::getControlFrameCount);
            LongSummaryStatistics bytes = summarizeTraffic(nodes, TrafficMeter::getControlBytes);
            LongSummaryStatistics peers = summarizeTraffic(nodes, TrafficMeter::getPeerCount);
            Cost cost = new Cost(formMs, spreadMs, measureRepairStartMs(test), frames, bytes, peers);
            System.out.printf(
                    ROW,
                    nodeCount,
                    formMs,
                    spreadMs,
                    cost.repairStartMs,
                    formatRate(frames, MEASURED_SECONDS),
                    formatRate(bytes, MEASURED_SECONDS),
                    formatRate(peers, 1));
            return cost;
        }
    }

    /** Node 0 has the most descendants in the control tree, and none of them may be mistaken for lost. */
    private static long measureRepairStartMs(ControlledCluster test) {
        long version = test.getState().getVersion();
        List<ShardRecord> affectedShards = test.getState().getShardsOnNode(0);
        test.getNode(0).destroyMachine();
        long startMs = measureMs(
                test, () -> test.waitForState(state -> state.getVersion() > version, ControlledCluster.TIMEOUT_MS));
        test.waitForState(state -> state.getShardsOnNode(0).isEmpty(), ControlledCluster.TIMEOUT_MS);
        assertEquals(
                affectedShards.stream().map(ShardRecord::shardId).toList(),
                test.getState().createDelta(version).shards().stream()
                        .map(ShardRecord::shardId)
                        .toList());
        return startMs;
    }

    private static long measureMs(ControlledCluster test, Runnable step) {
        long startNs = test.events.getMonotonicNs();
        step.run();
        return (test.events.getMonotonicNs() - startNs) / EventQueue.MS;
    }

    private static LongSummaryStatistics summarizeTraffic(
            List<SimulatedNode> nodes, ToLongFunction<TrafficMeter> figure) {
        return nodes.stream().map(SimulatedNode::getTraffic).mapToLong(figure).summaryStatistics();
    }

    private static String formatRate(LongSummaryStatistics statistics, int divisor) {
        return String.format(
                Locale.ROOT, "%.1f / %d", statistics.getAverage() / divisor, statistics.getMax() / divisor);
    }
}
