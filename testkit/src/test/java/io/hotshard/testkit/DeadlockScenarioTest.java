package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.REQUIRE_COUNTER;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call that holds one row and waits for another yields to older calls, before any hold timeout. */
final class DeadlockScenarioTest {
    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final ScriptedNetwork network = scenario.network;
    private final CounterId homeCounter = scenario.getCounterId(HOME, 0);
    private final CounterId ownerCounter = scenario.getCounterId(OWNER, 0);
    private final CounterId thirdCounter = scenario.getCounterId(THIRD, 0);

    @Test
    void yieldsLocalRowToOlderCall() {
        checkYoungerCallYields(OWNER);
    }

    @Test
    void yieldsBorrowedRowToOlderCall() {
        checkYoungerCallYields(THIRD);
    }

    @Test
    void requestsSharedRowWithTimestampOfItsOldestCall() {
        scenario.sendCall(INCREMENT, THIRD, thirdCounter).awaitResult();
        HeldFrames grants = network.holdMessages(Grant.class);
        // This call learns that it needs ownerCounter only after the youngest has requested that row.
        DirectCall oldest = parkCall(REQUIRE_COUNTER, HOME, thirdCounter, ownerCounter);
        DirectCall younger = parkCall(INCREMENT, OWNER, thirdCounter, ownerCounter);
        parkCall(INCREMENT, HOME, ownerCounter);
        grants.releaseFrames();
        scenario.runForRoundTrip();

        assertTrue(oldest.isAnswered() && younger.isAnswered());
        assertEquals(List.of(3L, 3L), younger.awaitCounts());
    }

    /** HOME's calls overlap, and each holds the row while it waits for THIRD. A slow clock makes them look older. */
    @ParameterizedTest(name = "ownerShardId={0}, homeClockOffsetMs={1}")
    @CsvSource({"0, 0", "1, 0", "0, -5000", "1, -5000"})
    void servesCallWhileAnotherShardKeepsClaimingItsRow(int ownerShardId, long homeClockOffsetMs) {
        scenario.getLeader(HOME).getNode().setWallOffsetMs(homeClockOffsetMs);
        CounterId busyCounter = scenario.getCounterId(ownerShardId, 0);
        sendOverlappingCalls(busyCounter, 0, 100);
        DirectCall call = scenario.sendCall(INCREMENT, OWNER, busyCounter);
        sendOverlappingCalls(busyCounter, 100, 20);

        assertTrue(call.isAnswered());
    }

    private void sendOverlappingCalls(CounterId busyCounter, int firstKey, int durationMs) {
        for (CounterId counterId : scenario.getCounterIds(THIRD, firstKey, durationMs)) {
            HeldFrames grants =
                    network.holdFrames(frame -> frame.senderShardId() == THIRD && frame.hasMessage(Grant.class));
            scenario.sendCall(INCREMENT, HOME, busyCounter, counterId);
            scenario.cluster.runFor(1);
            grants.dropFrames();
            scenario.cluster
                    .getEvents()
                    .schedule(
                            2 * EventQueue.MS,
                            () -> grants.getFrames()
                                    .forEach(frame -> network.deliverFrame(frame, frame.receiverNodeId())));
        }
    }

    private void checkYoungerCallYields(int youngerShardId) {
        HeldFrames acquires =
                network.holdFrames(frame -> frame.senderShardId() == HOME && frame.hasMessage(Acquire.class));
        DirectCall older = parkCall(INCREMENT, HOME, homeCounter, ownerCounter);
        DirectCall younger =
                parkCall(INCREMENT, youngerShardId, scenario.getCounterId(OWNER, 1), ownerCounter, homeCounter);
        acquires.releaseFrames();
        scenario.runForRoundTrip();

        assertTrue(older.isAnswered() && younger.isAnswered());
        assertEquals(List.of(1L, 2L, 2L), younger.awaitCounts());
    }

    private DirectCall parkCall(
            TransactionFunction<Command, Counts> function, int homeShardId, CounterId... counterIds) {
        DirectCall call = scenario.sendCall(function, homeShardId, counterIds);
        scenario.cluster.runFor(5);
        return call;
    }
}
