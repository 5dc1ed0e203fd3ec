package io.hotshard.replication;

import java.util.concurrent.TimeUnit;

/**
 * Encodes a shard's recoveries in its term. A recovery, in which an operator accepts the loss of committed entries,
 * moves the shard to the first term of a later epoch. So no lost term is used again, and whoever sees two terms of a
 * shard can tell whether a recovery lies between them.
 */
public final class Terms {
    /** One election per second would take 115 days to use this many terms. */
    private static final long TERMS_PER_RECOVERY = 10_000_000;

    /** 25 years of seconds. Even after a recovery with a wrong clock, terms stay below 2^53, and so exact in JSON. */
    private static final long MAX_CLOCK_EPOCH = 800_000_000;

    private Terms() {}

    /** Returns a number that is 0 until the shard's first recovery, and that each recovery increases. */
    public static long getRecoveryEpoch(long term) {
        return term / TERMS_PER_RECOVERY;
    }

    /** The new epoch is at least the cluster's age in seconds, because term can predate a recovery that was lost. */
    static long getNextRecoveryTerm(long term, long clusterAgeMs) {
        long clockEpoch = Math.min(TimeUnit.MILLISECONDS.toSeconds(clusterAgeMs), MAX_CLOCK_EPOCH);
        return Math.max(getRecoveryEpoch(term) + 1, clockEpoch) * TERMS_PER_RECOVERY;
    }
}
