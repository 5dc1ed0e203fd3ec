package io.hotshard.server.backup;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.archive.DamagedObjectException;
import io.hotshard.cluster.archive.ObjectStore;
import io.hotshard.cluster.archive.StalledWorkerException;
import io.hotshard.cluster.backup.TaskRunner;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.NodeTracker;
import io.hotshard.server.admin.StatePoller;
import io.hotshard.server.deploy.ApplicationArchive;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the steps of an {@link ArchiveWorker} on threads, and replaces the worker after a failure. */
public final class ArchiveRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveRunner.class);
    private static final Duration OBJECT_INTERVAL = Duration.ofMillis(500);
    private static final Duration BASE_INTERVAL = Duration.ofMillis(200);
    private static final Duration DIRECTORY_INTERVAL = Duration.ofSeconds(1);
    private static final Duration VERIFICATION_INTERVAL = Duration.ofSeconds(1);
    private static final Duration DELETION_INTERVAL = Duration.ofMinutes(1);
    private static final Duration LOG_READ_TIMEOUT = Duration.ofSeconds(1);

    /** A worker takes over from another that has written no object for this long. */
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(3);

    @FunctionalInterface
    private interface Step {
        /** Returns whether to run again at once. */
        boolean runStep() throws IOException;
    }

    private record PeriodicStep(Duration interval, Step step) {}

    private final Archive archive;
    private final ArchiveOptions options;
    private final ArchiveWorker.Resources resources;

    /** When this worker or the active one last wrote an object. */
    private volatile long progressTimeNs = System.nanoTime();

    private volatile long directoryTimeNs;

    public ArchiveRunner(NodeTracker nodes, ObjectStore store, ArchiveOptions options) throws IOException {
        ClusterFile cluster = nodes.getClusterFile();
        this.options = options;
        AdminClient admin = new AdminClient(cluster);
        StatePoller statePoller = admin.createStatePoller();
        this.resources = new ArchiveWorker.Resources(
                new HttpBackupEnvironment(cluster, admin, statePoller, LOG_READ_TIMEOUT),
                new HttpBackupEnvironment(cluster, admin, statePoller, BackupRoute.REPLY_TIMEOUT),
                () -> ApplicationArchive.fetchFiles(nodes.getClusterFile()),
                System::currentTimeMillis);
        // A wrong cluster file must not claim the archive.
        UUID reportedId = admin.fetchClusterId();
        this.archive = Archive.openOrCreateArchive(
                store,
                cluster.clusterId(),
                cluster.clusterId() != null ? cluster.clusterId() : reportedId,
                options.slice().count());
    }

    /** Runs until the thread is interrupted. Throws if it cannot resume the archive at its start, or fails for the options' timeout. */
    public void runWorkers() throws IOException {
        for (boolean isFirstWorker = true; ; isFirstWorker = false) {
            boolean hasResumed = false;
            try (ArchiveWorker worker = new ArchiveWorker(archive, resources, options, new SecureRandom().nextLong())) {
                hasResumed = true;
                LOGGER.info("Archiving slice {}", options.slice());
                runSteps(worker);
            } catch (ArchiveWorker.SupersededException e) {
                LOGGER.warn("Standing by, because {}", e.getMessage());
                waitForTakeover();
            } catch (IOException e) {
                if ((isFirstWorker && !hasResumed) || e instanceof StalledWorkerException) {
                    throw e;
                }
                // Only a remount brings a missing object back.
                long timeoutNs = options.backup().timeoutNs() / (e instanceof DamagedObjectException ? 2 : 1);
                requireProgressSince(progressTimeNs, timeoutNs, "no object was written", e);
                sleepFor(DIRECTORY_INTERVAL);
                LOGGER.warn("Resuming from the archive: {}", e.getMessage());
            }
        }
    }

    private void runSteps(ArchiveWorker worker) throws IOException {
        // Only a worker that has written deletes, and its first deletion must not wait for DELETION_INTERVAL.
        archiveLog(worker);
        directoryTimeNs = System.nanoTime();
        List<PeriodicStep> steps = List.of(
                new PeriodicStep(OBJECT_INTERVAL, () -> archiveLog(worker)),
                new PeriodicStep(BASE_INTERVAL, worker::copyBases),
                new PeriodicStep(DIRECTORY_INTERVAL, () -> refreshDirectory(worker)),
                new PeriodicStep(VERIFICATION_INTERVAL, () -> logFailure(worker, ArchiveWorker::verifyObjects)),
                new PeriodicStep(DELETION_INTERVAL, () -> logFailure(worker, ArchiveWorker::deleteUnusedObjects)));
        new ParallelTaskRunner().runTasks(steps, periodic -> {
            while (true) {
                long startNs = System.nanoTime();
                boolean canContinue = periodic.step().runStep();
                sleepFor(canContinue ? Duration.ZERO : periodic.interval().minusNanos(System.nanoTime() - startNs));
            }
        });
    }

    private boolean archiveLog(ArchiveWorker worker) throws IOException {
        boolean isBehind = worker.archiveLog();
        progressTimeNs = System.nanoTime();
        return isBehind;
    }

    /** A new process can have other certificates or another cluster file. */
    private boolean refreshDirectory(ArchiveWorker worker) throws IOException {
        try {
            worker.refreshDirectory();
            directoryTimeNs = System.nanoTime();
        } catch (IOException e) {
            sleepFor(Duration.ZERO);
            requireProgressSince(directoryTimeNs, options.backup().timeoutNs(), "no node has answered", e);
            LOGGER.warn("Retrying later: {}", e.getMessage());
        }
        return false;
    }

    private static void requireProgressSince(long timeNs, long timeoutNs, String problem, IOException failure)
            throws StalledWorkerException {
        if (System.nanoTime() - timeNs >= timeoutNs) {
            throw new StalledWorkerException(
                    problem + " within timeoutMs=" + Duration.ofNanos(timeoutNs).toMillis(), failure);
        }
    }

    /** Runs a step whose failure leaves the worker intact, unless the archive has disappeared. */
    private boolean logFailure(ArchiveWorker worker, TaskRunner.Task<ArchiveWorker> step) throws IOException {
        try {
            step.run(worker);
        } catch (DamagedObjectException e) {
            throw e;
        } catch (IOException e) {
            sleepFor(Duration.ZERO);
            LOGGER.warn("Retrying later: {}", e.getMessage());
        }
        return false;
    }

    private void waitForTakeover() throws InterruptedIOException {
        try {
            long sequence = archive.findLastSequence(options.slice().index());
            long previousSequence;
            do {
                progressTimeNs = System.nanoTime();
                sleepFor(TAKEOVER_TIMEOUT);
                previousSequence = sequence;
                sequence = archive.findLastSequence(options.slice().index());
            } while (sequence != previousSequence);
        } catch (IOException e) {
            sleepFor(DIRECTORY_INTERVAL);
            LOGGER.warn("The other worker's progress is unknown: {}", e.getMessage());
        }
    }

    /** Throws if the thread is interrupted, whatever the duration. */
    private void sleepFor(Duration duration) throws InterruptedIOException {
        resources.baseEnvironment().sleepFor(Math.max(0, duration.toNanos()));
    }
}
