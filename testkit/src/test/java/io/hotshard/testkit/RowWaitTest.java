package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static io.hotshard.testkit.Scenario.TIMEOUT_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** No call waits for a row for ever. */
final class RowWaitTest {
    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final CounterId counter = scenario.getCounterId(OWNER, 0);

    @Test
    void borrowsOtherRowWhileCallsForOneUnavailableRowExceedOwnersLimit() {
        HeldFrames grants = scenario.network.holdFrames(frame ->
                frame.isFromShardToShard(OWNER, THIRD) && !frame.messages().isEmpty());
        scenario.sendCall(INCREMENT, THIRD, counter);
        grants.waitForFrames(1);
        DirectCall lastCall = scenario.sendCall(INCREMENT, HOME, counter);
        for (int count = 0; count < 20_000; count++) {
            lastCall = scenario.sendCall(INCREMENT, HOME, counter);
            if (count % 100 == 0) {
                scenario.cluster.runFor(2);
            }
        }
        assertEquals(ErrorCode.OVERLOADED, lastCall.awaitError().code());

        CounterId otherCounter = scenario.getCounterId(OWNER, 1);
        assertEquals(1, scenario.sendCall(INCREMENT, HOME, otherCounter).awaitCount());
        assertEquals(
                List.of(2L, 1L),
                scenario.sendCall(INCREMENT, HOME, otherCounter, scenario.getCounterId(HOME, 1))
                        .awaitCounts());
    }

    @Test
    void refusesAbandonedCallWhoseRowIsAtUnreachableBorrower() {
        HeldFrames grants = scenario.network.holdFrames(frame ->
                frame.isFromShardToShard(OWNER, THIRD) && !frame.messages().isEmpty());
        DirectCall borrowingCall = scenario.sendCall(INCREMENT, THIRD, counter);
        grants.waitForFrames(1);
        DirectCall call = scenario.sendCall(INCREMENT, HOME, counter);
        scenario.cluster.runFor(2 * TIMEOUT_MS - 100);
        assertFalse(call.isAnswered());
        scenario.cluster.runFor(200);

        assertEquals(0, scenario.getStatistics(HOME).parkedCallCount());
        assertEquals(ErrorCode.OVERLOADED, call.awaitError().code());
        grants.dropFrames();
        assertEquals(1, borrowingCall.awaitCount());
        assertEquals(1, scenario.sendCall(READ, HOME, counter).awaitCount());
        scenario.checkConvergence();
    }

    /** Only a row's oldest waiter causes a message to its holder, so the other borrowers must learn from their grants. */
    @Test
    void makesLaterCallsOfAllBorrowersYoungerThanCallWithFastClock() {
        scenario.getLeader(THIRD).getNode().setWallOffsetMs(30_000);
        long fastTimestamp = borrowWithTimestamp(THIRD, 1);
        borrowWithTimestamp(HOME, 2);

        long timestamp = borrowWithTimestamp(HOME, 3);
        assertTrue(timestamp > fastTimestamp, "timestamp=" + timestamp + " is not above " + fastTimestamp);
    }

    /** A call that also uses a row of its own shard requests the other with its timestamp. */
    private long borrowWithTimestamp(int homeShardId, long key) {
        scenario.sendCall(READ, homeShardId, scenario.getCounterId(homeShardId, key), scenario.getCounterId(OWNER, key))
                .awaitResult();
        long timestamp = scenario.network.findSentFrames(Acquire.class).getLast().messages().stream()
                .filter(Acquire.class::isInstance)
                .mapToLong(message -> ((Acquire) message).timestamp())
                .max()
                .orElseThrow();
        assertTrue(timestamp < Long.MAX_VALUE, "the acquire has no timestamp");
        scenario.runForRoundTrip();
        return timestamp;
    }
}
