package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.COUNTERS;
import static io.hotshard.testkit.CounterApplication.DELAY_MS;
import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.INCREMENT_LATER;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.CounterApplication.SCAN;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Limits;
import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.protocol.CallError;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard does at the limits of its calls, its queues, its memory and its disk. */
final class LimitScenarioTest {
    private static final int LARGE_ROW_BYTES = 60_000;
    private static final int LARGE_ARGUMENT_BYTES = 250_000;
    private static final int ROW_MEMORY_BYTES = 1_000_000;

    @Test
    void refusesOversizedCallsWithoutEffect() {
        try (Scenario scenario = Scenario.startCluster()) {
            List<CounterId> counters = scenario.getCounterIds(OWNER, 0, Limits.MAX_LENDABLE_ROWS + 1);
            for (DirectCall call : List.of(
                    scenario.sendPaddedCall(INCREMENT, HOME, counters, 0),
                    scenario.sendPaddedCall(INCREMENT, HOME, counters.subList(0, 1), Limits.MAX_ROW_BYTES),
                    scenario.sendPaddedCall(INCREMENT, HOME, counters.subList(0, 1), Limits.MAX_ARGUMENT_BYTES),
                    scenario.sendPaddedCall(INCREMENT_LATER, HOME, counters.subList(0, 20), LARGE_ARGUMENT_BYTES))) {
                assertEquals(ErrorCode.TOO_LARGE, call.awaitError().code());
            }
            scenario.cluster.runFor(2 * DELAY_MS);

            assertEquals(List.of(), scenario.cluster.getRequests().exportTable(COUNTERS));
            scenario.checkConvergence();
        }
    }

    @Test
    void refusesOnlyCallsOfUnreachableOwnerWhenTooManyAreParked() {
        try (Scenario scenario = Scenario.startCluster()) {
            scenario.network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD));
            fillParkingLimit(scenario, List.of(scenario.getCounterId(THIRD, 0)));

