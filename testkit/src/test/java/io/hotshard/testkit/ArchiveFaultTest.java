package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.MethodWrapper.wrapMethod;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.Archive;
import io.hotshard.cluster.archive.ArchiveCut;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveStatus;
import io.hotshard.cluster.archive.ArchiveStatus.Interval;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.archive.DamagedObjectException;
import io.hotshard.cluster.archive.ObjectStore;
import io.hotshard.cluster.archive.StalledWorkerException;
import io.hotshard.cluster.archive.UnreadableObjectException;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupMessage;
import io.hotshard.cluster.backup.BackupMessage.LogChunk;
import io.hotshard.cluster.backup.BackupMessage.LogGap;
import io.hotshard.cluster.backup.BackupMessage.ReadArchive;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.protocol.Slice;
import io.hotshard.testkit.CounterApplication.Counter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** One worker archives all shards while its store or its replicas fail. */
final class ArchiveFaultTest {
    private static final long NEVER = Long.MAX_VALUE;
    private static final byte[] JAR = {1, 2, 3};

    /** Replaces the reply to a read of HOME's log. */
    @FunctionalInterface
    private interface LogFault {
        BackupMessage replaceReply(int nodeId, ReadArchive request, BackupMessage reply) throws IOException;
    }

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final SimulatedArchive archive = new SimulatedArchive(scenario.cluster, 1, new SplittableRandom(1));
    private final NavigableMap<String, byte[]> objects = archive.store.objectsByName();

    /** The time just after each increment. */
    private final List<Long> timesMs = new ArrayList<>();

    @AutoClose
    private ArchiveWorker worker;

    private long retentionMs = NEVER;
    private long renewalBytes = NEVER;
    private LogFault logFault = (_, _, reply) -> reply;
    private Predicate<String> isRefused = _ -> false;
    private Runnable onApplicationFetch = () -> {};
    private int sourceNodeId;
    private long reportedTimeMs;

    @Test
    void listsOnlyRestorableTimesWhicheverObjectIsDamaged() throws IOException {
        renewalBytes = 1500;
        restartWorker();
        archiveIncrements(10);
        SplittableRandom random = new SplittableRandom(1);
        int splitCount = 0;

        for (Map.Entry<String, byte[]> object : new TreeMap<>(objects.tailMap("slice-")).entrySet()) {
            byte[] flipped = object.getValue().clone();
            flipped[random.nextInt(flipped.length)] ^= 1;
            for (byte[] content : Arrays.asList(flipped, null)) {
                objects.compute(object.getKey(), (_, _) -> content);
                ArchiveStatus status = archive.readStatus();
                for (Interval interval : status.restorableIntervals()) {
                    assertRestorable(interval.startMs());
                    assertRestorable(interval.endMs());
                    for (long timeMs :
                            timesMs.stream().filter(interval::containsTime).toList()) {
                        assertRestorable(timeMs);
                    }
                }
                splitCount += status.restorableIntervals().size() > 1 ? 1 : 0;
            }
            objects.put(object.getKey(), object.getValue());
        }
        assertTrue(splitCount > 0);
    }

    @Test
    void takesNoEarlierCutBecauseOfAnUnreadableObject() throws IOException {
        restartWorker();
        archiveIncrements(5);
        long endMs = archive.readStatus().restorableIntervals().getLast().endMs();
        int refusalCount = 0;

        for (String name : objects.tailMap("slice-0/log/").keySet()) {
            ObjectStore store = wrapMethod(ObjectStore.class, archive.store, "readObject", (arguments, call) -> {
                if (arguments[0].equals(name)) {
                    throw new UnreadableObjectException(name, "is unreadable");
                }
                return call.call();
            });
            try (ArchiveCut cut = Archive.openArchive(store).openCut(null, SimulatedArchive.READER)) {
                assertEquals(endMs, cut.getTimeMs(), name);
            } catch (IOException e) {
                assertTrue(e.getMessage().contains(name), e.getMessage());
                refusalCount++;
            }
        }
        assertTrue(refusalCount > 0);
    }

