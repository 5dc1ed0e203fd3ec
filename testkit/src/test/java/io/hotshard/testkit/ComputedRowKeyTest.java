package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.APPEND_ENTRY;
import static io.hotshard.testkit.CounterApplication.SCAN;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call computes the key of a borrowed row from its transaction ID. */
final class ComputedRowKeyTest {
    @Test
    void commitsInIdOrderIfBorrowedKeyDependsOnId() {
        try (Scenario scenario = Scenario.startCluster()) {
            Command command = new Command(
                    scenario.getCounterId(HOME, 0).partitionId(),
                    List.of(),
                    "copy",
                    scenario.getCounterId(OWNER, 0).partitionId());

            HeldFrames grants = scenario.network.holdMessages(Grant.class);
            DirectCall parkedCall = new DirectCall(scenario.cluster, APPEND_ENTRY, command, scenario.createRequestId(0))
                    .sendTo(scenario.getLeader(HOME));
            grants.waitForFrames(1);
            DirectCall localCall = scenario.sendCall(APPEND_ENTRY, HOME);
            scenario.runForRoundTrip();
            grants.releaseFrames();
            localCall.awaitResult();
            parkedCall.awaitResult();

            List<Long> counts = scenario.sendCall(SCAN, HOME).awaitCounts();

            // The first row is the counter that numbers the entries.
            assertEquals(List.of(1L, 2L), counts.subList(1, counts.size()), "the commit numbers in ID order");
        }
    }
}
