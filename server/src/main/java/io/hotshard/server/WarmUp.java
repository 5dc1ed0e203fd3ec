package io.hotshard.server;

import io.hotshard.api.Application;
import io.hotshard.api.Call;
import io.hotshard.api.Catalog;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Setting;
import io.hotshard.server.node.NodeTls;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the application's typical calls through a scratch cluster, so that the JIT has compiled the paths of leaders,
 * followers and loans before the first real request. See journal/warm-up.md.
 */
final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final int CONCURRENT_ROUND_COUNT = 8;
    private static final int SHORT_RUN_DIVISOR = 50;

    private final Application application;
    private final Catalog catalog;
    private final @Nullable NodeTls tls;
    private final Duration duration;
    private final long callCount;
    private final long loopCount;
    private final LongAdder resultCount = new LongAdder();

    WarmUp(NodeConfig config, LoadedApplication loaded, @Nullable NodeTls tls) {
        this.application = loaded.application();
        this.catalog = loaded.catalog();
        this.tls = tls;
        this.duration = Duration.ofMillis(config.getSetting(Setting.WARM_UP_MS));
        this.callCount = config.getSetting(Setting.WARM_UP_CALLS);
        this.loopCount = config.getSetting(Setting.EVENT_LOOP_COUNT);
    }

    /** Returns the number of calls that had a result. A failure costs only speed, so it is logged and not thrown. */
    long runOnScratchCluster(Path directory) {
        long startNs = System.nanoTime();
        try {
            // A node that was killed while warming up has left its files.
            ScratchCluster.deleteRecursively(directory);
            if (duration.isPositive() && !application.createWarmUpCalls(0).isEmpty()) {
                // Starting and stopping take branches that steady load never does. Code that is compiled without them
                // would be discarded just as the real node starts, so a short run puts them in the profiles first.
                runCluster(directory, callCount / SHORT_RUN_DIVISOR, startNs + duration.toNanos() / 4);
                runCluster(directory, callCount, startNs + duration.toNanos());
                long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
                LOGGER.info("Warmed up with {} calls in {} ms", resultCount.sum(), elapsedMs);
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("The warm-up failed, so the first requests will be slow", e);
        }
        return resultCount.sum();
    }

    private void runCluster(Path directory, long endResultCount, long endNs) throws IOException {
        if (hasEnded(endResultCount, endNs)) {
            return;
        }
        try (ScratchCluster cluster = new ScratchCluster(directory, tls)) {
            cluster.startNodes(catalog, loopCount);
            try (HotshardClient client = HotshardClient.connect(cluster.getClusterFile(), ClientOptions.DEFAULT)) {
                runRounds(client, endResultCount, endNs);
            }
        }
    }

    private void runRounds(HotshardClient client, long endResultCount, long endNs) {
        Queue<CompletableFuture<?>> rounds = new ArrayDeque<>();
        for (int round = 0; !hasEnded(endResultCount, endNs); round++) {
            List<Call<?, ?>> calls = application.createWarmUpCalls(round);
            if (calls.isEmpty()) {
                break;
            }
            rounds.add(submitCalls(client, calls));
            // Round 0 creates the data that the others use.
            if (round == 0 || rounds.size() == CONCURRENT_ROUND_COUNT) {
                awaitRound(rounds.remove(), endNs);
            }
        }
        rounds.forEach(round -> awaitRound(round, endNs));
    }

    private boolean hasEnded(long endResultCount, long endNs) {
        return resultCount.sum() >= endResultCount || System.nanoTime() - endNs >= 0;
    }

    private CompletableFuture<?> submitCalls(HotshardClient client, List<Call<?, ?>> calls) {
        return CompletableFuture.allOf(
                calls.stream().map(call -> submitCall(client, call)).toArray(CompletableFuture<?>[]::new));
    }

    private <A extends Record, V extends Record> CompletableFuture<?> submitCall(
            HotshardClient client, Call<A, V> call) {
        return client.callAsync(call.function(), call.arguments()).thenCompose(result -> {
            resultCount.increment();
            return submitCalls(client, call.followUps().apply(result));
        });
    }

    /** Waits for round, at most until endNs. A call may end in an error, since that path needs compiling too. */
    private static void awaitRound(CompletableFuture<?> round, long endNs) {
        round.orTimeout(endNs - System.nanoTime(), TimeUnit.NANOSECONDS)
                .exceptionally(_ -> null)
                .join();
    }
}
