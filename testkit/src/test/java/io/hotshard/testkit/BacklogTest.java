package io.hotshard.testkit;

import static io.hotshard.testkit.TicketingScenario.assertAtMost;
import static io.hotshard.testkit.TicketingScenario.awaitMaxLatencyMs;
import static io.hotshard.testkit.TicketingScenario.requireOk;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.Refund;
import io.hotshard.ticketing.SeatRequest;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The order in which the hot shard serves a backlog. Every second buyer's wallet is on the hot shard itself. */
final class BacklogTest {
    private static final int HOT_SHARD_ID = 0;

    /** It shares no node with the hot shard. */
    private static final int WALLET_SHARD_ID = 3;

    private static final int BUYER_COUNT = 4_000;
    private static final int STALL_MS = 10;

    @AutoClose
    private final TicketingScenario scenario = new TicketingScenario(1, 6, 4);

    private final long eventId = scenario.createEvent(HOT_SHARD_ID);
    private final long[] localFanIds = scenario.createWallets(HOT_SHARD_ID, BUYER_COUNT / 2);
    private final long[] remoteFanIds = scenario.createWallets(WALLET_SHARD_ID, BUYER_COUNT / 2);

    /** The leader is new, as after a restart of the cluster in which the wallet shard is the last to elect one. */
    @Test
    void sellsToLocalWalletsWhileEarlierPurchasesWaitForLoans() {
        scenario.cluster.getNodes().subList(3, 6).forEach(SimulatedNode::pauseProcess);
        assertAtMost(STALL_MS + 10, awaitMaxLatencyMs(selectLocalPurchases(queuePurchases())), "latencyMs");
    }

    @Test
    void servesRefundAheadOfQueuedPurchases() {
        scenario.cluster.runFor(1_000); // A new leader ignores priorities.
        Purchase order = requireOk(submitPurchase(localFanIds[0]).get());
        List<Supplier<CallOutcome<Purchase>>> purchases = queuePurchases();
        scenario.cluster.runFor(STALL_MS / 2);
        Supplier<CallOutcome<Refund>> refund =
                scenario.submitCall(Functions.REFUND_ORDER, new OrderRequest(eventId, order.orderId()));

        requireOk(refund.get());
        int lowestSeat = purchases.stream()
                .mapToInt(call -> requireOk(call.get()).seats()[0])
                .min()
                .orElseThrow();
        assertEquals(order.seats()[0], lowestSeat, "the refunded seat is sold again");
    }

    private List<Supplier<CallOutcome<Purchase>>> queuePurchases() {
        ReplicaHost leader = scenario.cluster.getShards().get(HOT_SHARD_ID).findLeader();
        leader.deliverInput(replica -> replica.stallExecutor(STALL_MS));
        // A stall lasts until the next poll, which an idle leader makes up to 10 ms later.
        scenario.cluster.getEvents().schedule(STALL_MS * 1_000_000L, leader::requestPoll);
        return IntStream.range(0, BUYER_COUNT)
                .mapToObj(index -> submitPurchase((index % 2 == 0 ? localFanIds : remoteFanIds)[index / 2]))
                .toList();
    }

    private Supplier<CallOutcome<Purchase>> submitPurchase(long fanId) {
        return scenario.submitCall(Functions.PURCHASE_SEATS, SeatRequest.ofQuantity(eventId, fanId, 1));
    }

    private static <T> List<T> selectLocalPurchases(List<T> purchases) {
        return IntStream.range(0, BUYER_COUNT / 2)
                .mapToObj(index -> purchases.get(2 * index))
                .toList();
    }
}
