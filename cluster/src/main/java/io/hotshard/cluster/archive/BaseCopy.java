package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.BackupEnvironment;
import io.hotshard.cluster.backup.BackupManifest.ShardFiles;
import io.hotshard.cluster.backup.BackupMessage.Barrier;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.cluster.backup.ShardClient;
import io.hotshard.cluster.backup.ShardCopy;
import io.hotshard.cluster.backup.ShardImage;
import io.hotshard.cluster.backup.SourceSelector;
import io.hotshard.engine.batch.BatchCounters;
import io.hotshard.engine.history.StoredHistory;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes one base: a copy of a shard that ends at a barrier after its scan. One thread at a time. */
final class BaseCopy {
    private static final long STEP_NS = 1_000_000_000;

    /** A complete base, whose objects are durable. systemRows is a batch. */
    record Result(
            ShardFiles files,
            List<String> lastObjectNames,
            long index,
            HistoryPosition position,
            HistoryPosition firstTerm,
            long timeMs,
            byte[] systemRows,
            Barrier barrier) {}

    private final BackupEnvironment environment;
    private final ShardClient client;
    private final SourceSelector sources;
    private final int shardId;
    private final ShardCopy copy;
    private final List<BaseOutput> outputs;

    BaseCopy(
            BackupEnvironment environment,
            ShardClient client,
            SourceSelector sources,
            int shardId,
            ShardCopy copy,
            List<BaseOutput> outputs) {
        this.outputs = outputs;
        this.environment = environment;
        this.client = client;
        this.sources = sources;
        this.shardId = shardId;
        this.copy = copy;
    }

    int getNodeId() {
        return copy.getNodeId();
    }

    boolean isScanning() {
        return copy.isScanning();
    }

    /** Works for about a second. Returns null if more remains, and throws if the copy has failed. */
    @Nullable
    Result advanceCopy(boolean isPaced) throws IOException {
        long endNs = environment.getMonotonicNs() + STEP_NS;
        while (copy.isScanning() && environment.getMonotonicNs() < endNs) {
            long startNs = environment.getMonotonicNs();
            int byteCount = copy.copyScanChunk();
            if (isPaced) {
                long resumeNs = startNs + sources.computePacedDurationNs(copy.getNodeId(), byteCount);
                environment.sleepFor(Math.max(0, resumeNs - environment.getMonotonicNs()));
            }
        }
        copy.copyCommittedLog();
        requireNoFailure();
        if (copy.isScanning()) {
            return null;
        }
        Barrier barrier;
        try {
            barrier = client.askReplicasInTurn(shardId, new GetBarrier(), Barrier.class);
        } catch (IOException _) {
            // The scan stays valid through an election.
            return null;
        }
        ShardImage image = copy.getImage();
        copy.copyLogUntil(() -> image.getIndex() >= barrier.commitIndex());
        requireNoFailure();
        RowStore rows = image.getSystemRows();
        HistoryPosition position = StoredHistory.readPosition(rows);
        if (!position.isInSameTerm(barrier.position())) {
            return null;
        }
        long timeMs = Math.max(barrier.timeMs(), BatchCounters.readFrom(rows).timeMs());
        ShardFiles files = image.finishFiles();
        List<String> lastObjectNames = outputs.stream()
                .flatMap(output -> output.findLastObjectName().stream())
                .toList();
        return new Result(
                files,
                lastObjectNames,
                image.getIndex(),
                position,
                StoredHistory.readFirstTerm(rows),
                timeMs,
                SystemBatch.encodeRows(rows),
                barrier);
    }

    void closeCopy() {
        sources.endScan(shardId);
        copy.getImage().close();
        copy.closeSession();
    }

    /** Frees the memory only. The replica's session times out. */
    void discardImage() {
        copy.getImage().close();
    }

    private void requireNoFailure() throws IOException {
        if (copy.getFailure() != null) {
            throw new IOException(copy.getFailure());
        }
    }
}
