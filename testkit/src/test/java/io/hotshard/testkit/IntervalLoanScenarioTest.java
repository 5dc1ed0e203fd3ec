package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.DELETE;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.INCREMENT_AT_ID;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.CounterApplication.SCAN;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.engine.loan.LoanMessage.FenceReply;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.Counter;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HOME increments counters of OWNER whose keys follow its transaction IDs, so it borrows intervals. */
final class IntervalLoanScenarioTest extends EarlyGrantScenario {
    /** More than the IDs that HOME allocates during one scenario. */
    private static final int KEY_COUNT = 60;

    @Test
    void sharesOneLoanAmongCallsForOneTable() {
        List<DirectCall> calls =
                Stream.generate(this::sendInsert).limit(KEY_COUNT).toList();

        calls.forEach(DirectCall::awaitResult);

        assertEquals(1, network.findSentSegments(Grant.class).size());
        checkTotalCount(KEY_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {HOME, OWNER, THIRD})
    void readsInsertedRowOnlyAfterItsReturn(int readerShardId) {
        HeldFrames returns = network.holdMessages(Return.class);
        CounterId inserted = scenario.getCounterId(OWNER, sendInsert().awaitCount());

        DirectCall read = scenario.sendCall(READ, readerShardId, inserted);
        releaseLater(returns);

        assertEquals(1, read.awaitCount());
        checkTotalCount(1);
    }

    @Test
    void scansIntervalOnlyAfterItsReturn() {
        HeldFrames returns = network.holdMessages(Return.class);
        sendOvertakenInsert().awaitResult();

        DirectCall scan = scenario.sendCall(SCAN, OWNER);
        releaseLater(returns);

        assertEquals(List.of(1L), scan.awaitCounts());
    }

    @Test
    void exportsIntervalOnlyAfterItsReturn() {
        HeldFrames returns = network.holdMessages(Return.class);
        sendOvertakenInsert().awaitResult();
        scenario.cluster.getEvents().schedule(200 * EventQueue.MS, returns::releaseFrames);

        assertEquals(1, scenario.cluster.getRequests().exportTable(COUNTERS).size());
    }

    @Test
    void movesIntervalOnlyAfterItsReturn() {
        HeldFrames returns = network.holdMessages(Return.class);
        CounterId inserted = scenario.getCounterId(OWNER, sendOvertakenInsert().awaitCount());

        ShardRange range = startMove(OWNER, THIRD);
        releaseLater(returns);
        scenario.waitUntil(() -> isMoved(range));

        assertEquals(1, scenario.sendCall(READ, THIRD, inserted).awaitCount());
    }

    @Test
    void servesExistingRowAndOtherKeysWhileIntervalIsLent() {
        long nextId = allocateHomeId();
        CounterId existing = scenario.getCounterId(OWNER, nextId + 1000);
        sendIncrement(OWNER, existing);
        holdReturns(HOME);
        sendInsert().awaitResult();

        assertEquals(2, sendIncrement(THIRD, existing).awaitCount());
        assertEquals(
                List.of(3L, 1L, 1L),
                sendIncrement(OWNER, existing, counter, scenario.getCounterId(OWNER, nextId + (1L << 30)))
                        .awaitCounts());
    }

    @Test
    void excludesExistingRows() {
        sendIncrement(OWNER, listNextKeys());

        sendInsert().awaitResult();

        checkTotalCount(KEY_COUNT + 1);
    }

    /** The owner stops its scan before the second key of the call, which one interval shares with the first. */
    @Test
    void excludesKeysBeyondScannedRows() {
        long lastId = allocateHomeId();
        int callCount = 40;
        for (int index = 0; index < callCount; index++) {
            scenario.sendPaddedCall(
                            INCREMENT,
                            OWNER,
                            scenario.getCounterIds(OWNER, lastId + 100 + (long) index * KEY_COUNT, KEY_COUNT),
                            0)
                    .awaitResult();
        }

        scenario.sendCall(INCREMENT_AT_ID, HOME, counter, scenario.getCounterId(OWNER, 2000))
                .awaitResult();

        checkTotalCount(callCount * KEY_COUNT + 2);
    }

    @Test
    void excludesLentKeys() {
        HeldFrames returns = holdReturns(THIRD);
        sendIncrement(THIRD, listNextKeys()).awaitResult();

        DirectCall insert = sendInsert();
        releaseLater(returns);

        insert.awaitResult();
        checkTotalCount(KEY_COUNT + 1);
    }

    @Test
    void excludesClaimedKeys() {
        List<CounterId> counterIds = new ArrayList<>(List.of(listNextKeys()));
        counterIds.add(scenario.getCounterId(THIRD, 0));
        HeldFrames grants = holdLinkFrames(THIRD, OWNER);
        HeldFrames returns = holdReturns(HOME);
        DirectCall increment = scenario.sendPaddedCall(INCREMENT, OWNER, counterIds, 0);
        grants.waitForFrames(1);

        DirectCall insert = sendInsert();
        releaseLater(grants);
        releaseLater(returns);

        increment.awaitResult();
        insert.awaitResult();
        checkTotalCount(KEY_COUNT + 2);
    }

    @Test
    void lendsNoOverlappingInterval() {
        long thirdId = scenario.sendCall(INCREMENT_AT_ID, THIRD).awaitCount();
        HeldFrames returns = holdReturns(HOME);
        long key = sendInsert().awaitCount();

        DirectCall increment = scenario.sendPaddedCall(
                INCREMENT_AT_ID, THIRD, scenario.getCounterIds(OWNER, key - thirdId - KEY_COUNT, KEY_COUNT), 0);
        releaseLater(returns);

        increment.awaitResult();
        checkTotalCount(KEY_COUNT + 1);
    }

    /** Otherwise two tables could take turns being lent, each while the owner's call waits for the other. */
    @Test
    void lendsNoIntervalAgainWhileOwnersCallWaitsForAnotherRow() {
        long offset = allocateHomeId()
                + 1000
                - scenario.sendCall(INCREMENT_AT_ID, OWNER).awaitCount();
        long otherPartitionId = Scenario.getNeighborId(counter.partitionId(), 1);
        HeldFrames firstReturns = holdReturns(HOME);
        long firstKey = sendInsert().awaitCount();
        DirectCall ownersCall = scenario.sendCall(
                INCREMENT_AT_ID, OWNER, scenario.getCounterId(OWNER, offset), new CounterId(otherPartitionId, offset));
        HeldFrames secondReturns = holdReturns(THIRD);
        long thirdId = scenario.sendCall(INCREMENT_AT_ID, THIRD).awaitCount();
        scenario.sendCall(INCREMENT_AT_ID, THIRD, new CounterId(otherPartitionId, firstKey - thirdId))
                .awaitResult();
        firstReturns.releaseFrames();
        scenario.runForRoundTrip();

        DirectCall youngerInsert = sendInsert();
        scenario.runForRoundTrip();

        assertFalse(ownersCall.isAnswered() || youngerInsert.isAnswered());
        secondReturns.releaseFrames();
        ownersCall.awaitResult();
        youngerInsert.awaitResult();
        checkTotalCount(5);
    }

    @Test
    void loadsBoundsOfIntervalInOwnersNextTerm() {
        HeldFrames returns = network.holdMessages(Return.class);
        sendOvertakenInsert().awaitResult();

        scenario.crashLeader(OWNER);
        scenario.crashLeader(HOME);
        returns.dropFrames();

        checkTotalCount(1);
    }

    @Test
    void restoresIntervalWhoseRecordIsLost() {
        openEpoch(HOME, OWNER);

        loseOwnerBatches(() -> sendOvertakenInsert().awaitResult());

        assertEquals(List.of(1L), scenario.sendCall(SCAN, OWNER).awaitCounts());
        assertEquals(1, getEarlyGrants(OWNER).restoredLoanCount());
    }

    @Test
    void restoresKeyThatRestoredIntervalHasExcluded() {
        openEpoch(HOME, OWNER);
        CounterId excluded = scenario.getCounterId(OWNER, allocateHomeId() + 1000);
        HeldFrames grants = network.holdMessages(Grant.class);

        loseOwnerBatches(() -> {
            DirectCall increment = scenario.sendCall(INCREMENT, HOME, excluded);
            grants.waitForFrames(1);
            DirectCall insert = sendInsert();
            releaseLater(grants);
            increment.awaitResult();
            insert.awaitResult();
        });

        assertEquals(List.of(1L, 1L), scenario.sendCall(SCAN, OWNER).awaitCounts());
        assertEquals(2, getEarlyGrants(OWNER).restoredLoanCount());
    }

    @Test
    void backsUpRowsOfIntervalWhoseRecordIsLost() throws IOException {
        network.holdMessages(FenceReply.class);
        openEpoch(HOME, OWNER);
        List<Long> keys = new ArrayList<>();
        loseOwnerBatches(() -> keys.add(sendOvertakenInsert().awaitCount()));

        List<Counter> rows = new ScriptedCommand(scenario.cluster, Interceptor.NONE)
                .takeBackup()
                .exportTable(COUNTERS);

        assertEquals(keys, rows.stream().map(Counter::key).toList());
    }

    @Test
    void grantsNoIntervalEarlyAfterUncommittedDelete() {
        openEpoch(HOME, OWNER);
        CounterId[] counterIds = listNextKeys();
        sendIncrement(OWNER, counterIds);

        insertDuringLossOf(() -> scenario.sendCall(DELETE, OWNER, counterIds));

        checkTotalCount(KEY_COUNT + 1);
    }

    @Test
    void grantsNoIntervalEarlyAfterUncommittedReturn() {
        openEpoch(HOME, OWNER);
        CounterId[] counterIds = listNextKeys();
        sendIncrement(OWNER, counterIds);
        HeldFrames returns = holdReturns(THIRD);
        scenario.sendCall(DELETE, THIRD, counterIds).awaitResult();
        scenario.runForRoundTrip();

        insertDuringLossOf(returns::releaseFrames);

        checkTotalCount(1);
    }

    @Test
    void grantsNoRowEarlyAfterUncommittedReturnOfItsInterval() {
        openEpoch(THIRD, OWNER);
        HeldFrames returns = network.holdMessages(Return.class);
        CounterId inserted = scenario.getCounterId(OWNER, sendOvertakenInsert().awaitCount());
        scenario.runForRoundTrip();
        List<DirectCall> increments = new ArrayList<>();

        loseOwnerBatches(() -> {
            returns.releaseFrames();
            increments.add(sendIncrement(THIRD, inserted));
            assertFalse(increments.getFirst().isAnswered());
        });

        assertEquals(2, increments.getFirst().awaitCount());
        checkTotalCount(2);
    }

    @Test
    void returnsIntervalBeforeItsRowsExceedOneValue() {
        int callCount = 5;
        List<DirectCall> calls = Stream.generate(() -> scenario.sendPaddedCall(
                        INCREMENT_AT_ID,
                        HOME,
                        LongStream.range(0, KEY_COUNT)
                                .mapToObj(index -> scenario.getCounterId(OWNER, index * 1000))
                                .toList(),
                        60_000))
                .limit(callCount)
                .toList();

        calls.forEach(DirectCall::awaitResult);

        checkTotalCount(callCount * KEY_COUNT);
    }

    /** Runs step and starts an insert while OWNER cannot commit, and lets its next leader serve that insert. */
    private void insertDuringLossOf(Runnable step) {
        List<DirectCall> inserts = new ArrayList<>();
        loseOwnerBatches(() -> {
            step.run();
            scenario.runForRoundTrip();
            inserts.add(sendInsert());
            scenario.runForRoundTrip();
            assertFalse(inserts.getFirst().isAnswered());
        });
        inserts.getFirst().awaitResult();
    }

    private DirectCall sendInsert() {
        return scenario.sendCall(INCREMENT_AT_ID, HOME, counter);
    }

    /** The row's key differs from the one at which its interval starts. */
    private DirectCall sendOvertakenInsert() {
        HeldFrames grants = network.holdMessages(Grant.class);
        DirectCall insert = sendInsert();
        grants.waitForFrames(1);
        allocateHomeId();
        grants.releaseFrames();
        return insert;
    }

    private long allocateHomeId() {
        return scenario.sendCall(INCREMENT_AT_ID, HOME).awaitCount();
    }

    /** Returns the counters among which the next insert has its key. */
    private CounterId[] listNextKeys() {
        return scenario.getCounterIds(OWNER, allocateHomeId(), KEY_COUNT).toArray(CounterId[]::new);
    }

    private HeldFrames holdReturns(int shardId) {
        return network.holdFrames(frame -> frame.senderShardId() == shardId && frame.hasMessage(Return.class));
    }

    private void releaseLater(HeldFrames frames) {
        scenario.runForRoundTrip();
        frames.releaseFrames();
    }

    private void checkTotalCount(int expectedCount) {
        assertEquals(
                expectedCount,
                scenario.cluster.getRequests().exportTable(COUNTERS).stream()
                        .mapToLong(Counter::count)
                        .sum());
        scenario.checkConvergence();
    }
}
