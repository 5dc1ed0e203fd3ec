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

/** Two calls each hold a row that the other needs. The younger yields, before any hold timeout could end the cycle. */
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
