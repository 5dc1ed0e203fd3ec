package io.hotshard.server.application;

import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.TransactionFunction;
import io.netty.util.concurrent.FastThreadLocal;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Stops application code that runs too long or allocates too much. Instrumented code calls {@link #countStep} in each
 * loop, lambda and recursive method, which costs one read of a flag. A watchdog thread sets that flag only while some
 * execution has lasted a whole tick, so ordinary calls are never counted or timed.
 */
public final class ExecutionGuard implements FunctionMonitor {
    static final ExecutionGuard INSTANCE = new ExecutionGuard();

    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(10);
    /** Smaller arrays accumulate slowly enough for the watchdog. */
    private static final int MIN_CHARGED_ARRAY_LENGTH = 16_384;

    private static final int COLD_START_RETRY_COUNT = 3;

    private static final List<ThreadBudget> BUDGETS = new CopyOnWriteArrayList<>();
    private static final FastThreadLocal<ThreadBudget> CURRENT_BUDGET = new FastThreadLocal<>() {
        @Override
        protected ThreadBudget initialValue() {
            ThreadBudget budget = new ThreadBudget(Thread.currentThread());
            BUDGETS.add(budget);
            return budget;
        }
    };

    private static volatile boolean counting;

    private final Map<TransactionFunction<?, ?>, Integer> timeoutCountsByFunction =
            Collections.synchronizedMap(new WeakHashMap<>());

    static {
        Thread.ofPlatform().name("function-watchdog").daemon().start(ExecutionGuard::runWatchdog);
    }

    private ExecutionGuard() {}

    public static void countStep() {
        if (counting) {
            CURRENT_BUDGET.get().countStep();
        }
    }

    /** Precedes an allocation, which could exhaust the heap before the next tick. */
    public static void chargeArray(int length, int elementBytes) {
        if (length >= MIN_CHARGED_ARRAY_LENGTH) {
            CURRENT_BUDGET.get().chargeArray(length, elementBytes);
        }
    }

    public static void chargeMatrix(int rowCount, int columnCount) {
        chargeArray(Math.clamp((long) rowCount * Math.max(1, columnCount), 0, Integer.MAX_VALUE), Long.BYTES);
    }

    /** Runs the initialization of an application, which can take far longer than a call. */
    static <T> T runInitialization(Supplier<T> initialization) {
        ThreadBudget budget = CURRENT_BUDGET.get();
        budget.setLimits(ThreadBudget.Limits.INITIALIZATION);
        budget.beginExecution();
        try {
            return initialization.get();
        } finally {
            budget.endExecution();
            budget.setLimits(ThreadBudget.Limits.CALL);
        }
    }

    @Override
    public void beginExecution() {
        CURRENT_BUDGET.get().beginExecution();
    }

    @Override
    public void checkLimits() {
        CURRENT_BUDGET.get().checkLimits();
    }

    /** Interpreted code is many times slower, so a function's first timeouts in this process only train the JIT. */
    @Override
    public boolean permitsRetry(TransactionFunction<?, ?> function) {
        return CURRENT_BUDGET.get().hasTimedOut()
                && timeoutCountsByFunction.merge(function, 1, Integer::sum) <= COLD_START_RETRY_COUNT;
    }

    @Override
    public boolean endExecution() {
        return CURRENT_BUDGET.get().endExecution();
    }

    private static void runWatchdog() {
        ClassLoadingMXBean classLoading = ManagementFactory.getClassLoadingMXBean();
        long lastClassCount = 0;
        while (true) {
            LockSupport.parkNanos(TICK_NS);
            long classCount = classLoading.getTotalLoadedClassCount();
            boolean anySlow = false;
            BUDGETS.removeIf(ThreadBudget::hasThreadEnded);
            for (ThreadBudget budget : BUDGETS) {
                anySlow |= budget.inspectExecution(classCount != lastClassCount);
            }
            lastClassCount = classCount;
            counting = anySlow;
        }
    }
}
