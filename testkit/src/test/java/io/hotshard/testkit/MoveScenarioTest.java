package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.DELAY_MS;
import static io.hotshard.testkit.CounterApplication.GET_TIME;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.INCREMENT_LATER;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.HOUR_MS;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.engine.move.MoveMessage.Activate;
import io.hotshard.engine.move.MoveMessage.Chunk;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HOME gives its whole range to THIRD. */
final class MoveScenarioTest {
    private static final int RETENTION_MS = 5000;

    @AutoClose
    private final Scenario scenario = Scenario.startWithRetention(RETENTION_MS);

    private final ScriptedNetwork network = scenario.network;
    private final CounterId counter = scenario.getCounterId(HOME, 0);
    private final CounterId remoteCounter = scenario.getCounterId(OWNER, 0);
    private final ShardRange range = getRanges(HOME).owned().getFirst().withShardId(THIRD);

    @Test
    void movesRowsResultsAndScheduledCalls() {
        DirectCall call = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.sendCall(INCREMENT_LATER, HOME, counter).awaitResult();
        moveRange();
        assertEquals(range, call.sendTo(scenario.getLeader(HOME)).awaitError().redirect());
        assertEquals(1, sendToDestination(call).awaitCount());
        scenario.cluster.runFor(2 * DELAY_MS);

        assertEquals(2, readAtDestination());
    }

    @Test
    void movesChangesMadeAfterTheScan() {
        HeldFrames chunks = network.holdMessages(Chunk.class);
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        startMove();
        // The range is served until its scan has been acknowledged.
        scenario.cluster.runFor(200);
        DirectCall call = scenario.sendCall(INCREMENT, HOME, counter);
        assertEquals(2, call.awaitCount());
        chunks.dropFrames();
        moveRange();

        assertEquals(2, readAtDestination());
        assertEquals(2, sendToDestination(call).awaitCount());
        assertEquals(2, readAtDestination());
    }

    @Test
    void delaysRepetitionOfFailedCopy() {
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        network.holdMessages(Chunk.class);
        startMove();
        scenario.cluster.runFor(29_000);
        assertEquals(range, getRanges(HOME).outgoing());
        scenario.waitUntil(() -> getRanges(HOME).outgoing() == null);

        scenario.cluster.runFor(4_500);
        scenario.getLeader(HOME).deliverInput(replica -> assertFalse(replica.startMove(range)));
        scenario.cluster.runFor(1_000);
        scenario.getLeader(HOME).deliverInput(replica -> assertTrue(replica.startMove(range)));
    }

    @Test
    void movesExpiryFloorAndTimeToShardWhoseClocksAreBehind() {
        scenario.getHosts(THIRD).subList(1, 3).forEach(host -> host.getNode().setWallOffsetMs(-HOUR_MS));
        DirectCall call = scenario.createCall(INCREMENT, HOME, counter);
        scenario.cluster.runFor(2 * RETENTION_MS);
        long timeMs = scenario.sendCall(GET_TIME, HOME).awaitCount();
        moveRange();

        assertEquals(
                ErrorCode.REQUEST_EXPIRED, sendToDestination(call).awaitError().code());
        assertTrue(sendToDestination(scenario.createCall(GET_TIME, HOME)).awaitCount() >= timeMs);
    }

