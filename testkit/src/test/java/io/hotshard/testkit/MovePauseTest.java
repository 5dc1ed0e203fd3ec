package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.REQUIRE_COUNTER;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static io.hotshard.testkit.TicketingScenario.assertAtMost;
import static io.hotshard.testkit.TicketingScenario.awaitMaxLatencyMs;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Grant;
import io.hotshard.engine.loan.LoanMessage.Redirect;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds the simulated latency of calls while their home, or the rows that they borrow, move to another shard. */
class MovePauseTest {
    private static final int COUNTER_COUNT = 200;
    private static final int MOVE_START_MS = 100;
    private static final int LOAD_DURATION_MS = 400;

    /** Below the timeouts of a freeze and of an unused loan, so that neither may end the pause. */
    private static final double MAX_LATENCY_MS = 45;

    /** With two rows, a call asks for the second while it holds the first, and must then give that one back. */
    @ParameterizedTest(name = "shard {0} moves, {1} rows per call")
    @CsvSource({HOME + ",1", HOME + ",2", OWNER + ",1", OWNER + ",2"})
    void pausesCallsForLessThanATimeout(int sourceShardId, int rowsPerCall) {
        try (Scenario scenario = Scenario.startCluster()) {
            Requests requests = scenario.cluster.getRequests();
            List<CounterId> counterIds = scenario.getCounterIds(OWNER, 0, COUNTER_COUNT);
            counterIds.forEach(id -> requests.executeRequest(INCREMENT, scenario.createCommand(OWNER, List.of(id), 0)));
            ShardRange move = scenario.cluster
                    .getDirectory()
                    .getRangeMap()
                    .getRangesOfShard(sourceShardId)
                    .getFirst()
                    .withShardId(THIRD);

            List<Supplier<CallOutcome<Counts>>> calls = new ArrayList<>();
            for (int elapsedMs = 0; elapsedMs < LOAD_DURATION_MS; elapsedMs++) {
                int firstIndex = elapsedMs * rowsPerCall % COUNTER_COUNT;
                Command command =
                        scenario.createCommand(HOME, counterIds.subList(firstIndex, firstIndex + rowsPerCall), 0);
                calls.add(requests.submitCall(REQUIRE_COUNTER, command, requests.createRequestId(REQUIRE_COUNTER)));
                if (elapsedMs == MOVE_START_MS) {
                    scenario.getLeader(sourceShardId).deliverInput(replica -> replica.startMove(move));
                }
                scenario.cluster.runFor(1);
            }

            assertAtMost(MAX_LATENCY_MS, awaitMaxLatencyMs(calls), "maxLatencyMs");
            List<ShardRange> destinationRanges =
                    scenario.getLeader(THIRD).findStatus().ranges().owned();
            assertTrue(
                    destinationRanges.stream().anyMatch(range -> range.containsHash(move.firstHash())),
                    "destinationRanges=" + destinationRanges);
        }
    }

    @Test
    void returnsHeldRowWhenRequestForSecondRowMeetsFrozenRange() {
        try (Scenario scenario = Scenario.startCluster()) {
            CounterId firstId = scenario.getCounterId(OWNER, 0);
            scenario.sendCall(INCREMENT, OWNER, firstId).awaitResult();
            ShardRange move = scenario.cluster
                    .getDirectory()
                    .getRangeMap()
                    .getRangesOfShard(OWNER)
                    .getFirst()
                    .withShardId(THIRD);
            HeldFrames secondAcquire = scenario.network.holdFrames(frame -> frame.hasMessage(Acquire.class)
                    && !scenario.network.findSentFrames(Grant.class).isEmpty());
            DirectCall call = scenario.sendCall(REQUIRE_COUNTER, HOME, firstId, scenario.getCounterId(OWNER, 1));
            secondAcquire.waitForFrames(1);
            long startNs = scenario.cluster.getEvents().getMonotonicNs();

            scenario.getLeader(OWNER).deliverInput(replica -> replica.startMove(move));
            scenario.runForRoundTrip();
            secondAcquire.releaseFrames();
            scenario.waitUntil(
                    () -> !scenario.network.findSentFrames(Return.class).isEmpty());

            long holdNs = scenario.cluster.getEvents().getMonotonicNs() - startNs;
            assertAtMost(MAX_LATENCY_MS, (double) holdNs / EventQueue.MS, "holdMs");
            assertFalse(scenario.network.findSentFrames(Redirect.class).isEmpty(), "the range was not frozen");
            assertEquals(List.of(2L, 1L), call.awaitCounts());
        }
    }
}
