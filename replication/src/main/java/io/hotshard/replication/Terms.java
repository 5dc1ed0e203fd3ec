package io.hotshard.replication;

/**
 * Encodes a shard's recoveries in its term. A recovery, in which an operator accepts the loss of committed entries,
 * moves the shard to the next multiple of {@link #TERMS_PER_RECOVERY}. So no lost term is used again, and whoever sees
 * two terms of a shard can tell whether a recovery lies between them.
 */
public final class Terms {
    /** Continuous elections would take years to use this many terms. */
    private static final long TERMS_PER_RECOVERY = 1_000_000_000;

    private Terms() {}

    /** Returns a number that is 0 until the shard's first recovery, and that each recovery increases. */
    public static long getRecoveryEpoch(long term) {
        return term / TERMS_PER_RECOVERY;
    }

    static long getNextRecoveryTerm(long term) {
        return (getRecoveryEpoch(term) + 1) * TERMS_PER_RECOVERY;
    }
}
