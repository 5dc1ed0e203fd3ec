package io.hotshard.bench.run;

import io.hotshard.api.Table;
import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.workload.Workload;
import io.hotshard.client.Change;
import io.hotshard.client.ChangeFeed;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Reads the feed of the workload's changeFeedTables during one run, and measures the time from each commit to its delivery. */
public final class FeedProbe implements RunListener, AutoCloseable {
    private static final Duration PAGE_TIMEOUT = Duration.ofMillis(100);
    private static final int SIGNIFICANT_DIGITS = 3;
    /** A reader that is this far behind has already recorded such lags. */
    private static final Duration MAX_DRAIN_TIME = Duration.ofSeconds(10);

    /** Covers the commits after the workload's warm-up. The lags include the offset between this clock and the nodes'. */
    public record Lag(long changeCount, long p50Ms, long p99Ms, long maxMs) {}

    private final HotshardClient client;
    private final List<Table<?>> tables;
    private final long warmUpMs;
    private volatile long drainDeadlineMs = Long.MAX_VALUE;
    private @Nullable ChangeFeed feed;
    private CompletableFuture<Lag> lag = new CompletableFuture<>();

    public FeedProbe(ClusterFile cluster, Workload workload) {
        this.client = HotshardClient.connect(cluster);
        this.tables = workload.listChangeFeedTables();
        this.warmUpMs = TimeUnit.SECONDS.toMillis(workload.warmUpSeconds());
    }

    @Override
    public void handleReady() {
        feed = client.openChangeFeed(tables, ChangeFeedOptions.DEFAULT);
    }

    @Override
    public void handleStart(RunClock clock) {
        lag = CompletableFuture.supplyAsync(
                () -> measureLag(Objects.requireNonNull(feed), clock.startWallMs() + warmUpMs),
                Thread.ofPlatform().name("feed-probe").daemon()::start);
    }

    /** Waits until the feed has no further change, or for MAX_DRAIN_TIME. */
    public Lag finishMeasurement() {
        drainDeadlineMs = System.currentTimeMillis() + MAX_DRAIN_TIME.toMillis();
        return lag.join();
    }

    @Override
    public void close() {
        client.close();
    }

    private Lag measureLag(ChangeFeed openFeed, long startTimeMs) {
        Histogram lagsMs = new Histogram(SIGNIFICANT_DIGITS);
        List<Change> changes;
        do {
            changes = openFeed.readPage(PAGE_TIMEOUT).changes();
            long nowMs = System.currentTimeMillis();
            changes.stream()
                    .filter(change -> change.timeMs() >= startTimeMs)
                    .forEach(change -> lagsMs.recordValue(Math.max(0, nowMs - change.timeMs())));
        } while (changes.isEmpty() ? drainDeadlineMs == Long.MAX_VALUE : System.currentTimeMillis() < drainDeadlineMs);
        return new Lag(
                lagsMs.getTotalCount(),
                lagsMs.getValueAtPercentile(50),
                lagsMs.getValueAtPercentile(99),
                lagsMs.getMaxValue());
    }
}
