package io.hotshard.testkit;

import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Empty;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The leaders on one event loop each get a batch of slow calls at the same time. Times are simulated. */
final class SharedLoopElectionTest {
    record Selection(long id) {}

    private static final int NODE_COUNT = 3;
    private static final int CALLS_PER_LEADER = 64;
    private static final long CALL_NS = 2 * EventQueue.MS;
    private static final long STALL_INTERVAL_MS = 1_000_000_000;
    private static final PartitionKind KIND = PartitionKind.define("partition");

    private final TransactionFunction<Selection, Empty> slowFunction = TransactionFunction.define(
                    "consumeCpu", Selection.class, Empty.class)
            .homeIn(KIND, Selection::id)
            .writes((_, _) -> {
                this.cluster.chargeCall();
                return Result.ok();
            });

    @AutoClose
    private SimulatedCluster cluster;

    @Test
    void keepsTwoLeadersOnOneLoop() {
        assertEquals(0, countElections(2), "electionCount");
    }

    @Test
    void keepsTwelveLeadersOnOneLoop() {
        assertEquals(0, countElections(12), "electionCount");
    }

    private long countElections(int leaderCount) {
        cluster = new SimulatedCluster(
                1,
                new CatalogUpdateTest.Version(List.of(), List.of(slowFunction)),
                new ClusterOptions(
                        NODE_COUNT,
                        NODE_COUNT * leaderCount,
                        3,
                        1,
                        0.1,
                        1,
                        ClusterOptions.createUnreplicated(1).shardOptions()));
        Requests requests = cluster.getRequests();
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        cluster.runFor(5_000);
        SimulatedNode node = cluster.getNodes().getFirst();
        List<Selection> selections = IntStream.range(0, NODE_COUNT * leaderCount)
                .filter(shardId -> cluster.getShard(shardId).findLeader().getNode() == node)
                .mapToObj(shardId -> new Selection(findPartitionId(shardId)))
                .toList();
        requireState(selections.size() == leaderCount, node + " has leaderCount=" + selections.size());
        selections.forEach(selection -> requests.executeRequest(slowFunction, selection));
        node.getCpu().setCosts(new CpuCosts(CALL_NS, 0, 0, 0, 0, STALL_INTERVAL_MS), new SplittableRandom(1));
        long initialTermSum = sumTerms();

        for (Selection selection : selections) {
            for (int count = 0; count < CALLS_PER_LEADER; count++) {
                var _ = requests.submitCall(slowFunction, selection, requests.createRequestId(slowFunction));
            }
        }
        cluster.runFor(5_000);
        return sumTerms() - initialTermSum;
    }

    private long sumTerms() {
        return cluster.getShards().stream().mapToLong(SimulatedShard::getTerm).sum();
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(KIND.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
