package io.hotshard.testkit;

import static io.hotshard.testkit.TicketingScenario.BALANCE_CENTS;
import static io.hotshard.testkit.TicketingScenario.DAY_MS;
import static io.hotshard.testkit.TicketingScenario.MIB;
import static io.hotshard.testkit.TicketingScenario.PRICE_CENTS;
import static io.hotshard.testkit.TicketingScenario.assertAtMost;
import static io.hotshard.testkit.TicketingScenario.requireOk;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.Application;
import io.hotshard.api.Empty;
import io.hotshard.api.Key;
import io.hotshard.api.PartitionId;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.Purchase;
import io.hotshard.ticketing.Rejection;
import io.hotshard.ticketing.SeatRequest;
import io.hotshard.ticketing.Tables;
import io.hotshard.ticketing.TicketingApplication;
import io.hotshard.ticketing.TransferFundsRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few rows that calls of many shards need stay fast, and delay no other rows. Latencies are in simulated time. */
final class BusyRowsTest {
    private static final int SHARD_COUNT = 8;
    private static final int DURATION_MS = 1_500;
    private static final int REFUND_DELAY_MS = 500;
    private static final int OTHER_FAN_COUNT = 800;
    private static final double MAX_P99_MS = 50;
    private static final double MAX_UNCONTENDED_P99_MS = 10;
    private static final long FEE_CENTS = 3;

    record FeePurchaseRequest(SeatRequest seats, long houseFanId) {}

    private static final TransactionFunction<FeePurchaseRequest, Purchase> PURCHASE_WITH_FEE =
            TransactionFunction.define("purchaseWithFee", FeePurchaseRequest.class, Purchase.class)
                    .homeIn(Tables.EVENT, request -> request.seats().eventId())
                    .rejectWith(Rejection.class)
                    .writes((context, request) -> {
                        TransferFundsRequest fee =
                                new TransferFundsRequest(request.seats().fanId(), request.houseFanId(), FEE_CENTS);
                        Functions.TRANSFER_FUNDS.getBody().execute(context, fee);
                        return Functions.PURCHASE_SEATS.getBody().execute(context, request.seats());
                    });

    record LedgerEntry(
            @PartitionId long houseFanId,
            @Key long orderId,
            @Key long eventId) {}

    private static final Table<LedgerEntry> LEDGER = Table.defineLendable(200, "ledger", Tables.FAN, LedgerEntry.class);

    private static final TransactionFunction<FeePurchaseRequest, Purchase> PURCHASE_WITH_ENTRY =
            TransactionFunction.define("purchaseWithEntry", FeePurchaseRequest.class, Purchase.class)
                    .homeIn(Tables.EVENT, request -> request.seats().eventId())
                    .rejectWith(Rejection.class)
                    .writes((context, request) -> {
                        context.put(
                                LEDGER,
                                new LedgerEntry(
                                        request.houseFanId(),
                                        context.getTransactionId(),
                                        request.seats().eventId()));
                        return Functions.PURCHASE_SEATS.getBody().execute(context, request.seats());
                    });

    private static final class FeeApplication implements Application {
        private final Application ticketing = new TicketingApplication();

        @Override
        public List<Table<?>> getTables() {
            return Stream.concat(ticketing.getTables().stream(), Stream.of(LEDGER))
                    .toList();
        }

