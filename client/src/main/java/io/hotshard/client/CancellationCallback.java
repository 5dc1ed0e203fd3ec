package io.hotshard.client;

import io.hotshard.api.ErrorCode;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Completes future with the request's result, or with an empty Optional if the request is cancelled. */
record CancellationCallback<T>(CompletableFuture<Optional<T>> future) implements CallCallback<T> {
    @Override
    public void handleResult(T result) {
        future.complete(Optional.of(result));
    }

    @Override
    public void handleError(CallException error) {
        if (error.getErrorCode() == ErrorCode.REQUEST_CANCELLED) {
            future.complete(Optional.empty());
        } else {
            future.completeExceptionally(error);
        }
    }
}
