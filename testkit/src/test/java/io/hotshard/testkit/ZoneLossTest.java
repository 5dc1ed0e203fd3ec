package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Cuts the power of the hot leader's zone in a {@link ScaleScenario}, and restores it. No client knows its zone. */
final class ZoneLossTest {
    private static final long SEED = Long.getLong("simulation.firstSeed", 1);
    private static final int NODE_COUNT = Integer.getInteger("simulation.nodeCount", 39);

    private static final int MAX_GAP_MS = 1_500;
    private static final long ORDINARY_EVENT_ID = 100;
    private static final int MAX_LATENCY_MS = 500;

    enum Step {
        SALE_STARTS(1),
        STEADY(1),
        ZONE_LOST(2),
        ZONE_STAYS_LOST(2),
        SURVIVORS_RESTART(2),
        ZONE_RETURNS(2),
        REPLICAS_ARE_SPREAD(1);

        final int secondCount;

        Step(int secondCount) {
            this.secondCount = secondCount;
        }
    }

    private static final Map<Step, ScaleReport> REPORTS = new EnumMap<>(Step.class);
    private static final Map<Step, PaidOrderGaps.Maximums> GAPS = new EnumMap<>(Step.class);

    @AutoClose
    private static final ScaleScenario SCENARIO = new ScaleScenario(SEED, NODE_COUNT, true);

    private static List<SimulatedNode> lostNodes = List.of();

    @BeforeAll
    static void runSteps() {
        System.out.printf("%-21s%s | gap: event wallet shard%n", NODE_COUNT + " nodes, 3 zones", ScaleReport.HEADER);
        for (Step step : Step.values()) {
            injectFaults(step);
            REPORTS.put(step, SCENARIO.runLoad(1, step.secondCount));
            PaidOrderGaps.Maximums gaps = SCENARIO.gaps.takeMaximums();
            GAPS.put(step, gaps);
            System.out.printf(
                    "%-21s%s | %10d %12d%n",
                    step, REPORTS.get(step).formatRow(), gaps.eventGapMs(), gaps.walletShardGapMs());
        }
    }

    @Test
    void appliesEveryOrderOnce() {
        SCENARIO.auditOrders();
    }

    @ParameterizedTest
    @EnumSource
    void keepsSellingToTheFansOfEveryShard(Step step) {
        assertTrue(GAPS.get(step).walletShardGapMs() <= MAX_GAP_MS, GAPS.get(step)::toString);
    }

    @ParameterizedTest
    @EnumSource(names = {"STEADY", "ZONE_STAYS_LOST", "ZONE_RETURNS", "REPLICAS_ARE_SPREAD"})
    void answersAllCallsPromptly(Step step) {
        REPORTS.get(step).assertPromptAnswers(MAX_LATENCY_MS);
    }

    @Test
    void answersAllCallsPromptlyWhileReplicasChange() {
        assertFalse(SCENARIO.waitReports.isEmpty());
        SCENARIO.waitReports.forEach(report -> report.assertPromptAnswers(MAX_LATENCY_MS));
    }

    private static void injectFaults(Step step) {
        switch (step) {
            case ZONE_LOST -> {
                lostNodes = SCENARIO.listNodesInLeaderZone();
                lostNodes.forEach(node -> node.crashProcess(true));
            }
            case SURVIVORS_RESTART -> {
                SCENARIO.waitForArbiters(lostNodes);
                for (SimulatedNode node : List.of(
                        SCENARIO.getLeaderNode(ScaleScenario.SALE_EVENT_ID),
                        SCENARIO.getLeaderNode(ORDINARY_EVENT_ID))) {
                    node.crashProcess(false);
                    node.startProcess();
                }
            }
            case ZONE_RETURNS -> {
                SCENARIO.waitUntilAllShards(
                        "repairs", (_, shard) -> shard.isGeneral() || hasNoLostNode(shard.getDataNodeIds()));
                lostNodes.forEach(SimulatedNode::startProcess);
            }
            case REPLICAS_ARE_SPREAD -> SCENARIO.waitUntilSpread();
            default -> {}
        }
    }

    private static boolean hasNoLostNode(List<Integer> nodeIds) {
        return lostNodes.stream().noneMatch(node -> nodeIds.contains(node.getNodeId()));
    }
}
