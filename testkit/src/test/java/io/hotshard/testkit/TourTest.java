package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ShardRecord;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Sells {@link TourDates} in a {@link ScaleScenario}, cuts the power of the hottest date's zone, restarts a survivor, and restores the zone. */
final class TourTest {
    private static final long SEED = Long.getLong("simulation.firstSeed", 1);
    private static final int NODE_COUNT = Integer.getInteger("simulation.nodeCount", 39);
    private static final TourDates DATES = new TourDates(Integer.getInteger("simulation.loadPercent", 1) / 100.0);
    private static final int MAX_ISOLATION_MS = 10_000;
    /** Exceeds repairDelayMs. */
    private static final int REPAIR_SECOND_COUNT = 22;

    private static final int MAX_GAP_MS = 1_500;
    private static final int MAX_LATENCY_MS = 500;

    enum Step {
        SALE_STARTS(1),
        ZONE_LOST(2),
        ZONE_STAYS_LOST(1),
        SURVIVOR_RESTARTS(2),
        ZONE_RETURNS(2),
        REPLICAS_ARE_SPREAD(1);

        final int secondCount;

        Step(int secondCount) {
            this.secondCount = secondCount;
        }
    }

    private static final Map<Step, ScaleReport> REPORTS = new EnumMap<>(Step.class);
    private static final Map<Step, PaidOrderGaps.Maximums> GAPS = new EnumMap<>(Step.class);
    private static final Map<Step, List<Integer>> LEADER_NODE_IDS = new EnumMap<>(Step.class);

    @AutoClose
    private static final ScaleScenario SCENARIO = new ScaleScenario(SEED, NODE_COUNT, true, DATES);

    @BeforeAll
    static void runSteps() {
        System.out.printf(
                "Isolated %d dates in %d ms, on %d nodes%n",
                TourDates.ANNOUNCED_COUNT,
                SCENARIO.isolationMs,
                SCENARIO.control
                        .getState()
                        .collectNodeIds(ShardRecord::isShared)
                        .size());
        System.out.printf(
                "%-21s%s | gap: date wallet shard | leaders%n", NODE_COUNT + " nodes, 3 zones", ScaleReport.HEADER);
        List<SimulatedNode> lostNodes = SCENARIO.listNodesInLeaderZone();
        for (Step step : Step.values()) {
            injectFaults(step, lostNodes);
            REPORTS.put(step, SCENARIO.runLoad(1, step.secondCount));
            GAPS.put(step, SCENARIO.gaps.takeMaximums());
            LEADER_NODE_IDS.put(step, listLeaderNodeIds());
            System.out.printf(
                    "%-21s%s | %9d %12d | %s%n",
                    step,
                    REPORTS.get(step).formatRow(),
                    GAPS.get(step).eventGapMs(),
                    GAPS.get(step).walletShardGapMs(),
                    LEADER_NODE_IDS.get(step));
        }
        printDateGaps();
    }

    @Test
    void isolatesAllDatesWithinSeconds() {
        assertTrue(SCENARIO.isolationMs <= MAX_ISOLATION_MS, "isolationMs=" + SCENARIO.isolationMs);
    }

    @Test
    void appliesEveryOrderOnce() {
        SCENARIO.auditOrders();
    }

    @ParameterizedTest
    @EnumSource
    void keepsSellingEveryDateToTheFansOfEveryShard(Step step) {
        PaidOrderGaps.Maximums gaps = GAPS.get(step);
        assertEquals(TourDates.COUNT, gaps.gapsMsByEventId().size(), gaps::toString);
        assertTrue(Math.max(gaps.eventGapMs(), gaps.walletShardGapMs()) <= MAX_GAP_MS, gaps::toString);
    }

    @ParameterizedTest
    @EnumSource(names = {"ZONE_STAYS_LOST", "ZONE_RETURNS", "REPLICAS_ARE_SPREAD"})
    void answersAllCallsPromptly(Step step) {
        REPORTS.get(step).assertPromptAnswers(MAX_LATENCY_MS);
    }

    @Test
    void answersAllCallsPromptlyWhileReplicasChange() {
        assertFalse(SCENARIO.waitReports.isEmpty());
        SCENARIO.waitReports.forEach(report -> report.assertPromptAnswers(MAX_LATENCY_MS));
    }

    @Test
    void leadsOneSharedShardOnEachSurvivor() {
        List<Integer> nodeIds = LEADER_NODE_IDS.get(Step.ZONE_STAYS_LOST);
        assertEquals(nodeIds.stream().distinct().toList(), nodeIds);
    }

    private static void injectFaults(Step step, List<SimulatedNode> lostNodes) {
        switch (step) {
            case ZONE_LOST -> lostNodes.forEach(node -> node.crashProcess(true));
            case SURVIVOR_RESTARTS -> {
                SCENARIO.waitForArbiters(lostNodes);
                SimulatedNode node = SCENARIO.getLeaderNode(ScaleScenario.SALE_EVENT_ID);
                node.crashProcess(false);
                node.startProcess();
            }
            case ZONE_RETURNS -> {
                IntStream.range(0, REPAIR_SECOND_COUNT).forEach(second -> SCENARIO.runSecond("outage", second));
                lostNodes.forEach(SimulatedNode::startProcess);
            }
            case REPLICAS_ARE_SPREAD -> SCENARIO.waitUntilSpread();
            default -> {}
        }
    }

    private static List<Integer> listLeaderNodeIds() {
        return SCENARIO.control.getState().getDataShards().stream()
                .filter(ShardRecord::isShared)
                .flatMap(shard -> Stream.ofNullable(
                        SCENARIO.control.cluster.getShard(shard.shardId()).findLeader()))
                .map(leader -> leader.getNode().getNodeId())
                .toList();
    }

    private static void printDateGaps() {
        System.out.printf("date shard | longest gap in ms: %s%n", List.of(Step.values()));
        for (int dateIndex = 0; dateIndex < TourDates.COUNT; dateIndex++) {
            long eventId = -dateIndex;
            System.out.printf(
                    "%4d %5d | %s%n",
                    dateIndex,
                    ScaleScenario.getOwner(SCENARIO.control.getState(), eventId).shardId(),
                    GAPS.values().stream()
                            .map(gaps -> gaps.gapsMsByEventId().get(eventId))
                            .toList());
        }
    }
}
