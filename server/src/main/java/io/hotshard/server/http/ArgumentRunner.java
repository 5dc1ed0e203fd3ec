package io.hotshard.server.http;

import io.hotshard.api.Catalog;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.FunctionMonitor.Phase;
import io.hotshard.api.FunctionRefusedException;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.transaction.FunctionRunner;
import io.hotshard.engine.transaction.TransientFailures;
import io.hotshard.protocol.CallError;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the argument constructor and home selector of a version, and interprets their failures. */
public final class ArgumentRunner {
    private ArgumentRunner() {}

    /**
     * Returns the value of code, or null if the version refuses the arguments. Throws OVERLOADED if code failed for a
     * reason that the first attempt need not have had, such as a limit or a stack overflow. A quarantined constructor counts as a refusal
     * if skipsQuarantined is set, and otherwise causes OVERLOADED too.
     */
    public static <T> @Nullable T tryRun(
            Catalog catalog,
            TransactionFunction<?, ?> function,
            Supplier<T> code,
            Consumer<FunctionMonitor> endExecution,
            boolean skipsQuarantined) {
        FunctionMonitor monitor = catalog.getMonitor();
        try {
            monitor.beginExecution(function, Phase.ARGUMENTS);
            return code.get();
        } catch (RuntimeException | Error failure) {
            if (!skipsQuarantined && failure instanceof FunctionRefusedException) {
                throw new HotshardException(
                        ErrorCode.OVERLOADED,
                        Outcome.UNKNOWN,
                        "an earlier version may have executed the request, and " + failure.getMessage());
            }
            requireRefusal(monitor, function, failure);
            return null;
        } finally {
            endExecution.accept(monitor);
        }
    }

    /** Throws OVERLOADED unless failure counts as a refusal of the arguments in {@link #tryRun}. */
    static void requireRefusal(FunctionMonitor monitor, TransactionFunction<?, ?> function, Throwable failure) {
        boolean isTransient = failure instanceof FunctionRefusedException refusal
                ? refusal.getErrorCode().isRetryable()
                : TransientFailures.isTransient(monitor, failure);
        if (isTransient) {
            throw new HotshardException(
                    ErrorCode.OVERLOADED,
                    Outcome.UNKNOWN,
                    "another version of function " + function + " could not construct the arguments in time");
        }
    }

    /** Converts what a constructor or a selector threw, as a shard does. It must precede the end of the execution. */
    static HotshardException describeFailure(
            FunctionMonitor monitor, TransactionFunction<?, ?> function, Throwable failure) {
        Throwable limitError = TransientFailures.findLimitError(monitor);
        CallError error = FunctionRunner.describeFailure(
                function, limitError == null ? failure : limitError, ErrorCode.INVALID_ARGUMENT);
        boolean isOutOfMemory = TransientFailures.hasCause(failure, OutOfMemoryError.class);
        // An earlier attempt can have succeeded, and its result cannot be looked up without the arguments.
        boolean mayHaveResult =
                limitError != null || (!isOutOfMemory && TransientFailures.isTransient(monitor, failure));
        Outcome outcome = mayHaveResult && !function.isReadOnly() ? Outcome.UNKNOWN : Outcome.NOT_APPLIED;
        boolean isRetryable = isOutOfMemory || monitor.permitsRetry(function);
        return new HotshardException(isRetryable ? ErrorCode.OVERLOADED : error.code(), outcome, error.message());
    }
}
