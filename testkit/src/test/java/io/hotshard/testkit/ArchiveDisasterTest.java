package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.MethodWrapper.wrapMethod;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveStatus.Interval;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.archive.ObjectStore;
import io.hotshard.cluster.archive.StalledWorkerException;
import io.hotshard.cluster.archive.UnreadableObjectException;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage.LogGap;
import io.hotshard.cluster.backup.BackupMessage.OpenSession;
import io.hotshard.cluster.backup.BackupMessage.ReadArchive;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.protocol.Slice;
import io.hotshard.testkit.CounterApplication.Counter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The last restorable time of a cluster survives whatever the workers do later. */
final class ArchiveDisasterTest {
    private static final long RETENTION_MS = 15_000;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final BackupEnvironment environment =
            new ScriptedCommand(scenario.cluster, ScriptedCommand.Interceptor.NONE);
    private SimulatedArchive archive = new SimulatedArchive(scenario.cluster, 1, new SplittableRandom(1));

    @Test
    void keepsTheLastTimeOfAStoppedSliceUntilThatContinues() throws IOException {
        archive = new SimulatedArchive(scenario.cluster, 2, new SplittableRandom(1));
        try (ArchiveWorker worker = startWorker(environment, new Slice(0, 2))) {
            try (ArchiveWorker other = startWorker(environment, new Slice(1, 2))) {
                runWorkersUntilCountersAreArchived(worker, other);
            }
            runWorkers(1, worker);
            long endMs = listIntervals().getLast().endMs();

            runWorkers(60, worker);

            assertRestoresCounters();
            assertEquals(endMs, listIntervals().getLast().endMs());
            assertTrue(listIntervals().getFirst().startMs() > endMs - RETENTION_MS, "expired bases remain");
            try (ArchiveWorker other = startWorker(environment, new Slice(1, 2))) {
                runWorkers(30, worker, other);
            }
            assertFalse(listIntervals().stream().anyMatch(interval -> interval.containsTime(endMs)));
        }
    }

    @Test
    @ExpectedToFail(
            value = "the last restorable time retains all later log",
            withExceptions = AssertionFailedError.class)
    void deletesExpiredLogWhileAnotherSliceIsStopped() throws IOException {
        archive = new SimulatedArchive(scenario.cluster, 2, new SplittableRandom(1));
        try (ArchiveWorker worker = startWorker(environment, new Slice(0, 2))) {
            try (ArchiveWorker other = startWorker(environment, new Slice(1, 2))) {
                runWorkersUntilCountersAreArchived(worker, other);
            }
            runWorkers(20, worker);
            String name = archive.store.objectsByName().lowerKey("slice-1/");

            runWorkers(60, worker);

            assertFalse(archive.store.objectsByName().containsKey(name));
        }
    }

    @ParameterizedTest(name = "faultyPrefix={0}")
    @ValueSource(strings = {"slice-0/bases/", "slice-1/log", "applications/"})
    void keepsTheLastTimeOfAStoppedSliceAfterATransientReadFault(String faultyPrefix) throws IOException {
        archive = new SimulatedArchive(scenario.cluster, 2, new SplittableRandom(1));
        AtomicBoolean isFaulty = new AtomicBoolean();
        ObjectStore unreadable = wrapMethod(ObjectStore.class, archive.store, "readObject", (arguments, call) -> {
            if (isFaulty.get() && arguments[0] instanceof String name && name.startsWith(faultyPrefix)) {
                throw new UnreadableObjectException(name, "is unreadable");
            }
            return call.call();
        });
        ObjectStore store = wrapMethod(
                ObjectStore.class,
                unreadable,
                "listNames",
                (arguments, call) -> isFaulty.get() && faultyPrefix.equals(arguments[0]) ? List.of() : call.call());
        try (ArchiveWorker worker = archive.startWorker(
                store, environment, createOptions(new Slice(0, 2)), ArchiveDisasterTest::createApplication)) {
            try (ArchiveWorker other = startWorker(environment, new Slice(1, 2))) {
                runWorkersUntilCountersAreArchived(worker, other);
            }
            runWorkers(30, worker);

            isFaulty.set(true);
            for (int count = 0; count < 20; count++) {
                worker.verifyObjects();
                runWorkers(1, worker);
            }
            isFaulty.set(false);
            runWorkers(20, worker);

            assertRestoresCounters();
        }
    }

    @Test
    void keepsTheLastTimeOfAShardThatGetsNoNewBase() throws IOException {
        try (ArchiveWorker worker = startWorker(environment, Slice.ALL)) {
            runWorkersUntilCountersAreArchived(worker);
        }
        BackupEnvironment failing =
                wrapMethod(BackupEnvironment.class, environment, "sendRequest", (arguments, call) -> {
                    if ((int) arguments[1] == OWNER && arguments[2] instanceof OpenSession) {
                        throw new IOException("the node is down");
                    }
                    return (int) arguments[1] == OWNER && arguments[2] instanceof ReadArchive
                            ? new LogGap(true)
                            : call.call();
                });

        for (int count = 0; count < 3; count++) {
            try (ArchiveWorker worker = startWorker(failing, Slice.ALL)) {
                runWorkers(15, worker);
            }
        }

        assertRestoresCounters();
    }

