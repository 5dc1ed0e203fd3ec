package io.hotshard.bench.order;

import io.hotshard.bench.executor.ApplicationJars;
import io.hotshard.bench.executor.OrderApplication;
import io.hotshard.bench.executor.OrderSale;
import io.hotshard.client.ClusterFile;
import io.hotshard.server.deploy.Deployer;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Deploys {@link OrderApplication}, and measures the peak rates of its two kinds of order in alternating rounds. */
public final class FullOrderBenchmark {
    /** The rate of each round, and the ratio of the two medians. */
    public record Rates(List<Long> walletOrdersPerSecond, List<Long> fullOrdersPerSecond, long fullOrderPercent) {}

    public static final String WORKLOAD_NAME = "full-order";

    private static final int WARM_UP_ROUND_COUNT = 2;
    private static final int ROUND_COUNT = WARM_UP_ROUND_COUNT + 3;

    private FullOrderBenchmark() {}

    /** A round has fanCount orders. Throws if the audit fails. */
    public static Rates measureRates(ClusterFile cluster, int fanCount, int threadCount, PrintStream log)
            throws IOException, InterruptedException {
        new Deployer(cluster, log::println).deployJar(ApplicationJars.createOrderJar(), /* allowRemovals= */ false);
        int orderCount = Math.multiplyExact(ROUND_COUNT, fanCount);
        int idCount = Math.multiplyExact(2, orderCount) + 1;
        // A run uses far fewer than 100,000 IDs per millisecond, so the next run gets new ones.
        long firstId = System.currentTimeMillis() * 100_000 % (1L << 51);
        try (ClosedLoopCaller caller = new ClosedLoopCaller(cluster, threadCount)) {
            OrderSale walletSale = new OrderSale(caller, false, firstId, fanCount, orderCount);
            OrderSale fullSale = new OrderSale(caller, true, firstId + idCount, fanCount, orderCount);
            walletSale.loadRows();
            fullSale.loadRows();
            List<Long> walletRates = new ArrayList<>();
            List<Long> fullRates = new ArrayList<>();
            for (int round = 0; round < ROUND_COUNT; round++) {
                long walletRate = measureRate(caller, walletSale, round * fanCount, fanCount);
                long fullRate = measureRate(caller, fullSale, round * fanCount, fanCount);
                log.println(
                        "round=" + round + " walletOrdersPerSecond=" + walletRate + " fullOrdersPerSecond=" + fullRate);
                if (round >= WARM_UP_ROUND_COUNT) {
                    walletRates.add(walletRate);
                    fullRates.add(fullRate);
                }
            }
            walletSale.auditRows(orderCount);
            fullSale.auditRows(orderCount);
            return new Rates(walletRates, fullRates, 100 * computeMedian(fullRates) / computeMedian(walletRates));
        }
    }

    private static long measureRate(ClosedLoopCaller caller, OrderSale sale, int firstIndex, int orderCount) {
        long startNs = System.nanoTime();
        caller.runCalls(orderCount, index -> sale.sendOrder(firstIndex + index));
        return Math.ceilDiv(TimeUnit.SECONDS.toNanos(orderCount), System.nanoTime() - startNs);
    }

    private static long computeMedian(List<Long> rates) {
        return rates.stream().sorted().toList().get(rates.size() / 2);
    }
}
