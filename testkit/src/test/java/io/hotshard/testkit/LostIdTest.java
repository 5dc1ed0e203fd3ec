package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT_WITH_TIME;
import static io.hotshard.testkit.Preconditions.callSetup;
import static io.hotshard.testkit.Preconditions.runSetup;
import static io.hotshard.testkit.Scenario.HOUR_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.RequestId;
import io.hotshard.cluster.controller.Command.Isolate;
import io.hotshard.engine.batch.IdEpochs;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of three nodes has had wrong clocks, and loses transaction IDs that only a client has seen. */
final class LostIdTest {

    private static final int NODE_COUNT = 3;
    private static final long YEAR_MS = 365 * 24 * HOUR_MS;

    /** Exceeds an election, the timeout for a witness's reply, and the interval of its file's writes. */
    private static final int SETTLING_MS = 5_000;

    private static final int LOST_CALL_COUNT = 100;

    private final SplittableRandom random = new SplittableRandom(1);

    @AutoClose
    private RestorableCluster test = createCluster();

    private long wallOffsetMs;
    private long maxIssuedId;

    @ParameterizedTest(name = "offsetMs={0}")
    @ValueSource(longs = {0, HOUR_MS, 2 * YEAR_MS})
    void exceedsLostIdsAfterRecoveryIfClocksWereAheadBeforeCopy(long offsetMs) {
        electLeaderWithClocksAhead(offsetMs);
        List<DiskImage> copies = copyDisks();

        for (int recoveryCount = 0; recoveryCount < 2; recoveryCount++) {
            issueIds(LOST_CALL_COUNT);
            recoverFromFirstCopy(copies);
            assertNextIdExceedsIssuedIds();
        }
    }

    @ParameterizedTest(name = "earlierOffsetMs={0}, recoveryOffsetMs={1}")
    @CsvSource({"0, -3600000", "63072000000, 0"})
    void exceedsIdsOfRecoveredClusterAfterRestore(long earlierOffsetMs, long recoveryOffsetMs) throws IOException {
        electLeaderWithClocksAhead(earlierOffsetMs);
        SimulatedBackup backup = takeBackup();
        List<DiskImage> copies = copyDisks();
        setWallOffsetMs(recoveryOffsetMs);
        recoverFromFirstCopy(copies);
        issueIds(1);

        restoreIntoNewCluster(backup);

        assertNextIdExceedsIssuedIds();
    }

    @Test
    void exceedsIdsOfRepeatedRecoveriesAfterRestore() throws IOException {
        electLeaderWithClocksAhead(2 * YEAR_MS);
        SimulatedBackup backup = takeBackup();
        for (int recoveryCount = 0; recoveryCount < 5; recoveryCount++) {
            List<DiskImage> copies = copyDisks();
            test.cluster.getNodes().forEach(node -> node.crashProcess(true));
            setWallOffsetMs(wallOffsetMs + 38 * HOUR_MS);
            recoverFromFirstCopy(copies);
            issueIds(1);
        }

        restoreIntoNewCluster(backup, wallOffsetMs);

        assertNextIdExceedsIssuedIds();
    }

    @Test
    void exceedsSourceIdsAfterRestoreOfBackupThatIsOlderThanItsLead() throws IOException {
        long dayMs = 24 * HOUR_MS;
        electLeaderWithClocksAhead(400 * dayMs);
        SimulatedBackup backup = takeBackup();
        for (long dayCount : new long[] {40, 200, 410}) {
            test.cluster.runFor(SETTLING_MS);
            setWallOffsetMs(dayCount * dayMs);
            restartNodes();
            issueIds(1);
        }

        restoreIntoNewCluster(backup, wallOffsetMs);

        assertNextIdExceedsIssuedIds();
    }

    @Test
    void exceedsLostIdsIfClocksAreBehindDuringRecovery() {
        issueIds(1);
        List<DiskImage> copies = copyDisks();
        issueIds(LOST_CALL_COUNT);
        setWallOffsetMs(-HOUR_MS);

        recoverFromFirstCopy(copies);

        assertNextIdExceedsIssuedIds();
    }

    @Test
    void exceedsLostIdsIfClocksOfLostTermWereAhead() {
        List<DiskImage> copies = copyDisks();
        electLeaderWithClocksAhead(HOUR_MS);

        recoverFromFirstCopy(copies);

        assertNextIdExceedsIssuedIds();
    }

    @Test
    void exceedsLostIdsIfCopyIsOlderThanEarlierClockError() {
        long offsetMs = 120_000;
        electLeaderWithClocksAhead(offsetMs);
        List<DiskImage> copies = copyDisks();
        test.cluster.runFor(offsetMs / 2);
        restartNodes();
        issueIds(1);
        test.cluster.runFor(offsetMs / 2);

        recoverFromFirstCopy(copies);

        assertNextIdExceedsIssuedIds();
    }

