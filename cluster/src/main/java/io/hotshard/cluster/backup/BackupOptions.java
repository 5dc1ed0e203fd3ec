package io.hotshard.cluster.backup;

/**
 * The settings of a backup or a restore.
 *
 * @param chunkBytes the approximate size of a request or reply with data
 * @param timeoutNs for how long a shard may be unavailable before the command fails
 */
public record BackupOptions(int chunkBytes, long timeoutNs) {
    /** A chunk is the size of a full batch, and the timeout outlasts a failover and a node's restart. */
    public static final BackupOptions DEFAULT = new BackupOptions(256 * 1024, 60_000_000_000L);
}
