package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.cluster.backup.BackupMessage.ScanChunk;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectRouter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.engine.batch.RowStoreSink;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.loan.LoanSettlement;
import io.hotshard.engine.move.ImagePart;
import io.hotshard.engine.request.ResultVersionDetector;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.replication.Replica;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;

/**
 * One shard's state as a backup receives it. Application rows and results go to files. System rows stay in memory, where
 * they determine the cut; of those, the files get only the scheduled calls. One thread at a time.
 */
public final class ShardImage implements AutoCloseable {
    private final int shardId;
    private final RowStore systemRows = new OffHeapRowStore();
    private final EffectSink systemSink = new RowStoreSink(systemRows);
    private final BatchOutput scanFile;
    private final BatchOutput changeFile;
    private final ResultVersionDetector resultVersions = new ResultVersionDetector();

    private LogPosition position;
    private boolean isScanned;

    ShardImage(BatchOutput.Factory outputs, int shardId, LogPosition startPosition) {
        this.shardId = shardId;
        this.scanFile = outputs.createOutput(getScanName(shardId));
        this.changeFile = outputs.createOutput(getChangesName(shardId));
        this.position = startPosition;
    }

    /** Returns an image without application rows, whose system rows are the result of systemBatches. */
    public static ShardImage createFromSystemRows(FileSystem files, int shardId, List<byte[]> systemBatches) {
        ShardImage image = new ShardImage(name -> new BatchFile(files, name), shardId, new LogPosition(0, 0));
        systemBatches.forEach(batch -> BatchFormat.applyBatch(batch, image.systemSink));
        return image;
    }

    static void deleteFiles(FileSystem files, int shardId) throws IOException {
        files.deleteDurablyIfExists(getScanName(shardId));
        files.deleteDurablyIfExists(getChangesName(shardId));
    }

    private static String getScanName(int shardId) {
        return "shard-" + shardId + ".scan";
    }

    private static String getChangesName(int shardId) {
        return "shard-" + shardId + ".changes";
    }

    int getShardId() {
        return shardId;
    }

    /** Returns the index of the last log entry that the image includes. */
    public long getIndex() {
        return position.index();
    }

    public boolean isScanned() {
        return isScanned;
    }

    long getSizeBytes() {
        return scanFile.getSizeBytes() + changeFile.getSizeBytes();
    }

    int getResultClusterVersion() {
        return resultVersions.getClusterVersion();
    }

    long getChangeBytes() {
        return changeFile.getSizeBytes();
    }

    /** Returns rows that are exact once the image includes a barrier from after its scan. */
    public RowStore getSystemRows() {
        return systemRows;
    }

    /** Requires exact system rows. A later term includes all that committed in earlier ones. */
    boolean includesPosition(HistoryPosition other) {
        return position.term() != other.term()
                ? position.term() > other.term()
                : ShardMetadata.readLastId(systemRows) >= other.lastId();
    }

    void addScanChunk(ScanChunk chunk) throws IOException {
        addBatch(chunk.batch(), scanFile);
        isScanned = chunk.isLast();
    }

    /** Entries can alternate with chunks, provided that the replica applied each entry before it scanned the next chunk. */
    void addLogEntry(LogEntry entry) throws IOException {
        if (entry.index() != position.index() + 1) {
            throw new IllegalStateException("index=" + entry.index() + " does not follow " + position);
        }
        position = new LogPosition(entry.term(), entry.index());
        if (Replica.isBatch(entry)) {
            addBatch(entry.payload(), changeFile);
        }
    }

    /** Adds the changes that borrower has committed to this shard's lent rows. */
    void settleLoans(ShardImage borrower) throws IOException {
        new LoanSettlement(shardId, systemRows, borrower.shardId, borrower.systemRows)
                .settleLoans(changeFile.getSink());
        changeFile.flushIfFull();
    }

    public ShardFiles finishFiles() throws IOException {
        try {
            systemRows.scanPartition(
                    SystemTables.PARTITION_HASH,
                    SystemTables.SCHEDULED_CALLS,
                    Long.MIN_VALUE,
                    Long.MIN_VALUE,
                    this::writeScheduledCall);
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        return new ShardFiles(shardId, scanFile.finishFile(), changeFile.finishFile());
    }

    @Override
    public void close() {
        systemRows.close();
    }

    private boolean writeScheduledCall(
            long partitionHash, int tableId, long timeMs, long callId, byte[] value, int length) {
        try {
            changeFile.getSink().putRow(partitionHash, tableId, timeMs, callId, value, 0, length);
            changeFile.flushIfFull();
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a sink that passes application rows and results to dataSink, and system rows to systemRouter. */
    public static EffectSink createRouter(EffectSink dataSink, EffectRouter systemRouter) {
        return new EffectRouter() {
            @Override
            public EffectSink selectSink(long partitionHash, int tableId) {
                return SystemTables.isSystemTable(tableId) ? systemRouter : dataSink;
            }

            // The image of a moved range serves only the recovery of this cluster.
            @Override
            public void addResult(
                    long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
                if (!ImagePart.isPart(requestIdHigh)) {
                    dataSink.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
                }
            }
        };
    }

    private void addBatch(byte[] batch, BatchOutput file) throws IOException {
        resultVersions.addBatch(batch);
        BatchFormat.applyBatch(batch, createRouter(file.getSink(), (_, _) -> systemSink));
        file.flushIfFull();
    }
}
