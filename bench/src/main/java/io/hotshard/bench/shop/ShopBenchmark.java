package io.hotshard.bench.shop;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.bench.executor.ShopApplication;
import io.hotshard.bench.executor.ShopApplication.Account;
import io.hotshard.bench.executor.ShopApplication.NewOrder;
import io.hotshard.bench.executor.ShopApplication.ProductKey;
import io.hotshard.bench.executor.ShopSale;
import io.hotshard.bench.history.CallPipeline;
import io.hotshard.bench.shop.OrderGenerator.Attempt;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** One product's on-sale, on a cluster that runs {@link ShopApplication}. */
public final class ShopBenchmark {
    /** The orders that were scheduled in one second. A percentile of no orders is 0. */
    public record Window(
            long paidCount,
            long paidP50Us,
            long paidP99Us,
            long rejectedCount,
            long rejectedP99Us,
            long errorCount,
            long sendLagP99Us) {}

    private static final int MAX_QUANTITY = 4;
    private static final int SIGNIFICANT_DIGIT_COUNT = 3;

    private final ClusterFile cluster;
    private final int customerCount;
    private final ShopSale sale;

    /** firstId identifies both the product and the first customer. */
    public ShopBenchmark(ClusterFile cluster, long firstId, int stockCount, int customerCount) {
        this.cluster = cluster;
        this.customerCount = customerCount;
        this.sale = new ShopSale(firstId, stockCount, firstId, customerCount);
    }

    public void loadRows() {
        try (HotshardClient client = HotshardClient.connect(cluster)) {
            if (!client.call(ShopApplication.CREATE_PRODUCT, sale.createProduct())
                    .isOk()) {
                throw new IllegalArgumentException("productId=" + sale.getProductId() + " exists; use other IDs");
            }
            CallPipeline pipeline = new CallPipeline(client);
            IntStream.range(0, customerCount).mapToObj(sale::createCredit).forEach(credit -> {
                RequestId requestId = RequestId.generate();
                pipeline.<Result<Account>>submitCall(
                        callback -> client.submitCall(ShopApplication.ADD_CREDIT, credit, requestId, callback),
                        Result::getValue);
            });
            pipeline.waitUntilDrained();
        }
    }

    public List<Window> runSale(int ordersPerSecond, int durationSeconds) throws InterruptedException {
        List<NewOrder> orders = Stream.generate(() -> sale.drawOrder(MAX_QUANTITY))
                .limit((long) ordersPerSecond * durationSeconds)
                .toList();
        try (OrderGenerator generator = new OrderGenerator(orders, ordersPerSecond)) {
            return generator.sendOrders(cluster).stream()
                    .gather(Gatherers.windowFixed(ordersPerSecond))
                    .map(this::recordWindow)
                    .toList();
        }
    }

    /** Throws IllegalStateException unless the product and all accounts match the results of {@link #runSale}. */
    public void auditRows() {
        try (HotshardClient client = HotshardClient.connect(cluster)) {
            ProductKey productKey = new ProductKey(sale.getProductId());
            sale.auditProduct(
                    client.call(ShopApplication.GET_PRODUCT, productKey).getValue());
            CallPipeline pipeline = new CallPipeline(client);
            IntStream.range(0, customerCount).forEach(index -> auditAccount(client, pipeline, index));
            pipeline.waitUntilDrained();
        }
    }

    private void auditAccount(HotshardClient client, CallPipeline pipeline, int index) {
        pipeline.<Result<Account>>submitCall(
                callback ->
                        client.submitCall(ShopApplication.GET_ACCOUNT, sale.createAccountKey(index), null, callback),
                result -> sale.auditAccount(index, result.getValue()));
    }

    private Window recordWindow(List<Attempt> attempts) {
        Histogram paidUs = new Histogram(SIGNIFICANT_DIGIT_COUNT);
        Histogram rejectedUs = new Histogram(SIGNIFICANT_DIGIT_COUNT);
        Histogram sendLagUs = new Histogram(SIGNIFICANT_DIGIT_COUNT);
        for (Attempt attempt : attempts) {
            sendLagUs.recordValue(attempt.sendLagNs / 1000);
            if (attempt.result != null && attempt.result.isOk()) {
                sale.recordOrder(attempt.result.getValue());
                paidUs.recordValue(attempt.latencyNs / 1000);
            } else if (attempt.result != null) {
                rejectedUs.recordValue(attempt.latencyNs / 1000);
            }
        }
        return new Window(
                paidUs.getTotalCount(),
                paidUs.getValueAtPercentile(50),
                paidUs.getValueAtPercentile(99),
                rejectedUs.getTotalCount(),
                rejectedUs.getValueAtPercentile(99),
                attempts.size() - paidUs.getTotalCount() - rejectedUs.getTotalCount(),
                sendLagUs.getValueAtPercentile(99));
    }
}
