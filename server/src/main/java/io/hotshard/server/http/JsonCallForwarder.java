package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.server.http.FunctionRoutes.FunctionCaller;
import java.util.concurrent.CompletableFuture;

/** Sends a {@link JsonCall} to its shard. A write that the running schema refuses can still have a stored result. */
final class JsonCallForwarder {
    private JsonCallForwarder() {}

    /** Returns the binary result. */
    static CompletableFuture<byte[]> fetchResult(JsonCall call, FrontEndSchemas schemas, FunctionCaller caller) {
        EncodedCall encodedCall;
        try {
            encodedCall = call.encodeCall(schemas.current());
        } catch (HotshardException refusal) {
            return fetchStoredResult(call, schemas, caller, refusal);
        }
        return caller.forwardCall(encodedCall, call.getParsedRequestId())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(translateFailure(failure)));
    }

    private static CompletableFuture<byte[]> fetchStoredResult(
            JsonCall call, FrontEndSchemas schemas, FunctionCaller caller, HotshardException refusal) {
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
                        : CompletableFuture.failedFuture(failure));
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
