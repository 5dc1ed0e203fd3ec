package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Takes a {@link ScaleScenario} through its steps once, and prints and checks them. scripts/simulate sets its size. */
final class ScaleTest {
    private static final long SEED = Long.getLong("simulation.firstSeed", 1);
    private static final int NODE_COUNT = Integer.getInteger("simulation.nodeCount", 40);
    private static final long POPULAR_EVENT_ID = 1;
    private static final long ORDINARY_EVENT_ID = 100;
    private static final int SLOWDOWN = 7;
    private static final int LOST_NODE_COUNT = 5;

    /** A call can meet a failover, and stalls of up to 100 ms on several of its nodes. */
    private static final int MAX_LATENCY_MS = 500;

    enum Step {
        SALE_STARTS(1, 1),
        CLUSTER_ADAPTS(1, 5),
        STEADY(1, 1),
        HOT_LEADER_KILLED(1, 1),
        ONE_NODE_OVERLOADED(1, 1),
        ALL_NODES_OVERLOADED(3, 2),
        RECOVERY(1, 2),
        RECOVERED(1, 1),
        ADJACENT_NODES_LOST(1, 1),
        NODES_STAY_LOST(1, 1);

        final int backgroundFactor;
        final int secondCount;

        Step(int backgroundFactor, int secondCount) {
            this.backgroundFactor = backgroundFactor;
            this.secondCount = secondCount;
        }
    }

    private static final Map<Step, ScaleReport> REPORTS = new EnumMap<>(Step.class);

    @AutoClose
    private static final ScaleScenario SCENARIO = new ScaleScenario(SEED, NODE_COUNT, false);

    @BeforeAll
    static void runSteps() {
        System.out.printf("%-21s%s%n", NODE_COUNT + " nodes", ScaleReport.HEADER);
        for (Step step : Step.values()) {
            injectFaults(step);
            REPORTS.put(step, SCENARIO.runLoad(step.backgroundFactor, step.secondCount));
            System.out.printf("%-21s%s%n", step, REPORTS.get(step).formatRow());
        }
    }

    @Test
    void appliesEveryOrderOnce() {
        SCENARIO.auditOrders();
    }

    @Test
    void movesThePopularEventToReservedNodesThatTheSaleDoesNotUse() {
        ClusterState state = REPORTS.get(Step.STEADY).state();
        ShardRecord owner = ScaleScenario.getOwner(state, POPULAR_EVENT_ID);
        assertTrue(
                owner.getDataNodeIds().stream()
                        .allMatch(nodeId -> state.getNode(nodeId).reserved()),
                owner::toString);
        List<Integer> saleNodeIds = listReplicasAndRelays(state, ScaleScenario.SALE_EVENT_ID);
        List<Integer> popularNodeIds = listReplicasAndRelays(state, POPULAR_EVENT_ID);
        assertTrue(saleNodeIds.stream().allMatch(nodeId -> state.getNode(nodeId).reserved()), saleNodeIds::toString);
        assertTrue(Collections.disjoint(saleNodeIds, popularNodeIds), saleNodeIds + " overlaps " + popularNodeIds);
        assertEquals(
                listReplicasAndRelays(REPORTS.get(Step.SALE_STARTS).state(), ScaleScenario.SALE_EVENT_ID), saleNodeIds);
    }

    @ParameterizedTest
    @EnumSource(names = {"STEADY", "HOT_LEADER_KILLED", "RECOVERED", "NODES_STAY_LOST"})
    void answersAllCallsPromptly(Step step) {
        ScaleReport report = REPORTS.get(step);
        for (CallRecorder calls : List.of(report.purchases(), report.background())) {
            assertEquals(0, calls.getErrorCount(), report::toString);
            assertTrue(calls.computeLatencyMs(99) <= MAX_LATENCY_MS, report::toString);
        }
        assertTrue(report.oldestCallMs() <= MAX_LATENCY_MS, report::toString);
    }

    @Test
    void confinesTheOverloadOfOneNode() {
        ScaleReport report = REPORTS.get(Step.ONE_NODE_OVERLOADED);
        double steadyMedianMs = REPORTS.get(Step.STEADY).background().computeLatencyMs(50);
        assertTrue(report.background().computeLatencyMs(50) <= 2 * steadyMedianMs, report::toString);
        assertTrue(report.electionCount() <= 1, report::toString);
    }

    /** Otherwise the recovery would show nothing. */
    @Test
    void buildsABacklogWhileAllNodesAreOverloaded() {
        ScaleReport report = REPORTS.get(Step.ALL_NODES_OVERLOADED);
        assertTrue(report.oldestCallMs() > MAX_LATENCY_MS, report::toString);
    }

    private static void injectFaults(Step step) {
        switch (step) {
            case HOT_LEADER_KILLED ->
                SCENARIO.getLeaderNode(ScaleScenario.SALE_EVENT_ID).crashProcess(false);
            case ONE_NODE_OVERLOADED -> SCENARIO.setSlowdown(SCENARIO.getLeaderNode(ORDINARY_EVENT_ID), SLOWDOWN);
            // Slower machines overload the cluster with fewer simulated calls than a higher rate alone.
            case ALL_NODES_OVERLOADED ->
                SCENARIO.getGeneralNodes().forEach(node -> SCENARIO.setSlowdown(node, SLOWDOWN));
            case RECOVERY -> SCENARIO.getGeneralNodes().forEach(node -> SCENARIO.setSlowdown(node, 1));
            case ADJACENT_NODES_LOST ->
                SCENARIO.getGeneralNodes().subList(0, LOST_NODE_COUNT).forEach(SimulatedNode::destroyMachine);
            default -> {}
        }
    }

    private static List<Integer> listReplicasAndRelays(ClusterState state, long eventId) {
        ShardRecord owner = ScaleScenario.getOwner(state, eventId);
        return Stream.concat(
                        owner.getDataNodeIds().stream(), state.getDirectory().getRelayNodeIds(owner.shardId()).stream())
                .toList();
    }
}
