package io.hotshard.cluster.backup;

import io.hotshard.api.Table;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.cluster.archive.ArchiveReference;
import io.hotshard.cluster.archive.ArchivedShardReader;
import io.hotshard.cluster.archive.ObjectStore;
import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.Slice;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.VerifyingReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The files of a complete backup. Methods block. Thread-safe. */
public final class Backup {
    private static final int READ_BYTES = 1024 * 1024;

    private final FileSystem files;
    private final BackupManifest manifest;
    private final RangeMap owners;
    private final TaskRunner runner;
    private final @Nullable ObjectStore archiveStore;

    Backup(FileSystem files, BackupManifest manifest, @Nullable ObjectStore archiveStore, TaskRunner runner) {
        this.runner = runner;
        this.archiveStore = archiveStore;
        this.files = files;
        this.manifest = manifest;
        this.owners = new RangeMap(manifest.owners());
    }

    /** Opens all shards of a backup that refers to no archive. */
    public static Backup openBackup(FileSystem files, TaskRunner runner, Progress progress) throws IOException {
        return openBackup(files, runner, progress, Slice.ALL, location -> {
            throw new IOException("the backup in " + files + " refers to the archive " + location.uri());
        });
    }

    /** Reads every byte of the attachments and of the shards of slice, and throws IOException unless all are intact. */
    public static Backup openBackup(
            FileSystem files, TaskRunner runner, Progress progress, Slice slice, ObjectStore.Opener opener)
            throws IOException {
        BackupManifest manifest = BackupManifest.readFile(files);
        ArchiveReference archive = manifest.archive();
        Backup backup =
                new Backup(files, manifest, archive == null ? null : opener.openStore(archive.location()), runner);
        backup.verifyFiles(progress, slice);
        return backup;
    }

    public BackupManifest getManifest() {
        return manifest;
    }

    public boolean hasAttachment(String name) {
        return manifest.attachments().stream().anyMatch(file -> file.name().equals(name));
    }

    public byte[] readAttachment(String name) throws IOException {
        for (FileEntry file : manifest.attachments()) {
            if (file.name().equals(name)) {
                byte[] content = new byte[Math.toIntExact(file.digest().sizeBytes())];
                new VerifyingReader(name, file.digest()).read(files, content, content.length);
                return content;
            }
        }
        throw new DamagedFileException(name, "the manifest does not list it");
    }

    /** Passes consumer each row of table that shard owns at the cut, in no particular order. */
    public <R extends Record> void exportShard(ShardFiles shard, Table<R> table, Consumer<? super R> consumer)
            throws IOException {
        ByteReader reader = new ByteReader();
        RowSink decoder =
                (partitionHash, _, firstKey, secondKey, value, offset, length) -> consumer.accept(table.getRowCodec()
                        .decodeRow(
                                table.getPartitionKind().getPartitionId(partitionHash),
                                firstKey,
                                secondKey,
                                reader.wrap(value, offset, length)));
        readMergedShard(shard, tableId -> tableId == table.getId(), false, decoder, _ -> {});
    }

    /**
     * Passes output the state that shard owns at the cut, in the same order each time.
     *
     * @param tableFilter gets {@link EffectRouter#RESULT} for a request result
     * @param reservesPositions whether output can get the scanned value of a large row before its final one
     * @param afterEffects runs after at most a batch of effects, with the number of bytes by which the reading has advanced
     */
    void readMergedShard(
            ShardFiles shard,
            IntPredicate tableFilter,
            boolean reservesPositions,
            EffectSink output,
            TaskRunner.Task<Integer> afterEffects)
            throws IOException {
        Function<EffectSink, EffectRouter> filters =
                sink -> (hash, tableId) -> tableFilter.test(tableId) && isOwner(shard, hash) ? sink : null;
        ChangeMerge.Source source = new ChangeMerge.Source(
                sink -> readScan(shard, batch -> BatchFormat.applyBatch(batch, filters.apply(sink))),
                sink -> readChanges(shard, batch -> BatchFormat.applyBatch(batch, filters.apply(sink))));
        try (ChangeMerge merge = new ChangeMerge(output, reservesPositions ? source : null)) {
            EffectRouter filter = filters.apply(merge);
            TaskRunner.Task<byte[]> firstReader = batch -> {
                BatchFormat.applyBatch(batch, filter);
                afterEffects.run(batch.length);
            };
            readChanges(shard, firstReader);
            merge.beginScan();
            readScan(shard, firstReader);
            if (merge.endScan(afterEffects)) {
                readChanges(shard, batch -> {
                    BatchFormat.applyBatch(batch, filter);
                    afterEffects.run(0);
                });
            }
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
    }

    /** Returns whether shard's effects on a partition are valid. Its files can also hold ranges that were moving. */
    boolean isOwner(ShardFiles shard, long partitionHash) {
        return owners.findShardId(partitionHash) == shard.shardId();
    }

    void readScan(ShardFiles shard, TaskRunner.Task<byte[]> consumer) throws IOException {
        ArchivedShardReader archived = findArchivedShard(shard);
        if (archived != null) {
            archived.readScan(consumer);
        }
        BatchFile.readBatches(files, shard.scan(), consumer);
    }

    void readChanges(ShardFiles shard, TaskRunner.Task<byte[]> consumer) throws IOException {
        ArchivedShardReader archived = findArchivedShard(shard);
        if (archived != null) {
            archived.readChanges(consumer);
        }
        BatchFile.readBatches(files, shard.changes(), consumer);
    }

    void verifyFiles(Progress progress, Slice slice) throws IOException {
        Set<String> presentNames = Set.copyOf(files.listFiles());
        for (FileEntry file : manifest.listFiles()) {
            if (!presentNames.contains(file.name())) {
                throw new IOException("the backup in " + files + " is incomplete: it lacks file=" + file.name());
            }
        }
        List<FileEntry> sliceFiles = new ArrayList<>(manifest.attachments());
        manifest.listShards(slice).forEach(shard -> sliceFiles.addAll(List.of(shard.scan(), shard.changes())));
        long otherSliceBytes = manifest.getShardBytes(Slice.ALL) - manifest.getShardBytes(slice);
        LongConsumer counter =
                progress.createCounter(Progress.Step.VERIFYING, manifest.getSizeBytes() - otherSliceBytes);
        if (archiveStore != null) {
            runner.runTasks(
                    manifest.listShards(slice),
                    shard -> Objects.requireNonNull(findArchivedShard(shard)).verifyObjects(counter));
        }
        runner.runTasks(sliceFiles, file -> {
            VerifyingReader reader = new VerifyingReader(file.name(), file.digest());
            byte[] buffer = new byte[(int) Math.min(READ_BYTES, reader.getRemainingBytes())];
            while (reader.getRemainingBytes() > 0) {
                int length = (int) Math.min(buffer.length, reader.getRemainingBytes());
                reader.read(files, buffer, length);
                counter.accept(length);
            }
        });
    }

    private @Nullable ArchivedShardReader findArchivedShard(ShardFiles shard) {
        ArchiveReference archive = manifest.archive();
        return archive == null
                ? null
                : new ArchivedShardReader(Objects.requireNonNull(archiveStore), archive, shard.shardId(), runner);
    }
}
