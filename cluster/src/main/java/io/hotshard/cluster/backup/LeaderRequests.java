package io.hotshard.cluster.backup;

import io.hotshard.cluster.backup.BackupMessage.Barrier;
import io.hotshard.cluster.backup.BackupMessage.BeginRestore;
import io.hotshard.cluster.backup.BackupMessage.CancelRestore;
import io.hotshard.cluster.backup.BackupMessage.CompleteSource;
import io.hotshard.cluster.backup.BackupMessage.FinishRestore;
import io.hotshard.cluster.backup.BackupMessage.GetBarrier;
import io.hotshard.cluster.backup.BackupMessage.GetRestoreStatus;
import io.hotshard.cluster.backup.BackupMessage.LeaderRequest;
import io.hotshard.cluster.backup.BackupMessage.LoadChunk;
import io.hotshard.cluster.backup.BackupMessage.MemoryRefusal;
import io.hotshard.cluster.backup.BackupMessage.MoveRange;
import io.hotshard.cluster.backup.BackupMessage.PinRanges;
import io.hotshard.cluster.backup.BackupMessage.Refusal;
import io.hotshard.cluster.backup.BackupMessage.RestoreReply;
import io.hotshard.engine.LeaderAccess;
import io.hotshard.engine.ShardEngine;
import io.hotshard.engine.context.WriteLimits;
import io.hotshard.engine.history.StoredHistory;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.engine.move.RestoreStatus;
import io.hotshard.engine.move.ShardRestore;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.checkpoint.ShardStore;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes each {@link LeaderRequest}, and withholds its reply until the state that it reflects has committed. */
final class LeaderRequests {
    private final ShardEngine engine;
    private final ShardStore store;
    private final WriteLimits limits;
    /** In the order of their commits. */
    private final ArrayDeque<Consumer<BackupMessage>> uncommittedRequests = new ArrayDeque<>();

    LeaderRequests(ShardEngine engine, ShardStore store, WriteLimits limits) {
        this.store = store;
        this.engine = engine;
        this.limits = limits;
    }

    void handleRequest(LeaderRequest request, Consumer<BackupMessage> onReply) {
        LeaderAccess leader = engine.openLeaderAccess();
        if (leader == null) {
            onReply.accept(new Refusal(engine.isServing() ? "the leader is busy" : "the replica does not lead"));
            return;
        }
        String memoryRefusal = request instanceof LoadChunk ? limits.findRestoreRefusal() : null;
        if (memoryRefusal != null) {
            onReply.accept(new MemoryRefusal(memoryRefusal));
            return;
        }
        String refusal = executeRequest(request, leader);
        if (refusal != null) {
            onReply.accept(new Refusal(refusal));
            return;
        }
        RestoreStatus status =
                request instanceof GetBarrier ? null : leader.restore().getStatus();
        HistoryPosition position = StoredHistory.readPosition(store.getRows());
        long timeMs = leader.metadata().getTimeMs();
        uncommittedRequests.add(onReply);
        leader.afterCommit()
                .accept(() -> uncommittedRequests
                        .removeFirst()
                        .accept(
                                status == null
                                        ? new Barrier(
                                                engine.getReplica().getCommitIndex(),
                                                leader.claims(),
                                                leader.idOriginMs(),
                                                position,
                                                timeMs)
                                        : new RestoreReply(status)));
    }

    void refuseUncommittedRequests() {
        uncommittedRequests.forEach(onReply -> onReply.accept(new Refusal("the leader has stepped down")));
        uncommittedRequests.clear();
    }

    /** Returns why request is refused, or null. */
    private @Nullable String executeRequest(LeaderRequest request, LeaderAccess leader) {
        ShardRestore restore = leader.restore();
        switch (request) {
            case GetBarrier _ -> {
                return findInconsistency();
            }
            case LoadChunk chunk -> {
                return loadChunk(chunk, restore);
            }
            case GetRestoreStatus _ -> {}
            case BeginRestore begin -> restore.beginRestore(begin.backupId());
            case CancelRestore cancel -> restore.cancelRestore(cancel.backupId());
            case MoveRange move -> restore.moveRange(move.backupId(), move.range(), leader.nowNs());
            case PinRanges pin -> restore.pinRanges(pin.backupId());
            case CompleteSource complete -> restore.completeSource(complete.backupId(), complete.sourceShardId());
            case FinishRestore finish ->
                restore.finishRestore(
                        finish.backupId(), finish.counters(), finish.timeBounds(), finish.lastScheduledCallId());
        }
        return null;
    }

    /** Returns why no consistent cut can include this shard now, or null. */
    private @Nullable String findInconsistency() {
        RangeStatus ranges = Objects.requireNonNull(engine.getRangeStatus());
        if (ranges.restoring()) {
            return "the shard's restore has not finished";
        }
        if (engine.getHistoryStatus().witnesses().suspended()) {
            return "the shard has lost commits, or has yet to check that it has not";
        }
        boolean hasLostHistory = ranges.recovering()
                || !ranges.conflictingShardIds().isEmpty()
                || !engine.getHistoryStatus().conflictingShardIds().isEmpty();
        return hasLostHistory ? "the shard has lost history, and its recovery has not finished" : null;
    }

    private @Nullable String loadChunk(LoadChunk chunk, ShardRestore restore) {
        String refusal = limits.getLogRefusal();
        if (refusal == null
                && !restore.loadChunk(chunk.backupId(), chunk.sourceShardId(), chunk.sequence(), chunk.batch())) {
            return "the shard is not loading this backup, or lacks the chunks before sequence=" + chunk.sequence();
        }
        return refusal;
    }
}
