package io.hotshard.engine.move;

import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.ShardCounters;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.batch.TimeBounds;
import io.hotshard.engine.move.MoveTable.CompletedSources;
import io.hotshard.engine.move.MoveTable.LoadedChunks;
import io.hotshard.engine.move.MoveTable.Restore;
import io.hotshard.engine.move.RestoreStatus.Phase;
import io.hotshard.protocol.ShardRange;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Loads this shard's ranges from a backup, as {@link MoveDestination} loads one from another shard. Each step is logged
 * and idempotent, so the caller can repeat it with any later leader.
 */
public final class ShardRestore {
    private final MoveContext context;
    private final MoveSource source;
    private final MoveDestination destination;
    private final RangeCleaner cleaner;

    ShardRestore(MoveContext context, MoveSource source, MoveDestination destination, RangeCleaner cleaner) {
        this.context = context;
        this.source = source;
        this.destination = destination;
        this.cleaner = cleaner;
    }

    /** Includes uncommitted changes. */
    public RestoreStatus getStatus() {
        Restore restore = readRestore();
        Phase phase = restore == null
                ? hasData() ? Phase.HAS_DATA : Phase.EMPTY
                : restore.isFinished() ? Phase.RESTORED : Phase.LOADING;
        return new RestoreStatus(
                phase,
                restore == null ? 0 : restore.backupId(),
                restore != null && restore.hasChunks(),
                isMoving(),
                context.ownership().getOwnedRanges(),
                readCompletedSourceShardIds());
    }

    /** Stops serving, if the shard is empty. It has no effect until the moves and loans in progress have ended. */
    public void beginRestore(long backupId) {
        if (getStatus().phase() == Phase.EMPTY
                && tryEndMoves()
                && !context.hasLentRows().test(Ownership.ALL_HASHES)) {
            writeRestore(new Restore(backupId, false, false));
        }
    }

    /** Prevents further moves, as a loaded chunk does. It has no effect until those in progress have ended, since each brings a floor. */
    public void pinRanges(long backupId) {
        if (new Restore(backupId, false, false).equals(readRestore()) && tryEndMoves()) {
            context.metadata().lowerFloorForRestore();
            context.table().writeRecord(Restore.class, new Restore(backupId, true, false));
        }
    }

    /** Undoes {@link #beginRestore}, unless a chunk has been loaded. */
    public void cancelRestore(long backupId) {
        if (new Restore(backupId, false, false).equals(readRestore())) {
            writeRestore(null);
        }
    }

    /** Starts moving range to range.shardId, unless a chunk has been loaded. A change of leader can abandon the move. */
    public void moveRange(long backupId, ShardRange range, long nowNs) {
        if (isLoading(backupId) && canMoveRanges()) {
            source.startMove(range, nowNs);
        }
    }

    /** Returns whether the shard has begun a restore, and is still empty. */
    boolean canMoveRanges() {
        Restore restore = readRestore();
        return restore != null && !restore.hasChunks() && !context.ownership().isRecovering();
    }

    /**
     * Applies a batch that came from the backup's shard sourceShardId, unless it was applied before. Returns false if the
     * shard neither loads nor has restored backupId, or lacks an earlier chunk.
     */
    public boolean loadChunk(long backupId, int sourceShardId, long sequence, byte[] batch) {
        if (new Restore(backupId, true, true).equals(readRestore())) {
            return true;
        }
        LoadedChunks loaded = context.table().readRecord(LoadedChunks.class, sourceShardId);
        long nextSequence = loaded == null ? 0 : loaded.chunkCount();
        if (!isLoading(backupId) || sequence > nextSequence) {
            return false;
        }
        if (sequence == nextSequence) {
            BatchFormat.applyBatch(batch, context.ownership().getResultEpochs().createImportSink(context.effects()));
            context.table().writeRecord(LoadedChunks.class, sourceShardId, new LoadedChunks(sequence + 1));
            context.table().writeRecord(Restore.class, new Restore(backupId, true, false));
        }
        return true;
    }

    /** Logs that this shard has committed its chunks from the backup's shard sourceShardId. */
    public void completeSource(long backupId, int sourceShardId) {
        if (isLoading(backupId)) {
            Set<Integer> shardIds = new TreeSet<>(readCompletedSourceShardIds());
            shardIds.add(sourceShardId);
            context.table().writeRecord(CompletedSources.class, new CompletedSources(List.copyOf(shardIds)));
        }
    }

    /** Starts serving. Every shard of the cluster must have committed all its chunks. */
    public void finishRestore(
            long backupId, ShardCounters counters, @Nullable TimeBounds timeBounds, long lastScheduledCallId) {
        if (isLoading(backupId)) {
            context.metadata().inheritBackup(Ownership.ALL_HASHES, counters, timeBounds, lastScheduledCallId);
            writeRestore(new Restore(backupId, true, true));
        }
    }

    private List<Integer> readCompletedSourceShardIds() {
        CompletedSources completed = context.table().readRecord(CompletedSources.class);
        return completed == null ? List.of() : completed.shardIds();
    }

    private boolean tryEndMoves() {
        source.abortCopy();
        return !isMoving() && cleaner.isIdle() && !context.ownership().isRecovering();
    }

    private boolean isMoving() {
        return source.getRange() != null || destination.getRange() != null;
    }

    private boolean isLoading(long backupId) {
        Restore restore = readRestore();
        return restore != null && restore.backupId() == backupId && !restore.isFinished();
    }

    private boolean hasData() {
        AtomicBoolean hasRow = new AtomicBoolean();
        context.effects()
                .getRows()
                .scanAll(Long.MIN_VALUE, 0, Long.MIN_VALUE, Long.MIN_VALUE, (_, tableId, _, _, _, _) -> {
                    hasRow.set(!SystemTables.isSystemTable(tableId)
                            || tableId == SystemTables.SCHEDULED_CALLS
                            || tableId == SystemTables.OUTBOX);
                    return !hasRow.get();
                });
        return hasRow.get()
                || context.results().hasResultsFrom(context.metadata().getExpiryFloorMs());
    }

    private @Nullable Restore readRestore() {
        return context.table().readRecord(Restore.class);
    }

    private void writeRestore(@Nullable Restore restore) {
        context.table().writeRecord(Restore.class, restore);
        context.ownership().observeRestore();
    }
}
