package io.hotshard.cluster.backup;

import io.hotshard.api.RequestId;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.cluster.backup.BackupMessage.LogChunk;
import io.hotshard.cluster.backup.BackupMessage.ReadLog;
import io.hotshard.cluster.backup.BackupMessage.ReadScan;
import io.hotshard.cluster.backup.BackupMessage.Refusal;
import io.hotshard.cluster.backup.BackupMessage.ScanChunk;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.key.RowKey;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.results.ResultScan;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one replica's state to one backup: a scan of its rows and results, and the log from the scan's start. Like a
 * checkpoint, the scan is fuzzy, and becomes consistent once the log has been replayed through its end.
 */
final class BackupSession {
    /** A step takes about 50 microseconds, after which the replica's other work runs. */
    private static final int STEP_BYTES = 16 * 1024;

    private final Replica replica;
    private final Log log;
    private final ShardStore store;
    private final ResultScan resultScan;
    /** That of the rows when resultScan began. A result file can outlive most of its results. */
    private final long expiryFloorMs;

    private final BatchFormat chunk = new BatchFormat();
    private @Nullable RowKey nextKey = new RowKey(Long.MIN_VALUE, 0, Long.MIN_VALUE, Long.MIN_VALUE);
    private @Nullable Consumer<BackupMessage> onChunk;
    private int maxChunkBytes;
    private int chunkRowCount;
    /** Includes the expired results that the chunk omits. */
    private int visitedResultCount;

    private long nextSequence;
    /** The last entry that the scan has seen. A leader can still undo it. */
    private long scannedIndex;
    /** The backup has the log through this index. */
    private long copiedIndex;

    /** Call it between batches. */
    BackupSession(Replica replica, Log log, ShardStore store) {
        this.replica = replica;
        this.log = log;
        this.store = store;
        this.resultScan = store.getResults().openScan(Long.MIN_VALUE, Long.MAX_VALUE);
        this.expiryFloorMs = ShardMetadata.readExpiryFloorMs(store.getRows(), new ByteWriter());
        this.scannedIndex = replica.getAppliedPosition().index();
        this.copiedIndex = scannedIndex;
    }

    long getCopiedIndex() {
        return copiedIndex;
    }

    /** Returns whether the scan has seen an entry after commitIndex. */
    boolean hasScannedBeyond(long commitIndex) {
        return scannedIndex > commitIndex;
    }

    void requestChunk(ReadScan request, Consumer<BackupMessage> onReply) {
        if (request.sequence() != nextSequence || onChunk != null) {
            onReply.accept(new Refusal("the scan is at sequence=" + nextSequence + ", not " + request.sequence()));
            return;
        }
        nextSequence++;
        maxChunkBytes = Math.min(request.maxBytes(), Frames.MAX_CLIENT_FRAME_BYTES);
        onChunk = onReply;
    }

    /** Adds to the requested chunk, between batches. Returns whether another call could make progress at once. */
    boolean continueScan() {
        Consumer<BackupMessage> onReply = onChunk;
        if (onReply == null) {
            return false;
        }
        int startLength = chunk.getLength();
        boolean scansRows = nextKey != null;
        int startResultCount = visitedResultCount;
        if (nextKey != null) {
            scanRows(nextKey, Math.min(startLength + STEP_BYTES, maxChunkBytes));
        } else {
            resultScan.visitNextResults(this::addUnexpiredResult);
        }
        boolean isLast = nextKey == null && resultScan.isComplete();
        boolean awaitsDisk = !scansRows && visitedResultCount == startResultCount;
        // A reply waits for at most one read, however small the result files are.
        if (isLast
                || chunk.getLength() >= maxChunkBytes
                || (awaitsDisk && (!chunk.isEmpty() || visitedResultCount > 0))) {
            onReply.accept(new ScanChunk(chunk.takeBatch(), chunkRowCount, isLast));
            onChunk = null;
            chunkRowCount = 0;
            visitedResultCount = 0;
            return false;
        }
        return !awaitsDisk;
    }

    void readLog(ReadLog request, Consumer<BackupMessage> onReply) {
        // A later chunk of the scan must not be older than these entries.
        long commitIndex =
                Math.min(replica.getCommitIndex(), replica.getAppliedPosition().index());
        copiedIndex = request.afterIndex();
        if (copiedIndex < log.getStartPosition().index()) {
            onReply.accept(new Refusal("the log no longer has the entries after index=" + copiedIndex));
        } else if (copiedIndex >= Math.min(commitIndex, log.getLastIndex())) {
            onReply.accept(new LogChunk(List.of(), commitIndex));
        } else {
            log.readEntries(
                    copiedIndex + 1,
                    Math.clamp(request.maxBytes(), 1, Frames.MAX_CLIENT_FRAME_BYTES),
                    entries -> onReply.accept(new LogChunk(
                            entries.stream()
                                    .filter(entry -> entry.index() <= commitIndex)
                                    .toList(),
                            commitIndex)),
                    () -> {
                        onReply.accept(new Refusal("cannot read the log after index=" + request.afterIndex()));
                        return true;
                    });
        }
    }

    void close(String reason) {
        resultScan.close();
        if (onChunk != null) {
            onChunk.accept(new Refusal(reason));
        }
    }

    private void addUnexpiredResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        visitedResultCount++;
        if (RequestId.getTimestampMs(requestIdHigh) >= expiryFloorMs) {
            chunk.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
        }
    }

    private void scanRows(RowKey startKey, int endLength) {
        scannedIndex = replica.getAppliedPosition().index();
        nextKey = null;
        store.getRows()
                .scanAll(
                        startKey.partitionHash(),
                        startKey.tableId(),
                        startKey.firstKey(),
                        startKey.secondKey(),
                        (partitionHash, tableId, firstKey, secondKey, value, length) -> {
                            if (chunk.getLength() >= endLength) {
                                nextKey = new RowKey(partitionHash, tableId, firstKey, secondKey);
                                return false;
                            }
                            chunk.putRow(partitionHash, tableId, firstKey, secondKey, value, 0, length);
                            chunkRowCount++;
                            return true;
                        });
    }
}
