package io.hotshard.cluster.feed;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.engine.batch.ShardLineage;
import io.hotshard.engine.context.EngineContext;
import io.hotshard.engine.heap.HeapLease;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.engine.history.StoredHistory;
import io.hotshard.engine.move.ServingState;
import io.hotshard.engine.move.StoredMoves;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeMessage;
import io.hotshard.protocol.feed.RangeCursor;
import io.hotshard.protocol.feed.SourceCost;
import io.hotshard.replication.Replica;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.storage.checkpoint.ShardStore;
import io.hotshard.storage.disk.Disk;
import io.hotshard.storage.rows.RowStore;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Decides whether one replica can continue a consumer's cursors. Shard thread only. */
public final class ChangeSource {
    final int shardId;
    final Replica replica;
    final LogReader log;
    final ShardStore store;
    final Disk disk;
    final LagMeter lag = new LagMeter();
    private final int nodeId;
    private final LongSupplier nodeCallsPerSecond;
    private final IntSupplier clusterVersion;
    private final HeapLease readLease;
    private final LostTermDetector lostTerms;

    ChangeSource(EngineContext context, LogReader log, Disk disk, LongSupplier nodeCallsPerSecond) {
        this.shardId = context.shardId();
        this.nodeId = context.nodeId();
        this.clusterVersion = context.clusterVersion();
        this.store = context.store();
        this.replica = log.replica();
        this.readLease = context.heap().openReplicaLease(HeapPool.CLIENT_REPLIES);
        this.lostTerms = new LostTermDetector(replica);
        this.log = log;
        this.disk = disk;
        this.nodeCallsPerSecond = nodeCallsPerSecond;
    }

    /** Returns the newest version that can have written rows. A borrower can run it before this shard does. */
    static long readWriterVersion(RowStore rows) {
        return ShardLineage.readValue(rows).lastVersion();
    }

    /** Returns the admission of one read of the log. */
    public ReadAdmission createReadAdmission() {
        return new ReadAdmission(readLease);
    }

    public LogReader getLog() {
        return log;
    }

    /** Returns this replica's {@link SourceCost}. */
    public int getCost() {
        return SourceCost.computeCost(nodeCallsPerSecond.getAsLong(), replica.getLeaderNodeId() == nodeId);
    }

    /** Returns whether consumers may get loan updates, and so create cursors that release 0.4.0 cannot read. */
    boolean sendsLoanUpdates() {
        return clusterVersion.getAsInt() >= ClusterVersions.V3;
    }

    /** Returns why the change feed must reveal nothing of this replica now, not even a loss, or null. */
    @Nullable
    CallError findServingRefusal() {
        CallError refusal = findLagRefusal();
        if (refusal != null) {
            return refusal;
        }
        // Each leader decides anew whether its shard serves.
        if (StoredHistory.readPosition(store.getRows()).term() != replica.getTerm()) {
            return createRefusal("has yet to apply the first batch of term=" + replica.getTerm());
        }
        ServingState state = ServingState.readFrom(store.getRows(), replica.getTerm());
        return state == ServingState.SERVING ? null : createRefusal(state.getDescription());
    }

    /** Returns why this replica cannot answer request now, or null. */
    @Nullable
    CallError findReadError(ChangeMessage.Read request) {
        CallError error = findServingRefusal();
        for (RangeCursor end : request.loans() == null
                ? List.<RangeCursor>of()
                : request.loans().replayEnds()) {
            error = error != null ? error : findCursorError(end);
        }
        return error != null ? error : findError(request.ranges());
    }

    /** Returns null if the rows are consistent. */
    private @Nullable CallError findLagRefusal() {
        ReplicaStatus status = replica.getStatus();
        if (!status.verified() || status.leaderNodeId() == Frames.NO_NODE) {
            return createRefusal("has no leader, or has yet to catch up");
        }
        if (store.isLoadingRows()
                || status.appliedIndex() < store.getCheckpointEndPosition().index()) {
            return createRefusal("has yet to replay the log through its checkpoint's end");
        }
        return null;
    }

    /** Returns why this replica's log cannot continue cursors now, or null. Its rows are then consistent. */
    @Nullable
    public CallError findError(List<RangeCursor> cursors) {
        CallError refusal = findLagRefusal();
        if (refusal != null) {
            return refusal;
        }
        List<RangeCursor> located = locateArrivals(cursors);
        for (RangeCursor cursor : located) {
            CallError error = findCursorError(cursor);
            if (error != null) {
                return error;
            }
        }
        // A page starts at the earliest cursor. Another replica can have the entries of a later one.
        RangeCursor earliest = located.stream()
                .filter(cursor -> cursor.logIndex() != RangeCursor.NO_INDEX)
                .min(Comparator.comparingLong(RangeCursor::logIndex))
                .orElse(null);
        return earliest != null && !log.canReadAfter(earliest.logIndex()) ? createExpiryError(earliest) : null;
    }

