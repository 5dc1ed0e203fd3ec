package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.server.http.FunctionRoutes.FunctionCaller;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Sends a {@link JsonCall} to its shard. A write that the running schema refuses can still have a stored result. */
final class JsonCallForwarder {
    private JsonCallForwarder() {}

    /** Returns the binary result. timeout is that of caller, and also limits a lookup together with its version check. */
    static CompletableFuture<byte[]> fetchResult(
            JsonCall call, FrontEndSchemas schemas, FunctionCaller caller, Duration timeout) {
        EncodedCall encodedCall;
        try {
            encodedCall = call.encodeCall(schemas.current());
        } catch (HotshardException refusal) {
            return fetchStoredResult(call, schemas, caller, refusal, timeout);
        }
        return caller.forwardCall(encodedCall, call.getParsedRequestId())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(translateFailure(failure)));
    }

    private static CompletableFuture<byte[]> fetchStoredResult(
            JsonCall call,
            FrontEndSchemas schemas,
            FunctionCaller caller,
            HotshardException refusal,
            Duration timeout) {
        if (refusal.getErrorCode() == ErrorCode.INVALID_REQUEST_ID) {
            return CompletableFuture.failedFuture(refusal);
        }
        EncodedCall lookup = call.tryEncodeLookup(schemas.current());
        if (lookup == null) {
            return schemas.confirmRefusal(call, refusal);
        }
        return caller.forwardCall(lookup, call.getParsedRequestId())
                .exceptionallyCompose(failure -> isUnknownFunction(failure)
                        ? schemas.confirmRefusal(call, refusal)
                        : CompletableFuture.failedFuture(failure))
                .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure instanceof TimeoutException ? createTimeoutError(timeout) : failure));
    }

    private static HotshardException createTimeoutError(Duration timeout) {
        String message = "the lookup of a result of another version did not end in timeoutMs=" + timeout.toMillis();
        return new HotshardException(ErrorCode.TIMEOUT, Outcome.UNKNOWN, message);
    }

    /** Returns the error for a call that this node has accepted, and that a shard has answered with failure. */
    private static Throwable translateFailure(Throwable failure) {
        return isUnknownFunction(failure)
                ? new HotshardException(
                        ErrorCode.UNAVAILABLE,
                        ((HotshardException) failure).getOutcome(),
                        "this node and the shard run different versions of the application: " + failure.getMessage())
                : failure;
    }

    private static boolean isUnknownFunction(Throwable failure) {
        return failure instanceof HotshardException error && error.getErrorCode() == ErrorCode.UNKNOWN_FUNCTION;
    }
}
