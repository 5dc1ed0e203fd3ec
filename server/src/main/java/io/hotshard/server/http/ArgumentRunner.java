package io.hotshard.server.http;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.FunctionRefusedException;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.TransactionFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the argument constructor and home selector of a version that can have executed a request. */
public final class ArgumentRunner {
    private ArgumentRunner() {}

    /**
     * Returns the value of code, or null if the version refuses the arguments. Throws OVERLOADED if code failed for a
     * reason that the first attempt need not have had. A quarantined constructor counts as a refusal, since it would
     * otherwise keep the deploy of its fix from taking effect.
     */
    public static <T> @Nullable T tryRun(
            Catalog catalog,
            TransactionFunction<?, ?> function,
            Supplier<T> code,
            Consumer<FunctionMonitor> endExecution) {
        FunctionMonitor monitor = catalog.getMonitor();
        try {
            monitor.beginExecution(function, Phase.ARGUMENTS);
            return code.get();
        } catch (RuntimeException | Error failure) {
            boolean isTransient = failure instanceof FunctionRefusedException refusal
                    ? refusal.getErrorCode().isRetryable()
                    : failure instanceof OutOfMemoryError || monitor.permitsRetry(function);
            if (isTransient) {
                throw new HotshardException(
                        ErrorCode.OVERLOADED,
                        Outcome.UNKNOWN,
                        "another version of function " + function + " could not construct the arguments in time");
            }
            return null;
        } finally {
            endExecution.accept(monitor);
        }
    }
}