    @Test
    void takesNoEarlierCutIfReadsStartToFailBesideAMissingObject() throws IOException {
        restartWorker();
        archiveIncrements(5);
        objects.remove(objects.lowerKey(objects.lastKey()));
        long endMs = archive.readStatus().restorableIntervals().getLast().endMs();
        Set<String> names = objects.descendingKeySet().stream().skip(1).limit(3).collect(Collectors.toSet());

        for (int maxReadCount = 0; maxReadCount < 30; maxReadCount++) {
            AtomicInteger remainingCount = new AtomicInteger(maxReadCount);
            ObjectStore store = wrapMethod(ObjectStore.class, archive.store, "readObject", (arguments, call) -> {
                if (names.contains((String) arguments[0]) && remainingCount.getAndDecrement() <= 0) {
                    throw new UnreadableObjectException((String) arguments[0], "is unreadable");
                }
                return call.call();
            });
            try (ArchiveCut cut = Archive.openArchive(store).openCut(null, SimulatedArchive.READER)) {
                assertEquals(endMs, cut.getTimeMs(), "maxReadCount=" + maxReadCount);
            } catch (IOException e) {
                assertTrue(e.getMessage().contains("object="), e.getMessage());
            }
        }
    }

    /** A standby would take over while the log's step waits. */
    @Test
    void fetchesTheApplicationOfFirstBasesOutsideTheLogStep() throws IOException {
        incrementCounters();
        restartWorker();
        for (int round = 0; round < 10; round++) {
            scenario.cluster.runFor(200);
            onApplicationFetch = () -> {};
            worker.copyBases();
            onApplicationFetch = () -> fail("archiveLog has fetched the application");
            worker.archiveLog();
        }

        assertEquals(1, readCount(null));
    }

    @Test
    void restoresEarlierTimesWithoutTheLastCheckpoint() throws IOException {
        restartWorker();
        archiveIncrements(5);
        restartWorker();
        String checkpointName = objects.lastKey();
        objects.put(checkpointName, new byte[4]);

        assertEquals(List.of(checkpointName), archive.readStatus().damagedObjects());
        assertEquals(5, readCount(null));
        assertRestorable(timesMs.getFirst());
    }

    @ParameterizedTest
    @CsvSource({
        "applications/, true",
        "applications/, false",
        "slice-0/bases/, true",
        "slice-0/bases/, false",
        "slice-0/log/000000000000/000000000005, true",
        "slice-0/log/000000000000/000000000005, false"
    })
    void reportsNoTimeUntilItHasRepairedTheLatest(String namePrefix, boolean isDeleted) throws IOException {
        incrementCounters();
        restartWorker();
        archiveIncrements(5);
        assertTrue(reportedTimeMs > 0);
        objects.compute(
                objects.ceilingKey(namePrefix),
                (_, content) -> isDeleted ? null : Arrays.copyOf(content, content.length - 1));
        assertFalse(isListed(timesMs.getLast()));

        for (int stepCount = 0; stepCount < 30; stepCount++) {
            scenario.cluster.runFor(1_000);
            worker.verifyObjects();
        }
        worker.archiveLog();
        assertEquals(0, reportedTimeMs);
        archiveIncrements(5);

        assertTrue(isListed(timesMs.getLast()) && isListed(reportedTimeMs));
        assertEquals(timesMs.size(), readCount(null));
        assertArrayEquals(JAR, archive.takeCut(null, 0).backup().readAttachment("jar"));
    }