        @Override
        public List<TransactionFunction<?, ?>> getFunctions() {
            return Stream.concat(ticketing.getFunctions().stream(), Stream.of(PURCHASE_WITH_FEE, PURCHASE_WITH_ENTRY))
                    .toList();
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest(name = "walletCount={0}")
    @ValueSource(ints = {4, 8, 16, 32})
    void transfersAmongWalletsThatAlsoBuyAndRefund(int walletCount) {
        try (TicketingScenario scenario = startScenario(SHARD_COUNT)) {
            long[] eventIds = createEvents(scenario, SHARD_COUNT);
            long[] fanIds = createWallets(scenario, walletCount);
            long[] otherFanIds = createWallets(scenario, OTHER_FAN_COUNT);
            List<Supplier<CallOutcome<Empty>>> transfers = new ArrayList<>();
            List<Supplier<CallOutcome<Purchase>>> purchases = new ArrayList<>();
            List<Supplier<CallOutcome<Purchase>>> otherPurchases = new ArrayList<>();
            List<Supplier<? extends CallOutcome<?>>> refunds = new ArrayList<>();
            scenario.runOpenLoop(DURATION_MS, ms -> {
                for (int count = 0; count < 5; count++) {
                    int sender = random.nextInt(walletCount);
                    int recipient = (sender + random.nextInt(1, walletCount)) % walletCount;
                    transfers.add(scenario.submitCall(
                            Functions.TRANSFER_FUNDS, new TransferFundsRequest(fanIds[sender], fanIds[recipient], 1)));
                }
                purchases.add(purchaseSeat(scenario, eventIds[ms % SHARD_COUNT], chooseId(fanIds)));
                otherPurchases.add(purchaseSeat(scenario, chooseId(eventIds), otherFanIds[ms % OTHER_FAN_COUNT]));
                if (ms >= REFUND_DELAY_MS) {
                    int index = ms - REFUND_DELAY_MS;
                    long orderId = requireOk(purchases.get(index).get()).orderId();
                    refunds.add(scenario.submitCall(
                            Functions.REFUND_ORDER, new OrderRequest(eventIds[index % SHARD_COUNT], orderId)));
                }
            });

            assertP99(MAX_UNCONTENDED_P99_MS, otherPurchases, "other fans' purchases");
            assertP99(MAX_P99_MS, transfers, "transfers");
            assertP99(MAX_P99_MS, purchases, "purchases");
            assertP99(MAX_P99_MS, refunds, "refunds");
            assertEquals(
                    walletCount * BALANCE_CENTS - (purchases.size() - refunds.size()) * PRICE_CENTS,
                    LongStream.of(fanIds).map(scenario::readBalance).sum());
            scenario.cluster.waitUntilIdle(5_000);
        }
    }

    @ParameterizedTest(name = "eventCount={0}")
    @ValueSource(ints = {1, SHARD_COUNT})
    void paysHouseWalletFromEverySale(int eventCount) {
        try (TicketingScenario scenario = startScenario(SHARD_COUNT)) {
            long[] eventIds = createEvents(scenario, eventCount);
            long houseFanId = scenario.createWallets(SHARD_COUNT / 2, 1)[0];
            long[] fanIds = createWallets(scenario, 4 * OTHER_FAN_COUNT);
            List<Supplier<CallOutcome<Purchase>>> purchases = new ArrayList<>();
            scenario.runOpenLoop(DURATION_MS, _ -> {
                for (int count = 0; count < 15; count++) {
                    long fanId = fanIds[purchases.size() % fanIds.length];
                    SeatRequest seats = SeatRequest.ofQuantity(chooseId(eventIds), fanId, 1);
                    purchases.add(scenario.submitCall(PURCHASE_WITH_FEE, new FeePurchaseRequest(seats, houseFanId)));
                }
            });

            assertP99(MAX_P99_MS, purchases, "purchases");
            assertEquals(BALANCE_CENTS + FEE_CENTS * purchases.size(), scenario.readBalance(houseFanId));
        }
    }

    @ParameterizedTest(name = "eventCount={0}")
    @ValueSource(ints = {1, SHARD_COUNT})
    void appendsToHouseLedgerFromEverySale(int eventCount) {
        try (TicketingScenario scenario = startScenario(SHARD_COUNT)) {
            long[] eventIds = createEvents(scenario, eventCount);
            long houseFanId = scenario.createWallets(SHARD_COUNT / 2, 1)[0];
            long[] fanIds = createWallets(scenario, 4 * OTHER_FAN_COUNT);
            List<Supplier<CallOutcome<Purchase>>> purchases = new ArrayList<>();

            scenario.runOpenLoop(DURATION_MS, _ -> {
                for (int count = 0; count < 15; count++) {
                    SeatRequest seats =
                            SeatRequest.ofQuantity(chooseId(eventIds), fanIds[purchases.size() % fanIds.length], 1);
                    purchases.add(scenario.submitCall(PURCHASE_WITH_ENTRY, new FeePurchaseRequest(seats, houseFanId)));
                }
            });

            assertP99(MAX_P99_MS, purchases, "purchases");
            assertEquals(
                    purchases.size(),
                    scenario.cluster.getRequests().exportTable(LEDGER).size());
        }
    }

    @ParameterizedTest(name = "eventCount={0}")
    @ValueSource(ints = {1, 4})
    void sellsEventsOfOneShardToOneFan(int eventCount) {
        try (TicketingScenario scenario = startScenario(SHARD_COUNT)) {
            long[] eventIds = LongStream.generate(() -> scenario.createEvent(0))
                    .limit(eventCount)
                    .toArray();
            long fanId = scenario.createWallets(1, 1)[0];
            List<Supplier<CallOutcome<Purchase>>> purchases = new ArrayList<>();

            scenario.runOpenLoop(DURATION_MS, _ -> {
                for (int count = 0; count < 16; count++) {
                    purchases.add(purchaseSeat(scenario, chooseId(eventIds), fanId));
                }
            });

            assertP99(MAX_UNCONTENDED_P99_MS, purchases, "purchases");
            assertEquals(
                    purchases.size(),
                    scenario.cluster
                            .getRequests()
                            .exportTable(Tables.FAN_ORDERS)
                            .size());
        }
    }

    @Test
    void lendsOneWalletToTwelveShards() {
        int shardCount = 12;
        try (TicketingScenario scenario = startScenario(shardCount)) {
            long[] eventIds = createEvents(scenario, shardCount);
            long fanId = scenario.createWallets(0, 1)[0];
            long[] otherFanIds = createWallets(scenario, OTHER_FAN_COUNT);
            List<Supplier<CallOutcome<Purchase>>> purchases = new ArrayList<>();
            List<Supplier<CallOutcome<Purchase>>> otherPurchases = new ArrayList<>();
            scenario.runOpenLoop(DURATION_MS, ms -> {
                for (int count = 0; count < 5; count++) {
                    purchases.add(purchaseSeat(scenario, chooseId(eventIds), fanId));
                }
                otherPurchases.add(purchaseSeat(scenario, chooseId(eventIds), otherFanIds[ms % OTHER_FAN_COUNT]));
            });

            assertP99(MAX_UNCONTENDED_P99_MS, otherPurchases, "other fans' purchases");
            assertP99(MAX_P99_MS, purchases, "purchases");
            assertEquals(BALANCE_CENTS - PRICE_CENTS * purchases.size(), scenario.readBalance(fanId));
        }
    }

    private static TicketingScenario startScenario(int shardCount) {
        return new TicketingScenario(new FeeApplication(), 1, shardCount, shardCount, DAY_MS, 1024 * MIB);
    }

    /** Creates one event on each of the first eventCount shards. */
    private static long[] createEvents(TicketingScenario scenario, int eventCount) {
        return IntStream.range(0, eventCount).mapToLong(scenario::createEvent).toArray();
    }

    /** Creates walletCount wallets, on the first SHARD_COUNT shards in turn. */
    private static long[] createWallets(TicketingScenario scenario, int walletCount) {
        List<long[]> fanIdsByShard = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shardId -> scenario.createWallets(shardId, Math.ceilDiv(walletCount, SHARD_COUNT)))
                .toList();
        return IntStream.range(0, walletCount)
                .mapToLong(index -> fanIdsByShard.get(index % SHARD_COUNT)[index / SHARD_COUNT])
                .toArray();
    }

    private long chooseId(long[] ids) {
        return ids[random.nextInt(ids.length)];
    }

    private static Supplier<CallOutcome<Purchase>> purchaseSeat(TicketingScenario scenario, long eventId, long fanId) {
        return scenario.submitCall(Functions.PURCHASE_SEATS, SeatRequest.ofQuantity(eventId, fanId, 1));
    }

    /** Waits for calls, which must all return OK. */
    private static void assertP99(
            double limitMs, List<? extends Supplier<? extends CallOutcome<?>>> calls, String description) {
        double[] latenciesMs = calls.stream()
                .mapToDouble(call -> {
                    CallOutcome<?> outcome = call.get();
                    requireOk(outcome);
                    return (double) (outcome.endNs() - outcome.startNs()) / EventQueue.MS;
                })
                .sorted()
                .toArray();
        assertAtMost(limitMs, latenciesMs[latenciesMs.length * 99 / 100], "p99Ms of " + description);
    }
}
