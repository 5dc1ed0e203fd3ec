package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.DELAY_MS;
import static io.hotshard.testkit.CounterApplication.GET_TIME;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.INCREMENT_LATER;
import static io.hotshard.testkit.CounterApplication.INCREMENT_WITH_TIME;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.CounterApplication.THROW_LATER;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.HOUR_MS;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import io.hotshard.testkit.DataLossCluster.Backup;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clocks that are wrong on a majority of one shard, on the machine that creates the cluster, or in the past. */
final class WrongClockScenarioTest {
    private static final int RETENTION_MS = 5000;
    private static final long YEAR_MS = 365 * 24 * HOUR_MS;
    /** Exceeds the interval in which a shard records timestamps. */
    private static final int CORRECTION_MS = 1200;

    private final List<Scenario> scenarios = new ArrayList<>();
    private Scenario scenario = startScenario(0);
    /** The correct time minus the simulator's. */
    private long correctOffsetMs;

    private long nextKey;

    @AfterEach
    void closeScenarios() {
        scenarios.forEach(Scenario::close);
    }

    @ParameterizedTest(name = "creationOffsetMs={0}")
    @ValueSource(longs = {8 * HOUR_MS, 30_000, -8 * HOUR_MS})
    void ignoresClockThatCreatedTheCluster(long creationOffsetMs) {
        correctOffsetMs = -creationOffsetMs;
        scenario = startScenario(correctOffsetMs);

        assertServesCorrectly(HOME, HOME);
    }

    @Test
    void repeatsNoLostIdInClusterThatWasCreatedAhead() {
        correctOffsetMs = -8 * HOUR_MS;
        scenario = startScenario(correctOffsetMs);

        assertNoIdRepeatsAfterLoss();
    }

    @Test
    void repeatsNoLostIdAfterElectionWithClocksAhead() {
        electLeaderWithClocksAhead(8 * HOUR_MS);

        assertNoIdRepeatsAfterLoss();
    }

    @Test
    void keepsIdsExactInJsonAfterElectionWithClocksFarAhead() {
        electLeaderWithClocksAhead(80 * YEAR_MS);

        assertTrue(allocateId() < 1L << 53);
    }

    @ParameterizedTest(name = "aheadNodeCount={0}")
    @ValueSource(ints = {2, 3})
    void servesNewRequestsAfterClocksWereAheadForLong(int aheadNodeCount) {
        DirectCall executedCall = sendCall(INCREMENT, HOME, HOME, 0);
        executedCall.awaitResult();
        setWallOffsetMs(0, aheadNodeCount, 72 * HOUR_MS);
        scenario.cluster.runFor(4 * RETENTION_MS);
        DirectCall refusedCall = sendCall(INCREMENT, HOME, HOME, 0);
        assertExpired(refusedCall);
        correctClocks();

        assertServesCorrectly(HOME, HOME);
        scenario.cluster.restartAfterPowerLoss();
        assertServesCorrectly(HOME, HOME);
        assertExpired(executedCall.sendTo(scenario.getLeader(HOME)));
        assertExpired(refusedCall.sendTo(scenario.getLeader(HOME)));
    }

    @ParameterizedTest(name = "losesPower={0}")
    @ValueSource(booleans = {false, true})
    void expiresResultsAgainAfterAllClocksWereFarBehind(boolean losesPower) {
        sendCall(INCREMENT, HOME, HOME, 0).awaitResult();
        scenario.setWallOffsetMs(-720 * HOUR_MS);
        scenario.cluster.runFor(CORRECTION_MS);
        readTimeMs(HOME, HOME);
        if (losesPower) {
            scenario.cluster.restartAfterPowerLoss();
        }
        correctClocks();
        DirectCall call = sendCall(INCREMENT, HOME, HOME, 0);
        assertEquals(1, call.awaitCount());
        scenario.cluster.runFor(RETENTION_MS - 500);
        assertEquals(1, call.sendTo(scenario.getLeader(HOME)).awaitCount());

        scenario.cluster.runFor(2 * RETENTION_MS);
        assertExpired(call.sendTo(scenario.getLeader(HOME)));
    }

    @Test
    void retainsResultsAfterShortClockStep() {
        setWallOffsetMs(0, 2, 20_000);
        scenario.cluster.runFor(200);
        correctClocks();
        scenario.cluster.runFor(2 * RETENTION_MS);
        DirectCall call = sendCall(INCREMENT, HOME, HOME, 0);
        scenario.cluster.runFor(RETENTION_MS - 500);

        assertEquals(1, call.sendTo(scenario.getLeader(HOME)).awaitCount());
    }

