package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.client.core.ClientOptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Limits an HTTP call that has several asynchronous steps to the timeout of a call that is forwarded once. */
record ResponseDeadline(long startNs) {
    private static final long TIMEOUT_NS = ClientOptions.DEFAULT.timeout().toNanos();

    /** Returns step, or a future like it that fails with TIMEOUT at the deadline. */
    <T> CompletableFuture<T> limitWait(CompletableFuture<T> step) {
        if (step.isDone()) {
            return step;
        }
        return step.copy()
                .orTimeout(getRemainingNs(), TimeUnit.NANOSECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof TimeoutException ? createTimeout() : failure));
    }

    /** Throws TIMEOUT after the deadline, so that no step starts once the response has been sent. */
    void requireRemainingTime() {
        if (getRemainingNs() <= 0) {
            throw createTimeout();
        }
    }

    private long getRemainingNs() {
        return startNs + TIMEOUT_NS - System.nanoTime();
    }

    private static HotshardException createTimeout() {
        return new HotshardException(
                ErrorCode.TIMEOUT,
                Outcome.UNKNOWN,
                "the call, which involves another version of the application, did not end in "
                        + TimeUnit.NANOSECONDS.toMillis(TIMEOUT_NS) + " ms");
    }
}
