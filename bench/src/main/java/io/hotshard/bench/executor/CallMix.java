package io.hotshard.bench.executor;

import io.hotshard.api.Catalog;

/** An application and a crowd's calls to it, for {@link ExecutorBenchmark}. */
interface CallMix {
    enum Kind {
        SELLOUT(1, 2_000),
        SALES(1, 1_000),
        /** SALES with the wallets on eight shards. */
        REMOTE(8, 400),
        CHURN(8, 80),
        /** CHURN with the wallets on the shards of a full cluster, so that few calls share a loan. */
        FANOUT(300, 80),
        /** FANOUT in the largest cluster. */
        FANOUT_1000(1_000, 80),
        /** One shared shard of a tour: CHURN on many events, beside reads of their seat maps. */
        TOUR(216, 30);

        final int shardCount;
        final int attemptsPerMs;

        Kind(int shardCount, int attemptsPerMs) {
            this.shardCount = shardCount;
            this.attemptsPerMs = attemptsPerMs;
        }

        boolean hasRefunds() {
            return this == CHURN || this == FANOUT || this == FANOUT_1000 || this == TOUR;
        }

        boolean isEveryAttemptPaid() {
            return this == SALES || this == REMOTE;
        }
    }

    /** As long as the IDs of the cluster benchmark, since encoded sizes depend on that. */
    long FIRST_ID = 1_800_000_000_000_000L;

    Catalog getCatalog();

    Kind getKind();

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