    @Test
    void findsTheMissingLastObjectOfABaseWithoutReadingTheBase() throws IOException {
        for (int key = 0; key < 20; key++) {
            scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, key)).awaitResult();
        }
        restartWorker();
        archiveIncrements(3);
        String lastName = objects.keySet().stream()
                .filter(name -> name.contains("/bases/"))
                .max(Comparator.comparingInt(name -> Integer.parseInt(name.substring(name.lastIndexOf('-') + 1))))
                .orElseThrow();
        assertFalse(lastName.endsWith("-0"), lastName);
        ObjectStore store = wrapMethod(
                ObjectStore.class,
                archive.store,
                "listNames",
                (arguments, _) -> archive.store.listNames((String) arguments[0]).stream()
                        .filter(name -> !lastName.equals(arguments[0] + "/" + name))
                        .toList());

        // The object stays readable, so only the listing can show its absence, as in a base beyond the limit on reads.
        ArchiveStatus status = Archive.openArchive(store)
                .verifyObjects(false, SimulatedArchive.READER)
                .readStatus(() -> 0);

        assertEquals(List.of(lastName), status.damagedObjects());
        assertEquals(List.of(), status.restorableIntervals());
    }

    @Test
    @ExpectedToFail(value = "the status reads only the newest objects", withExceptions = AssertionFailedError.class)
    void namesAnOldDamagedObjectOfALargeArchive() throws IOException {
        restartWorker();
        archiveIncrements(2);
        String name = objects.lastKey();
        objects.put(name, new byte[4]);
        for (int count = 0; count < 4_200; count++) {
            worker.archiveLog();
        }

        assertEquals(List.of(name), archive.readStatus().damagedObjects());
    }

    @Test
    void writesNothingToAnUnmountedStoreAndContinuesWithoutAGap() throws IOException {
        restartWorker();
        archiveIncrements(3);
        Map<String, byte[]> mountedObjects = new TreeMap<>(objects);
        objects.clear();
        incrementCounters();

        assertThrows(ArchiveWorker.SupersededException.class, worker::archiveLog);
        assertThrows(DamagedObjectException.class, worker::verifyObjects);
        assertEquals(Map.of(), objects);

        objects.putAll(mountedObjects);
        restartWorker();
        archiveIncrements(1);
        assertAllRestorable();
    }

    @ParameterizedTest(name = "restartsWorker={0}")
    @ValueSource(booleans = {false, true})
    void continuesWhileTheOnlyReplicaWithTheLogIsDownAndThenClosesTheGap(boolean restartsWorker) throws IOException {
        restartWorker();
        archiveIncrements(3);
        int retainingNodeId = scenario.getHosts(HOME).getLast().getNode().getNodeId();
        incrementCounters();
        long gapMs = timesMs.getLast();
        long firstRetainedIndex =
                scenario.getLeader(HOME).findStatus().replica().commitIndex() + 1;
        LogFault expiry = (nodeId, request, reply) ->
                nodeId != retainingNodeId && request.afterIndex() + 1 < firstRetainedIndex ? new LogGap(false) : reply;
        logFault = (nodeId, request, reply) -> {
            if (nodeId == retainingNodeId) {
                throw new IOException("the node is down");
            }
            return expiry.replaceReply(nodeId, request, reply);
        };
        archiveIncrements(12);
        assertFalse(isListed(timesMs.getLast()));
        scenario.cluster.runFor(30_000);
        archiveIncrements(4);
        assertFalse(isListed(gapMs));
        assertRestorable(timesMs.getLast());

        if (restartsWorker) {
            restartWorker();
        }
        logFault = expiry;
        archiveIncrements(8);

        assertAllRestorable();
    }

    @Test
    void leavesAFollowerThatDeliversEntriesButFallsBehind() throws IOException {
        restartWorker();
        archiveIncrements(3);
        int slowNodeId = sourceNodeId;
        logFault = (nodeId, _, reply) -> nodeId == slowNodeId
                        && reply instanceof LogChunk chunk
                        && !chunk.entries().isEmpty()
                ? new LogChunk(
                        chunk.entries().subList(0, 1),
                        chunk.entries().getFirst().index())
                : reply;

        for (int roundCount = 0; roundCount < 20; roundCount++) {
            for (int count = 0; count < 5; count++) {
                incrementCounters();
            }
            scenario.cluster.runFor(500);
            worker.archiveLog();
        }

        assertTrue(
                isListed(timesMs.get(timesMs.size() - 10)), archive.readStatus().toString());
    }

    @Test
    void prunesAFullStoreBeforeItCanWriteAgain() throws IOException {
        renewalBytes = 1500;
        restartWorker();
        archiveIncrements(30);
        int maxObjectCount = objects.size();
        isRefused = _ -> objects.size() >= maxObjectCount;
        retentionMs = 2_000;
        long retainedTimeMs = timesMs.getLast();

        restartWorker();

        assertFalse(isListed(timesMs.getFirst()));
        assertRestorable(retainedTimeMs);
        archiveIncrements(2);
        assertRestorable(timesMs.getLast());
        assertEquals(List.of(), archive.readStatus().damagedObjects());
    }

    @Test
    void keepsTheUnrecordedBaseOfAnotherWorkerUntilThatHasTimedOut() throws IOException {
        restartWorker();
        String name = "slice-0/bases/000000000001-abc/scan-0";
        objects.put(name, new byte[1]);
        long fullUntilMs = scenario.cluster.getEvents().getWallTimeMs() + 20_000;
        isRefused = _ -> scenario.cluster.getEvents().getWallTimeMs() < fullUntilMs;

        restartWorker();
        assertTrue(objects.containsKey(name));

        isRefused = other -> other.contains("/log/") && objects.containsKey(name);
        assertThrows(IOException.class, this::restartWorker);
        restartWorker();
        assertFalse(objects.containsKey(name));
    }

    @Test
    void failsIfTheStoreRefusesEveryBaseAndKeepsNoUnfinishedOne() throws IOException {
        for (int key = 0; key < 20; key++) {
            scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, key)).awaitResult();
        }
        isRefused = name -> name.contains("/bases/") && !name.endsWith("-0");
        restartWorker();

        assertThrows(StalledWorkerException.class, () -> archiveIncrements(400));
        assertEquals(
                List.of(),
                objects.keySet().stream()
                        .filter(name -> name.contains("/bases/"))
                        .toList());
    }

    private void restartWorker() throws IOException {
        if (worker != null) {
            worker.close();
        }
        ObjectStore store = wrapMethod(ObjectStore.class, archive.store, "createObject", (arguments, call) -> {
            if (isRefused.test((String) arguments[0])) {
                throw new IOException("No space left on device");
            }
            return call.call();
        });
        BackupEnvironment environment = wrapMethod(
                BackupEnvironment.class,
                new ScriptedCommand(scenario.cluster, ScriptedCommand.Interceptor.NONE),
                "sendRequest",
                (arguments, call) -> {
                    if (!(arguments[2] instanceof ReadArchive request) || (int) arguments[1] != HOME) {
                        return call.call();
                    }
                    sourceNodeId = (int) arguments[0];
                    reportedTimeMs = request.archivedTimeMs();
                    return logFault.replaceReply(sourceNodeId, request, (BackupMessage) call.call());
                });
        worker = archive.startWorker(
                store,
                environment,
                new ArchiveOptions(
                        Slice.ALL,
                        retentionMs,
                        new BackupOptions(64, BackupOptions.DEFAULT.timeoutNs()),
                        4,
                        64,
                        renewalBytes,
                        200,
                        1 << 20),
                () -> {
                    onApplicationFetch.run();
                    return new ApplicationSource.ApplicationFiles(0, Map.of("jar", () -> JAR));
                });
        worker.archiveLog();
        if (timesMs.isEmpty()) {
            runWorkerSteps();
            runWorkerSteps();
        }
    }

    private void incrementCounters() {
        scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 0), scenario.getCounterId(OWNER, 0))
                .awaitResult();
        timesMs.add(scenario.cluster.getEvents().getWallTimeMs() + 1);
        scenario.cluster.runFor(2);
    }

    private void archiveIncrements(int incrementCount) throws IOException {
        for (int count = 0; count < incrementCount; count++) {
            incrementCounters();
            runWorkerSteps();
        }
    }

    private void runWorkerSteps() throws IOException {
        scenario.cluster.runFor(200);
        worker.verifyObjects();
        worker.copyBases();
        worker.archiveLog();
        worker.archiveLog();
    }

    private boolean isListed(long timeMs) throws IOException {
        return archive.readStatus().restorableIntervals().stream().anyMatch(interval -> interval.containsTime(timeMs));
    }

    private void assertAllRestorable() throws IOException {
        assertEquals(1, archive.readStatus().restorableIntervals().size());
        for (long timeMs : timesMs) {
            assertRestorable(timeMs);
        }
    }

    /** A cut at another time than those of timesMs can also have the increment that was in progress. */
    private void assertRestorable(long timeMs) throws IOException {
        long acknowledgedCount = timesMs.stream()
                .filter(acknowledgedMs -> acknowledgedMs <= timeMs)
                .count();
        long extraCount = readCount(timeMs) - acknowledgedCount;
        assertTrue(extraCount == 0 || (extraCount == 1 && !timesMs.contains(timeMs)), "extraCount=" + extraCount);
    }

    /** Requires equal counters. */
    private long readCount(Long timeMs) throws IOException {
        List<Long> counts = archive.takeCut(timeMs, 0).exportTable(COUNTERS).stream()
                .map(Counter::count)
                .toList();
        assertTrue(counts.isEmpty() || counts.equals(List.of(counts.getFirst(), counts.getFirst())), counts.toString());
        return counts.isEmpty() ? 0 : counts.getFirst();
    }
}