    /** Gives each cursor with a handoff the position before its activation batch, if this replica has applied that. */
    List<RangeCursor> locateArrivals(List<RangeCursor> cursors) {
        return cursors.stream().map(this::locateArrival).toList();
    }

    CallError createRefusal(String reason) {
        return createRefusal(reason, Frames.NO_NODE);
    }

    CallError createRefusal(String reason, int leaderNodeId) {
        String message = "the replica of shardId=" + shardId + " on nodeId=" + nodeId + " " + reason;
        return new CallError(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, message, 0, leaderNodeId, 0);
    }

    CallError createLossError(ShardRange range) {
        return createRangeError(ErrorCode.HISTORY_LOST, range, "has lost commits on which the cursor depends");
    }

    private RangeCursor locateArrival(RangeCursor cursor) {
        RangeCursor.Handoff handoff = cursor.handoff();
        StoredMoves.Arrival arrival = handoff == null ? null : StoredMoves.findArrival(store.getRows(), handoff);
        return arrival == null ? cursor : cursor.withPosition(arrival.logIndex(), arrival.position());
    }

    private @Nullable CallError findCursorError(RangeCursor cursor) {
        RowStore rows = store.getRows();
        RangeCursor.Handoff handoff = cursor.handoff();
        if (cursor.logIndex() == RangeCursor.NO_INDEX) {
            return handoff == null ? null : findMissingArrivalError(cursor, handoff);
        }
        HistoryPosition last = StoredHistory.readPosition(rows);
        boolean hasReachedCursor = last.lastId() >= cursor.position().lastId()
                || last.term() > cursor.position().term()
                || replica.getAppliedPosition().index() >= cursor.logIndex();
        // A recovery can also replace the entries that follow the cursor's last batch.
        boolean hasSkippedBatch =
                last.isAfter(cursor.position()) && replica.getAppliedPosition().index() <= cursor.logIndex();
        boolean lacksCursor = hasReachedCursor && !StoredHistory.containsPosition(rows, cursor.position());
        if (!lacksCursor && !hasSkippedBatch) {
            return findUnknownTermError(cursor, last);
        }
        // The uncommitted batches of a deposed leader conflict with a valid cursor too, unless they are of a later
        // term.
        boolean isCertain = replica.getCommitIndex()
                        >= Math.min(replica.getAppliedPosition().index(), cursor.logIndex())
                || (lacksCursor && last.term() > cursor.position().term());
        return isCertain
                ? createLossError(cursor.range())
                : createRefusal("has uncommitted batches that conflict with the cursor");
    }

    /** A restore of copies can leave the cursor's term, IDs and index all ahead of the shard's, as if each replica lagged. */
    private @Nullable CallError findUnknownTermError(RangeCursor cursor, HistoryPosition last) {
        HistoryPosition position = cursor.position();
        if (position.term() <= replica.getTerm() && (position.term() != last.term() || position.isInSameTerm(last))) {
            return null;
        }
        return replica.getLeaderNodeId() == nodeId && lostTerms.confirmLoss(position)
                ? createLossError(cursor.range())
                : createRefusal("lacks the cursor's term=" + position.term());
    }

    private @Nullable CallError findMissingArrivalError(RangeCursor cursor, RangeCursor.Handoff handoff) {
        RowStore rows = store.getRows();
        if (!StoredMoves.canStillArrive(rows, handoff, cursor.range())) {
            return StoredMoves.hasDroppedArrivals(rows) ? createExpiryError(cursor) : createLossError(cursor.range());
        }
        // One replica can lag behind the move's start. If all lack it, a new shard has the ID of a lost one.
        boolean lacksMove =
                !StoredMoves.isReceiving(rows, handoff) && log.getReadableIndex() == replica.getCommitIndex();
        return lacksMove ? createExpiryError(cursor) : null;
    }

    private CallError createExpiryError(RangeCursor cursor) {
        return createRangeError(ErrorCode.CURSOR_EXPIRED, cursor.range(), "no longer has the changes after the cursor");
    }

    private CallError createRangeError(ErrorCode code, ShardRange range, String problem) {
        String message = "shardId=" + shardId + " " + problem;
        return new CallError(code, Outcome.NOT_APPLIED, message, 0, Frames.NO_NODE, 0, range);
    }
}
