package io.hotshard.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Blocks on futures that the client completes within a timeout. */
final class Futures {
    private Futures() {}

    /** Returns the result or throws the failure itself. An interrupt does not end the wait, so no outcome is lost. */
    static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