            assertEquals(
                    1,
                    scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, 0))
                            .awaitCount());
        }
    }

    @Test
    void chargesParkedCallToTheOwnerThatItWaitsForNow() {
        try (Scenario scenario = Scenario.startCluster()) {
            scenario.network.holdFrames(frame -> frame.isFromShardToShard(HOME, THIRD));
            fillParkingLimit(scenario, List.of(scenario.getCounterId(OWNER, 1), scenario.getCounterId(THIRD, 0)));

            assertEquals(
                    1,
                    scenario.sendCall(INCREMENT, HOME, scenario.getCounterId(OWNER, 0))
                            .awaitCount());
        }
    }

    @Test
    void boundsScheduledCallsThatWaitForUnreachableOwner() {
        try (Scenario scenario = Scenario.startCluster()) {
            HeldFrames acquires = scenario.network.holdMessages(Acquire.class);
            int callCount = 400;
            List<CounterId> counters = Collections.nCopies(callCount / 8, scenario.getCounterId(OWNER, 0));
            for (int requestCount = 0; requestCount < 8; requestCount++) {
                scenario.sendPaddedCall(INCREMENT_LATER, HOME, counters, LARGE_ROW_BYTES)
                        .awaitResult();
            }
            scenario.cluster.runFor(2 * DELAY_MS);
            int parkedCallCount = scenario.getStatistics(HOME).parkedCallCount();
            assertTrue(parkedCallCount < callCount, "parkedCallCount=" + parkedCallCount);
            acquires.dropFrames();
            scenario.cluster.runFor(DELAY_MS);

            assertEquals(
                    callCount,
                    scenario.sendCall(READ, OWNER, counters.getFirst()).awaitCount());
        }
    }

    @Test
    void keepsBatchOfManyReturnsWithinFrameLimit() {
        try (Scenario scenario = Scenario.startCluster()) {
            HeldFrames returns = scenario.network.holdMessages(Return.class);
            int rowCount = 600;
            HeldFrames grants = scenario.network.holdMessages(Grant.class);
            List<DirectCall> calls = new ArrayList<>();
            for (int firstKey = 0; firstKey < rowCount; firstKey += 60) {
                calls.add(scenario.sendPaddedCall(
                        INCREMENT, HOME, scenario.getCounterIds(OWNER, firstKey, 60), LARGE_ROW_BYTES));
            }
            scenario.runForRoundTrip();
            grants.releaseFrames();
            calls.forEach(DirectCall::awaitResult);
            scenario.runForRoundTrip();
            returns.releaseFrames();

            assertEquals(
                    Collections.nCopies(rowCount, 1L),
                    scenario.sendCall(SCAN, OWNER).awaitCounts());
        }
    }

    @ParameterizedTest(name = "homeShardId={0}")
    @ValueSource(ints = {OWNER, HOME})
    void refusesGrowthOfRowsUntilTheirOwnerHasMemoryAgain(int homeShardId) {
        try (Scenario scenario = Scenario.startWithRowMemory(ROW_MEMORY_BYTES)) {
            List<CounterId> largeCounters = scenario.getCounterIds(OWNER, 1, 20);
            scenario.sendPaddedCall(INCREMENT, OWNER, largeCounters, LARGE_ROW_BYTES)
                    .awaitResult();
            DirectCall insertion = scenario.sendCall(INCREMENT, homeShardId, scenario.getCounterId(OWNER, 0));
            CallError error = insertion.awaitError();
            assertEquals(ErrorCode.OVERLOADED, error.code());
            assertTrue(error.message().startsWith("shard 1 is out of memory"), error.message());

            scenario.sendPaddedCall(INCREMENT, homeShardId, largeCounters, 0).awaitResult();
            scenario.runForRoundTrip();
            assertEquals(1, insertion.sendTo(scenario.getLeader(homeShardId)).awaitCount());
        }
    }

    @Test
    void keepsScheduledCallPendingUntilTheOwnerOfItsRowHasMemoryAgain() {
        try (Scenario scenario = Scenario.startWithRowMemory(ROW_MEMORY_BYTES)) {
            List<CounterId> largeCounters = scenario.getCounterIds(OWNER, 1, 20);
            scenario.sendPaddedCall(INCREMENT, OWNER, largeCounters, LARGE_ROW_BYTES)
                    .awaitResult();
            CounterId counter = scenario.getCounterId(OWNER, 0);
            scenario.sendPaddedCall(INCREMENT_LATER, HOME, List.of(counter), LARGE_ROW_BYTES)
                    .awaitResult();
            scenario.cluster.runFor(2 * DELAY_MS);
            assertEquals(0, scenario.sendCall(READ, OWNER, counter).awaitCount());

            scenario.sendPaddedCall(INCREMENT, OWNER, largeCounters, 0).awaitResult();
            scenario.cluster.runFor(10_000);
            assertEquals(1, scenario.sendCall(READ, OWNER, counter).awaitCount());
        }
    }

    @Test
    void movesLeadershipFromFullDiskAndResumesWhenSpaceReturns() {
        try (Scenario scenario = Scenario.startCluster()) {
            CounterId counter = scenario.getCounterId(HOME, 0);
            ReplicaHost leader = scenario.getLeader(HOME);
            leader.getFiles().setCapacityBytes(leader.getFiles().getUsedBytes() + 1000);
            scenario.cluster.runFor(300);
            DirectCall call = scenario.sendCall(INCREMENT, HOME, counter);
            assertTrue(call.awaitError().message().contains("out of disk space"));
            assertEquals(0, scenario.sendCall(READ, HOME, counter).awaitCount());
            scenario.waitForSuccessor(leader);
            assertEquals(1, call.sendTo(scenario.getLeader(HOME)).awaitCount());

            leader.getFiles().setCapacityBytes(Long.MAX_VALUE);
            scenario.waitUntil(() ->
                    scenario.getLeader(HOME) == leader && leader.findStatus().writeRefusal() == null);
            assertEquals(2, scenario.sendCall(INCREMENT, HOME, counter).awaitCount());
        }
    }

    @Test
    void completesScanWhileNewRowsAreLentWithoutPause() {
        try (Scenario scenario = Scenario.startCluster()) {
            DirectCall scan = null;
            for (int key = 0; key < 900; key++) {
                scenario.sendCall(INCREMENT, key % 2 == 0 ? HOME : THIRD, scenario.getCounterId(OWNER, key));
                scenario.cluster.runFor(key % 2);
                scan = key == 50 ? scenario.sendCall(SCAN, OWNER) : scan;
            }

            assertTrue(scan.isAnswered());
        }
    }

    /** Parks large calls on counterIds until one is refused. */
    private static void fillParkingLimit(Scenario scenario, List<CounterId> counterIds) {
        for (int callCount = 0; callCount < 200; callCount++) {
            DirectCall call = scenario.sendPaddedCall(INCREMENT, HOME, counterIds, LARGE_ROW_BYTES);
            scenario.runForRoundTrip();
            if (call.isAnswered()) {
                assertEquals(ErrorCode.OVERLOADED, call.awaitError().code());
                return;
            }
        }
        throw new AssertionError("no call was refused");
    }
}
