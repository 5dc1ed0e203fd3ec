package io.hotshard.client;

import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import java.util.concurrent.CompletableFuture;

/** Completes a future. */
public record FutureCallback<T>(CompletableFuture<T> future) implements CallCallback<T> {
    @Override
    public void handleResult(T result) {
        future.complete(result);
    }

    @Override
    public void handleError(CallException error) {
        future.completeExceptionally(error);
    }
}
