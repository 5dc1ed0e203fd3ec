package io.hotshard.bench.audit;

import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.bench.history.CallPipeline;
import io.hotshard.bench.history.Violations;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.json.RecordJson;
import io.hotshard.ticketing.Availability;
import io.hotshard.ticketing.Balance;
import io.hotshard.ticketing.EventRequest;
import io.hotshard.ticketing.FanOrder;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.ListOrdersRequest;
import io.hotshard.ticketing.Order;
import io.hotshard.ticketing.OrderPage;
import io.hotshard.ticketing.OrderRequest;
import io.hotshard.ticketing.PastSales;
import io.hotshard.ticketing.WalletRequest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Reads a random sample of the past fans, their orders and those orders' events through the ordinary functions. */
final class HistoryAudit {
    private static final int SAMPLED_FANS_PER_SHARD = 100;

    private final HotshardClient client;
    private final PastSales sales;
    private final Violations violations;
    private final CallPipeline pipeline;

    HistoryAudit(HotshardClient client, PastSales sales, Violations violations) {
        this.client = client;
        this.sales = sales;
        this.violations = violations;
        pipeline = new CallPipeline(client);
    }

    void auditSample() {
        RandomGenerator random = RandomGenerator.getDefault();
        int sampleSize = SAMPLED_FANS_PER_SHARD * client.getDirectory().getShardCount();
        for (int count = 0; count < sampleSize; count++) {
            int fanIndex = random.nextInt(sales.getFanCount());
            List<Order> orders = sales.createFanOrders(fanIndex);
            auditFan(fanIndex, orders);
            auditOrder(orders.get(random.nextInt(orders.size())));
        }
        pipeline.waitUntilDrained();
    }

    private void auditFan(int fanIndex, List<Order> orders) {
        long fanId = sales.getFanId(fanIndex);
        long balanceCents = sales.createWallet(fanIndex, orders).balanceCents();
        expectValue(Functions.GET_WALLET, new WalletRequest(fanId), new Balance(balanceCents));
        List<FanOrder> entries = orders.stream()
                .map(Order::toFanOrder)
                .sorted(Comparator.comparingLong(FanOrder::eventId).thenComparingLong(FanOrder::orderId))
                .toList();
        expectValue(Functions.LIST_ORDERS, new ListOrdersRequest(fanId, null), new OrderPage(entries, null));
    }

    private void auditOrder(Order order) {
        expectValue(Functions.GET_ORDER, new OrderRequest(order.eventId(), order.orderId()), order);
        long revenueCents = order.totalCents() / order.seats().length * PastSales.SEATS_PER_EVENT;
        expectValue(
                Functions.GET_AVAILABILITY,
                new EventRequest(order.eventId()),
                new Availability(0, 0, PastSales.SEATS_PER_EVENT, revenueCents));
    }

    /** Compares JSON, because records compare their arrays by identity. */
    private <A extends Record, V extends Record> void expectValue(
            TransactionFunction<A, V> function, A arguments, V expected) {
        pipeline.<Result<V>>submitCall(callback -> client.submitCall(function, arguments, null, callback), result -> {
            if (!Arrays.equals(RecordJson.formatResult(result), RecordJson.formatResult(Result.ok(expected)))) {
                violations.addViolation(
                        Violations.Kind.WRONG_HISTORY,
                        function + " of " + arguments + " returned " + result + ", not " + expected);
            }
        });
    }
}