    @Test
    void exceedsLostIdsAfterRestoreOfAllDisksIfClocksWereYearsAhead() {
        electLeaderWithClocksAhead(2 * YEAR_MS);
        List<DiskImage> copies = copyDisks();
        issueIds(LOST_CALL_COUNT);

        restoreDisks(copies);

        assertNextIdExceedsIssuedIds();
    }

    @Test
    void exceedsLostIdsAfterSecondRecoveryFromOldCopyIfClocksWereYearsAhead() {
        electLeaderWithClocksAhead(2 * YEAR_MS);
        List<DiskImage> copies = copyDisks();
        setWallOffsetMs(48 * HOUR_MS);
        recoverFromFirstCopy(copies);
        issueIds(LOST_CALL_COUNT);

        recoverFromFirstCopy(copies);

        assertNextIdExceedsIssuedIds();
    }

    @Test
    void exceedsSourceIdsAfterRestoreIfSlowClocksWerePartlyCorrectedDuringRestart() throws IOException {
        issueIds(1);
        SimulatedBackup backup = takeBackup();
        setWallOffsetMs(-HOUR_MS);
        test.cluster.runFor(SETTLING_MS);
        issueIds(1);
        setWallOffsetMs(-HOUR_MS / 2);
        restartNodes();
        issueIds(1);

        restoreIntoNewCluster(backup);

        assertNextIdExceedsIssuedIds();
    }

    @Test
    void exceedsIdsOfEarlierRestoreOfSameBackup() throws IOException {
        electLeaderWithClocksAhead(2 * YEAR_MS);
        SimulatedBackup backup = takeBackup();
        restoreIntoNewCluster(backup);
        issueIds(LOST_CALL_COUNT);

        restoreIntoNewCluster(backup, HOUR_MS);

        assertNextIdExceedsIssuedIds();
    }

    @Test
    void exceedsIdsOfRestoredClusterAfterRestoreOfItsBackupWithSlowClocks() throws IOException {
        issueIds(1);
        restoreIntoNewCluster(takeBackup());
        SimulatedBackup backup = takeBackup();
        electLeaderWithClocksAhead(YEAR_MS);

        restoreIntoNewCluster(backup, -HOUR_MS);

        assertNextIdExceedsIssuedIds();
    }

    /** A limit of the guarantees: the second recovery has the same files as the first, and earlier clocks. */
    @Test
    void repeatsEpochOfRecoveryThatNoNodeRecords() {
        issueIds(1);
        List<DiskImage> copies = copyDisks();
        recoverFromFirstCopy(copies);
        long lostId = allocateId();
        setWallOffsetMs(-HOUR_MS);

        recoverFromFirstCopy(copies);

        long id = allocateId();
        assertEquals(1, IdEpochs.getEpoch(id));
        assertTrue(maxIssuedId < id && id < lostId, "id=" + id + ", lostId=" + lostId);
    }

    /** A limit of the guarantees: with correct clocks, the IDs are lower than the lost ones, but new. */
    @Test
    void repeatsNoIdAfterLossOfTwoSuccessiveRecoveries() {
        List<DiskImage> copies = copyDisks();
        recoverFromFirstCopy(copies);
        issueIds(LOST_CALL_COUNT);
        recoverFromFirstCopy(copyDisks());
        long lostId = allocateId();

        recoverFromFirstCopy(copies);

        long id = allocateId();
        assertTrue(maxIssuedId < id && id < lostId, "id=" + id + ", lostId=" + lostId);
        recoverFromFirstCopy(copyDisks());
        assertTrue(allocateId() > lostId);
    }

    @Test
    void exceedsEpochOfLostRecoveryThatWitnessRecords() {
        test.close();
        test = new RestorableCluster(1, 2 * NODE_COUNT, 0, 1, false);
        List<DiskImage> copies = copyDisks();
        recoverFromFirstCopy(copies);
        electLeaderWithClocksAhead(HOUR_MS);

        recoverFromFirstCopy(copies);

        assertEquals(IdEpochs.getEpoch(maxIssuedId) + 1, IdEpochs.getEpoch(allocateId()));
    }

    /** The lost recovery returned the counter to the corrected clocks, so no position bounds its scheduled-call IDs. */
    @Test
    void exceedsScheduledCallIdsOfLostRecoveryThatRestartedWitnessRecords() throws IOException {
        test.close();
        test = new RestorableCluster(1, 2 * NODE_COUNT, 0, 1, false);
        List<DiskImage> copies = copyDisks();
        electLeaderWithClocksAhead(HOUR_MS);
        recoverFromFirstCopy(copyDisks());
        long lostId = readLastScheduledCallId();
        test.cluster.runFor(SETTLING_MS);
        restartNodes();

        recoverFromFirstCopy(copies);

        long id = readLastScheduledCallId();
        assertTrue(id > lostId, "id=" + id + " does not exceed lostId=" + lostId);
    }

