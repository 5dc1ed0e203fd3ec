package io.hotshard.bench.run;

import io.hotshard.api.Table;
import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.workload.Workload;
import io.hotshard.client.Change;
import io.hotshard.client.ChangeFeed;
import io.hotshard.client.ChangeFeedOptions;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.protocol.Slice;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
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
    private final Slice slice;
    private volatile long drainDeadlineMs = Long.MAX_VALUE;
    private @Nullable ChangeFeed feed;
    private CompletableFuture<NavigableMap<Long, Histogram>> lagsBySecond = new CompletableFuture<>();

    public FeedProbe(ClusterFile cluster, Workload workload, Slice slice) {
        this.slice = slice;
        this.client = HotshardClient.connect(cluster);
        this.tables = workload.listChangeFeedTables();
        this.warmUpMs = TimeUnit.SECONDS.toMillis(workload.warmUpSeconds());
    }

    @Override
    public void handleReady() {
        feed = client.openChangeFeed(tables, ChangeFeedOptions.DEFAULT.withSlice(slice.index(), slice.count()));
    }

    @Override
    public void handleStart(RunClock clock) {
        startReading(clock.startWallMs() + warmUpMs);
    }

    /** Follows {@link #handleReady}. It ignores the commits before minTimeMs. */
    public void startReading(long minTimeMs) {
        lagsBySecond = CompletableFuture.supplyAsync(
                () -> measureLags(Objects.requireNonNull(feed), minTimeMs),
                Thread.ofPlatform().name("feed-probe").daemon()::start);
    }

    public Lag finishMeasurement() {
        return finishMeasurement(0);
    }

    /** Waits until the feed has no further change, or for MAX_DRAIN_TIME. It ignores the seconds before that of minTimeMs. */
    public Lag finishMeasurement(long minTimeMs) {
        drainDeadlineMs = System.currentTimeMillis() + MAX_DRAIN_TIME.toMillis();
        Histogram lagsMs = new Histogram(SIGNIFICANT_DIGITS);
        lagsBySecond
                .join()
                .tailMap(TimeUnit.MILLISECONDS.toSeconds(minTimeMs))
                .values()
                .forEach(lagsMs::add);
        return new Lag(
                lagsMs.getTotalCount(),
                lagsMs.getValueAtPercentile(50),
                lagsMs.getValueAtPercentile(99),
                lagsMs.getMaxValue());
    }

    @Override
    public void close() {
        client.close();
    }

    /** Returns the lags by the second of their commits. */
    private NavigableMap<Long, Histogram> measureLags(ChangeFeed openFeed, long minTimeMs) {
        NavigableMap<Long, Histogram> histograms = new TreeMap<>();
        List<Change> changes;
        do {
            changes = openFeed.readPage(PAGE_TIMEOUT).changes();
            long nowMs = System.currentTimeMillis();
            changes.stream()
                    .filter(change -> change.timeMs() >= minTimeMs)
                    .forEach(change -> histograms
                            .computeIfAbsent(
                                    TimeUnit.MILLISECONDS.toSeconds(change.timeMs()),
                                    _ -> new Histogram(SIGNIFICANT_DIGITS))
                            .recordValue(Math.max(0, nowMs - change.timeMs())));
        } while (changes.isEmpty() ? drainDeadlineMs == Long.MAX_VALUE : System.currentTimeMillis() < drainDeadlineMs);
        return histograms;
    }
}
