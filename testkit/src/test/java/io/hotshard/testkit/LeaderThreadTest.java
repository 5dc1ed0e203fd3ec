package io.hotshard.testkit;

import static io.hotshard.testkit.TicketingScenario.awaitMaxLatencyMs;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.hotshard.ticketing.Balance;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes hold four shards, so node 0 is the preferred leader of both shard 0 and shard 3. */
final class LeaderThreadTest {
    private static final List<Integer> PREFERRED_NODE_IDS = List.of(0, 1, 2, 0);

    @AutoClose
    private final TicketingScenario scenario = new TicketingScenario(1, 3, 4);

    private final List<DepositRequest> deposits = IntStream.range(0, 4)
            .mapToObj(shardId -> new DepositRequest(scenario.createWallets(shardId, 1)[0], 1))
            .toList();

    @BeforeEach
    void waitForPreferredLeaders() {
        scenario.cluster.runFor(2_000);
        assertEquals(PREFERRED_NODE_IDS, getLeaderNodeIds());
    }

    @Test
    void movesOtherShardAwayOnceForManyBurstsAndBackAfterwards() {
        long startTermSum = sumTerms();
        runDeposits(750, 20, 0, 0, 1);
        assertEquals(0, getLeaderNodeIds().getFirst());
        assertNotEquals(0, getLeaderNodeIds().getLast());

        for (int burst = 0; burst < 3; burst++) {
            scenario.cluster.runFor(1_500);
            runDeposits(500, 20, 0, 0, 0);
        }
        assertEquals(startTermSum + 1, sumTerms());

        scenario.cluster.runFor(14_000);
        assertEquals(PREFERRED_NODE_IDS, getLeaderNodeIds());
    }

    @ParameterizedTest(name = "crashDelayMs={0}")
    @ValueSource(ints = {0, 125})
    void movesResidentShardAwaySoonAfterFailoverOfHotShard(int crashDelayMs) {
        scenario.cluster.runFor(crashDelayMs);
        scenario.cluster.getNodes().get(1).crashProcess(false);

        runDeposits(120, 1, 60, 1, 1);

        List<Integer> leaderNodeIds = getLeaderNodeIds();
        assertEquals(1, Collections.frequency(leaderNodeIds, leaderNodeIds.get(1)), "leaderNodeIds=" + leaderNodeIds);
    }

    @Test
    void movesOtherShardsAwayFromNodeThatTakesOverHotShard() {
        scenario.cluster.getNodes().getFirst().crashProcess(false);
        runDeposits(500, 60, 1, 1, 1);
        List<Integer> leaderNodeIds = getLeaderNodeIds();
        assertEquals(0, leaderNodeIds.lastIndexOf(leaderNodeIds.getFirst()), "leaderNodeIds=" + leaderNodeIds);
    }

    @Test
    void movesOtherShardAwayOnceWhileTheLoadVariesAroundTheThreshold() {
        long startTermSum = sumTerms();
        for (int burst = 0; burst < 2; burst++) {
            runDeposits(500, 4, 0, 0, 0);
            runDeposits(2_500, 2, 0, 0, 0);
        }
        assertEquals(startTermSum + 1, sumTerms());
    }

    @Test
    void movesNothingUnderLightLoad() {
        long startTermSum = sumTerms();
        runDeposits(1_000, 2, 0, 0, 1);
        assertEquals(startTermSum, sumTerms());
    }

    @Test
    void movesNothingIfOtherNodesAreNearlyAsBusy() {
        long startTermSum = sumTerms();
        runDeposits(750, 0, 12, 12, 0);
        runDeposits(1_000, 20, 12, 12, 1);
        assertEquals(startTermSum, sumTerms());
    }

    @Test
    void movesHotShardFromSlowNodeToOneThatLeadsLighterShard() {
        scenario.cluster.getNodes().getFirst().getCpu().setSlowdown(3);

        runDeposits(3_500, 22, 4, 4, 0);

        assertFalse(getLeaderNodeIds().subList(0, 3).contains(0), "leaderNodeIds=" + getLeaderNodeIds());
    }

