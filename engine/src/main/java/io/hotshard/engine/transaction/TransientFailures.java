package io.hotshard.engine.transaction;

import io.hotshard.api.FunctionMonitor;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes the failures of application code that another execution with equal input need not have. */
public final class TransientFailures {
    private TransientFailures() {}

    /** It must precede the end of the execution that has thrown failure. A class can fail to load after a read error. */
    public static boolean isTransient(FunctionMonitor monitor, Throwable failure) {
        return hasCause(failure, VirtualMachineError.class)
                || hasCause(failure, LinkageError.class)
                || findLimitError(monitor) != null;
    }

    /** Returns null unless the current execution has exceeded its CPU time or allocation. Both vary between executions. */
    public static @Nullable Throwable findLimitError(FunctionMonitor monitor) {
        try {
            monitor.checkLimits();
            return null;
        } catch (RuntimeException | Error limitError) {
            return limitError;
        }
    }

    /** A constructor that is called by reflection has its Error wrapped twice. */
    private static boolean hasCause(Throwable failure, Class<? extends Error> errorType) {
        try {
            return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                    .limit(3)
                    .anyMatch(errorType::isInstance);
        } catch (Throwable _) {
            // An application's exception can override getCause.
            return false;
        }
    }
}
