package io.hotshard.bench.executor;

import io.hotshard.api.Catalog;

/** An application and a crowd's calls to it, for {@link ExecutorBenchmark}. */
interface CallMix {
    Catalog getCatalog();

    int getShardCount();

    int getAttemptsPerMs();

    /** Creates the rows that attemptCount attempts need. */
    void loadRows(InProcessClients clients, int attemptCount);

    /** Sends one call to the hot partition, and later its follow-up calls. */
    void sendAttempt(InProcessClients clients);

    /** Throws IllegalStateException unless the stored rows are what the results imply. */
    void auditRows(InProcessClients clients);

    static void requireEqual(String name, long expected, long actual) {
        if (actual != expected) {
            throw new IllegalStateException(name + "=" + actual + " differs from expected=" + expected);
        }
    }
}
