package io.hotshard.cluster.backup;

import io.hotshard.api.Table;
import io.hotshard.cluster.backup.BackupManifest.FileEntry;
import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.protocol.RangeMap;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.files.DamagedFileException;
import io.hotshard.storage.files.VerifyingReader;
import java.io.IOException;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The files of a complete backup. Methods block. Thread-safe. */
public final class Backup {
    private static final int READ_BYTES = 1024 * 1024;

    private final FileSystem files;
    private final BackupManifest manifest;
    private final RangeMap owners;

    Backup(FileSystem files, BackupManifest manifest) {
        this.files = files;
        this.manifest = manifest;
        this.owners = new RangeMap(manifest.owners());
    }

    /** Reads every byte, and throws IOException unless the backup is complete and intact. */
    public static Backup openBackup(FileSystem files, TaskRunner runner, Progress progress) throws IOException {
        Backup backup = new Backup(files, BackupManifest.readFile(files));
        backup.verifyFiles(runner, progress);
        return backup;
    }

    public BackupManifest getManifest() {
        return manifest;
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
        try (TableMerge<R> merge = new TableMerge<>(table, consumer)) {
            readTable(shard, shard.changes(), table, merge);
            merge.endChanges();
            readTable(shard, shard.scan(), table, merge);
        }
    }

    /** Returns whether shard's effects on a partition are valid. Its files can also hold ranges that were moving. */
    boolean isOwner(ShardFiles shard, long partitionHash) {
        return owners.findShardId(partitionHash) == shard.shardId();
    }

    void readBatches(FileEntry file, TaskRunner.Task<byte[]> consumer) throws IOException {
        BatchFile.readBatches(files, file, consumer);
    }

    void verifyFiles(TaskRunner runner, Progress progress) throws IOException {
        Set<String> presentNames = Set.copyOf(files.listFiles());
        for (FileEntry file : manifest.listFiles()) {
            if (!presentNames.contains(file.name())) {
                throw new IOException("the backup in " + files + " is incomplete: it lacks file=" + file.name());
            }
        }
        LongConsumer counter = progress.createCounter(Progress.Step.VERIFYING, manifest.getSizeBytes());
        runner.runTasks(manifest.listFiles(), file -> {
            VerifyingReader reader = new VerifyingReader(file.name(), file.digest());
            byte[] buffer = new byte[(int) Math.min(READ_BYTES, reader.getRemainingBytes())];
            while (reader.getRemainingBytes() > 0) {
                int length = (int) Math.min(buffer.length, reader.getRemainingBytes());
                reader.read(files, buffer, length);
                counter.accept(length);
            }
        });
    }

    private void readTable(ShardFiles shard, FileEntry file, Table<?> table, EffectSink sink) throws IOException {
        EffectRouter filter = (hash, tableId) -> tableId == table.getId() && isOwner(shard, hash) ? sink : null;
        readBatches(file, batch -> BatchFormat.applyBatch(batch, filter));
    }
}
