package io.hotshard.bench.scenario;

import io.hotshard.cluster.archive.Archive;
import io.hotshard.protocol.Slice;
import io.hotshard.server.backup.DirectoryObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The worker of one slice of a run's archive, which writes into this host's data directory. */
final class ScenarioArchive implements AutoCloseable {
    /** Shorter than the time after which the coordinator counts a host as lost. */
    private static final Duration BASE_TIMEOUT = Duration.ofSeconds(40);

    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    private final ScenarioContext context;
    private final Slice slice;
    private final List<String> problems;
    private final Path directory;
    private final HostProcess worker;
    private final CompletableFuture<Void> firstSample = new CompletableFuture<>();
    private final NavigableMap<Long, Long> lagsMsByTimeMs = new ConcurrentSkipListMap<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private volatile @Nullable IOException lastError;

    /** problems must be thread-safe. */
    ScenarioArchive(ScenarioContext context, int hostIndex, Slice slice, List<String> problems) {
        this.context = context;
        this.slice = slice;
        this.problems = problems;
        directory = context.dataDirectory().resolve("archive-" + UUID.randomUUID());
        worker = new HostProcess(context, hostIndex);
    }

    /** Returns once every shard of the slice has a base. */
    void startWorker() {
        try {
            worker.startArchiveWorker(directory, slice);
            var _ = executor.scheduleWithFixedDelay(
                    this::sampleLag, 0, SAMPLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            firstSample.orTimeout(BASE_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
        } catch (IOException | CompletionException exception) {
            stopWorker("did not start: " + exception + "; lastError=" + lastError + "; see archive.log");
        }
    }

    /** Returns nothing if no sample is within period. */
    OptionalLong computeLagP99Ms(Barrier.Period period) {
        Histogram lagsMs = new Histogram(3);
        lagsMsByTimeMs.subMap(period.startMs(), period.endMs()).values().forEach(lagsMs::recordValue);
        return lagsMs.getTotalCount() == 0 ? OptionalLong.empty() : OptionalLong.of(lagsMs.getValueAtPercentile(99));
    }

    @Override
    public void close() {
        executor.close();
        worker.close();
    }

    private void stopWorker(String problem) {
        problems.add("sliceIndex=" + slice.index() + " of the archive " + problem);
        executor.shutdown();
        worker.close();
    }

    private void sampleLag() {
        try {
            Long endMs =
                    Archive.openArchive(new DirectoryObjectStore(directory)).readSliceEndMs(slice.index());
            long nowMs = System.currentTimeMillis();
            if (endMs != null) {
                lagsMsByTimeMs.put(nowMs, Math.max(0, nowMs - endMs));
                firstSample.complete(null);
            }
            // Keeps the space that the reports need.
            int minFreeMib = context.scenario().limits().minFreeDiskMib();
            if (directory.toFile().getUsableSpace() >> 20 < minFreeMib) {
                stopWorker("was stopped with less than minFreeDiskMib=" + minFreeMib);
                firstSample.complete(null);
            }
        } catch (IOException exception) {
            // The worker may not have created the archive yet.
            lastError = exception;
        }
    }
}
