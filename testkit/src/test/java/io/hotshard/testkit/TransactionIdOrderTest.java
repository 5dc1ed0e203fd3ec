package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.APPEND_ENTRY;
import static io.hotshard.testkit.CounterApplication.APPEND_ENTRY_LATER;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.CounterApplication.SCAN;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Entries are keyed by transaction ID and numbered in commit order, so a scan shows whether the two orders agree. */
final class TransactionIdOrderTest {
    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final CounterId remoteCounter = scenario.getCounterId(OWNER, 0);

    @Test
    void givesHigherIdToCallThatWaitedForRow() {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        DirectCall parkedCall = scenario.sendCall(APPEND_ENTRY, HOME, remoteCounter);
        overtakeParkedCall(grants);

        assertEquals(1, parkedCall.awaitCount());
        assertEntriesInCommitOrder(2);
    }

    @Test
    void givesHigherIdToScheduledCallThatWaitedForRow() {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        scenario.sendCall(APPEND_ENTRY_LATER, HOME, remoteCounter).awaitResult();
        overtakeParkedCall(grants);
        scenario.checkConvergence();

        assertEntriesInCommitOrder(2);
    }

    @Test
    void ordersIdsOfManyCallsForBusyRows() {
        List<DirectCall> calls = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            calls.add(scenario.sendCall(APPEND_ENTRY, HOME, scenario.getCounterId(index % 3, -1 - index % 7)));
            scenario.cluster.runFor(index % 2);
        }
        calls.forEach(DirectCall::awaitResult);

        assertEntriesInCommitOrder(300);
    }

    @Test
    void needsOneLoanIfKeyOfBorrowedRowIsComputedFromId() {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        long homeId = scenario.getCounterId(HOME, 0).partitionId();
        Command command = new Command(homeId, List.of(remoteCounter), "copy", remoteCounter.partitionId());
        DirectCall call = new DirectCall(scenario.cluster, APPEND_ENTRY, command, scenario.createRequestId(0))
                .sendTo(scenario.getLeader(HOME));
        overtakeParkedCall(grants);

        assertEquals(1, call.awaitCount());
        assertEquals(1, scenario.sendCall(READ, OWNER, remoteCounter).awaitCount());
        assertEquals(List.of(1L, 2L), scenario.sendCall(SCAN, OWNER).awaitCounts());
        assertEquals(1, scenario.network.findSentSegments(Grant.class).size());
        assertEntriesInCommitOrder(2);
    }

    private void overtakeParkedCall(HeldFrames grants) {
        grants.waitForFrames(1);
        scenario.sendCall(APPEND_ENTRY, HOME).awaitResult();
        grants.releaseFrames();
    }

    /** The first row of the scan is the counter that numbers the entries. */
    private void assertEntriesInCommitOrder(int entryCount) {
        List<Long> counts = scenario.sendCall(SCAN, HOME).awaitCounts();
        assertEquals(LongStream.rangeClosed(1, entryCount).boxed().toList(), counts.subList(1, counts.size()));
    }
}
