package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupMessage.CloseSession;
import io.hotshard.cluster.backup.BackupMessage.Done;
import io.hotshard.cluster.backup.BackupMessage.LogChunk;
import io.hotshard.cluster.backup.BackupMessage.OpenSession;
import io.hotshard.cluster.backup.BackupMessage.ReadLog;
import io.hotshard.cluster.backup.BackupMessage.ReadScan;
import io.hotshard.cluster.backup.BackupMessage.ScanChunk;
import io.hotshard.cluster.backup.BackupMessage.SessionStart;
import io.hotshard.storage.log.LogEntry;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Fills a {@link ShardImage} from a {@link BackupSession}. A failure of that replica ends it. One thread at a time. */
public final class ShardCopy {
    /** A follower that gains no entry for this long, although its leader has more, is cut off. */
    private static final long STALL_TIMEOUT_NS = 5_000_000_000L;

    private final BackupEnvironment environment;
    private final ShardClient client;
    private final int shardId;
    private final int nodeId;
    private final long sessionId;
    private final int chunkBytes;
    private final long expectedRowCount;
    private final ShardImage image;
    /** The entries that follow the image. The cut may not need them. */
    private final ArrayDeque<LogEntry> fetchedEntries = new ArrayDeque<>();

    private long nextSequence;
    private long scannedRowCount;
    private long sourceCommitIndex;
    private @Nullable String failure;

    public ShardCopy(
            BackupEnvironment environment,
            ShardClient client,
            BatchOutput.Factory outputs,
            int shardId,
            int nodeId,
            long sessionId,
            int chunkBytes)
            throws IOException {
        this.environment = environment;
        this.client = client;
        this.shardId = shardId;
        this.nodeId = nodeId;
        this.sessionId = sessionId;
        this.chunkBytes = chunkBytes;
        SessionStart start = client.askReplica(nodeId, shardId, new OpenSession(sessionId), SessionStart.class);
        this.expectedRowCount = start.rowCount();
        this.image = new ShardImage(outputs, shardId, start.position());
    }

    int getShardId() {
        return shardId;
    }

    public int getNodeId() {
        return nodeId;
    }

    public ShardImage getImage() {
        return image;
    }

    /** Returns why the replica can serve this copy no longer, or null. */
    @Nullable
    public String getFailure() {
        return failure;
    }

    public boolean isScanning() {
        return failure == null && !image.isScanned();
    }

    long getScannedRowCount() {
        return scannedRowCount;
    }

    long getExpectedRowCount() {
        return image.isScanned() ? scannedRowCount : Math.max(expectedRowCount, scannedRowCount);
    }

    /** Returns the size of the chunk. */
    public int copyScanChunk() throws IOException {
        ScanChunk chunk = askSource(new ReadScan(sessionId, nextSequence++, chunkBytes), ScanChunk.class);
        if (chunk == null) {
            return 0;
        }
        image.addScanChunk(chunk);
        scannedRowCount += chunk.rowCount();
        return chunk.batch().length;
    }

    /** Copies the entries that the replica has committed by now. */
    public void copyCommittedLog() throws IOException {
        fetchEntries();
        long endIndex = sourceCommitIndex;
        copyLogUntil(() -> image.getIndex() >= endIndex);
    }

    /** Adds one entry at a time until condition holds or the replica fails. */
    public void copyLogUntil(BooleanSupplier condition) throws IOException {
        long progressNs = environment.getMonotonicNs();
        while (failure == null && !condition.getAsBoolean()) {
            if (!fetchedEntries.isEmpty() || fetchEntries()) {
                image.addLogEntry(fetchedEntries.removeFirst());
                progressNs = environment.getMonotonicNs();
            } else if (environment.getMonotonicNs() - progressNs < STALL_TIMEOUT_NS) {
                environment.sleepFor(ShardClient.RETRY_DELAY_NS);
            } else if (failure == null) {
                failure = "nodeId=" + nodeId + " commits no entry after index=" + image.getIndex();
            }
        }
    }

    /** Ends the session, which otherwise times out. */
    public void closeSession() {
        askSource(new CloseSession(sessionId), Done.class);
    }

    /** Returns whether it got an entry. */
    private boolean fetchEntries() {
        ReadLog request = new ReadLog(sessionId, image.getIndex() + fetchedEntries.size(), chunkBytes);
        LogChunk chunk = askSource(request, LogChunk.class);
        if (chunk == null) {
            return false;
        }
        sourceCommitIndex = chunk.commitIndex();
        return fetchedEntries.addAll(chunk.entries());
    }

    /** Returns null once a request has failed. */
    private <R extends BackupMessage> @Nullable R askSource(BackupMessage request, Class<R> replyType) {
        try {
            return failure == null ? client.askReplica(nodeId, shardId, request, replyType) : null;
        } catch (IOException e) {
            failure = String.valueOf(e.getMessage());
            return null;
        }
    }
}
