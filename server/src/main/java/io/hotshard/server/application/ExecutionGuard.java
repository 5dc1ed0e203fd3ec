package io.hotshard.server.application;

import io.hotshard.api.Catalog;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.schema.LayoutSteps;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/**
 * Stops application code that runs too long or allocates too much. Instrumented code calls {@link #countStep} in each
 * loop, lambda, callback and recursive method, which costs one read of a flag. The {@link Watchdog} sets that flag only
 * while some execution has lasted a whole tick, so ordinary calls are never counted or timed.
 */
public final class ExecutionGuard implements FunctionMonitor {
    /** Smaller arrays accumulate slowly enough for the watchdog. */
    private static final int MIN_CHARGED_ARRAY_LENGTH = 16_384;

    private static final double MIN_CHECKED_ESTIMATE_NS = 100_000;

    private static final int COLD_START_RETRY_COUNT = 3;

    private static final FastThreadLocal<ThreadBudget> CURRENT_BUDGET = new FastThreadLocal<>() {
        @Override
        protected ThreadBudget initialValue() {
            return Watchdog.watchCurrentThread();
        }
    };

    static {
        LayoutSteps.setListener(ExecutionGuard::countStep);
    }

    private final long releaseId;
    private final ClassLoader loader;
    private final Map<TransactionFunction<?, ?>, Integer> timeoutCountsByFunction =
            Collections.synchronizedMap(new WeakHashMap<>());

    /** entriesByName is the content of the jar, and loader defines its classes. */
    ExecutionGuard(long version, Map<String, byte[]> entriesByName, ClassLoader loader) {
        this.loader = loader;
        CRC32C checksum = new CRC32C();
        new TreeMap<>(entriesByName).values().forEach(checksum::update);
        this.releaseId = EntryPoint.createReleaseId(version, (int) checksum.getValue());
    }

    /** Describes the quarantines that this process applies to catalog. */
    public static List<String> describeQuarantines(Catalog catalog) {
        Quarantines quarantines = Watchdog.getQuarantines();
        if (quarantines == null || !(catalog.getMonitor() instanceof ExecutionGuard guard)) {
            return List.of();
        }
        return quarantines.listActiveQuarantines().stream()
                .filter(quarantine -> quarantine.entryPoint().coversRelease(guard.releaseId))
                .map(Quarantine::toString)
                .toList();
    }

    public static void countStep() {
        if (Watchdog.isAnyExecutionSlow()) {
            ThreadBudget budget = CURRENT_BUDGET.getIfExists();
            if (budget != null) {
                budget.countStep();
            }
        }
    }

    public static void beginClassInitializer() {
        CURRENT_BUDGET.get().beginClassInitializer();
    }

    public static void endClassInitializer() {
        CURRENT_BUDGET.get().endClassInitializer();
    }

    /** Precedes an allocation, which could exhaust the heap before the next tick. */
    public static void chargeArray(int length, int elementBytes) {
        if (length >= MIN_CHARGED_ARRAY_LENGTH) {
            CURRENT_BUDGET.get().chargeArray(length, elementBytes);
        }
    }

    /** Precedes a JDK call that allocates byteCount unless its receiver already has that capacity. */
    static void chargeCapacity(long byteCount) {
        CURRENT_BUDGET.get().chargeAllocation(byteCount, true);
    }

    /** Precedes a JDK call that nothing can interrupt, and that takes about estimatedNs of CPU time. */
    static void checkEstimate(double estimatedNs) {
        if (estimatedNs >= MIN_CHECKED_ESTIMATE_NS) {
            CURRENT_BUDGET.get().checkEstimate(estimatedNs);
        }
    }

    public static void chargeMatrix(int rowCount, int columnCount, int elementBytes) {
        chargeArray(Math.clamp((long) rowCount * Math.max(1, columnCount), 0, Integer.MAX_VALUE), elementBytes);
    }

    /** An initialization keeps its threads and the JDK's own allocations, since a jar that is deployed must keep loading. */
    static boolean isInCall() {
        ThreadBudget budget = CURRENT_BUDGET.getIfExists();
        return budget != null && budget.isInCall();
    }

    static void recordLongStream() {
        ThreadBudget budget = CURRENT_BUDGET.getIfExists();
        if (budget != null) {
            budget.recordLongStream();
        }
    }

    static boolean isInCallWithLongStream() {
        ThreadBudget budget = CURRENT_BUDGET.getIfExists();
        return budget != null && budget.isInCallWithLongStream();
    }

    /** Runs the initialization of an application, which can take far longer than a call. */
    static <T> T runInitialization(ClassLoader loader, Supplier<T> initialization) {
        ThreadBudget budget = CURRENT_BUDGET.get();
        budget.setLimits(ThreadBudget.Limits.INITIALIZATION);
        budget.beginExecution(0, null, Phase.BODY);
        budget.replaceContextLoader(loader);
        try {
            return initialization.get();
        } finally {
            budget.endExecution();
            budget.setLimits(ThreadBudget.Limits.CALL);
        }
    }

    @Override
    public void beginExecution(TransactionFunction<?, ?> function, Phase phase) {
        beginExecution(function, phase, ThreadBudget.NO_PARTITION);
    }

    @Override
    public void beginExecution(TransactionFunction<?, ?> function, Phase phase, long partitionHash) {
        Quarantines quarantines = Watchdog.getQuarantines();
        if (quarantines != null) {
            quarantines.checkEntryPoint(releaseId, function.getName(), phase);
        }
        ThreadBudget budget = CURRENT_BUDGET.get();
        budget.beginExecution(releaseId, function.getName(), phase, partitionHash);
        budget.replaceContextLoader(loader);
    }

    @Override
    public void checkLimits() {
        CURRENT_BUDGET.get().checkLimits();
    }

    @Override
    public void recordStep() {
        countStep();
    }

    @Override
    public boolean isHeapExhaustedByOthers(Throwable thrown) {
        return FunctionMonitor.super.isHeapExhaustedByOthers(thrown)
                && !CURRENT_BUDGET.get().hasExceededAllocation();
    }

    /** Interpreted code is many times slower, so a function's first timeouts in this process only train the JIT. A trial had too little time. */
    @Override
    public boolean permitsRetry(TransactionFunction<?, ?> function) {
        ThreadBudget budget = CURRENT_BUDGET.get();
        return budget.hasAbortedTrial()
                || (budget.hasTimedOut()
                        && !isWarmUp()
                        && timeoutCountsByFunction.merge(function, 1, Integer::sum) <= COLD_START_RETRY_COUNT);
    }

    @Override
    public boolean isWarmUp() {
        return Thread.currentThread().getThreadGroup() instanceof ScratchThreadGroup;
    }

    @Override
    public boolean endExecution() {
        return CURRENT_BUDGET.get().endExecution();
    }
}
