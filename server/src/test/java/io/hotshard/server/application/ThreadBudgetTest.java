package io.hotshard.server.application;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.sun.management.ThreadMXBean;
import io.hotshard.api.FunctionMonitor.Phase;
import io.netty.util.internal.InternalThreadLocalMap;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ThreadBudgetTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int LIMIT_BYTES = 4 << 20;
    private static final long RACE_ERROR_BYTES = 3L << 30;

    private final List<byte[]> arrays = new ArrayList<>();
    private long errorBytes;
    private final ThreadBudget budget = new ThreadBudget(
            Thread.currentThread(), () -> THREADS.getCurrentThreadAllocatedBytes() + errorBytes, System::nanoTime);

    @Test
    void registersNoThreadOutsideExecutions() {
        runOnNewThread(() -> {
            ExecutionGuard.recordLongStream();
            assertFalse(ExecutionGuard.isInCall());
            assertFalse(ExecutionGuard.isInCallWithLongStream());
            assertNull(InternalThreadLocalMap.getIfSet());
        });
    }

    @Test
    void registersEachThreadOnce() {
        runOnNewThread(() -> assertSame(Watchdog.watchCurrentThread(), Watchdog.watchCurrentThread()));
    }

    private static void runOnNewThread(Runnable action) {
        CompletableFuture.runAsync(action, Thread.ofPlatform()::start).join();
    }

    @Test
    void ignoresWatchdogReadingsThatAreTooHigh() {
        startExecution();
        errorBytes = RACE_ERROR_BYTES;
        budget.inspectExecution(false, null);
        budget.inspectExecution(false, null);

        assertDoesNotThrow(budget::checkLimits);
    }

    @ParameterizedTest(name = "initialErrorBytes={0}")
    @ValueSource(longs = {0, RACE_ERROR_BYTES})
    void stopsExecutionThatExceedsTheLimit(long initialErrorBytes) {
        errorBytes = initialErrorBytes;
        startExecution();
        errorBytes = 0;
        budget.inspectExecution(false, null);
        arrays.add(new byte[2 * LIMIT_BYTES]);
        budget.inspectExecution(false, null);

        assertThrows(ResourceLimitError.class, budget::checkLimits);
    }

    /** The limits count from the second tick. */
    private void startExecution() {
        budget.setLimits(new ThreadBudget.Limits(Integer.MAX_VALUE, Integer.MAX_VALUE, LIMIT_BYTES));
        budget.beginExecution(0, "allocate", Phase.BODY);
        budget.inspectExecution(false, null);
        budget.inspectExecution(false, null);
    }
}
