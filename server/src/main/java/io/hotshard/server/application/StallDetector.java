package io.hotshard.server.application;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows one slow execution, and escalates while it passes no check of the guard. It counts only CPU time and the application's waits, and a
 * bounded amount in each tick, so neither a starved thread nor a suspended machine reaches a limit. Watchdog only.
 */
final class StallDetector {
    // The limits on the CPU time since the last check.
    private static final long SUSPICION_NS = TimeUnit.MILLISECONDS.toNanos(15);
    private static final long QUARANTINE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long HALT_NS = TimeUnit.SECONDS.toNanos(10);

    /** An execution this long can cost the leadership, and would then be repeated by the next leader. */
    private static final long OVERRUN_NS = TimeUnit.MILLISECONDS.toNanos(130);

    private static final long MAX_TICK_CPU_NS = 2 * Watchdog.TICK_NS;

    private final Thread thread;
    private final EntryPoint entryPoint;
    private final Quarantines quarantines;
    private long chargedCpuNs;
    private long uncheckedCpuNs;
    private boolean suspected;
    private @Nullable String overrunLocation;

    StallDetector(Thread thread, EntryPoint entryPoint, Quarantines quarantines) {
        this.thread = thread;
        this.entryPoint = entryPoint;
        this.quarantines = quarantines;
    }

    @Nullable
    EntryPoint findSuspect() {
        return suspected ? entryPoint : null;
    }

    void chargeTick(long cpuNs, boolean checkPassed, boolean classesLoaded) {
        long boundedCpuNs = Math.min(cpuNs, MAX_TICK_CPU_NS);
        long previousNs = uncheckedCpuNs;
        uncheckedCpuNs = checkPassed ? 0 : uncheckedCpuNs + boundedCpuNs;
        chargedCpuNs += classesLoaded ? 0 : boundedCpuNs;
        suspected |= uncheckedCpuNs >= SUSPICION_NS;
        if (suspected && chargedCpuNs >= OVERRUN_NS && overrunLocation == null) {
            overrunLocation = describeLocation();
        }
        if (previousNs < QUARANTINE_NS && uncheckedCpuNs >= QUARANTINE_NS) {
            quarantines.quarantineUntilDeploy(entryPoint, describeLocation());
        }
        if (previousNs < HALT_NS && uncheckedCpuNs >= HALT_NS) {
            reportThreadFailure();
        }
    }

    void endExecution() {
        if (overrunLocation != null) {
            quarantines.quarantineTemporarily(entryPoint, overrunLocation);
        }
    }

    /** A server's handler halts the process, which is the only way to recover the thread's replicas and sockets. */
    private void reportThreadFailure() {
        Error failure = new ResourceLimitError(entryPoint + " cannot be interrupted after "
                + TimeUnit.NANOSECONDS.toSeconds(HALT_NS) + " s of CPU time");
        failure.setStackTrace(thread.getStackTrace());
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }

    private String describeLocation() {
        StackTraceElement[] frames = thread.getStackTrace();
        for (int index = 1; index < frames.length; index++) {
            if (ApplicationClassLoader.NAME.equals(frames[index].getClassLoaderName())) {
                return formatMethod(frames[index - 1]) + ", called at " + frames[index].getFileName() + ":"
                        + frames[index].getLineNumber();
            }
        }
        // The JVM truncates a deep stack trace.
        return frames.length == 0 ? "thread " + thread.getName() : formatMethod(frames[0]);
    }

    private static String formatMethod(StackTraceElement frame) {
        return frame.getClassName() + "." + frame.getMethodName();
    }
}
