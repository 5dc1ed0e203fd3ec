package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.CounterApplication.SCAN;
import static io.hotshard.testkit.Scenario.HOME;
import static io.hotshard.testkit.Scenario.OWNER;
import static io.hotshard.testkit.Scenario.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage.Acquire;
import io.hotshard.engine.loan.LoanMessage.Return;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

/**
 * If an acquire costs its owner more as the backlog grows, then a large backlog saturates the owner long after the load
 * has ended.
 */
final class ContentionCostTest {
    private static final int SMALL_CALL_COUNT = 1_000;
    private static final int LARGE_CALL_COUNT = 8_000;
    /** Allows for searches of logarithmic cost. */
    private static final double MAX_COST_RATIO = 1.5;

    @Test
    void drainsBacklogInOnePartitionAtConstantCostPerCall() throws ReflectiveOperationException {
        StepCounter counter = new StepCounter();
        long smallStepsPerCall = counter.countSteps(Backlog.class, SMALL_CALL_COUNT) / SMALL_CALL_COUNT;
        long largeStepsPerCall = counter.countSteps(Backlog.class, LARGE_CALL_COUNT) / LARGE_CALL_COUNT;
        assertTrue(
                largeStepsPerCall < MAX_COST_RATIO * smallStepsPerCall,
                "stepsPerCall grew from " + smallStepsPerCall + " to " + largeStepsPerCall);
    }

    /**
     * The acquires of callCount rows of one partition all wait for one scan, are repeated, and are then granted at
     * once.
     */
    static final class Backlog implements IntConsumer {
        @Override
        public void accept(int callCount) {
            try (Scenario scenario = Scenario.startCluster()) {
                HeldFrames returns = scenario.network.holdMessages(Return.class);
                scenario.sendCall(INCREMENT, THIRD, scenario.getCounterId(OWNER, 0))
                        .awaitCount();
                DirectCall scan = scenario.sendCall(SCAN, OWNER);
                scenario.cluster.runFor(5);
                HeldFrames acquires = scenario.network.holdMessages(Acquire.class);
                List<DirectCall> reads = scenario.getCounterIds(OWNER, 1, callCount).stream()
                        .map(counterId -> scenario.sendCall(READ, HOME, counterId))
                        .toList();
                scenario.waitUntil(() -> scenario.getStatistics(HOME).parkedCallCount() == callCount);

                scenario.runForRoundTrip();
                acquires.releaseFrames();
                acquires.releaseFrames();
                scenario.runForRoundTrip();
                assertEquals(1, scenario.getStatistics(OWNER).lentRowCount(), "lentRowCount while the scan waits");

                returns.releaseFrames();
                assertEquals(List.of(1L), scan.awaitCounts());
                reads.forEach(read -> assertEquals(0, read.awaitCount()));
                scenario.checkConvergence();
            }
        }
    }
}
