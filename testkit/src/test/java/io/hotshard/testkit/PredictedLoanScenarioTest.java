package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.BUY;
import static io.hotshard.testkit.CounterApplication.SCAN;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While nearly all calls of a function borrow predictable rows, they request them before their first execution. */
final class PredictedLoanScenarioTest {
    private static final int TRAINING_CALL_COUNT = 300;

    @AutoClose
    private final Scenario scenario = Scenario.startCluster();

    private final CounterId wallet = scenario.getCounterId(OWNER, 0);
    private long purchaseCount;

    @BeforeEach
    void trainPredictor() {
        sendPurchases(TRAINING_CALL_COUNT).forEach(DirectCall::awaitResult);
        scenario.runForRoundTrip();
    }

    @AfterEach
    void checkEveryPurchaseHasItsRow() {
        scenario.checkConvergence();
        List<Long> counts = scenario.sendCall(SCAN, OWNER).awaitCounts();
        assertEquals(
                2 * purchaseCount, counts.stream().mapToLong(count -> count).sum());
    }

    @Test
    void requestsRowsUntilSeveralCallsHaveNeededNone() {
        List<Integer> acquireCounts =
                Stream.generate(this::countAcquiresOfRejection).limit(12).toList();
        assertEquals(List.of(1, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0), acquireCounts);
    }

    @Test
    void predictsNothingForArgumentsOfAnotherLength() {
        int initialAcquireCount = countAcquires();
        List<CounterId> counterIds = List.of(scenario.getCounterId(OWNER, -1));
        assertFalse(
                scenario.sendPaddedCall(BUY, HOME, counterIds, 3).awaitResult().isOk());
        assertEquals(initialAcquireCount, countAcquires());
    }

    @Test
    void needsOneAcquireForPredictedRowsAndTwoForOthers() {
        int initialAcquireCount = countAcquires();
        assertEquals(TRAINING_CALL_COUNT + 1, sendPurchase(wallet).awaitCount());
        assertEquals(initialAcquireCount + 1, countAcquires());
        scenario.runForRoundTrip();
        assertEquals(1, sendPurchase(scenario.getCounterId(OWNER, 1)).awaitCount());
        assertEquals(initialAcquireCount + 3, countAcquires());
    }

    @Test
    void rejectsCallWhileOwnerOfPredictedRowsIsUnavailable() {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        DirectCall rejection = sendRejectedCall();
        DirectCall purchase = sendPurchase(wallet);
        scenario.runForRoundTrip();
        assertFalse(rejection.isAnswered());
        scenario.cluster.runFor(250);
        assertTrue(rejection.hasResult());
        assertFalse(purchase.isAnswered());
        grants.releaseFrames();
        assertEquals(TRAINING_CALL_COUNT + 1, purchase.awaitCount());
    }

    @Test
    void predictsNoRowsOfOwnerUntilItsGrantIsOnTime() {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        assertFalse(sendRejectedCall().awaitResult().isOk());
        grants.releaseFrames();
        scenario.runForRoundTrip();
        assertEquals(0, countAcquiresOfRejection());
        sendPurchase(wallet).awaitResult();
        scenario.runForRoundTrip();
        assertEquals(1, countAcquiresOfRejection());
    }

    @Test
    void serializesCallsThatPredictOneRow() {
        List<Long> counts =
                sendPurchases(50).stream().map(DirectCall::awaitCount).sorted().toList();
        assertEquals(
                LongStream.rangeClosed(TRAINING_CALL_COUNT + 1, purchaseCount)
                        .boxed()
                        .toList(),
                counts);
    }

    @Test
    void attachesRetryToCallThatHasNotExecuted() {
        HeldFrames grants = scenario.network.holdMessages(Grant.class);
        DirectCall purchase = sendPurchase(wallet);
        grants.waitForFrames(1);
        DirectCall retry = purchase.sendTo(scenario.getLeader(HOME));
        scenario.runForRoundTrip();
        grants.releaseFrames();
        assertEquals(purchase.awaitCount(), retry.awaitCount());
    }

    private int countAcquiresOfRejection() {
        int initialAcquireCount = countAcquires();
        assertFalse(sendRejectedCall().awaitResult().isOk());
        scenario.runForRoundTrip();
        return countAcquires() - initialAcquireCount;
    }

    private int countAcquires() {
        return scenario.network.findSentSegments(Acquire.class).size();
    }

    private List<DirectCall> sendPurchases(int callCount) {
        return Stream.generate(() -> sendPurchase(wallet)).limit(callCount).toList();
    }

    private DirectCall sendPurchase(CounterId counterId) {
        purchaseCount++;
        return sendCall(counterId);
    }

    /** Its arguments are as long as those of a purchase, so both have the same prediction. */
    private DirectCall sendRejectedCall() {
        return sendCall(scenario.getCounterId(OWNER, -1));
    }

    private DirectCall sendCall(CounterId counterId) {
        Command command =
                new Command(scenario.getCounterId(HOME, 0).partitionId(), List.of(counterId), "", wallet.partitionId());
        return new DirectCall(scenario.cluster, BUY, command, scenario.createRequestId(0))
                .sendTo(scenario.getLeader(HOME));
    }
}
