package io.hotshard.replication;

/**
 * What a replica says about itself in every message. The receiver's {@link Registry} decides how far that counts.
 *
 * @param incarnation distinguishes this start of the replica from all others
 * @param directoryId the ID that the replica's directory holds durably
 * @param verified whether directoryId was assigned to this incarnation, and not found at its start
 * @param arbiter whether the replica has opened the files of an arbiter
 */
record Identity(long incarnation, long directoryId, boolean verified, boolean arbiter) {
    static final long NO_INCARNATION = 0;

    /** The ID of a directory that was found empty or damaged. No registry accepts it. Assigned IDs are odd. */
    static final long NO_DIRECTORY_ID = 0;
    /** The ID of an initial voter's directory until its first verification. */
    static final long INITIAL_DIRECTORY_ID = 2;
    /** The ID of an intact directory whose hard state has version 2, which stores none. */
    static final long UPGRADED_DIRECTORY_ID = 4;

    static final Identity UNKNOWN = new Identity(NO_INCARNATION, NO_DIRECTORY_ID, false, false);
}
