package io.hotshard.testkit;

import io.hotshard.api.Table;
import io.hotshard.cluster.backup.Backup;
import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupManifest;
import io.hotshard.cluster.backup.BackupOptions;
import io.hotshard.cluster.backup.BackupWriter;
import io.hotshard.cluster.backup.Progress;
import io.hotshard.cluster.backup.Restorer;
import io.hotshard.protocol.Slice;
import io.hotshard.storage.disk.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** A backup of a simulated cluster, which has all that was acknowledged before startNs. */
record SimulatedBackup(long startNs, MemoryFileSystem files, Backup backup, int sliceCount)
        implements BackupContent.TableExporter {
    static SimulatedBackup takeBackup(BackupEnvironment environment, BackupOptions options, RandomGenerator random)
            throws IOException {
        long startNs = environment.getMonotonicNs();
        MemoryFileSystem files = new MemoryFileSystem(random.nextLong());
        try (BackupWriter writer = new BackupWriter(environment, files, random.nextLong(), options, Progress.NONE)) {
            writer.copyShards();
            writer.finishBackup(Map.of());
        }
        files.losePower();
        return new SimulatedBackup(startNs, files, Backup.openBackup(files, environment, Progress.NONE), 1);
    }

    void restoreCluster(BackupEnvironment environment, BackupOptions options) throws IOException {
        if (sliceCount == 1) {
            new Restorer(environment, backup, options).restoreCluster(_ -> {}, Progress.NONE);
            return;
        }
        for (int index = 0; index < sliceCount; index++) {
            Restorer restorer = new Restorer(environment, backup, options);
            if (restorer.restoreSlice(new Slice(index, sliceCount), _ -> {}, Progress.NONE)
                    .isEmpty()) {
                return;
            }
        }
    }

    @Override
    public <R extends Record> List<R> exportTable(Table<R> table) {
        try {
            List<R> rows = new ArrayList<>();
            for (BackupManifest.ShardFiles shard : backup.getManifest().shards()) {
                backup.exportShard(shard, table, rows::add);
            }
            return rows;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
