package io.hotshard.testkit;

import static io.hotshard.testkit.TicketingScenario.BALANCE_CENTS;
import static io.hotshard.testkit.TicketingScenario.PRICE_CENTS;
import static io.hotshard.testkit.TicketingScenario.assertAtMost;
import static io.hotshard.testkit.TicketingScenario.awaitMaxLatencyMs;
import static io.hotshard.testkit.TicketingScenario.requireOk;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.RequestId;
import io.hotshard.engine.EngineStatistics;
import io.hotshard.ticketing.Balance;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.ListOrdersRequest;
import io.hotshard.ticketing.OrderPage;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TransferFundsRequest;
import io.hotshard.ticketing.WalletRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The hot shard never waits, and contention never aborts or starves a call. Latencies are in simulated time. */
final class ContentionTest {
    private static final int PAUSE_MS = 2_000;
    /** In all, more than the hot shard can park for one other shard. */
    private static final int PAUSED_PURCHASES_PER_MS = 10;

    private static final int FAN_COUNT = 100;

    private record DelayedPurchase(SeatRequest arguments, RequestId requestId, Supplier<CallOutcome<Purchase>> call) {}

    @Test
    void servesOtherFansWhileWalletShardIsPaused() {
        try (TicketingScenario scenario = new TicketingScenario(1, 6, 4)) {
            long eventId = scenario.createEvent(0);
            long[] otherFanIds = scenario.createWallets(1, FAN_COUNT);
            long[] pausedFanIds = scenario.createWallets(3, FAN_COUNT);
            List<Supplier<CallOutcome<Purchase>>> earlierCalls = new ArrayList<>();
            scenario.runOpenLoop(PAUSE_MS, ms -> earlierCalls.add(purchaseSeat(scenario, eventId, otherFanIds, ms)));
            double normalLatencyMs = awaitMaxLatencyMs(earlierCalls);

            List<SimulatedNode> pausedNodes = scenario.cluster.getNodes().subList(3, 6);
            pausedNodes.forEach(SimulatedNode::pauseProcess);
            List<Supplier<CallOutcome<Purchase>>> otherCalls = new ArrayList<>();
            List<DelayedPurchase> delayedPurchases = new ArrayList<>();
            scenario.runOpenLoop(PAUSE_MS, ms -> {
                otherCalls.add(purchaseSeat(scenario, eventId, otherFanIds, ms));
                for (int count = 0; count < PAUSED_PURCHASES_PER_MS; count++) {
                    long fanId = pausedFanIds[delayedPurchases.size() % FAN_COUNT];
                    SeatRequest arguments = SeatRequest.ofQuantity(eventId, fanId, 1);
                    RequestId requestId = scenario.requests.createRequestId(Functions.PURCHASE_SEATS);
                    delayedPurchases.add(new DelayedPurchase(
                            arguments,
                            requestId,
                            scenario.requests.submitCall(Functions.PURCHASE_SEATS, arguments, requestId)));
                }
            });
            assertAtMost(1.5 * normalLatencyMs, awaitMaxLatencyMs(otherCalls), "latencyMs of the other fans");
            EngineStatistics hotShard = scenario.cluster
                    .getShards()
                    .getFirst()
                    .findLeader()
                    .findStatus()
                    .engine();
            assertTrue(hotShard.replyCounts().get("purchaseSeats").containsKey("OVERLOADED"), "the parking limit");
            assertEquals(
                    2 * PAUSE_MS, hotShard.replyCounts().get("purchaseSeats").get("OK"));

            pausedNodes.forEach(SimulatedNode::resumeProcess);
            BitSet soldSeats = finishPurchases(scenario, delayedPurchases);
            assertEquals(delayedPurchases.size(), soldSeats.cardinality());
            assertEquals(2 * PAUSE_MS, soldSeats.nextSetBit(0), "the first seat that no other fan has");
            assertEquals(
                    2 * PAUSE_MS + delayedPurchases.size(),
                    scenario.requests.exportTable(Tables.ORDERS).size());
            for (long fanId : pausedFanIds) {
                assertEquals(
                        BALANCE_CENTS - PRICE_CENTS * delayedPurchases.size() / FAN_COUNT, scenario.readBalance(fanId));
            }
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void completesOpposingTransfers(long seed) {
        try (TicketingScenario scenario = new TicketingScenario(seed, 3, 3)) {
            // Two of the four wallets share a shard.
            long[] fanIds = IntStream.range(0, 4)
                    .mapToLong(index -> scenario.createWallets(index % 3, 1)[0])
                    .toArray();
            long[] expectedBalances =
                    LongStream.of(fanIds).map(_ -> BALANCE_CENTS).toArray();
            SplittableRandom random = new SplittableRandom(seed);
            List<Supplier<CallOutcome<Empty>>> transfers = new ArrayList<>();
            scenario.runOpenLoop(2_000, _ -> {
                for (int repetition = 0; repetition < 2; repetition++) {
                    int sender = random.nextInt(fanIds.length);
                    int recipient = (sender + random.nextInt(1, fanIds.length)) % fanIds.length;
                    long amountCents = random.nextLong(1, 100);
                    expectedBalances[sender] -= amountCents;
                    expectedBalances[recipient] += amountCents;
                    transfers.add(scenario.submitCall(
                            Functions.TRANSFER_FUNDS,
                            new TransferFundsRequest(fanIds[sender], fanIds[recipient], amountCents)));
                }
            });
            // A call that starved would wait until the load ends.
            assertAtMost(250, awaitMaxLatencyMs(transfers), "latencyMs of a transfer");
            for (int index = 0; index < fanIds.length; index++) {
                assertEquals(expectedBalances[index], scenario.readBalance(fanIds[index]));
            }
            scenario.cluster.waitUntilIdle(5_000);
        }
    }

    @Test
    void servesReadsOfWalletThatEveryShardKeepsBorrowing() {
        try (TicketingScenario scenario = new TicketingScenario(1, 3, 3)) {
            long[] eventIds =
                    IntStream.range(0, 3).mapToLong(scenario::createEvent).toArray();
            long[] fanIds = scenario.createWallets(0, 1);
            List<Supplier<CallOutcome<Purchase>>> purchases = new ArrayList<>();
            List<Supplier<CallOutcome<Balance>>> balanceReads = new ArrayList<>();
            List<Supplier<CallOutcome<OrderPage>>> orderReads = new ArrayList<>();
            scenario.runOpenLoop(2_000, ms -> {
                for (int count = 0; count < 6; count++) {
                    purchases.add(purchaseSeat(scenario, eventIds[count % eventIds.length], fanIds, 0));
                }
                if (ms % 20 == 0) {
                    balanceReads.add(scenario.submitCall(Functions.GET_WALLET, new WalletRequest(fanIds[0])));
                    orderReads.add(scenario.submitCall(Functions.LIST_ORDERS, new ListOrdersRequest(fanIds[0])));
                }
            });
            assertAtMost(250, awaitMaxLatencyMs(purchases), "latencyMs of a purchase");
            assertAtMost(250, awaitMaxLatencyMs(balanceReads), "latencyMs of getWallet");
            assertAtMost(250, awaitMaxLatencyMs(orderReads), "latencyMs of listOrders");
            assertFalse(requireOk(orderReads.getLast().get()).orders().isEmpty());
            assertEquals(BALANCE_CENTS - PRICE_CENTS * purchases.size(), scenario.readBalance(fanIds[0]));
        }
    }

    private static Supplier<CallOutcome<Purchase>> purchaseSeat(
            TicketingScenario scenario, long eventId, long[] fanIds, int index) {
        return scenario.submitCall(
                Functions.PURCHASE_SEATS, SeatRequest.ofQuantity(eventId, fanIds[index % fanIds.length], 1));
    }

    /** Retries the refused purchases once, with their request IDs. Returns the seats of all. */
    private static BitSet finishPurchases(TicketingScenario scenario, List<DelayedPurchase> purchases) {
        List<CallOutcome<Purchase>> outcomes =
                purchases.stream().map(purchase -> purchase.call().get()).toList();
        BitSet soldSeats = new BitSet();
        List<Supplier<CallOutcome<Purchase>>> calls = new ArrayList<>();
        for (int index = 0; index < purchases.size(); index++) {
            DelayedPurchase purchase = purchases.get(index);
            calls.add(
                    outcomes.get(index).error() == null
                            ? purchase.call()
                            : scenario.requests.submitCall(
                                    Functions.PURCHASE_SEATS, purchase.arguments(), purchase.requestId()));
        }
        calls.forEach(call -> soldSeats.set(requireOk(call.get()).seats()[0]));
        return soldSeats;
    }
}
