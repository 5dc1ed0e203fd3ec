package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.ticketing.Balance;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two nodes lead many shards with equal loads, and all those leaders see at the same time that a third node is idle. */
final class LeaderHerdTest {
    private static final int NODE_COUNT = 3;
    private static final int SHARD_COUNT = 18;
    private static final int FAIR_LEADER_COUNT = SHARD_COUNT / NODE_COUNT;

    @Test
    void returningNodeGetsNoMoreThanItsShareOfLeaders() {
        try (TicketingScenario scenario = new TicketingScenario(1, NODE_COUNT, SHARD_COUNT)) {
            List<DepositRequest> deposits = IntStream.range(0, SHARD_COUNT)
                    .mapToObj(shardId -> new DepositRequest(scenario.createWallets(shardId, 1)[0], 1))
                    .toList();
            SimulatedNode node = scenario.cluster.getNodes().getLast();
            node.pauseProcess();
            scenario.cluster.runFor(1_000);
            runDeposits(scenario, deposits, 500, () -> {});
            long startTermSum = sumTerms(scenario);
            IntSummaryStatistics leaderCounts = new IntSummaryStatistics();

            node.resumeProcess();
            runDeposits(scenario, deposits, 4_000, () -> leaderCounts.accept(scenario.countLeaders(node)));

            long transferCount = sumTerms(scenario) - startTermSum;
            String message = "leaderCounts=" + leaderCounts + " transferCount=" + transferCount + " finalLeaderCount="
                    + scenario.countLeaders(node);
            assertTrue(leaderCounts.getMax() <= FAIR_LEADER_COUNT && transferCount <= FAIR_LEADER_COUNT, message);
            assertTrue(scenario.countLeaders(node) >= FAIR_LEADER_COUNT / 2, message);
        }
    }

    private static void runDeposits(
            TicketingScenario scenario, List<DepositRequest> deposits, int durationMs, Runnable sampler) {
        List<Supplier<CallOutcome<Balance>>> calls = new ArrayList<>();
        scenario.runOpenLoop(durationMs, _ -> {
            deposits.forEach(deposit -> calls.add(scenario.submitCall(Functions.DEPOSIT_FUNDS, deposit)));
            sampler.run();
        });
        TicketingScenario.awaitMaxLatencyMs(calls);
    }

    private static long sumTerms(TicketingScenario scenario) {
        return scenario.cluster.getShards().stream()
                .mapToLong(SimulatedShard::getTerm)
                .sum();
    }
}
