package io.hotshard.api;

import java.util.List;

/** The tables and functions that a cluster serves. A jar provides one through {@link java.util.ServiceLoader}. */
public interface Application {
    List<Table<?>> getTables();

    List<TransactionFunction<?, ?>> getFunctions();

    /**
     * Returns typical calls. A server runs them repeatedly on a scratch cluster at start-up, so that the JIT has
     * compiled the functions before the first real request. Round 0 completes first, on empty tables; later rounds
     * overlap. An empty round is the last.
     */
    default List<Call<?, ?>> createWarmUpCalls(int round) {
        return List.of();
    }
}
