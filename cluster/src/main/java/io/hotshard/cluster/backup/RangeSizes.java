package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.protocol.Slice;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongConsumer;

/** Measures the row memory that ranges of a backup need. File sizes do not tell, since they include results and old values. */
final class RangeSizes {
    private static final long MAX_STORE_BYTES = 16 << 20;

    /** Inserts the rows into a store, which it replaces when that is full. */
    private final class Meter implements RowSink, AutoCloseable {
        private RowStore rows = new OffHeapRowStore();

        @Override
        public void putRow(
                long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
            long startBytes = rows.getUsedBytes();
            rows.put(partitionHash, tableId, firstKey, secondKey, value, offset, length, null);
            long addedBytes = rows.getUsedBytes() - startBytes;
            if (addedBytes != 0) {
                long homeHash = tableId == SystemTables.SCHEDULED_CALLS
                        ? SystemTables.readHomeHash(value, offset)
                        : partitionHash;
                int index = Arrays.binarySearch(firstHashes, homeHash);
                sizesBytes.addAndGet(index >= 0 ? index : -index - 2, addedBytes);
            }
            if (startBytes + addedBytes >= MAX_STORE_BYTES) {
                rows.close();
                rows = new OffHeapRowStore();
            }
        }

        @Override
        public void close() {
            rows.close();
        }
    }

    private final long[] firstHashes;
    private final AtomicLongArray sizesBytes;

    /** firstHashes are those of consecutive ranges, in ascending order from Long.MIN_VALUE. */
    RangeSizes(long[] firstHashes) {
        this.firstHashes = firstHashes;
        this.sizesBytes = new AtomicLongArray(firstHashes.length);
    }

    void measureBackup(Backup backup, TaskRunner runner, Progress progress) throws IOException {
        BackupManifest manifest = backup.getManifest();
        LongConsumer counter = progress.createCounter(Progress.Step.MEASURING, manifest.getShardBytes(Slice.ALL));
        runner.runTasks(manifest.shards(), shard -> measureShard(backup, shard, counter));
    }

    long getSizeBytes(int rangeIndex) {
        return sizesBytes.get(rangeIndex);
    }

    private void measureShard(Backup backup, ShardFiles shard, LongConsumer counter) throws IOException {
        try (Meter meter = new Meter()) {
            backup.readMergedShard(shard, tableId -> tableId != EffectRouter.RESULT, false, meter, counter::accept);
        }
    }
}