    @Test
    void continuesEpochOnNewShard() throws IOException {
        issueIds(1);
        restoreIntoNewCluster(takeBackup());
        issueIds(1);

        isolatePartition();

        assertNextIdExceedsIssuedIds();
    }

    private long readLastScheduledCallId() throws IOException {
        issueIds(1);
        return takeBackup().backup().getManifest().lastScheduledCallId();
    }

    private void isolatePartition() {
        assertEquals("", test.runCommand(new Isolate(RestorableCluster.getPartition(1))));
        test.waitUntil(() -> findOwnerShardId() != 0);
        test.cluster.runFor(SETTLING_MS);
    }

    private int findOwnerShardId() {
        return test.getState().getDirectory().findShardId(CounterApplication.PARTITION.hashPartition(1));
    }

    private static RestorableCluster createCluster() {
        return callSetup(() -> new RestorableCluster(1, NODE_COUNT, 0, 1, false));
    }

    private void setWallOffsetMs(long offsetMs) {
        wallOffsetMs = offsetMs;
        test.cluster.getNodes().forEach(node -> node.setWallOffsetMs(offsetMs));
    }

    /** Issues one ID before the correction of the clocks, and one after it. */
    private void electLeaderWithClocksAhead(long offsetMs) {
        setWallOffsetMs(offsetMs);
        restartNodes();
        issueIds(1);
        setWallOffsetMs(0);
        test.cluster.runFor(SETTLING_MS);
        issueIds(1);
    }

    private void restartNodes() {
        test.cluster.getNodes().forEach(node -> node.crashProcess(true));
        test.cluster.getNodes().forEach(SimulatedNode::startProcess);
        test.cluster.runFor(SETTLING_MS);
    }

    private List<DiskImage> copyDisks() {
        test.cluster.runFor(SETTLING_MS);
        return test.copyDisks();
    }

    private void restoreDisks(List<DiskImage> copies) {
        // A position report that is still in flight would reach a restarted witness.
        test.cluster.runFor(SETTLING_MS);
        for (int nodeId : listReplicaNodeIds()) {
            test.restoreNode(nodeId, copies.get(nodeId));
        }
        test.cluster.runFor(SETTLING_MS);
    }

    private void recoverFromFirstCopy(List<DiskImage> copies) {
        int firstNodeId = listReplicaNodeIds().getFirst();
        restoreDisks(IntStream.range(0, copies.size())
                .mapToObj(nodeId -> nodeId == firstNodeId ? copies.get(nodeId) : DiskImage.EMPTY)
                .toList());
        runSetup(test::recoverUntilSettled);
    }

    private List<Integer> listReplicaNodeIds() {
        return test.cluster.getInitialState().getShard(0).getDataNodeIds();
    }

    private SimulatedBackup takeBackup() throws IOException {
        return new ScriptedCommand(test.cluster, Interceptor.NONE).takeBackup();
    }

    private void restoreIntoNewCluster(SimulatedBackup backup) throws IOException {
        restoreIntoNewCluster(backup, 0);
    }

    /** The new cluster's clocks continue from the correct time of the old one, which includes downtimeMs. */
    private void restoreIntoNewCluster(SimulatedBackup backup, long downtimeMs) throws IOException {
        long elapsedMs = test.cluster.getEvents().getWallTimeMs() - EventQueue.START_WALL_TIME_MS;
        test.close();
        test = createCluster();
        setWallOffsetMs(elapsedMs + downtimeMs);
        test.cluster.runFor(SETTLING_MS);
        new ScriptedCommand(test.cluster, Interceptor.NONE).restoreBackup(backup);
    }

    private void issueIds(int callCount) {
        for (int index = 0; index < callCount; index++) {
            maxIssuedId = Math.max(maxIssuedId, allocateId());
        }
    }

    private long allocateId() {
        Command command = new Command(1, List.of(new CounterId(1, 0)), "");
        RequestId requestId = RequestId.create(test.cluster.getEvents().getWallTimeMs() + wallOffsetMs, random);
        DirectCall call = new DirectCall(test.cluster, INCREMENT_WITH_TIME, command, requestId)
                .sendTo(test.cluster.getShard(findOwnerShardId()).findLeader());
        return callSetup(call::awaitCounts).getLast();
    }

    private void assertNextIdExceedsIssuedIds() {
        long id = allocateId();
        assertTrue(id > maxIssuedId, "id=" + id + " does not exceed maxIssuedId=" + maxIssuedId);
    }
}
