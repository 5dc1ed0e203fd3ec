package io.hotshard.bench.scenario;

import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.measurement.Window;
import io.hotshard.bench.run.RunListener;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.server.backup.DirectoryObjectStore;
import io.hotshard.server.backup.ParallelTaskRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.jspecify.annotations.Nullable;

/** A run's archive worker on the coordinator, if its workload has one. A failure is a problem of the run, and does not stop it. */
final class ScenarioArchive implements RunListener, AutoCloseable {
    private static final Duration BASE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    private final ScenarioContext context;
    private final RunPlan plan;
    private final List<String> problems;
    private final Path directory;
    private final CompletableFuture<Long> firstLagMs = new CompletableFuture<>();
    private final Histogram lagsMs = new SynchronizedHistogram(3);
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private @Nullable HostProcess worker;
    private volatile @Nullable RunClock clock;
    private volatile @Nullable IOException lastError;

    ScenarioArchive(ScenarioContext context, RunPlan plan, List<String> problems) {
        this.context = context;
        this.plan = plan;
        this.problems = problems;
        directory = context.dataDirectory().resolve("archive-" + plan.hotEventId());
    }

    /** Returns once every shard has a base, so that the run does not compete with their copies. */
    @Override
    public void handleReady() {
        if (!plan.workload().archived()) {
            return;
        }
        try {
            Files.createDirectories(context.dataDirectory());
            worker = new HostProcess(context, context.getHostCount());
            worker.startArchiveWorker(directory);
            var _ = executor.scheduleWithFixedDelay(
                    this::sampleLag, 0, SAMPLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            firstLagMs.orTimeout(BASE_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
        } catch (IOException | CompletionException exception) {
            problems.add("the archive did not start: " + exception + "; lastError=" + lastError + "; see archive.log");
            stopWorker();
        }
    }

    @Override
    public void handleStart(RunClock runClock) {
        clock = runClock;
    }

    /** Keeps the space that the reports need. */
    @Override
    public void handleWindow(Window window) {
        int minFreeMib = context.scenario().limits().minFreeDiskMib();
        if (worker != null && directory.toFile().getUsableSpace() >> 20 < minFreeMib) {
            problems.add("the archive was stopped at second=" + window.second() + ", with less than minFreeDiskMib="
                    + minFreeMib);
            stopWorker();
        }
    }

    Map<Figure, Double> finishMeasurement() {
        close();
        return lagsMs.getTotalCount() == 0
                ? Map.of()
                : Map.of(Figure.ARCHIVE_LAG_P99_MS, (double) lagsMs.getValueAtPercentile(99));
    }

    @Override
    public void close() {
        executor.close();
        stopWorker();
    }

    private void stopWorker() {
        if (worker != null) {
            worker.close();
            worker = null;
        }
    }

    private void sampleLag() {
        try {
            Long lagMs = Archive.openArchive(new DirectoryObjectStore(directory))
                    .readStatus(new ParallelTaskRunner(), System::currentTimeMillis)
                    .lagMs();
            RunClock runClock = clock;
            if (lagMs != null && !firstLagMs.complete(lagMs) && runClock != null && runClock.getNowUs() >= 0) {
                lagsMs.recordValue(Math.max(0, lagMs));
            }
        } catch (IOException exception) {
            // The worker may not have created the archive yet.
            lastError = exception;
        }
    }
}
