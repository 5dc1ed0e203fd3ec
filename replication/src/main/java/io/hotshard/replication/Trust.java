package io.hotshard.replication;

/** How far a replica's votes and acknowledgements count (see {@link Quorum}). It only rises within an incarnation. */
enum Trust {
    /** Formatted as a learner and never verified since. It may have been a voter before, and counts in no quorum. */
    LEARNER,
    /** Found its directory empty or damaged, and has not been verified since. */
    REJOINING,
    /** Has a directory that looks intact, but may be an old copy. */
    UNVERIFIED,
    /** Holds a committed entry that was appended after it started. */
    VERIFIED;

    boolean isAtLeast(Trust other) {
        return compareTo(other) >= 0;
    }
}
