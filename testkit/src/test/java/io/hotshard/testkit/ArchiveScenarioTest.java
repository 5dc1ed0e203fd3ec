package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.INCREMENT_LATER;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.cluster.archive.ApplicationSource;
import io.hotshard.cluster.archive.ArchiveOptions;
import io.hotshard.cluster.archive.ArchiveStatus;
import io.hotshard.cluster.archive.ArchiveStatus.Interval;
import io.hotshard.cluster.archive.ArchiveWorker;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.Slice;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Archives three shards with one worker each, and cuts the archive in the states that its rules handle. */
final class ArchiveScenarioTest {
    private static final int SLICE_COUNT = 3;
    private static final long NEVER = Long.MAX_VALUE;

    @AutoClose
    private final Scenario scenario = Scenario.startWithFrequentCheckpoints();

    private final SimulatedArchive archive =
            new SimulatedArchive(scenario.cluster, SLICE_COUNT, new SplittableRandom(1));
    private final CounterId homeCounter = scenario.getCounterId(HOME, 0);
    private final CounterId ownerCounter = scenario.getCounterId(OWNER, 0);
    private final List<ArchiveWorker> workers = new ArrayList<>();
    private long retentionMs = NEVER;
    private long renewalBytes = NEVER;
    private long runningVersion;
    private byte runningJar;

    @AfterEach
    void closeWorkers() {
        workers.forEach(ArchiveWorker::close);
    }

    @Test
    void restoresExactlyTheWritesBeforeEachTime() throws IOException {
        renewalBytes = 1;
        startWorkers();
        List<Long> timesMs = archiveIncrements(12);

        for (int count = 0; count < timesMs.size(); count++) {
            assertEquals(Map.of(homeCounter, count + 1L, ownerCounter, count + 1L), readCounts(timesMs.get(count)));
        }
        Interval interval = getOnlyInterval();
        assertRefused("outside the restorable intervals", interval.startMs() - 1);
        assertRefused("outside the restorable intervals", interval.endMs() + 1);
    }

    @Test
    void settlesReturnThatTheOwnerLacks() throws IOException {
        startWorkers();
        scenario.network.holdMessages(LoanMessage.Return.class);
        incrementBothCounters();
        archiveAllSlices();

        assertEquals(Map.of(homeCounter, 1L, ownerCounter, 1L), readCounts(null));
    }

    /** A shard's time does not go back, so after the clocks' correction only the borrower's is ahead. */
    @Test
    void omitsReturnWhoseTransactionHasALaterTime() throws IOException {
        startWorkers();
        scenario.getHosts(OWNER).forEach(ReplicaHost::closeReplica);
        scenario.setWallOffsetMs(30_000);
        scenario.cluster.runFor(500);
        scenario.sendCall(INCREMENT, HOME, homeCounter).awaitResult();
        scenario.setWallOffsetMs(0);
        scenario.cluster.runFor(2_000);
        scenario.getHosts(OWNER).forEach(ReplicaHost::openReplica);
        scenario.waitUntil(() -> scenario.isServing(OWNER));
        incrementBothCounters();
        for (int count = 0; count < 8; count++) {
            archiveAllSlices();
        }

        assertEquals(Map.of(), readCounts(null));
    }

