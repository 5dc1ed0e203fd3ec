package io.hotshard.testkit;

import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Restorer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes backups or cuts of an archive during a simulation, checks each, and restores one into a cluster of another shape. */
final class BackupChecker {
    private static final int TIMEOUT_MS = 30_000;

    private final SimulatedCluster cluster;
    private final Workload workload;
    private final SplittableRandom random;
    private final BackupOptions options;
    private final @Nullable ArchiveChecker archive;
    private final List<SimulatedBackup> backups = new ArrayList<>();

    BackupChecker(SimulatedCluster cluster, Workload workload, SplittableRandom random, boolean usesArchive) {
        this.cluster = cluster;
        this.workload = workload;
        this.random = random;
        this.options = new BackupOptions(256 << random.nextInt(8), TIMEOUT_MS * EventQueue.MS);
        this.archive = usesArchive ? new ArchiveChecker(cluster, options, random) : null;
    }

    int getBackupCount() {
        return backups.size();
    }

    /** Takes one backup after another, and kills the last after durationMs. */
    void takeBackups(int durationMs) {
        BooleanSupplier isOver = startTimer(cluster, durationMs);
        while (!isOver.getAsBoolean()) {
            try {
                if (archive == null) {
                    takeBackup(isOver);
                } else {
                    archive.runWorkers(isOver, backups::add);
                }
            } catch (IOException e) {
                requireKilled(e);
            }
        }
    }

    /** The faults must have ended, so one more backup must succeed. */
    void checkBackups() {
        try {
            if (archive == null) {
                takeBackup(() -> false);
            } else {
                archive.takeFinalCuts(backups::add);
            }
            backups.forEach(backup -> workload.checkBackup(new BackupContent(backup.startNs(), false, backup)));
            checkRestore(backups.get(random.nextInt(Math.max(1, backups.size() - 1))));
        } catch (IOException e) {
            throw new AssertionError("a backup or a restore failed without faults", e);
        }
    }

    private void takeBackup(BooleanSupplier isKilled) throws IOException {
        backups.add(
                SimulatedBackup.takeBackup(new SimulatedBackupEnvironment(cluster, random, isKilled), options, random));
        cluster.getEvents()
                .trace(
                        "the backup with startNs={} is complete",
                        backups.getLast().startNs());
    }

    private void checkRestore(SimulatedBackup backup) throws IOException {
        ClusterOptions shape =
                ClusterOptions.drawOptions(random, false, cluster.getEvents().getWallTimeMs());
        try (SimulatedCluster restored = new SimulatedCluster(random.nextLong(), cluster.getCatalog(), shape)) {
            restored.waitUntilHealthy(TIMEOUT_MS);
            restoreWithFaults(backup, restored);
            restored.runFor(2 * Simulation.SCHEDULED_CALL_HORIZON_MS + FaultInjector.MAX_SMALL_CLOCK_JUMP_MS);
            long expiryFloorMs = backup.backup().getManifest().counters().expiryFloorMs();
            cluster.getRequests().retryAnsweredWrites(restored.getRequests(), backup.startNs(), expiryFloorMs);
            restored.waitUntilQuiet(Simulation.SCHEDULED_CALL_HORIZON_MS, TIMEOUT_MS);
            workload.checkBackup(new BackupContent(backup.startNs(), true, restored.getRequests()::exportTable));
            workload.checkRestoredCluster(restored.getRequests());
        }
    }

    /** Kills the first attempt at a random time, and then repeats it without faults. */
    private void restoreWithFaults(SimulatedBackup backup, SimulatedCluster restored) throws IOException {
        List<Fault> faults = Arrays.stream(Fault.values())
                .filter(fault -> random.nextInt(3) == 0)
                .toList();
        FaultInjector injector = new FaultInjector(restored, random.split(), faults);
        injector.scheduleNextFault();
        try {
            backup.restoreCluster(
                    new SimulatedBackupEnvironment(restored, random, startTimer(restored, random.nextInt(3000))),
                    options);
        } catch (IOException e) {
            requireKilled(e);
        }
        injector.stopFaults();
        restored.runFor(Simulation.SETTLE_TIME_MS);
        restored.waitForReopenings();
        restored.startDeclaringLostDisks();
        restored.waitUntilHealthy(TIMEOUT_MS);
        BackupEnvironment environment = new SimulatedBackupEnvironment(restored, random, () -> false);
        if (!new Restorer(environment, backup.backup(), options).isRestored()) {
            backup.restoreCluster(environment, options);
        }
    }

    /** The faults end before TIMEOUT_MS, so a command must retry until it succeeds or is killed. */
    private static void requireKilled(IOException failure) {
        if (Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .noneMatch(InterruptedIOException.class::isInstance)) {
            throw new AssertionError("a backup or a restore failed before it was killed", failure);
        }
    }

    private static BooleanSupplier startTimer(SimulatedCluster timedCluster, int durationMs) {
        long deadlineNs = timedCluster.getEvents().getMonotonicNs() + durationMs * EventQueue.MS;
        return () -> timedCluster.getEvents().getMonotonicNs() >= deadlineNs;
    }
}
