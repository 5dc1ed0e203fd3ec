package io.hotshard.cluster.backup.legacy;

import io.hotshard.cluster.backup.BackupManifest;
import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.engine.batch.ShardCounters;
import io.hotshard.engine.batch.TimeBounds;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The manifest of backup formats 1 and 2. Format 2 ends with an expiry floor that was lowered automatically. That counts as
 * reset, so it is not read.
 */
public record Format2Manifest(
        long backupId,
        ShardCounters counters,
        List<ShardRange> owners,
        List<ShardFiles> shards,
        List<FileEntry> attachments,
        @Nullable TimeBounds timeBounds) {
    public static final int VERSION = 2;

    public BackupManifest toManifest() {
        return new BackupManifest(backupId, counters, owners, shards, attachments, timeBounds, null, null);
    }
}