    @Test
    void movesHotShardFromSlowNodeToMuchFasterOneThatLeadsBusierShard() {
        scenario.cluster.getNodes().getFirst().getCpu().setSlowdown(4);

        runDeposits(3_500, 21, 23, 23, 0);

        assertNotEquals(0, getLeaderNodeIds().getFirst());
    }

    @ParameterizedTest(name = "callsPerMs={0},{1},{1},{2}")
    @CsvSource({"6,0,1,false", "22,4,20,false", "22,4,1,true"})
    void leavesForSlowerNodeOnlyIfThatRelievesHeavilyLoadedThread(
            int residentCallsPerMs, int destinationCallsPerMs, int ownCallsPerMs, boolean expectsTransfer) {
        SimulatedNode fastNode = scenario.cluster.getNodes().getFirst();
        scenario.cluster.getNodes().forEach(node -> node.getCpu().setSlowdown(node == fastNode ? 2 : 3));
        // A leader compares with the speed that it last had as a follower.
        scenario.cluster.runFor(3_000);
        fastNode.crashProcess(false);
        scenario.cluster.runFor(1_000);
        fastNode.startProcess();
        scenario.cluster.runFor(5_000);
        runDeposits(500, 0, destinationCallsPerMs, destinationCallsPerMs, 0);
        assertEquals(PREFERRED_NODE_IDS, getLeaderNodeIds());

        runDeposits(1_000, residentCallsPerMs, destinationCallsPerMs, destinationCallsPerMs, ownCallsPerMs);

        assertEquals(
                expectsTransfer, !getLeaderNodeIds().equals(PREFERRED_NODE_IDS), "leaderNodeIds=" + getLeaderNodeIds());
    }

    @Test
    void returnsNoHotShardToPreferredLeaderDuringShortStall() {
        SimulatedNode preferredNode = scenario.cluster.getNodes().get(1);
        preferredNode.pauseProcess();
        runDeposits(750, 0, 10, 0, 0);
        long term = scenario.cluster.getShard(1).getTerm();

        preferredNode.resumeProcess();
        scenario.cluster.getShard(1).findLeader().deliverInput(replica -> replica.stallExecutor(700));
        runDeposits(1_000, 0, 10, 0, 0);

        assertEquals(term, scenario.cluster.getShard(1).getTerm());
    }

    @Test
    void leavesSuccessorThatIsWarmingUp() {
        SimulatedShard shard = scenario.cluster.getShard(1);
        scenario.cluster.getNodes().get(1).crashProcess(false);
        scenario.cluster.getEvents().runUntil(() -> shard.findLeader() != null, 1_000, () -> "no leader was elected");
        ReplicaHost successor = shard.findLeader();

        successor.deliverInput(replica -> replica.watchWarmUp(() -> true));
        scenario.cluster.runFor(100);

        assertNotEquals(successor.getNode(), shard.findLeader().getNode());
    }

    private void runDeposits(int durationMs, int... callsPerMsByShardId) {
        List<Supplier<CallOutcome<Balance>>> calls = new ArrayList<>();
        scenario.runOpenLoop(durationMs, _ -> {
            for (int shardId = 0; shardId < deposits.size(); shardId++) {
                for (int count = 0; count < callsPerMsByShardId[shardId]; count++) {
                    calls.add(scenario.submitCall(Functions.DEPOSIT_FUNDS, deposits.get(shardId)));
                }
            }
        });
        awaitMaxLatencyMs(calls);
    }

    private List<Integer> getLeaderNodeIds() {
        return scenario.cluster.getShards().stream()
                .map(shard -> shard.findLeader().getNode().getNodeId())
                .toList();
    }

    private long sumTerms() {
        return scenario.cluster.getShards().stream()
                .mapToLong(shard -> shard.findLeader().findStatus().replica().term())
                .sum();
    }
}
