package io.hotshard.server.application;

import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The one thread of a process that inspects the executions of all others, once per tick. */
final class Watchdog {
    static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final List<ThreadBudget> BUDGETS = new CopyOnWriteArrayList<>();
    private static final Thread THREAD =
            Thread.ofPlatform().name("function-watchdog").daemon().unstarted(Watchdog::runTicks);

    private static volatile boolean anyExecutionSlow;
    /** Null in a process that runs no node. */
    private static volatile @Nullable Quarantines quarantines;

    private Watchdog() {}

    /** The first call starts the watchdog, so a process that loads no jar has none. */
    static synchronized ThreadBudget watchCurrentThread() {
        if (THREAD.getState() == Thread.State.NEW) {
            THREAD.start();
        }
        // The common pool clears its workers' thread-local variables between tasks.
        for (ThreadBudget budget : BUDGETS) {
            if (budget.belongsToCurrentThread()) {
                return budget;
            }
        }
        ThreadBudget budget = new ThreadBudget(Thread.currentThread());
        BUDGETS.add(budget);
        return budget;
    }

    /** Returns whether some execution has lasted a whole tick, or some thread runs trials. */
    static boolean isAnyExecutionSlow() {
        return anyExecutionSlow;
    }

    static @Nullable Quarantines getQuarantines() {
        return quarantines;
    }

    static void setQuarantines(@Nullable Quarantines newQuarantines) {
        quarantines = newQuarantines;
    }

    private static void runTicks() {
        ClassLoadingMXBean classLoading = ManagementFactory.getClassLoadingMXBean();
        long lastClassCount = 0;
        while (true) {
            LockSupport.parkNanos(TICK_NS);
            long classCount = classLoading.getTotalLoadedClassCount();
            inspectExecutions(classCount != lastClassCount, quarantines);
            lastClassCount = classCount;
        }
    }

    private static void inspectExecutions(boolean classesLoaded, @Nullable Quarantines nodeQuarantines) {
        boolean anySlow = false;
        Set<EntryPoint> suspects = new HashSet<>();
        BUDGETS.removeIf(ThreadBudget::hasThreadEnded);
        for (ThreadBudget budget : BUDGETS) {
            anySlow |= budget.inspectExecution(classesLoaded, nodeQuarantines);
            anySlow |= budget.consumeTrialTick();
            EntryPoint suspect = budget.findSuspect();
            if (suspect != null) {
                suspects.add(suspect);
            }
        }
        anyExecutionSlow = anySlow;
        if (nodeQuarantines != null) {
            nodeQuarantines.setLocalSuspects(suspects);
        }
    }
}
