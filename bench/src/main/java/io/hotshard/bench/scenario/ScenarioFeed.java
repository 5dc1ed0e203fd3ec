package io.hotshard.bench.scenario;

import io.hotshard.api.HotshardException;
import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.run.FeedProbe;
import io.hotshard.bench.run.RunListener;
import io.hotshard.bench.workload.Workload;
import io.hotshard.client.ClusterFile;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A run's reader of the change feed, if its workload has one. A failure is a problem of the run, and does not stop it. */
final class ScenarioFeed implements RunListener, AutoCloseable {
    private final ClusterFile cluster;
    private final Workload workload;
    private final List<String> problems;
    private @Nullable FeedProbe probe;

    ScenarioFeed(ClusterFile cluster, Workload workload, List<String> problems) {
        this.cluster = cluster;
        this.workload = workload;
        this.problems = problems;
    }

    @Override
    public void handleReady() {
        if (!workload.changeFeedTables().isEmpty()) {
            try {
                probe = new FeedProbe(cluster, workload);
                probe.handleReady();
            } catch (HotshardException exception) {
                problems.add("the change feed did not open: " + exception);
                close();
            }
        }
    }

    @Override
    public void handleStart(RunClock clock) {
        if (probe != null) {
            probe.handleStart(clock);
        }
    }

    Map<Figure, Double> finishMeasurement() {
        try {
            return probe == null
                    ? Map.of()
                    : Map.of(Figure.FEED_LAG_P99_MS, (double)
                            probe.finishMeasurement().p99Ms());
        } catch (CompletionException exception) {
            problems.add("the change feed failed: " + exception.getCause());
            return Map.of();
        } finally {
            close();
        }
    }

    @Override
    public void close() {
        if (probe != null) {
            probe.close();
            probe = null;
        }
    }
}
