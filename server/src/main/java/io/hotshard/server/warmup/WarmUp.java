package io.hotshard.server.warmup;

import com.sun.management.ThreadMXBean;
import io.hotshard.api.Call;
import io.hotshard.protocol.RateLimitedLog;
import io.hotshard.server.application.LoadedApplication;
import io.hotshard.server.application.ScratchThreadGroup;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.server.config.Setting;
import io.hotshard.server.node.NodeTls;
import io.hotshard.server.warmup.ScratchCluster.Layout;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the application's typical calls through scratch clusters, beside the real node and at the lowest priority.
 * If the application declares none, a {@link CallGenerator} supplies them.
 *
 * <p>Compiled code is discarded at the first branch that its profile lacks. So the first cluster takes the rare
 * branches: those of many shards, backlogs, failovers, late requests, an isolation, exports, a backup and a shutdown. The second
 * has slow disks at first, and then runs cheap, steady traffic until the JIT is idle. If the real cluster has relays and arbiters, so
 * does this one. See journal/design/warm-up.md.
 */
final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final long COMPILER_SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    /** A warm-up that real traffic starves of CPU time gives the compiler no work either. */
    private static final long MIN_CALLS_PER_SAMPLE = 25_000;

    private static final long IDLE_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_IDLE_ALLOCATED_BYTES = 2 << 20;
    private static final long MAX_IDLE_COMPILATION_MS = 150;
    /** Light and heavy bursts of rounds alternate, since they take different branches. */
    private static final int[] LIGHT_BURST_ROUND_COUNTS = {1, 2, 8, 1, 4};

    private static final int HEAVY_BURST_ROUND_COUNT = 32;
    /** With this many, the maps that are keyed by shard ID have collided and grown. */
    private static final int MAX_SHARD_COUNT = 12;

    private static final int MIN_SHARD_COUNT = 3;

    private static final int FAILOVER_COUNT = 3;
    private static final int RELAYED_FAILOVER_COUNT = 2;
    private static final long STALL_MS = 100;
    /** A sale fills its batches, which at the warm-up's rate takes commits this slow. */
    private static final long SLOW_DISK_DELAY_MS = 30;

    private static final long SLOW_DISK_DURATION_MS = 500;
    private static final int SLOW_DISK_BURST_COUNT = 3;
    private static final int SLOW_DISK_BURST_ROUND_COUNT = 96;
    private static final long PLACEMENT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long LATE_REQUEST_AGE_MS = 5_000;
    /** After this time, a warm-up that a function has blocked is abandoned. */
    private static final long STOP_TIMEOUT_MS = 5_000;

    @FunctionalInterface
    private interface Traffic {
        void runBursts(ScratchCluster cluster, WarmUpClients clients) throws IOException;
    }

    private record Stage(Layout layout, Traffic traffic) {}

    private final LoadedApplication application;
    private final @Nullable NodeTls tls;
    private final long minCallCount;
    private final long loopCount;
    private final List<Stage> stages = new ArrayList<>();
    private final long timeoutMs;
    private final long minUsableDiskBytes;
    private final CompletableFuture<Boolean> stopSignal = new CompletableFuture<>();
    /** Completes with true when the scratch clusters have stopped, or with false if the warm-up is abandoned. */
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    private final ScratchThreadGroup threadGroup = new ScratchThreadGroup(this::handleThreadFailure);
    private volatile boolean running;
    private long resultCount;
    private long httpResponseCount;
    private long backupRowCount;
    private long nextSampleNs = System.nanoTime();
    private long nextSampleCallCount;
    private long sampledCompilationMs;

    WarmUp(NodeConfig config, LoadedApplication application, @Nullable NodeTls tls) {
        this.application = application;
        this.tls = tls;
        this.minCallCount = config.getSetting(Setting.WARM_UP_CALLS);
        this.loopCount = config.getSetting(Setting.EVENT_LOOP_COUNT);
        this.timeoutMs = config.getSetting(Setting.WARM_UP_MS);
        this.minUsableDiskBytes = config.getSetting(Setting.MIN_USABLE_DISK_BYTES);
        var _ = stopSignal.thenCompose(
                _ -> completion.completeOnTimeout(false, STOP_TIMEOUT_MS, TimeUnit.MILLISECONDS));
        int shardCount = Math.clamp(config.cluster().shardCount(), MIN_SHARD_COUNT, MAX_SHARD_COUNT);
        stages.add(new Stage(Layout.createReplicated(shardCount).withSecondSchema(), this::runRareBranches));
        Layout steadyLayout = Layout.selectSteadyLayout(
                config.cluster().nodes().size(), config.cluster().replicaCount());
        stages.add(new Stage(steadyLayout, this::runUntilCompiled));
    }

    boolean isPending() {
        return timeoutMs > 0 && !completion.isDone();
    }

    /** Starts once shouldWait returns false. */
    void startInBackground(Path directory, BooleanSupplier shouldWait) {
        running = true;
        Thread.ofPlatform().group(threadGroup).name("warm-up").daemon().start(() -> {
            while (isPending() && !stopSignal.isDone() && shouldWait.getAsBoolean()) {
                LockSupport.parkNanos(IDLE_CHECK_INTERVAL_NS);
            }
            ThreadPriority.lowerPriority();
            RateLimitedLog.muteThreadTree();
            runOnScratchCluster(directory);
        });
    }

    /** Returns whether the scratch cluster has stopped using its directory, which a blocked function can prevent. */
    boolean cancelAndWait() {
        stopSignal.complete(true);
        return !running || completion.join();
    }

    /** Returns the number of calls that had a result. A failure costs only speed, so it is logged and not thrown. */
    long runOnScratchCluster(Path directory) {
        var _ = stopSignal.completeOnTimeout(true, timeoutMs, TimeUnit.MILLISECONDS);
        try {
            // A node that was killed while warming up has left its files.
            ScratchCluster.deleteRecursively(directory);
            if (!isPending()) {
                return 0;
            }
            enforceSpaceLimit(new ScratchSpaceLimit(directory, minUsableDiskBytes));
            boolean hasDeclaredCalls =
                    !application.application().createWarmUpCalls(0).isEmpty();
            long startNs = System.nanoTime();
            for (Stage stage : stages) {
                if (stopSignal.isDone() || !runStage(directory, stage, createRoundSource(hasDeclaredCalls))) {
                    break;
                }
            }
            long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            LOGGER.info(
                    "Warmed up with {} calls and {} HTTP requests in {} ms", resultCount, httpResponseCount, elapsedMs);
            collectGarbageIfIdle();
            return resultCount;
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("The warm-up failed, so the first requests will be slow", e);
            return 0;
        } finally {
            running = false;
            completion.complete(true);
        }
    }

    long getHttpResponseCount() {
        return httpResponseCount;
    }

    long getBackupRowCount() {
        return backupRowCount;
    }

    /** Repeats itself until the warm-up ends, because a single burst can exceed the limit. */
    private void enforceSpaceLimit(ScratchSpaceLimit limit) {
        if (completion.isDone()) {
            return;
        }
        String excess = limit.describeExcess();
        if (excess == null) {
            CompletableFuture.delayedExecutor(IDLE_CHECK_INTERVAL_NS, TimeUnit.NANOSECONDS)
                    .execute(() -> enforceSpaceLimit(limit));
        } else if (stopSignal.complete(true)) {
            LOGGER.info("The warm-up ends early, because {}", excess);
        }
    }

    private void handleThreadFailure(Throwable failure) {
        if (stopSignal.complete(true)) {
            LOGGER.warn("The warm-up lost a thread and stops, so the first requests will be slow", failure);
        }
    }

    private IntFunction<List<Call<?, ?>>> createRoundSource(boolean hasDeclaredCalls) {
        if (hasDeclaredCalls) {
            return application.application()::createWarmUpCalls;
        }
        CallGenerator generator = new CallGenerator(application.catalog(), threadGroup::hasExceededLimit);
        return _ -> generator.generateRound();
    }

    /** Returns whether both time and the application's rounds remain. */
    private boolean runStage(Path directory, Stage stage, IntFunction<List<Call<?, ?>>> roundSource)
            throws IOException {
        try (ScratchCluster cluster =
                new ScratchCluster(directory, application.catalog(), stage.layout(), loopCount, tls)) {
            cluster.startNodes();
            try (WarmUpClients clients = new WarmUpClients(cluster.getClusterFile(), roundSource)) {
                stage.traffic().runBursts(cluster, clients);
                resultCount += clients.getResultCount();
                httpResponseCount += clients.getHttpResponseCount();
                return canContinue(clients);
            }
        }
    }

    private void runRareBranches(ScratchCluster cluster, WarmUpClients clients) throws IOException {
        for (int failover = 0; failover < FAILOVER_COUNT && runLightBursts(clients); failover++) {
            failOverWithBacklog(cluster, clients, failover == 1 ? LATE_REQUEST_AGE_MS : 0);
        }
        isolatePartition(cluster, clients);
        application.application().getTables().stream()
                .takeWhile(_ -> !stopSignal.isDone())
                .forEach(clients::exportTable);
        sendBackupRequests(cluster);
    }

    /** A move shares its links with loans, so a node's first one discards the compiled code of those. */
    private void isolatePartition(ScratchCluster cluster, WarmUpClients clients) {
        CompletableFuture<?> command = cluster.startIsolation();
        runBurstsUntil(clients, () -> command.isCompletedExceptionally() || cluster.hasIsolatedPartition());
    }

    /** Runs light bursts until the controller has made isDone true. None starts after PLACEMENT_TIMEOUT_NS. */
    private void runBurstsUntil(WarmUpClients clients, BooleanSupplier isDone) {
        BooleanSupplier isBeforeDeadline = createDeadlineCheck();
        boolean canContinue = true;
        while (canContinue && !isDone.getAsBoolean()) {
            canContinue = runLightBurstsWhile(clients, isBeforeDeadline);
        }
    }

    /** Returns a condition that holds for the next PLACEMENT_TIMEOUT_NS. */
    private static BooleanSupplier createDeadlineCheck() {
        long deadlineNs = System.nanoTime() + PLACEMENT_TIMEOUT_NS;
        return () -> System.nanoTime() - deadlineNs < 0;
    }

    private void sendBackupRequests(ScratchCluster cluster) {
        WarmUpBackup backup = new WarmUpBackup(cluster.getClusterFile());
        for (int shardId = 0; shardId < cluster.getShardCount() && !stopSignal.isDone(); shardId++) {
            try {
                backupRowCount += backup.readShard(shardId);
            } catch (IOException e) {
                // A replica of the node that restarted last may still be loading.
                LOGGER.debug("The warm-up skips the backup of shardId={}", shardId, e);
            }
        }
    }

    private void failOverWithBacklog(ScratchCluster cluster, WarmUpClients clients, long requestAgeMs)
            throws IOException {
        cluster.stallExecutors(STALL_MS);
        CompletableFuture<?> results = clients.submitRounds(HEAVY_BURST_ROUND_COUNT, requestAgeMs);
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(STALL_MS));
        cluster.stopNextNode();
        cluster.startStoppedNode();
        waitForBurst(results);
    }

    /**
     * An arbiter joins two seconds after a leader's loss, while the successor still drains its backlog. Returns false, and
     * stops no node, while a restarted replica is unverified: its shard would have no quorum until the stopped node returns.
     */
    boolean replaceNodeWithArbiter(ScratchCluster cluster, WarmUpClients clients) throws IOException {
        if (!cluster.areAllReplicasVerified()) {
            return false;
        }
        cluster.stopNextNode();
        runBurstsUntil(clients, cluster::hasArbiter);
        runLightBurstsWhile(clients, createDeadlineCheck());
        cluster.startStoppedNode();
        runBurstsUntil(clients, () -> !cluster.hasArbiter());
        return true;
    }

    private void runUntilCompiled(ScratchCluster cluster, WarmUpClients clients) throws IOException {
        int failoverCount = 0;
        boolean hasReplacedNode = false;
        for (int cycle = 0; runLightBursts(clients); cycle++) {
            if (cycle < SLOW_DISK_BURST_COUNT) {
                cluster.delayDisks(SLOW_DISK_DELAY_MS, SLOW_DISK_DURATION_MS);
                waitForBurst(clients.submitRounds(SLOW_DISK_BURST_ROUND_COUNT, 0));
            }
            // The relays' first sessions precede the JIT's profiling, and a sale opens new ones.
            if (failoverCount < RELAYED_FAILOVER_COUNT && cluster.isRelaying()) {
                failoverCount++;
                failOverWithBacklog(cluster, clients, 0);
            }
            if (failoverCount == RELAYED_FAILOVER_COUNT && !hasReplacedNode) {
                hasReplacedNode = replaceNodeWithArbiter(cluster, clients);
            }
            waitForBurst(clients.submitRounds(HEAVY_BURST_ROUND_COUNT, 0));
            long callCount = resultCount + clients.getResultCount();
            if (hasCompilerBecomeIdle(callCount) && callCount >= minCallCount) {
                return;
            }
        }
    }

    /** Returns whether another burst may follow. The first is round 0, which creates the data that the others use. */
    private boolean runLightBursts(WarmUpClients clients) {
        return runLightBurstsWhile(clients, () -> true);
    }

    /** Checks condition before each burst, since one can last for the calls' timeout. Returns whether another may follow. */
    private boolean runLightBurstsWhile(WarmUpClients clients, BooleanSupplier condition) {
        for (int roundCount : LIGHT_BURST_ROUND_COUNTS) {
            if (!canContinue(clients) || !condition.getAsBoolean()) {
                return false;
            }
            waitForBurst(clients.submitRounds(roundCount, 0));
        }
        return canContinue(clients);
    }

    private boolean canContinue(WarmUpClients clients) {
        return !stopSignal.isDone() && clients.hasMoreRounds();
    }

    private void waitForBurst(CompletableFuture<?> results) {
        CompletableFuture.anyOf(results, stopSignal).join();
    }

    /**
     * The scratch cluster's tenured garbage keeps young objects alive, and makes the next 15 collections three times as
     * long. Only a full collection removes it, which a node under load cannot afford.
     */
    private static void collectGarbageIfIdle() {
        if (isProcessIdle()) {
            System.gc();
        }
    }

    /** Blocks for 100 ms, and returns whether the process allocated little meanwhile. */
    static boolean isProcessIdle() {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long allocatedBytes = threads.getTotalThreadAllocatedBytes();
        LockSupport.parkNanos(IDLE_CHECK_INTERVAL_NS);
        return threads.getTotalThreadAllocatedBytes() - allocatedBytes <= MAX_IDLE_ALLOCATED_BYTES;
    }

    private boolean hasCompilerBecomeIdle(long callCount) {
        if (callCount < nextSampleCallCount || System.nanoTime() - nextSampleNs < 0) {
            return false;
        }
        nextSampleCallCount = callCount + MIN_CALLS_PER_SAMPLE;
        nextSampleNs = System.nanoTime() + COMPILER_SAMPLE_INTERVAL_NS;
        long previousMs = sampledCompilationMs;
        sampledCompilationMs = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
        return sampledCompilationMs - previousMs <= MAX_IDLE_COMPILATION_MS;
    }
}
