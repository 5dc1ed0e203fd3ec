package io.hotshard.cluster.backup;

import io.hotshard.cluster.tree.UnionCodec;
import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.ShardCounters;
import io.hotshard.engine.batch.TimeBounds;
import io.hotshard.engine.move.Claim;
import io.hotshard.engine.move.RestoreStatus;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.SourceCost;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request of the backup or restore command to one replica, or its reply. */
public sealed interface BackupMessage {
    /** A request that only the leader answers, after a commit. Repeating it is harmless. */
    sealed interface LeaderRequest extends BackupMessage {}

    /** Asks any replica for its {@link ReplicaLoad}. */
    record GetLoad() implements BackupMessage {}

    /** callsPerSecond is the rate of the busy leaders that share the replica's thread. */
    record ReplicaLoad(boolean isLeader, long callsPerSecond) implements BackupMessage {}

    /** Starts a {@link BackupSession} on any replica. */
    record OpenSession(long sessionId) implements BackupMessage {}

    /** The session's scan includes the log through position. */
    record SessionStart(LogPosition position, long rowCount) implements BackupMessage {}

    /** Asks for about maxBytes more of the scan. Sequences start at 0. */
    record ReadScan(long sessionId, long sequence, int maxBytes) implements BackupMessage {}

    /** Rows and request results, in the format of a batch. */
    record ScanChunk(byte[] batch, int rowCount, boolean isLast) implements BackupMessage {}

    /** Asks for about maxBytes of the committed entries after afterIndex. */
    record ReadLog(long sessionId, long afterIndex, int maxBytes) implements BackupMessage {}

    /** Consecutive committed entries, of which there can be none. */
    record LogChunk(List<LogEntry> entries, long commitIndex) implements BackupMessage {}

    /**
     * Asks any replica for a {@link LogChunk} of about maxBytes after afterIndex, without a session.
     *
     * @param position that of the last batch through afterIndex
     * @param archivedTimeMs the time through which the shard is durably archived, for the replica's metrics, or 0
     */
    record ReadArchive(long afterIndex, HistoryPosition position, int maxBytes, int maxCost, long archivedTimeMs)
            implements BackupMessage {}

    /** The replica has released the requested entries, or its history does not contain the position. */
    record LogGap(boolean isHistoryLost) implements BackupMessage {}

    /** The replica could answer a {@link ReadArchive}, but its {@link SourceCost} exceeds maxCost. */
    record CostRefusal(int cost) implements BackupMessage {}

    record CloseSession(long sessionId) implements BackupMessage {}

    /** Asks the leader for a {@link Barrier}. */
    record GetBarrier() implements LeaderRequest {}

    /** The log through commitIndex has all that the shard acknowledged before the request, and has these claims.
     * position and timeMs are those of the leader when the request arrived. */
    record Barrier(long commitIndex, List<Claim> claims, long idOriginMs, HistoryPosition position, long timeMs)
            implements BackupMessage {}

    /** Asks the leader for its {@link RestoreReply}, as the following requests do after their step of a restore. */
    record GetRestoreStatus() implements LeaderRequest {}

    record BeginRestore(long backupId) implements LeaderRequest {}

    record CancelRestore(long backupId) implements LeaderRequest {}

    /** Gives an empty range to range.shardId, before any chunk is loaded. */
    record MoveRange(long backupId, ShardRange range) implements LeaderRequest {}

    /** Ends all moves of a restore, so that every command sends the same chunks to the same shards. */
    record PinRanges(long backupId) implements LeaderRequest {}

    record LoadChunk(long backupId, int sourceShardId, long sequence, byte[] batch) implements LeaderRequest {}

    record CompleteSource(long backupId, int sourceShardId) implements LeaderRequest {}

    record FinishRestore(
            long backupId, ShardCounters counters, @Nullable TimeBounds timeBounds, long lastScheduledCallId)
            implements LeaderRequest {}

    /** A leader's answer to a {@link LoadChunk}. */
    sealed interface ChunkReply extends BackupMessage {}

    /** status has committed. */
    record RestoreReply(RestoreStatus status) implements ChunkReply {}

    /** The rows do not fit, however often the chunk is repeated. */
    record MemoryRefusal(String reason) implements ChunkReply {}

    record Done() implements BackupMessage {}

    /** The request may succeed later, or on another replica. */
    record Refusal(String reason) implements BackupMessage {}

    UnionCodec<BackupMessage> CODEC = new UnionCodec<>(List.of(
            GetLoad.class,
            ReplicaLoad.class,
            OpenSession.class,
            SessionStart.class,
            ReadScan.class,
            ScanChunk.class,
            ReadLog.class,
            LogChunk.class,
            CloseSession.class,
            GetBarrier.class,
            Barrier.class,
            GetRestoreStatus.class,
            BeginRestore.class,
            CancelRestore.class,
            LoadChunk.class,
            FinishRestore.class,
            RestoreReply.class,
            Done.class,
            Refusal.class,
            MoveRange.class,
            MemoryRefusal.class,
            PinRanges.class,
            ReadArchive.class,
            LogGap.class,
            CompleteSource.class,
            CostRefusal.class));

    default byte[] encodeMessage() {
        return Envelope.encodeValue(CODEC, this);
    }

    /** Throws MalformedDataException unless all of bytes is intact. */
    static BackupMessage decodeMessage(byte[] bytes) {
        BackupMessage message = Envelope.decodeValue(CODEC, bytes, "a backup message");
        if (message instanceof LoadChunk chunk) {
            BatchFormat.validateBatch(chunk.batch());
        }
        return message;
    }
}
