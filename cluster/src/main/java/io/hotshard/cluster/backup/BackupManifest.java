package io.hotshard.cluster.backup;

import io.hotshard.api.codec.Codecs;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.api.codec.UnsupportedFormatException;
import io.hotshard.cluster.archive.ArchiveReference;
import io.hotshard.cluster.backup.legacy.Format2Manifest;
import io.hotshard.engine.batch.IdEpochs;
import io.hotshard.engine.batch.ShardCounters;
import io.hotshard.engine.batch.TimeBounds;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.Slice;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.FileAppender;
import io.hotshard.storage.files.FileDigest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes a complete backup. It is written last, so a directory without one holds no backup.
 *
 * @param owners the shard whose files hold each range; its effects on other ranges are void
 * @param attachments files that the backup only stores
 * @param timeBounds those of all shards, merged; null in format 1
 * @param lastScheduledCallId the highest of all shards; null before format 3
 * @param archive null unless the archive has the effects that precede those of the shards' files
 */
public record BackupManifest(
        long backupId,
        ShardCounters counters,
        List<ShardRange> owners,
        List<ShardFiles> shards,
        List<FileEntry> attachments,
        @Nullable TimeBounds timeBounds,
        @Nullable Long lastScheduledCallId,
        @Nullable ArchiveReference archive) {
    private static final String FILE_NAME = "manifest";
    private static final String TEMPORARY_FILE_NAME = "manifest.tmp";
    private static final int MAX_BYTES = 64 << 20;

    /** One file of the backup's directory. */
    public record FileEntry(String name, FileDigest digest) {}

    /** Two {@link BatchFile}s: a fuzzy scan, and the changes that bring it to the cut. */
    public record ShardFiles(int shardId, FileEntry scan, FileEntry changes) {
        public long getSizeBytes() {
            return scan.digest().sizeBytes() + changes.digest().sizeBytes();
        }
    }

    static BackupManifest readFile(FileSystem files) throws IOException {
        if (!files.listFiles().contains(FILE_NAME)) {
            throw new IOException(files + " holds no backup or an incomplete one: it lacks file=" + FILE_NAME);
        }
        try (FileSystem.OpenFile file = files.openFile(FILE_NAME)) {
            byte[] bytes = new byte[(int) Math.min(file.getSize(), MAX_BYTES)];
            file.read(0, ByteBuffer.wrap(bytes));
            String dataName = "the backup's manifest";
            return Envelope.readVersion(bytes, dataName) <= Format2Manifest.VERSION
                    ? Envelope.decodeValue(Codecs.getCodec(Format2Manifest.class), bytes, dataName)
                            .toManifest()
                    : Envelope.decodeValue(Codecs.getCodec(BackupManifest.class), bytes, dataName);
        } catch (UnsupportedFormatException e) {
            throw e;
        } catch (MalformedDataException e) {
            throw new DamagedFileException(FILE_NAME, String.valueOf(e.getMessage()));
        }
    }

    /** Before format 3, scheduled calls and transactions had one counter. */
    long getLastScheduledCallId() {
        return lastScheduledCallId == null ? IdEpochs.getCounter(counters.lastId()) : lastScheduledCallId;
    }

    public List<FileEntry> listFiles() {
        return Stream.concat(
                        shards.stream().flatMap(shard -> Stream.of(shard.scan(), shard.changes())),
                        attachments.stream())
                .toList();
    }

    public long getSizeBytes() {
        return attachments.stream().mapToLong(file -> file.digest().sizeBytes()).sum() + getShardBytes(Slice.ALL);
    }

    /** Includes the shard's archived objects. */
    long getShardBytes(ShardFiles shard) {
        return shard.getSizeBytes()
                + (archive == null ? 0 : archive.getShard(shard.shardId()).getSizeBytes());
    }

    long getShardBytes(Slice slice) {
        return listShards(slice).stream().mapToLong(this::getShardBytes).sum();
    }

    List<ShardFiles> listShards(Slice slice) {
        return shards.stream()
                .filter(shard -> slice.containsShard(shard.shardId()))
                .toList();
    }

    /**
     * Completes the backup durably and atomically. The content of the other files must be synced.
     *
     * @param clusterVersion the lowest that can read the request results in files
     */
    public void publishFile(FileSystem files, int clusterVersion) throws IOException {
        byte[] bytes = Envelope.encodeValue(Codecs.getCodec(BackupManifest.class), this, clusterVersion);
        new FileAppender(TEMPORARY_FILE_NAME).append(files, bytes, bytes.length);
        files.syncDirectory();
        files.renameFile(TEMPORARY_FILE_NAME, FILE_NAME);
        files.syncDirectory();
    }
}
