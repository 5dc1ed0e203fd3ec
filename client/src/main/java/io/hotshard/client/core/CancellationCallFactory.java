package io.hotshard.client.core;

import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.CallFlags;
import java.util.Objects;

/** Creates the calls that cancel requests. Such a call is a retry that stores REQUEST_CANCELLED instead of executing. */
public final class CancellationCallFactory {
    /** A refusal of the cancellation says nothing about the request's other calls. */
    private record OutcomeCallback<T>(CallCallback<T> target) implements CallCallback<T> {
        @Override
        public void handleResult(T result) {
            target.handleResult(result);
        }

        @Override
        public void handleError(CallException error) {
            target.handleError(
                    error.isFinal()
                            ? error
                            : new CallException(
                                    error.getErrorCode(),
                                    Outcome.UNKNOWN,
                                    String.valueOf(error.getMessage()),
                                    error.getRequestId(),
                                    error.getRetryDelayMs()));
        }
    }

    private CancellationCallFactory() {}

    /** callback gets the request's stored result, which is the error REQUEST_CANCELLED if it had none. */
    public static <A extends Record, V extends Record> FunctionCall<Result<V>> createCall(
            TransactionFunction<A, V> function, A arguments, RequestId requestId, CallCallback<Result<V>> callback) {
        Objects.requireNonNull(requestId, "requestId");
        if (function.isReadOnly()) {
            throw new IllegalArgumentException(
                    "function " + function + " is read-only, so it has no request to cancel");
        }
        FunctionCall<Result<V>> call = new FunctionCall<>(
                EncodedCall.encodeCall(function, arguments).withFlags(CallFlags.CANCEL),
                function.getResultCodec(),
                requestId,
                new OutcomeCallback<>(callback));
        call.function = function;
        return call;
    }
}