    @ParameterizedTest(name = "startCount={0}")
    @ValueSource(ints = {1, 3})
    void refusesAClusterThatWasCreatedAgainWithTheSameId(int startCount) throws IOException {
        try (ArchiveWorker worker = startWorker(environment, Slice.ALL)) {
            runWorkersUntilCountersAreArchived(worker);
        }

        try (SimulatedCluster recreated =
                new SimulatedCluster(2, new CounterApplication(), scenario.cluster.getOptions())) {
            recreated.runFor(scenario.cluster.getEvents().getWallTimeMs() - EventQueue.START_WALL_TIME_MS + 10_000);
            BackupEnvironment other = new ScriptedCommand(recreated, ScriptedCommand.Interceptor.NONE);
            for (int count = 0; count < startCount; count++) {
                try (ArchiveWorker worker = new ArchiveWorker(
                        Archive.openArchive(archive.store),
                        new ArchiveWorker.Resources(
                                other,
                                other,
                                ArchiveDisasterTest::createApplication,
                                recreated.getEvents()::getWallTimeMs),
                        createOptions(Slice.ALL),
                        count)) {
                    IOException failure =
                            assertThrows(StalledWorkerException.class, () -> runWorkers(other, 10, worker));
                    assertTrue(failure.getMessage().contains("created again"), failure.getMessage());
                }
            }
        }

        assertRestoresCounters();
    }

    @Test
    void keepsAnIntactJarWhileTheStoreFailsToReadAndCreateIt() throws IOException {
        archive = new SimulatedArchive(scenario.cluster, 2, new SplittableRandom(1));
        ObjectStore unreadable = wrapMethod(ObjectStore.class, archive.store, "readObject", (arguments, call) -> {
            if (arguments[0] instanceof String name && name.startsWith("applications/")) {
                throw new UnreadableObjectException(name, "is unreadable");
            }
            return call.call();
        });
        ObjectStore failing = wrapMethod(ObjectStore.class, unreadable, "createObject", (arguments, call) -> {
            if (arguments[0] instanceof String name
                    && name.startsWith("applications/")
                    && !archive.store.objectsByName().containsKey(name)) {
                throw new IOException("the store is busy");
            }
            return call.call();
        });

        try (ArchiveWorker worker = startWorker(environment, new Slice(0, 2));
                ArchiveWorker other = archive.startWorker(
                        failing, environment, createOptions(new Slice(1, 2)), ArchiveDisasterTest::createApplication)) {
            runWorkers(5, worker);
            runWorkersUntilCountersAreArchived(worker, other);
        }
    }

    @Test
    void supersedesASuspendedWorkerThatReusesTheNumberOfADeletedObject() throws IOException {
        try (ArchiveWorker suspended = startWorker(environment, Slice.ALL)) {
            runWorkersUntilCountersAreArchived(suspended);
            Map.Entry<String, byte[]> predecessor =
                    archive.store.objectsByName().lastEntry();
            try (ArchiveWorker standby = startWorker(environment, Slice.ALL)) {
                runWorkers(60, standby);
            }
            // The suspension began after the worker had found its predecessor.
            assertNull(archive.store.objectsByName().put(predecessor.getKey(), predecessor.getValue()));

            assertThrows(ArchiveWorker.SupersededException.class, () -> runWorkers(2, suspended));
        }
    }

    private void assertRestoresCounters() throws IOException {
        assertEquals(
                List.of(1L, 1L),
                archive.takeCut(null, 0).exportTable(COUNTERS).stream()
                        .map(Counter::count)
                        .toList());
    }

    private List<Interval> listIntervals() throws IOException {
        return archive.readStatus().restorableIntervals();
    }

    private void runWorkersUntilCountersAreArchived(ArchiveWorker... workers) throws IOException {
        scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0), scenario.getCounterId(OWNER, 0))
                .awaitResult();
        runWorkers(30, workers);
        assertRestoresCounters();
    }

    private void runWorkers(int roundCount, ArchiveWorker... workers) throws IOException {
        runWorkers(environment, roundCount, workers);
    }

    private static void runWorkers(BackupEnvironment source, int roundCount, ArchiveWorker... workers)
            throws IOException {
        for (int round = 0; round < roundCount; round++) {
            source.sleepFor(1_000 * EventQueue.MS);
            for (ArchiveWorker worker : workers) {
                worker.refreshDirectory();
                worker.copyBases();
                worker.archiveLog();
                worker.deleteUnusedObjects();
            }
        }
    }

    private ArchiveWorker startWorker(BackupEnvironment source, Slice slice) throws IOException {
        return archive.startWorker(source, createOptions(slice), ArchiveDisasterTest::createApplication);
    }

    private static ArchiveOptions createOptions(Slice slice) {
        return new ArchiveOptions(slice, RETENTION_MS, BackupOptions.DEFAULT, 4, 1 << 20, Long.MAX_VALUE, 0, 1 << 20);
    }

    private static ApplicationSource.ApplicationFiles createApplication() {
        return new ApplicationSource.ApplicationFiles(0, Map.of("jar", () -> new byte[1]));
    }
}
