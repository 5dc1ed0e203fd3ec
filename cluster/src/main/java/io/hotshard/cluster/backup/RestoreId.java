package io.hotshard.cluster.backup;

/**
 * The ID under which the shards log a restore. They skip chunks by sequence, so each way of dividing a backup into chunks
 * needs an ID of its own.
 *
 * @param mergesChanges false for a restore that release 0.4.0 has begun, whose chunks have the scan and then all changes
 */
record RestoreId(long backupId, boolean mergesChanges) {
    long getValue() {
        return mergesChanges ? ~backupId : backupId;
    }
}
