package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each shard has too many calls to count as quiet, and too few to compete for a thread. Packets fill its machine. */
final class BusyMachineTest {
    private static final int NODE_COUNT = 3;
    private static final int FRAME_COST_NS = 100_000;

    @AutoClose
    private final TicketingScenario scenario = new TicketingScenario(1, NODE_COUNT, NODE_COUNT);

    private final List<SimulatedNode> nodes = scenario.cluster.getNodes();
    private final List<DepositRequest> deposits = IntStream.range(0, NODE_COUNT)
            .mapToObj(shardId -> new DepositRequest(scenario.createWallets(shardId, 1)[0], 1))
            .toList();

    BusyMachineTest() {
        for (SimulatedNode node : nodes) {
            node.getCpu().setCosts(new CpuCosts(0, 0, FRAME_COST_NS, 0, 0, 1_000_000), new SplittableRandom(1));
            node.getCpu().startUtilizationMeter();
        }
    }

    @Test
    void spreadsLeadersAfterAnOutage() {
        nodes.subList(0, NODE_COUNT - 1).forEach(node -> node.getCpu().setSlowdown(1.2));
        nodes.getLast().pauseProcess();
        runDeposits(1_000);
        nodes.getLast().resumeProcess();
        runDeposits(9_000);
        assertEquals(List.of(1, 1, 1), countLeadersByNode());
    }

    @Test
    void keepsLeadersIfAllMachinesAreSaturated() {
        nodes.forEach(node -> node.getCpu().setCostFactor(3));
        List<Long> terms = listTerms();
        runDeposits(8_000);
        assertEquals(terms, listTerms());
    }

    private void runDeposits(int durationMs) {
        scenario.runOpenLoop(
                durationMs, _ -> deposits.forEach(deposit -> scenario.submitCall(Functions.DEPOSIT_FUNDS, deposit)));
    }

    private List<Long> listTerms() {
        return scenario.cluster.getShards().stream()
                .map(SimulatedShard::getTerm)
                .toList();
    }

    private List<Integer> countLeadersByNode() {
        return nodes.stream().map(scenario::countLeaders).toList();
    }
}
