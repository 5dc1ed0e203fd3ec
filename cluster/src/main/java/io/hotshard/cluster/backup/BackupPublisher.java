package io.hotshard.cluster.backup;

import io.hotshard.cluster.archive.ArchiveReference;
import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.engine.batch.ShardCounters;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.TimeBounds;
import io.hotshard.engine.move.Claim;
import io.hotshard.engine.move.CutOwnership;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.FileAppender;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the images of a consistent cut into the files and the manifest of a backup. */
public record BackupPublisher(List<CutShard> shards) {
    /** claims are those that the shard had at the cut or earlier, of which it logs none before its first move */
    public record CutShard(ShardImage image, List<Claim> claims, long idOriginMs) {}

    /** Returns the manifest, which the caller has yet to publish. */
    public BackupManifest writeFiles(
            FileSystem files,
            long backupId,
            Map<String, Attachment> attachmentsByName,
            @Nullable ArchiveReference archive)
            throws IOException {
        List<ShardRange> owners = findOwners();
        settleLoans();
        List<ShardFiles> shardFiles = new ArrayList<>();
        for (CutShard shard : shards) {
            shardFiles.add(shard.image().finishFiles());
        }
        List<FileEntry> attachments = new ArrayList<>();
        for (Map.Entry<String, Attachment> attachment : attachmentsByName.entrySet()) {
            FileAppender appender = new FileAppender(attachment.getKey());
            byte[] content = attachment.getValue().readContent();
            appender.append(files, content, content.length);
            attachments.add(new FileEntry(attachment.getKey(), appender.getDigest()));
        }
        TimeBounds bounds = streamSystemRows()
                .map(ShardMetadata::readTimeBounds)
                .reduce(TimeBounds::mergeWith)
                .orElseThrow();
        long lastScheduledCallId = streamSystemRows()
                .mapToLong(ShardMetadata::readLastScheduledCallId)
                .max()
                .orElse(0);
        return new BackupManifest(
                backupId, mergeCounters(bounds), owners, shardFiles, attachments, bounds, lastScheduledCallId, archive);
    }

    private void settleLoans() throws IOException {
        for (CutShard owner : shards) {
            for (CutShard borrower : shards) {
                owner.image().settleLoans(borrower.image());
            }
        }
    }

    private List<ShardRange> findOwners() throws IOException {
        CutOwnership ownership = new CutOwnership();
        for (CutShard shard : shards) {
            ownership.addClaims(shard.claims());
            ownership.addStoredClaims(shard.image().getSystemRows());
        }
        List<ShardRange> ranges = ownership.createRangeMap().getRanges();
        for (ShardRange range : ranges) {
            if (shards.stream().noneMatch(shard -> shard.image().getShardId() == range.shardId())) {
                throw new IOException("no shard of the backup owns " + range + "; see 'hotshard status'");
            }
        }
        return ranges;
    }

    private ShardCounters mergeCounters(TimeBounds bounds) {
        return shards.stream()
                .map(shard -> ShardMetadata.readCounters(shard.image().getSystemRows(), shard.idOriginMs()))
                .reduce(
                        new ShardCounters(bounds.timeMs(), bounds.expiryFloorMs(), 0, Long.MAX_VALUE),
                        ShardCounters::mergeWith);
    }

    private Stream<RowStore> streamSystemRows() {
        return shards.stream().map(shard -> shard.image().getSystemRows());
    }
}