    @ParameterizedTest(name = "offsetMs={0}")
    @ValueSource(longs = {3_600_000, -3_600_000})
    void restoresExactlyTheTimesBeforeAndAfterWrongClocks(long offsetMs) throws IOException {
        renewalBytes = 1;
        startWorkers();
        List<Long> earlierTimesMs = archiveIncrements(4);
        long startMs = getOnlyInterval().startMs();
        setNodeClockOffset(offsetMs);
        int wrongTimeCount = offsetMs > 0 ? 4 : 0;
        archiveIncrements(wrongTimeCount);
        for (int count = 0; count < 12; count++) {
            archiveAllSlices();
        }
        assertCounts(4 + wrongTimeCount, null);

        setNodeClockOffset(0);
        archiveAllSlices();
        archiveAllSlices();
        assertCounts(4 + wrongTimeCount, scenario.cluster.getEvents().getWallTimeMs() - 100);
        workers.removeFirst().close();
        workers.addFirst(startWorker(0));
        List<Long> laterTimesMs = archiveIncrements(4);

        for (int count = 1; count <= 4; count++) {
            assertCounts(count, earlierTimesMs.get(count - 1));
            assertCounts(4 + wrongTimeCount + count, laterTimesMs.get(count - 1));
        }
        assertCounts(8 + wrongTimeCount, null);
        assertEquals(startMs, getOnlyInterval().startMs());
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, -3_600_000})
    void listsADeployUnderWrongClocksAtTheLastTimeWithoutIt(long offsetMs) throws IOException {
        startWorkers();
        archiveIncrements(2);
        setNodeClockOffset(offsetMs);
        for (int count = 0; count < 12; count++) {
            archiveAllSlices();
        }
        deployJar(1, 1, HOME, OWNER, THIRD);
        archiveIncrements(offsetMs > 0 ? 2 : 0);
        archiveAllSlices();
        setNodeClockOffset(0);
        archiveAllSlices();
        archiveAllSlices();
        archiveIncrements(10);

        long deployMs = archive.readStatus().deploys().getFirst().timeMs();

        assertCounts(2, deployMs);
        assertEquals(0, readJar(deployMs));
        // The shards correct their times at different moments.
        assertEquals(1, readJar(deployMs + 1000));
    }

    @Test
    void endsAtTheSlowestWorker() throws IOException {
        startWorkers();
        archiveIncrements(1);
        incrementBothCounters();
        scenario.checkConvergence();
        workers.get(OWNER).archiveLog();
        workers.get(THIRD).archiveLog();

        assertEquals(Map.of(homeCounter, 1L, ownerCounter, 1L), readCounts(null));
    }

    @Test
    void takesRangeFromItsOwnerAtTheCut() throws IOException {
        renewalBytes = 1;
        startWorkers();
        long beforeMoveMs = archiveIncrements(1).getFirst();
        ShardRange range = scenario.getLeader(HOME)
                .findStatus()
                .ranges()
                .owned()
                .getFirst()
                .withShardId(THIRD);
        scenario.getLeader(HOME).deliverInput(replica -> assertTrue(replica.startMove(range)));
        scenario.checkConvergence();
        scenario.createCall(INCREMENT, HOME, homeCounter)
                .sendTo(scenario.getLeader(THIRD))
                .awaitResult();
        for (int count = 0; count < 4; count++) {
            archiveAllSlices();
        }

        assertEquals(Map.of(homeCounter, 1L, ownerCounter, 1L), readCounts(beforeMoveMs));
        assertEquals(Map.of(homeCounter, 2L, ownerCounter, 1L), readCounts(null));
    }

    @Test
    void keepsTheRetentionPeriodAndDeletesEarlierObjects() throws IOException {
        renewalBytes = 1;
        retentionMs = 4_000;
        startWorkers();
        List<Long> timesMs = archiveIncrements(80);

        Interval interval = getOnlyInterval();
        assertTrue(interval.endMs() - interval.startMs() >= retentionMs, interval.toString());
        assertRefused("outside the restorable intervals", timesMs.getFirst());
        assertFalse(archive.store.objectsByName().containsKey("slice-0/log/000000000000/000000000000"));
        assertFalse(archive.store.listNames("slice-0/bases").getFirst().startsWith("000000000000"));
        for (int count = 0; count < timesMs.size(); count++) {
            if (interval.containsTime(timesMs.get(count))) {
                assertEquals(count + 1, readCounts(timesMs.get(count)).get(homeCounter));
            }
        }
    }

    @Test
    void stopsADuplicateWorkerBeforeItChangesAnything() throws IOException {
        startWorkers();
        try (ArchiveWorker duplicate = startWorker(HOME)) {
            archiveIncrements(2);

            assertThrows(ArchiveWorker.SupersededException.class, duplicate::archiveLog);
        }
        assertEquals(Map.of(homeCounter, 2L, ownerCounter, 2L), readCounts(null));
    }

    @Test
    void endsTheIntervalAtExpiredEntries() throws IOException {
        startWorkers();
        long beforeGapMs = archiveIncrements(1).getFirst();
        long gapMs = 0;
        for (int count = 0; count < 30; count++) {
            gapMs = scenario.cluster.getEvents().getWallTimeMs();
            scenario.sendPaddedCall(INCREMENT, HOME, List.of(homeCounter), 3500).awaitResult();
            scenario.cluster.runFor(100);
        }
        for (int count = 0; count < 4; count++) {
            archiveAllSlices();
        }

        assertEquals(2, archive.readStatus().restorableIntervals().size());
        assertRefused("outside the restorable intervals", gapMs);
        assertEquals(1, readCounts(beforeGapMs).get(homeCounter));
        assertEquals(31, readCounts(null).get(homeCounter));
    }

    @Test
    void endsTheIntervalAtLostEntries() throws IOException {
        startWorkers();
        List<DataLossCluster.Backup> copies = copyReplicas(HOME);
        scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 1)).awaitResult();
        archiveAllSlices();
        restoreReplicas(copies);
        scenario.waitUntil(() -> scenario.isServing(HOME));
        for (int count = 0; count < 10; count++) {
            scenario.sendCall(INCREMENT, HOME, homeCounter).awaitResult();
        }
        for (int count = 0; count < 4; count++) {
            archiveAllSlices();
        }

        assertEquals(Map.of(homeCounter, 10L), readCounts(null));
        assertEquals(2, archive.readStatus().restorableIntervals().size());
    }

    @Test
    void restoresTheApplicationOfTheCut() throws IOException {
        startWorkers();
        long beforeDeployMs = archiveIncrements(1).getFirst();
        deployJar(1, 1, HOME, OWNER, THIRD);
        archiveIncrements(1);

        ArchiveStatus.Deploy deploy = archive.readStatus().deploys().getFirst();
        assertEquals(1, deploy.version());
        for (long timeMs : List.of(beforeDeployMs, deploy.timeMs())) {
            assertArrayEquals(
                    new byte[] {0}, archive.takeCut(timeMs, 0).backup().readAttachment("jar"));
        }
        assertArrayEquals(new byte[] {1}, archive.takeCut(null, 0).backup().readAttachment("jar"));
    }

    @Test
    void restoresTheJarThatReusesTheVersionOfALostDeploy() throws IOException {
        startWorkers();
        List<DataLossCluster.Backup> copies = copyReplicas(HOME, OWNER, THIRD);
        deployJar(1, 1, HOME, OWNER, THIRD);
        long beforeLossMs = archiveIncrements(1).getFirst();
        restoreReplicas(copies);
        deployJar(0, 0, HOME, OWNER, THIRD);
        scenario.checkConvergence();
        long afterLossMs = archiveIncrements(10).getLast();
        deployJar(1, 2, HOME, OWNER, THIRD);
        archiveIncrements(1);

        assertEquals(List.of(1, 0, 2), List.of(readJar(beforeLossMs), readJar(afterLossMs), readJar(null)));
        assertEquals(0, readJar(archive.readStatus().deploys().getFirst().timeMs()));
        assertTrue(archive.readStatus().deploys().getFirst().timeMs() >= afterLossMs);
    }

    /** THIRD stands for a new shard, whose first batch also changes its version. */
    @Test
    void reportsNoTimeForADeployThatPrecedesTheArchive() throws IOException {
        deployJar(1, 1, HOME, OWNER);
        incrementBothCounters();
        startWorkers();
        deployJar(1, 1, THIRD);
        scenario.sendCall(INCREMENT, THIRD, scenario.getCounterId(THIRD, 0)).awaitResult();
        archiveAllSlices();

        assertEquals(List.of(), archive.readStatus().deploys());
    }

    @Test
    void restoresTheTimesThatDoNotNeedMissingObjects() throws IOException {
        renewalBytes = 1;
        startWorkers();
        List<Long> timesMs = archiveIncrements(40);
        List<String> names = archive.store.objectsByName().keySet().stream()
                .filter(name -> name.startsWith("slice-" + HOME + "/log/"))
                .toList();
        names.subList(names.size() / 3, 2 * names.size() / 3).forEach(archive.store.objectsByName()::remove);

        assertEquals(1, readCounts(timesMs.getFirst()).get(homeCounter));
        assertRefused("is missing from the archive", timesMs.get(18));
        assertEquals(39, readCounts(timesMs.get(38)).get(homeCounter));
    }

    @Test
    void servesOnlyOnceAllSlicesAreRestored() throws IOException {
        startWorkers();
        archiveIncrements(1);
        scenario.sendCall(INCREMENT_LATER, HOME, ownerCounter).awaitResult();
        archiveAllSlices();
        Backup backup = archive.takeCut(null, 0).backup();

        try (Scenario target = Scenario.startCluster()) {
            Restorer restorer = new Restorer(
                    new ScriptedCommand(target.cluster, ScriptedCommand.Interceptor.NONE),
                    backup,
                    BackupOptions.DEFAULT);
            assertEquals(List.of(OWNER), restorer.restoreSlice(new Slice(0, 2), _ -> {}, Progress.NONE));
            target.cluster.restartAfterPowerLoss();
            target.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
            assertTrue(target.getLeader(HOME).findStatus().ranges().restoring());

            assertEquals(
                    List.of(),
                    restorer.restoreSlice(new Slice(1, 2), _ -> fail("only slice 0 prepares"), Progress.NONE));
            target.setWallOffsetMs(2 * Scenario.HOUR_MS);
            target.cluster.runFor(1_000);
            assertEquals(
                    Map.of(homeCounter, 1L, ownerCounter, 2L),
                    collectCounts(target.cluster.getRequests().exportTable(COUNTERS)));
        }
    }

    @Test
    void isExactOrNamesTheDamagedObject() throws IOException {
        renewalBytes = 1;
        startWorkers();
        long timeMs = archiveIncrements(4).get(2);
        Map<String, byte[]> objects = archive.store.objectsByName();
        SplittableRandom random = new SplittableRandom(1);
        int errorCount = 0;

        for (Map.Entry<String, byte[]> object :
                archive.store.copyStore().objectsByName().entrySet()) {
            byte[] flipped = object.getValue().clone();
            flipped[random.nextInt(flipped.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            byte[] truncated = Arrays.copyOf(object.getValue(), random.nextInt(flipped.length));
            for (byte[] content :
                    Arrays.asList(flipped, truncated, objects.get("slice-0/log/000000000000/000000000001"), null)) {
                objects.compute(object.getKey(), (_, _) -> content);
                try {
                    assertEquals(Map.of(homeCounter, 3L, ownerCounter, 3L), readCounts(timeMs));
                } catch (IOException e) {
                    assertTrue(e.getMessage().contains("object=" + object.getKey() + " "), e.getMessage());
                    errorCount++;
                }
            }
            objects.put(object.getKey(), object.getValue());
        }
        assertTrue(errorCount > 20, "errorCount=" + errorCount);
    }

    private void startWorkers() throws IOException {
        for (int sliceIndex = 0; sliceIndex < SLICE_COUNT; sliceIndex++) {
            workers.add(startWorker(sliceIndex));
        }
        for (int count = 0; count < 3; count++) {
            archiveAllSlices();
        }
        getOnlyInterval();
    }

    private ArchiveWorker startWorker(int sliceIndex) throws IOException {
        ArchiveOptions options = new ArchiveOptions(
                new Slice(sliceIndex, SLICE_COUNT),
                retentionMs,
                BackupOptions.DEFAULT,
                3,
                64,
                renewalBytes,
                200,
                1 << 20);
        return archive.startWorker(
                new ScriptedCommand(scenario.cluster, ScriptedCommand.Interceptor.NONE),
                options,
                () -> new ApplicationSource.ApplicationFiles(
                        runningVersion, Map.of("jar", () -> new byte[] {runningJar})));
    }

    /** A second object has a barrier for each shard that has written. */
    private void archiveAllSlices() throws IOException {
        scenario.cluster.runFor(200);
        for (ArchiveWorker worker : workers) {
            worker.copyBases();
            worker.archiveLog();
            worker.archiveLog();
            worker.deleteUnusedObjects();
        }
    }

    /** Returns a time just after each transaction. Two share an object. */
    private List<Long> archiveIncrements(int transactionCount) throws IOException {
        List<Long> timesMs = new ArrayList<>();
        while (timesMs.size() < transactionCount) {
            incrementBothCounters();
            timesMs.add(scenario.cluster.getEvents().getWallTimeMs() + 1);
            scenario.cluster.runFor(2);
            if ((transactionCount - timesMs.size()) % 2 == 0) {
                archiveAllSlices();
            }
        }
        return timesMs;
    }

    private List<DataLossCluster.Backup> copyReplicas(Integer... shardIds) {
        return Arrays.stream(shardIds)
                .flatMap(shardId -> scenario.getHosts(shardId).stream())
                .map(DataLossCluster.Backup::copyReplica)
                .toList();
    }

    private static void restoreReplicas(List<DataLossCluster.Backup> copies) {
        for (DataLossCluster.Backup copy : copies) {
            copy.host().closeReplica();
            copy.host().getFiles().restoreFiles(copy.files());
        }
        copies.forEach(copy -> copy.host().openReplica());
    }

    /** jar is the only byte of the application's attachment. */
    private void deployJar(long version, int jar, int... shardIds) {
        runningVersion = version;
        runningJar = (byte) jar;
        Catalog catalog = new Catalog(new CounterApplication(), version, FunctionMonitor.NONE);
        for (int shardId : shardIds) {
            scenario.getHosts(shardId).forEach(host -> host.deliverInput(replica -> replica.updateCatalog(catalog)));
        }
    }

    private int readJar(Long timeMs) throws IOException {
        return archive.takeCut(timeMs, 0).backup().readAttachment("jar")[0];
    }

    private void incrementBothCounters() {
        scenario.sendCall(INCREMENT, HOME, homeCounter, ownerCounter).awaitResult();
    }

    private void setNodeClockOffset(long offsetMs) {
        scenario.setWallOffsetMs(offsetMs);
        scenario.cluster.runFor(2_000);
    }

    private void assertCounts(long expectedCount, Long timeMs) throws IOException {
        assertEquals(Map.of(homeCounter, expectedCount, ownerCounter, expectedCount), readCounts(timeMs));
    }

    private Interval getOnlyInterval() throws IOException {
        List<Interval> intervals = archive.readStatus().restorableIntervals();
        assertEquals(1, intervals.size(), intervals.toString());
        return intervals.getFirst();
    }

    private void assertRefused(String expectedText, long timeMs) {
        String message =
                assertThrows(IOException.class, () -> readCounts(timeMs)).getMessage();
        assertTrue(message.contains(expectedText), message);
    }

    private Map<CounterId, Long> readCounts(Long timeMs) throws IOException {
        return collectCounts(archive.takeCut(timeMs, 0).exportTable(COUNTERS));
    }

    private static Map<CounterId, Long> collectCounts(List<Counter> rows) {
        return rows.stream()
                .collect(Collectors.toMap(row -> new CounterId(row.partitionId(), row.key()), Counter::count));
    }
}
