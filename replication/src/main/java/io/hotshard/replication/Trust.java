package io.hotshard.replication;

/** How far a replica's votes and acknowledgements count under one {@link Registry}. See {@link Quorum}. */
enum Trust {
    /** Counts in no quorum: its directory is empty, damaged or outdated, or its process is superseded. */
    EXCLUDED,
    /** Counts only in the quorum of all voters: it started on the registered directory, or on a copy of it. */
    UNVERIFIED,
    /** Counts in every quorum: it is the registered process, and its registration is committed. */
    VERIFIED
}