    @Test
    void handsOffNoRangeWithLentRow() {
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, OWNER, counter).awaitResult();
        startMove();
        scenario.cluster.runFor(500);
        assertFalse(isMoved());
        assertEquals(
                1,
                scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(HOME, 1))
                        .awaitCount());
        returns.dropFrames();
        moveRange();

        assertEquals(1, readAtDestination());
        assertEquals(2, scenario.sendCall(INCREMENT, OWNER, counter).awaitCount());
    }

    @Test
    void returnsBorrowedRowAfterItsHomePartitionHasMoved() {
        HeldFrames returns = network.holdMessages(Return.class);
        scenario.sendCall(INCREMENT, HOME, remoteCounter).awaitResult();
        moveRange();
        scenario.crashLeader(HOME);
        returns.dropFrames();

        assertEquals(1, scenario.sendCall(READ, OWNER, remoteCounter).awaitCount());
    }

    @Test
    void executesNoParkedCallWhoseRequestRanAtDestination() {
        HeldFrames acquires = network.holdFrames(frame -> frame.isFromShardToShard(HOME, OWNER));
        DirectCall original = scenario.sendCall(INCREMENT, HOME, remoteCounter);
        acquires.waitForFrames(1);
        moveRange();
        assertEquals(1, sendToDestination(original).awaitCount());
        acquires.dropFrames();

        assertEquals(ErrorCode.UNAVAILABLE, original.awaitError().code());
        assertEquals(1, scenario.sendCall(READ, OWNER, remoteCounter).awaitCount());
    }

    @Test
    void servesNothingAtDestinationBeforeHandoffCommits() {
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        HeldFrames chunks = network.holdMessages(Chunk.class);
        startMove();
        chunks.waitForFrames(1);
        scenario.runForRoundTrip();
        HeldFrames replication = network.holdReplication(HOME);
        chunks.releaseFrames();
        scenario.runForRoundTrip();
        assertEquals(List.of(), getRanges(HOME).owned());
        assertEquals(
                ErrorCode.UNAVAILABLE,
                sendToDestination(scenario.createCall(INCREMENT, HOME, counter))
                        .awaitError()
                        .code());
        scenario.crashLeader(HOME);
        replication.dropFrames();

        assertEquals(2, scenario.sendCall(INCREMENT, HOME, counter).awaitCount());
        scenario.checkConvergence();
        assertFalse(isMoved());
    }

    @Test
    void completesCommittedHandoffAfterBothLeadersFail() {
        scenario.sendCall(INCREMENT, HOME, counter).awaitResult();
        HeldFrames activations = network.holdMessages(Activate.class);
        startMove();
        activations.waitForFrames(1);
        scenario.crashLeader(HOME);
        scenario.crashLeader(THIRD);
        scenario.cluster.runFor(1000);
        assertEquals(
                ErrorCode.UNAVAILABLE,
                scenario.sendCall(READ, HOME, counter).awaitError().code());
        activations.dropFrames();
        scenario.waitUntil(this::isMoved);

        assertEquals(1, readAtDestination());
        scenario.checkConvergence();
    }

    @ParameterizedTest(name = "moveDelayMs={0}")
    @ValueSource(ints = {0, 3, 6, 9, 12, 15})
    void exportsEachRowOnceDuringMove(int moveDelayMs) {
        // Each counter fills half a page.
        for (int shardId : List.of(HOME, OWNER, THIRD)) {
            scenario.sendPaddedCall(INCREMENT, shardId, scenario.getCounterIds(shardId, 0, 20), 60_000)
                    .awaitResult();
        }
        List<Counter> expectedRows = scenario.cluster.getRequests().exportTable(COUNTERS);
        assertEquals(60, expectedRows.size());
        startMove();
        scenario.cluster.runFor(moveDelayMs);

        do {
            assertTrue(expectedRows.equals(scenario.cluster.getRequests().exportTable(COUNTERS)));
        } while (getRanges(HOME).outgoing() != null || getRanges(HOME).cleaning());
        assertTrue(isMoved());
    }

    @Test
    void sendsEachResultOnceHoweverOftenItsRangeMoves() {
        List<DirectCall> calls = Stream.generate(() -> scenario.sendCall(INCREMENT, HOME, counter))
                .limit(200)
                .toList();
        calls.forEach(DirectCall::awaitResult);
        long firstMoveBytes = moveThereAndBack();
        moveThereAndBack();
        long thirdMoveBytes = moveThereAndBack();

        assertTrue(thirdMoveBytes < 1.5 * firstMoveBytes, "first=" + firstMoveBytes + ", third=" + thirdMoveBytes);
        assertEquals(1, calls.getFirst().sendTo(scenario.getLeader(HOME)).awaitCount());
    }

    /** Returns the bytes that the destination logged. */
    private long moveThereAndBack() {
        long initialBytes = scenario.getLeader(THIRD).findStatus().engine().batchBytes();
        moveRange();
        scenario.cluster.runFor(100);
        ShardRange returningRange = range.withShardId(HOME);
        scenario.getLeader(THIRD).deliverInput(replica -> replica.startMove(returningRange));
        scenario.waitUntil(() -> getRanges(HOME).owned().contains(returningRange));
        scenario.cluster.runFor(100);
        return scenario.getLeader(THIRD).findStatus().engine().batchBytes() - initialBytes;
    }

    private void startMove() {
        scenario.getLeader(HOME).deliverInput(replica -> replica.startMove(range));
    }

    private void moveRange() {
        startMove();
        scenario.waitUntil(this::isMoved);
    }

    private boolean isMoved() {
        return getRanges(THIRD).owned().contains(range);
    }

    private RangeStatus getRanges(int shardId) {
        return scenario.getLeader(shardId).findStatus().ranges();
    }

    private DirectCall sendToDestination(DirectCall call) {
        return call.sendTo(scenario.getLeader(THIRD));
    }

    private long readAtDestination() {
        return sendToDestination(scenario.createCall(READ, HOME, counter)).awaitCount();
    }
}
