package io.hotshard.testkit;

import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveStatus.Interval;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.protocol.Slice;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs an archive's workers during a simulation. It kills and duplicates them, and takes cuts at random times. */
final class ArchiveChecker {
    private static final int TIMEOUT_MS = 30_000;
    private static final int FINAL_CUT_COUNT = 4;
    private static final ApplicationSource APPLICATION =
            () -> new ApplicationSource.ApplicationFiles(Long.MAX_VALUE, Map.of());

    private final SimulatedCluster cluster;
    private final SplittableRandom random;
    private final SimulatedArchive archive;
    private final List<ArchiveOptions> optionsBySlice;

    /** The worker with index i has slice i modulo the slice count, so the second half are duplicates. */
    private final Map<Integer, ArchiveWorker> workersByIndex = new TreeMap<>();

    ArchiveChecker(SimulatedCluster cluster, BackupOptions backupOptions, SplittableRandom random) {
        this.cluster = cluster;
        this.random = random;
        int sliceCount = random.nextInt(1, 4);
        this.archive = new SimulatedArchive(cluster, sliceCount, random);
        long retentionMs = random.nextBoolean() ? random.nextLong(500, 5000) : Long.MAX_VALUE;
        this.optionsBySlice = IntStream.range(0, sliceCount)
                .mapToObj(index -> new ArchiveOptions(
                        new Slice(index, sliceCount),
                        retentionMs,
                        backupOptions,
                        1 << random.nextInt(4),
                        256 << random.nextInt(8),
                        1 << random.nextInt(10, 18),
                        256,
                        1 << random.nextInt(12, 20)))
                .toList();
    }

    /** Passes onCut some cuts of the archive as it is at that moment, until isKilled holds. */
    void runWorkers(BooleanSupplier isKilled, Consumer<SimulatedBackup> onCut) throws IOException {
        try {
            BackupEnvironment environment = new SimulatedBackupEnvironment(cluster, random, isKilled);
            while (true) {
                int workerIndex = random.nextInt(optionsBySlice.size() * (random.nextInt(8) == 0 ? 2 : 1));
                runWorkerStep(workerIndex, environment);
                if (random.nextInt(30) == 0) {
                    stopWorker(workerIndex);
                }
                if (random.nextInt(8) == 0) {
                    takeRandomCut(onCut);
                }
            }
        } finally {
            List.copyOf(workersByIndex.keySet()).forEach(this::stopWorker);
        }
    }

    /** The faults must have ended, so the archive must reach the present. */
    void takeFinalCuts(Consumer<SimulatedBackup> onCut) throws IOException {
        EventQueue events = cluster.getEvents();
        long endMs = events.getWallTimeMs() + getMaxClockLeadMs();
        BackupEnvironment environment = new SimulatedBackupEnvironment(cluster, random, () -> false);
        while (archive.readStatus().restorableIntervals().stream().noneMatch(interval -> interval.endMs() > endMs)) {
            if (events.getWallTimeMs() > endMs + 4 * TIMEOUT_MS) {
                throw new AssertionError("the archive does not reach timeMs=" + endMs + ": " + archive.readStatus());
            }
            runWorkerStep(random.nextInt(optionsBySlice.size()), environment);
        }
        List.copyOf(workersByIndex.keySet()).forEach(this::stopWorker);
        for (int count = 0; count < FINAL_CUT_COUNT; count++) {
            takeRandomCut(onCut);
        }
        onCut.accept(archive.takeCut(null, getMaxClockLeadMs()));
    }

    private void runWorkerStep(int workerIndex, BackupEnvironment environment) throws IOException {
        environment.sleepFor(cluster.getEvents().drawDurationNs(1, 50));
        if (!workersByIndex.containsKey(workerIndex)) {
            ArchiveOptions options = optionsBySlice.get(workerIndex % optionsBySlice.size());
            workersByIndex.put(workerIndex, archive.startWorker(environment, options, APPLICATION));
        }
        ArchiveWorker worker = Objects.requireNonNull(workersByIndex.get(workerIndex));
        try {
            worker.refreshDirectory();
            worker.deleteUnusedObjects();
            worker.verifyObjects();
            worker.copyBases();
            worker.archiveLog();
        } catch (ArchiveWorker.SupersededException _) {
            stopWorker(workerIndex);
        }
    }

    private void stopWorker(int workerIndex) {
        ArchiveWorker worker = workersByIndex.remove(workerIndex);
        if (worker != null) {
            worker.close();
        }
    }

    private void takeRandomCut(Consumer<SimulatedBackup> onCut) throws IOException {
        List<Interval> intervals = archive.readStatus().restorableIntervals();
        if (intervals.isEmpty()) {
            return;
        }
        Interval interval = intervals.get(random.nextInt(intervals.size()));
        // The traffic is at the start of an interval that outlasts the faults.
        long spanMs = (interval.endMs() - interval.startMs()) >> random.nextInt(4);
        long timeMs = random.nextInt(4) == 0 ? interval.endMs() : interval.startMs() + random.nextLong(spanMs + 1);
        cluster.getEvents().trace("a cut at timeMs={} of {}", timeMs, intervals);
        try {
            onCut.accept(archive.takeCut(timeMs, getMaxClockLeadMs()));
        } catch (IOException e) {
            if (getMaxClockLeadMs() == 0 || !String.valueOf(e.getMessage()).contains("clocks disagreed")) {
                throw e;
            }
        }
    }

    /** Only one node's clock, which is no majority, can be further off. */
    private long getMaxClockLeadMs() {
        return cluster.getNodes().stream().anyMatch(SimulatedNode::hasHadWrongWallTime)
                ? FaultInjector.MAX_CLOCK_OFFSET_MS
                : 0;
    }
}