    @Test
    void retainsNewResultsOnAllReplicasAfterFloorWasLowered() {
        setWallOffsetMs(0, 3, HOUR_MS);
        scenario.cluster.runFor(6 * RETENTION_MS);
        sendCall(INCREMENT, HOME, HOME, HOUR_MS).awaitResult();
        correctClocks();
        // These results fill several files.
        List<DirectCall> calls = new ArrayList<>();
        while (calls.size() < 500) {
            calls.add(sendCall(INCREMENT, HOME, HOME, 0));
            calls.getLast().awaitResult();
        }

        calls.forEach(
                call -> assertEquals(1, call.sendTo(scenario.getLeader(HOME)).awaitCount()));
        scenario.crashLeader(HOME);
        calls.forEach(
                call -> assertEquals(1, call.sendTo(scenario.getLeader(HOME)).awaitCount()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"in place", "move", "restore"})
    void executesNoIdAgainThatExpiredWhileClientsWereAheadToo(String transfer) throws IOException {
        long stepMs = 100_000;
        scenario.setWallOffsetMs(stepMs);
        scenario.cluster.runFor(200);
        DirectCall call = sendCall(INCREMENT, HOME, HOME, stepMs);
        call.awaitResult();
        scenario.cluster.runFor(stepMs + 2 * RETENTION_MS);
        // A further step brings the ID into the future, as if the clocks had been ahead from the start.
        correctOffsetMs = -stepMs;
        correctClocks();
        int shardId = transfer.equals("move") ? THIRD : HOME;
        if (transfer.equals("move")) {
            moveRange(HOME, THIRD);
        } else if (transfer.equals("restore")) {
            SimulatedBackup backup = takeBackup();
            correctOffsetMs = getCorrectTimeMs() - EventQueue.START_WALL_TIME_MS;
            restoreIntoNewCluster(backup);
        }
        assertServesCorrectly(HOME, shardId);

        scenario.cluster.runFor(call.getRequestId().getTimestampMs() - getCorrectTimeMs());
        scenario.cluster.restartAfterPowerLoss();
        assertExpired(call.copyTo(scenario.cluster).sendTo(scenario.getLeader(shardId)));
    }

    @Test
    void repeatsResultOfIdThatIsInTheFutureAfterCorrection() {
        scenario.setWallOffsetMs(HOUR_MS);
        scenario.cluster.runFor(200);
        DirectCall call = sendCall(INCREMENT, HOME, HOME, HOUR_MS);
        call.awaitResult();
        correctClocks();

        assertCorrectTime(HOME, HOME);
        assertEquals(1, call.sendTo(scenario.getLeader(HOME)).awaitCount());
    }

    @Test
    void retriesFailedScheduledCallAfterCorrection() {
        sendCall(THROW_LATER, HOME, HOME, 0).awaitResult();
        scenario.setWallOffsetMs(HOUR_MS);
        scenario.waitUntil(() -> scenario.getStatistics(HOME).failedScheduledCallCount() == 1);
        correctClocks();

        scenario.waitUntil(() -> scenario.getStatistics(HOME).failedScheduledCallCount() > 1);
        assertServesCorrectly(HOME, HOME);
    }

    @Test
    void keepsTimeWhileOneClockAgreesWithIt() {
        long timeMs = readTimeMs(HOME, HOME);
        setWallOffsetMs(0, 2, -HOUR_MS);
        scenario.cluster.runFor(30_000);

        assertTrue(readTimeMs(HOME, HOME) >= timeMs);
    }

    @Test
    void keepsTimeWhileAllClocksAreSlightlyBehind() {
        long timeMs = readTimeMs(HOME, HOME);
        scenario.setWallOffsetMs(-55_000);
        scenario.cluster.runFor(15_000);

        assertTrue(readTimeMs(HOME, HOME) >= timeMs);
    }

    @Test
    void correctsTimeWhileOneReplicaIsDown() {
        scenario.setWallOffsetMs(HOUR_MS);
        scenario.cluster.runFor(200);
        readTimeMs(HOME, HOME);
        scenario.crashLeader(HOME);
        correctClocks();
        scenario.cluster.runFor(10_000);

        assertServesCorrectly(HOME, HOME);
    }

    /** Node 2 is the only one that HOME and THIRD share. */
    @ParameterizedTest(name = "firstAheadNodeId={0}")
    @ValueSource(ints = {2, 3})
    void takesNoTimeOrFloorFromSourceOfMove(int firstAheadNodeId) {
        setWallOffsetMs(firstAheadNodeId, 5, 8 * HOUR_MS);
        scenario.cluster.runFor(4 * RETENTION_MS);
        moveRange(THIRD, HOME);

        assertServesCorrectly(HOME, HOME);
        correctClocks();
        assertServesCorrectly(THIRD, HOME);
    }

    @Test
    void keepsTimeOfMovedRangeOnlyForThatRange() {
        setWallOffsetMs(3, 5, 30_000);
        scenario.cluster.runFor(200);
        long timeMs = readTimeMs(THIRD, THIRD);
        moveRange(THIRD, HOME);
        scenario.crashLeader(HOME);

        assertTrue(readTimeMs(THIRD, HOME) >= timeMs);
        assertServesCorrectly(HOME, HOME);
    }

    @Test
    void showsNoEarlierTimeOnLentRowDespiteSkew() {
        setWallOffsetMs(3, 5, 500);
        scenario.cluster.runFor(200);
        CounterId counter = scenario.getCounterId(OWNER, 0);
        long previousTimeMs = 0;
        for (int shardId : List.of(THIRD, HOME, THIRD, OWNER, HOME)) {
            long timeMs =
                    scenario.sendCall(INCREMENT_WITH_TIME, shardId, counter).awaitCount();
            assertTrue(timeMs >= previousTimeMs, "shardId=" + shardId + " went back by " + (previousTimeMs - timeMs));
            previousTimeMs = timeMs;
        }
    }

    @Test
    void takesNoWrongTimeFromLoan() {
        setWallOffsetMs(3, 5, 5000);
        scenario.cluster.runFor(200);
        scenario.sendCall(INCREMENT_WITH_TIME, THIRD, scenario.getCounterId(HOME, 0))
                .awaitResult();
        scenario.runForRoundTrip();

        assertCorrectTime(HOME, HOME);
    }

    @Test
    void takesNoTimeOrFloorFromBackup() throws IOException {
        scenario.setWallOffsetMs(8 * HOUR_MS);
        scenario.cluster.runFor(4 * RETENTION_MS);
        sendCall(INCREMENT_WITH_TIME, HOME, HOME, 8 * HOUR_MS).awaitResult();
        restoreIntoNewCluster(takeBackup());

        assertServesCorrectly(HOME, HOME);
    }

    /** The target has had no election since the source's last one. */
    @ParameterizedTest(name = "sourceOffsetMs={0}")
    @ValueSource(longs = {0, 8 * HOUR_MS, 2 * YEAR_MS})
    void repeatsNoIdAfterRestoreIntoOlderCluster(long sourceOffsetMs) throws IOException {
        Scenario target = startScenario(0);
        scenario.setWallOffsetMs(sourceOffsetMs);
        scenario.cluster.runFor(1000);
        scenario.cluster.restartAfterPowerLoss();
        allocateId();
        SimulatedBackup backup = takeBackup();
        long lastSourceId = 0;
        for (int count = 0; count < 20; count++) {
            lastSourceId = allocateId();
        }
        target.cluster.runFor(getCorrectTimeMs() - target.cluster.getEvents().getWallTimeMs());
        scenario = target;
        new ScriptedCommand(target.cluster, Interceptor.NONE).restoreBackup(backup);

        long id = allocateId();
        assertTrue(id > lastSourceId, "id=" + id + " does not exceed lastSourceId=" + lastSourceId);
    }

    @ParameterizedTest(name = "slowNodeCount={0}, correction={1}")
    @CsvSource({"2, in one step", "5, in one step", "5, in two steps", "5, during a restart", "5, after a move"})
    void repeatsNoIdAfterRestoreIfClocksWereBehindAfterBackup(int slowNodeCount, String correction) throws IOException {
        allocateId();
        SimulatedBackup backup = takeBackup();
        setWallOffsetMs(0, slowNodeCount, -HOUR_MS);
        scenario.cluster.runFor(CORRECTION_MS);
        readTimeMs(HOME, HOME);
        switch (correction) {
            case "in two steps" -> {
                scenario.setWallOffsetMs(-HOUR_MS / 2);
                scenario.cluster.runFor(CORRECTION_MS);
                readTimeMs(HOME, HOME);
                scenario.cluster.restartAfterPowerLoss();
                readTimeMs(HOME, HOME);
                correctClocks();
            }
            case "during a restart" -> scenario.setWallOffsetMs(0);
            case "after a move" -> {
                moveRange(THIRD, HOME);
                correctClocks();
            }
            default -> correctClocks();
        }
        scenario.cluster.restartAfterPowerLoss();
        long lastSourceId = allocateId();
        correctOffsetMs = getCorrectTimeMs() - EventQueue.START_WALL_TIME_MS;
        restoreIntoNewCluster(backup);

        long id = allocateId();
        assertTrue(id > lastSourceId, "id=" + id + " does not exceed lastSourceId=" + lastSourceId);
    }

    @Test
    void expiresResultOnTimeAfterIdlePeriodAndFailover() {
        scenario.cluster.runFor(70_000);
        scenario.crashLeader(HOME);
        DirectCall call = sendCall(INCREMENT, HOME, HOME, 0);
        call.awaitResult();
        scenario.cluster.runFor(RETENTION_MS + 500);

        assertExpired(call.sendTo(scenario.getLeader(HOME)));
    }

    private Scenario startScenario(long wallOffsetMs) {
        scenarios.add(Scenario.startWithWallOffset(RETENTION_MS, wallOffsetMs));
        return scenarios.getLast();
    }

    private void setWallOffsetMs(int firstNodeId, int endNodeId, long offsetMs) {
        scenario.cluster.getNodes().subList(firstNodeId, endNodeId).forEach(node -> node.setWallOffsetMs(offsetMs));
    }

    private void correctClocks() {
        scenario.setWallOffsetMs(correctOffsetMs);
        scenario.cluster.runFor(CORRECTION_MS);
    }

    private void electLeaderWithClocksAhead(long offsetMs) {
        scenario.setWallOffsetMs(offsetMs);
        scenario.cluster.restartAfterPowerLoss();
        allocateId();
        correctClocks();
    }

    /** Moves the range that sourceShardId has at the start. */
    private void moveRange(int sourceShardId, int destinationShardId) {
        ReplicaHost source = scenario.getLeader(sourceShardId);
        ShardRange range = source.findStatus().ranges().owned().getFirst().withShardId(destinationShardId);
        source.deliverInput(replica -> assertTrue(replica.startMove(range)));
        scenario.waitUntil(() -> range.overlapsAny(
                scenario.getLeader(destinationShardId).findStatus().ranges().owned()));
    }

    private SimulatedBackup takeBackup() throws IOException {
        return new ScriptedCommand(scenario.cluster, Interceptor.NONE).takeBackup();
    }

    private void restoreIntoNewCluster(SimulatedBackup backup) throws IOException {
        scenario = startScenario(correctOffsetMs);
        new ScriptedCommand(scenario.cluster, Interceptor.NONE).restoreBackup(backup);
    }

    /** Sends a request for a new counter of the partition that firstShardId has at the start. */
    private DirectCall sendCall(
            TransactionFunction<Command, Counts> function, int firstShardId, int shardId, long clientOffsetMs) {
        ReplicaHost leader = scenario.getLeader(shardId);
        Command command = scenario.createCommand(firstShardId, scenario.getCounterIds(firstShardId, ++nextKey, 1), 0);
        return new DirectCall(
                        scenario.cluster, function, command, scenario.createRequestId(correctOffsetMs + clientOffsetMs))
                .sendTo(leader);
    }

    private long allocateId() {
        return sendCall(INCREMENT_WITH_TIME, HOME, HOME, 0).awaitCounts().getLast();
    }

    private long readTimeMs(int firstShardId, int shardId) {
        return sendCall(GET_TIME, firstShardId, shardId, 0).awaitCount();
    }

    private long getCorrectTimeMs() {
        return scenario.cluster.getEvents().getWallTimeMs() + correctOffsetMs;
    }

    private void assertNoIdRepeatsAfterLoss() {
        allocateId();
        scenario.runForRoundTrip();
        List<Backup> copies =
                scenario.getHosts(HOME).stream().map(Backup::copyReplica).toList();
        long lostId = 0;
        for (int count = 0; count < 20; count++) {
            lostId = allocateId();
        }
        copies.forEach(copy -> copy.host().closeReplica());
        copies.forEach(copy -> copy.host().getFiles().restoreFiles(copy.files()));
        scenario.cluster.runFor(CORRECTION_MS);
        copies.forEach(copy -> copy.host().openReplica());

        long id = allocateId();
        assertTrue(id > lostId, "id=" + id + " does not exceed lostId=" + lostId);
    }

    private void assertCorrectTime(int firstShardId, int shardId) {
        scenario.getLeader(shardId);
        long sendTimeMs = getCorrectTimeMs();
        long timeMs = readTimeMs(firstShardId, shardId);
        assertTrue(sendTimeMs - 3 <= timeMs && timeMs <= getCorrectTimeMs(), "errorMs=" + (timeMs - sendTimeMs));
    }

    /** Checks the time, that a new request executes, and that its scheduled call runs when it is due. */
    private void assertServesCorrectly(int firstShardId, int shardId) {
        assertCorrectTime(firstShardId, shardId);
        sendCall(INCREMENT_LATER, firstShardId, shardId, 0).awaitResult();
        DirectCall read = scenario.createCall(READ, firstShardId, scenario.getCounterId(firstShardId, nextKey));
        scenario.cluster.runFor(DELAY_MS - 100);
        assertEquals(0, read.sendTo(scenario.getLeader(shardId)).awaitCount());
        scenario.cluster.runFor(200);
        assertEquals(1, read.sendTo(scenario.getLeader(shardId)).awaitCount());
    }

    private static void assertExpired(DirectCall call) {
        assertEquals(ErrorCode.REQUEST_EXPIRED, call.awaitError().code());
    }
}
