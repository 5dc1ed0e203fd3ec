package io.hotshard.bench.scenario;

import io.hotshard.api.HotshardException;
import io.hotshard.bench.run.FeedProbe;
import io.hotshard.bench.workload.Workload;
import io.hotshard.protocol.Slice;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One host's slices of a run's change feed and archive. A failure is a problem of the run, and does not stop it. */
final class HostConsumers implements AutoCloseable {
    /** Each slice of the feed reads the whole log of every shard that has one of its partitions, so hot shards pay for each. */
    private static final int MAX_FEED_SLICE_COUNT = 4;

    /** Both are empty on a host without a slice. */
    record Outcome(Map<Figure, Double> figures, List<String> problems) {}

    private final ScenarioContext context;
    private final Workload workload;
    private final List<String> problems = new CopyOnWriteArrayList<>();
    private @Nullable FeedProbe feed;
    private @Nullable ScenarioArchive archive;

    HostConsumers(ScenarioContext context, Scenario.Run run) {
        this.context = context;
        this.workload = context.createWorkload(run);
    }

    /** Returns once this host's shards have bases, so that the run does not compete with their copies. */
    void startConsumers(Layout layout, int hostIndex) {
        List<Integer> hostIndexes =
                layout.listHosts(context.consumerHosts().isEmpty() ? Role.GENERATOR : Role.CONSUMER);
        int index = hostIndexes.indexOf(hostIndex);
        int archiveSliceCount = Math.min(hostIndexes.size(), context.shardCount());
        if (workload.archived() && index >= 0 && index < archiveSliceCount) {
            archive = new ScenarioArchive(context, hostIndex, new Slice(index, archiveSliceCount), problems);
            archive.startWorker();
        }
        int feedSliceCount = Math.min(hostIndexes.size(), MAX_FEED_SLICE_COUNT);
        if (!workload.changeFeedTables().isEmpty() && index >= 0 && index < feedSliceCount) {
            startFeed(new Slice(index, feedSliceCount));
        }
    }

    Outcome finishMeasurement(Barrier.Period traffic) {
        Map<Figure, Double> figures = new EnumMap<>(Figure.class);
        if (archive != null) {
            archive.computeLagP99Ms(traffic).ifPresent(lagMs -> figures.put(Figure.ARCHIVE_LAG_P99_MS, (double) lagMs));
        }
        try {
            if (feed != null) {
                long minTimeMs = traffic.startMs() + TimeUnit.SECONDS.toMillis(workload.warmUpSeconds());
                figures.put(Figure.FEED_LAG_P99_MS, (double)
                        feed.finishMeasurement(minTimeMs).p99Ms());
            }
        } catch (CompletionException exception) {
            problems.add("the change feed failed: " + exception.getCause());
        }
        return new Outcome(figures, List.copyOf(problems));
    }

    @Override
    public void close() {
        closeFeed();
        if (archive != null) {
            archive.close();
        }
    }

    private void startFeed(Slice slice) {
        try {
            feed = new FeedProbe(context.cluster(), workload, slice);
            feed.handleReady();
            feed.startReading(0);
        } catch (HotshardException exception) {
            problems.add("the change feed did not open: " + exception);
            closeFeed();
        }
    }

    private void closeFeed() {
        if (feed != null) {
            feed.close();
            feed = null;
        }
    }
}
