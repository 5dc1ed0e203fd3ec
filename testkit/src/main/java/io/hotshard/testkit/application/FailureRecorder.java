package io.hotshard.testkit.application;

import io.hotshard.api.FunctionMonitor;
import io.hotshard.api.HotshardException;
import io.hotshard.api.InvalidArgumentException;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.CallOutcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps what functions throw, because a reply carries only a message and a scheduled call has no reply. */
final class FailureRecorder implements FunctionMonitor {
    private record Failure(TransactionFunction<?, ?> function, boolean isScheduled, Throwable thrown) {}

    private final List<Failure> failures = new ArrayList<>();

    @Override
    public void handleFailure(TransactionFunction<?, ?> function, boolean isScheduled, Throwable thrown) {
        failures.add(new Failure(function, isScheduled, thrown));
    }

    /** Without limits, a function can fill the heap by itself, and its test should see that. */
    @Override
    public boolean isHeapExhaustedByOthers(Throwable thrown) {
        return false;
    }

    /** Returns the result of a call of function, or throws its error with the function's exception as the cause. */
    <V extends Record> Result<V> getResult(TransactionFunction<?, V> function, CallOutcome<V> outcome) {
        HotshardException error = outcome.error();
        if (error == null) {
            return outcome.requireResult();
        }
        Throwable cause = failures.stream()
                .filter(failure -> failure.function() == function)
                .map(Failure::thrown)
                .findFirst()
                .orElse(null);
        failures.removeIf(failure -> failure.function() == function);
        throw new TestCallException(error, cause);
    }

    /** Throws AssertionError for the first failure that no caller has received. */
    void requireNoFailure() {
        if (!failures.isEmpty()) {
            Failure failure = failures.getFirst();
            failures.clear();
            throw new AssertionError("function " + failure.function() + " threw " + failure.thrown(), failure.thrown());
        }
    }

    /** Forgets clients' calls that functions refused. A scheduled call that throws the same stays pending for ever. */
    void discardRefusals() {
        failures.removeIf(failure -> !failure.isScheduled() && failure.thrown() instanceof InvalidArgumentException);
    }

    /** Unlike a client's errors, this one has a stack trace and a cause. */
    private static final class TestCallException extends HotshardException {
        TestCallException(HotshardException error, @Nullable Throwable cause) {
            super(error.getErrorCode(), error.getOutcome(), error.getErrorCode() + ": " + error.getMessage(), cause);
        }
    }
}
