package io.hotshard.testkit;

import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ArchiveCut;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveStatus;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.archive.ObjectStore;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.TaskRunner;
import io.hotshard.protocol.Slice;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The archive of a simulated cluster. */
final class SimulatedArchive {
    /** Reading an archive does not advance the simulation. */
    static final TaskRunner READER = new TaskRunner() {
        @Override
        public <T> void runTasks(Collection<T> elements, Task<T> task) throws IOException {
            for (T element : elements) {
                task.run(element);
            }
        }
    };

    private static final UUID CLUSTER_ID = new UUID(0, 1);

    final MemoryObjectStore store = new MemoryObjectStore(new TreeMap<>());
    long workerClockOffsetMs;
    private final SimulatedCluster cluster;
    private final int sliceCount;
    private final RandomGenerator random;

    SimulatedArchive(SimulatedCluster cluster, int sliceCount, RandomGenerator random) {
        this.cluster = cluster;
        this.sliceCount = sliceCount;
        this.random = random;
    }

    ArchiveWorker startWorker(BackupEnvironment environment, ArchiveOptions options, ApplicationSource application)
            throws IOException {
        return startWorker(store, environment, options, application);
    }

    /** workerStore must delegate to store. */
    ArchiveWorker startWorker(
            ObjectStore workerStore,
            BackupEnvironment environment,
            ArchiveOptions options,
            ApplicationSource application)
            throws IOException {
        return new ArchiveWorker(
                Archive.openOrCreateArchive(workerStore, CLUSTER_ID, CLUSTER_ID, sliceCount),
                new ArchiveWorker.Resources(
                        environment,
                        environment,
                        application,
                        () -> cluster.getEvents().getWallTimeMs() + workerClockOffsetMs),
                options,
                random.nextLong());
    }

    ArchiveStatus readStatus() throws IOException {
        return Archive.openOrCreateArchive(store, CLUSTER_ID, CLUSTER_ID, sliceCount)
                .verifyObjects(false, READER)
                .readStatus(cluster.getEvents()::getWallTimeMs);
    }

    /**
     * Returns the cut at timeMs, or for null the latest, from a copy of the present objects.
     *
     * @param maxClockLeadMs how far a shard's time can have been ahead
     */
    SimulatedBackup takeCut(@Nullable Long timeMs, long maxClockLeadMs) throws IOException {
        MemoryObjectStore copy = store.copyStore();
        MemoryFileSystem files = new MemoryFileSystem(random.nextLong());
        try (ArchiveCut cut = Archive.openArchive(copy).openCut(timeMs, READER)) {
            cut.writeBackup(files, random.nextLong(), Map.of(), READER);
            files.losePower();
            EventQueue events = cluster.getEvents();
            long ageMs = events.getWallTimeMs() - cut.getTimeMs() + maxClockLeadMs;
            long startNs = (events.getMonotonicNs() / EventQueue.MS - ageMs) * EventQueue.MS;
            return new SimulatedBackup(
                    startNs, files, Backup.openBackup(files, READER, Progress.NONE, Slice.ALL, _ -> copy), sliceCount);
        }
    }
}
