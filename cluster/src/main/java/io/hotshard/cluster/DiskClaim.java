package io.hotshard.cluster;

/**
 * One replica's part in the space of its node's disk.
 *
 * @param checkpointBytes an upper estimate of its next checkpoint
 * @param pendingBytes what its running checkpoint or transfer has yet to write
 * @param transientBytes what its running checkpoint, transfer and deletions will free
 * @param retainedBytes what it keeps for lagging followers, backups and future segments, and gives up on demand
 */
record DiskClaim(long checkpointBytes, long pendingBytes, long transientBytes, long retainedBytes) {}
