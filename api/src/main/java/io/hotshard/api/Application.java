package io.hotshard.api;

import java.util.List;

/** The tables and functions that a cluster serves. A jar provides one through {@link java.util.ServiceLoader}. */
public interface Application {
    List<Table<?>> getTables();

    List<TransactionFunction<?, ?>> getFunctions();

    /**
     * Returns typical calls. A server runs them repeatedly on a scratch cluster at start-up, so that the JIT has
     * compiled the functions before the first real request. Rounds run in order from 0 on the same data.
     */
    default List<Call<?, ?>> createWarmUpCalls(int round) {
        return List.of();
    }
}
