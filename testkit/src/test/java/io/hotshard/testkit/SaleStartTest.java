package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.testkit.CrowdApplication.Count;
import io.hotshard.testkit.CrowdApplication.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SaleStartTest {
    private static final long EVENT_ID = 42;
    private static final int PURCHASE_COUNT = 200;
    private static final int NODE_COUNT = 32;
    private static final int SEED_COUNT = 6;

    private final CrowdApplication application = new CrowdApplication(() -> {});

    /** The durations are simulated. Those of one seed vary by more than the cost of opening the links, so the bound applies to their sum, and to the first seed. */
    @Test
    void opensLinksToOwnersBeforeFirstPurchases() {
        long firstDurationNs = 0;
        long laterDurationNs = 0;
        for (long seed = 1; seed <= SEED_COUNT; seed++) {
            try (ControlledCluster test = new ControlledCluster(ControlledCluster.createCluster(
                    seed, application, NODE_COUNT, 0, NODE_COUNT, ControlOptions.createDefault(1L << 32)))) {
                long hash = CrowdApplication.EVENT.hashPartition(EVENT_ID);
                assertNull(test.runCommand(0, new Command.Isolate("event:" + EVENT_ID)));
                test.waitForState(state -> state.isPartitionPlaced(hash), ControlledCluster.TIMEOUT_MS);
                test.events.runFor(5_000);

                Set<Integer> receiverNodeIds = recordFollowersThatReceiveLinkFrames(test);
                firstDurationNs += measurePurchasesNs(test);
                assertEquals(Set.of(), receiverNodeIds, "seed=" + seed + ": links searched for their leaders");

                test.events.runFor(1_000);
                laterDurationNs += measurePurchasesNs(test);
                if (seed == 1) {
                    assertPromptStart(firstDurationNs, laterDurationNs);
                }
            }
        }
        assertPromptStart(firstDurationNs, laterDurationNs);
    }

    private static void assertPromptStart(long firstDurationNs, long laterDurationNs) {
        assertTrue(
                firstDurationNs <= laterDurationNs * 3 / 2,
                "firstDurationNs=" + firstDurationNs + ", laterDurationNs=" + laterDurationNs);
    }

    /** Returns a set that gets the ID of each node that receives a link frame for a shard that it does not lead. */
    private static Set<Integer> recordFollowersThatReceiveLinkFrames(ControlledCluster test) {
        Set<Integer> nodeIds = new HashSet<>();
        test.cluster.getNetwork().setFrameFilter((_, receiverNodeId, frame) -> {
            if (Frames.getType(frame) == FrameType.LOANS) {
                ReplicaHost leader =
                        test.cluster.getShard(Frames.getShardId(frame)).findLeader();
                if (leader == null || leader.getNode().getNodeId() != receiverNodeId) {
                    nodeIds.add(receiverNodeId);
                }
            }
            return true;
        });
        return nodeIds;
    }

    /** Uses the last result's time, since waiting for a result advances the clock in doubling steps. */
    private long measurePurchasesNs(ControlledCluster test) {
        long startNs = test.events.getMonotonicNs();
        Requests requests = test.cluster.getRequests();
        List<Supplier<CallOutcome<Count>>> calls = LongStream.range(0, PURCHASE_COUNT)
                .mapToObj(fanId -> requests.submitCall(
                        application.purchase,
                        new Request(EVENT_ID, fanId),
                        requests.createRequestId(application.purchase)))
                .toList();
        calls.forEach(call -> TicketingScenario.requireOk(call.get()));
        return calls.stream().mapToLong(call -> call.get().endNs()).max().orElseThrow() - startNs;
    }
}
