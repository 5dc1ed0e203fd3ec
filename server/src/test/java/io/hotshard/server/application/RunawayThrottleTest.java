package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.FunctionRefusedException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Drives a thread's budget with a simulated clock. */
final class RunawayThrottleTest {
    private static final long EXECUTION_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private long nowNs;
    private final ThreadBudget budget = new ThreadBudget(Thread.currentThread(), () -> 0, () -> nowNs);

    @Test
    void leavesHalfOfTheThreadToOtherFunctions() {
        budget.setLimits(new ThreadBudget.Limits(0, 0, Long.MAX_VALUE));
        int executionCount = 0;
        for (int step = 0; step < 1000; step++) {
            executionCount += tryExecute("runaway", true) ? 1 : 0;
            assertTrue(tryExecute("other", false));
            nowNs += EXECUTION_NS;
        }

        assertEquals(500 + RunawayThrottle.BURST_COUNT, executionCount, 1);
        nowNs += RunawayThrottle.INTERVAL_NS;
        for (int step = 0; step < 100; step++) {
            assertTrue(tryExecute("runaway", false));
        }
    }

    @Test
    void refusesOnlyThePartitionsThatTimeOut() {
        budget.setLimits(new ThreadBudget.Limits(0, 0, Long.MAX_VALUE));
        int executionCount = 0;
        for (int step = 0; step < 1000; step++) {
            executionCount += tryExecute("runaway", 1 + step % 8, true) ? 1 : 0;
            assertTrue(tryExecute("runaway", 100, false), "step=" + step);
            nowNs += EXECUTION_NS;
        }

        assertEquals(500, executionCount, 2 * RunawayThrottle.BURST_COUNT + 1);
    }

    @Test
    void limitsTimeoutsInEverNewPartitions() {
        budget.setLimits(new ThreadBudget.Limits(0, 0, Long.MAX_VALUE));
        int executionCount = 0;
        for (int step = 0; step < 1000; step++) {
            executionCount += tryExecute("runaway", step, true) ? 1 : 0;
            nowNs += EXECUTION_NS;
        }

        assertEquals(500 + 2 * RunawayThrottle.BURST_COUNT, executionCount, 1);
    }

    @Test
    void runsCheapCallsWhileTimeoutsNameEverNewPartitions() {
        budget.setLimits(new ThreadBudget.Limits(0, 0, Long.MAX_VALUE));
        for (int partitionHash = 1; partitionHash <= 2 * RunawayThrottle.BURST_COUNT + 1; partitionHash++) {
            assertTrue(tryExecute("runaway", partitionHash, true));
        }

        assertTrue(tryExecute("runaway", 100, false));
        assertTrue(tryRunUntilAborted(101));
        assertFalse(tryExecute("runaway", 101, false));

        // Each trial has used at least MAX_TRIAL_CPU_NS, which costs ten times as much of a burst of 1 s.
        int trialCount = 0;
        while (tryRunUntilAborted(1000 + trialCount) && trialCount < 1000) {
            trialCount++;
        }
        assertTrue(trialCount < 250, "trialCount=" + trialCount);
    }

    @Test
    @ExpectedToFail(
            value = "the throttle knows partitions, but not callers",
            withExceptions = AssertionFailedError.class)
    void runsCheapCallInPartitionThatTimesOut() {
        budget.setLimits(new ThreadBudget.Limits(0, 0, Long.MAX_VALUE));
        for (int index = 0; index <= RunawayThrottle.BURST_COUNT; index++) {
            boolean _ = tryExecute("runaway", true);
        }

        assertTrue(tryExecute("runaway", false));
    }

    /** Returns false if the execution is refused. The clock advances too little for the bucket of timeouts to get a token. */
    private boolean tryRunUntilAborted(long partitionHash) {
        try {
            budget.beginExecution(1, "runaway", Phase.BODY, partitionHash);
            nowNs += RunawayThrottle.MAX_TRIAL_CPU_NS + 1;
            assertThrows(ResourceLimitError.class, () -> {
                for (int step = 0; step < 10_000_000; step++) {
                    budget.countStep();
                }
            });
            assertTrue(budget.hasAbortedTrial());
            return true;
        } catch (FunctionRefusedException _) {
            return false;
        } finally {
            budget.endExecution();
        }
    }

    private boolean tryExecute(String functionName, boolean timesOut) {
        return tryExecute(functionName, 1, timesOut);
    }

    /** Returns false if the execution is refused. */
    private boolean tryExecute(String functionName, long partitionHash, boolean timesOut) {
        try {
            budget.beginExecution(1, functionName, Phase.BODY, partitionHash);
            if (timesOut) {
                budget.inspectExecution(false, null);
                budget.inspectExecution(false, null);
            }
            return true;
        } catch (FunctionRefusedException refusal) {
            assertEquals(ErrorCode.OVERLOADED, refusal.getErrorCode());
            return false;
        } finally {
            budget.endExecution();
        }
    }
}
