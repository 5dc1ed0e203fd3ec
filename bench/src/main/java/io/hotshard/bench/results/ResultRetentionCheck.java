package io.hotshard.bench.results;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.bench.history.CallPipeline;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.client.HotshardClient;
import io.hotshard.ticketing.Balance;
import io.hotshard.ticketing.DepositRequest;
import io.hotshard.ticketing.Functions;
import io.hotshard.ticketing.WalletRequest;
import java.io.IOException;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;

/**
 * Stores many request results on a cluster of one shard, and retries a sample of all ages after a failover and after
 * a restart. Each request deposits one cent and returns the new balance, so a second execution would change both the
 * result and the sum of the balances.
 */
public final class ResultRetentionCheck {
    private static final int FAN_COUNT = 1_000;
    private static final int PROGRESS_REPORT_COUNT = 10;

    private record Sample(long fanId, RequestId requestId, long balanceCents) {}

    private final LocalCluster cluster;
    private final long resultCount;
    private final long sampleInterval;
    private final MemoryMonitor memory;
    private final PrintStream log;
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private final List<String> violations = new ArrayList<>();

    public ResultRetentionCheck(
            LocalCluster cluster, long resultCount, int sampleSize, long resultMemoryBytes, PrintStream log) {
        this.cluster = cluster;
        this.resultCount = resultCount;
        this.sampleInterval = Math.max(1, resultCount / sampleSize);
        this.memory = new MemoryMonitor(cluster, resultMemoryBytes);
        this.log = log;
    }

    /** Returns the violations. */
    public List<String> executeCheck() throws IOException {
        try (HotshardClient client = HotshardClient.connect(cluster.getClusterFile());
                MemoryMonitor _ = memory.startSampling()) {
            storeResults(client);
            if (!memory.waitUntilWithinBudget()) {
                violations.add("results stay above their budget after the writes have ended");
            }
            int leaderNodeId = Objects.requireNonNull(
                    cluster.getAdminClient()
                            .getClusterStatus()
                            .shards()
                            .getFirst()
                            .leaderNodeId(),
                    "the shard has no leader");
            cluster.killNode(leaderNodeId);
            retrySamples(client, "a kill of the leader");
            cluster.killAllNodes();
            long startNs = System.nanoTime();
            cluster.startAllNodes();
            printLine("Killed and restarted all nodes in %.1f s", getElapsedSeconds(startNs));
            retrySamples(client, "a restart of all nodes");
        }
        violations.addAll(memory.findViolations());
        return violations;
    }

    private void storeResults(HotshardClient client) {
        CallPipeline pipeline = new CallPipeline(client);
        SplittableRandom random = new SplittableRandom();
        long startNs = System.nanoTime();
        for (long index = 0; index < resultCount; index++) {
            long fanId = random.nextInt(FAN_COUNT);
            RequestId requestId = RequestId.create(System.currentTimeMillis(), random);
            boolean sampled = index % sampleInterval == 0;
            submitDeposit(client, pipeline, fanId, requestId, balanceCents -> {
                if (sampled) {
                    samples.add(new Sample(fanId, requestId, balanceCents));
                }
            });
            if ((index + 1) % Math.max(1, resultCount / PROGRESS_REPORT_COUNT) == 0) {
                printLine("%,d results in %.1f s; %s", index + 1, getElapsedSeconds(startNs), memory.describePeaks());
            }
        }
        pipeline.waitUntilDrained();
    }

    private void retrySamples(HotshardClient client, String precedingFault) {
        CallPipeline pipeline = new CallPipeline(client);
        Queue<Sample> changedSamples = new ConcurrentLinkedQueue<>();
        long startNs = System.nanoTime();
        for (Sample sample : samples) {
            submitDeposit(client, pipeline, sample.fanId(), sample.requestId(), balanceCents -> {
                if (balanceCents != sample.balanceCents()) {
                    changedSamples.add(sample);
                }
            });
        }
        pipeline.waitUntilDrained();
        printLine(
                "After %s: %,d of %,d retries returned their original results in %.1f s; %s",
                precedingFault,
                samples.size() - changedSamples.size(),
                samples.size(),
                getElapsedSeconds(startNs),
                memory.describePeaks());
        if (!changedSamples.isEmpty()) {
            violations.add("after " + precedingFault + ", a retry did not return " + changedSamples.peek());
        }
        long totalCents = sumBalances(client);
        if (totalCents != resultCount) {
            violations.add("after " + precedingFault + ", the wallets hold totalCents=" + totalCents + " from "
                    + resultCount + " deposits of one cent");
        }
    }

    private static long sumBalances(HotshardClient client) {
        long totalCents = 0;
        for (long fanId = 0; fanId < FAN_COUNT; fanId++) {
            Result<Balance> wallet = client.call(Functions.GET_WALLET, new WalletRequest(fanId));
            totalCents += wallet.isOk() ? wallet.getValue().balanceCents() : 0;
        }
        return totalCents;
    }

    private static void submitDeposit(
            HotshardClient client, CallPipeline pipeline, long fanId, RequestId requestId, LongConsumer onBalance) {
        pipeline.<Result<Balance>>submitCall(
                callback ->
                        client.submitCall(Functions.DEPOSIT_FUNDS, new DepositRequest(fanId, 1), requestId, callback),
                result -> onBalance.accept(result.getValue().balanceCents()));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
    private void printLine(String format, Object... arguments) {
        log.println(String.format(Locale.ROOT, format, arguments));
    }

    private static double getElapsedSeconds(long startNs) {
        return (System.nanoTime() - startNs) / 1e9;
    }
}
