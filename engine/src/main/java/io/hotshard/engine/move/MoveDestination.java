package io.hotshard.engine.move;

import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.history.StoredHistory;
import io.hotshard.engine.link.LinkWait;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.move.MoveMessage.Activate;
import io.hotshard.engine.move.MoveMessage.Activated;
import io.hotshard.engine.move.MoveMessage.Begin;
import io.hotshard.engine.move.MoveMessage.Chunk;
import io.hotshard.engine.move.MoveMessage.Progress;
import io.hotshard.engine.move.MoveMessage.Query;
import io.hotshard.engine.move.MoveMessage.Refusal;
import io.hotshard.engine.move.MoveTable.Incoming;
import io.hotshard.engine.move.MoveTable.LastMove;
import io.hotshard.engine.move.MoveTable.Unscanned;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Receives ranges, one at a time, as ordinary batches of this shard. It never gives up on a move by itself, because
 * the source may have logged the handoff: it asks each new leader of the source, until one activates or aborts it.
 */
final class MoveDestination {
    private enum State {
        IDLE,
        RECEIVING,
        /** The present stream to the source carries a refusal of the incoming move, whose chunks stay parked. */
        REFUSING;

        boolean allowsTransitionTo(State next) {
            return next != this && (this != IDLE || next == RECEIVING);
        }
    }

    private static final int MAX_BYTES_PER_STEP = 1024 * 1024;

    /** The chunks of the incoming move that wait until this shard can log them. The source bounds their size. */
    private final ArrayDeque<Chunk> parkedChunks = new ArrayDeque<>();

    private final MoveContext context;
    private final ShardLinks links;
    private final RangeCleaner cleaner;
    private @Nullable Incoming incoming;
    /** The range whose activation has yet to commit. The next move makes no progress before that. */
    private @Nullable ShardRange uncommittedArrival;

    private State state = State.IDLE;

    MoveDestination(MoveContext context, RangeCleaner cleaner) {
        this.context = context;
        this.links = context.links();
        this.cleaner = cleaner;
        this.incoming = context.table().readRecord(Incoming.class);
        if (incoming != null) {
            transitionTo(State.RECEIVING);
            rebuildStream(links.getLink(incoming.range().shardId()));
        }
    }

    @Nullable
    ShardRange getRange() {
        return incoming == null ? null : incoming.range();
    }

    /** Like {@link #getRange}, but a move lasts until its activation has committed, since only its source can repeat that. */
    @Nullable
    ShardRange getUnconfirmedRange() {
        return uncommittedArrival != null ? uncommittedArrival : getRange();
    }

    /** Returns the move that is being received from sourceShardId, or NO_MOVE. */
    long getMoveId(int sourceShardId) {
        return incoming != null && incoming.range().shardId() == sourceShardId
                ? incoming.moveId()
                : MoveMessage.NO_MOVE;
    }

    boolean isReceiving(long moveId) {
        return incoming != null && incoming.moveId() == moveId;
    }

    void rebuildStream(ShardLink link) {
        long moveId = getMoveId(link.getShardId());
        if (moveId != MoveMessage.NO_MOVE) {
            link.sendMessage(new Query(moveId));
            if (state == State.REFUSING) {
                transitionTo(State.RECEIVING);
            }
        }
    }

    LinkWait getWait(ShardLink link) {
        return getMoveId(link.getShardId()) == MoveMessage.NO_MOVE ? LinkWait.NONE : LinkWait.BACKGROUND;
    }

    void handleBegin(ShardLink link, Begin begin) {
        if (incoming == null
                && cleaner.isIdle()
                && !isFenced(link.getShardId(), begin.moveId())
                && !overlapsOwnedRange(begin.range())) {
            fenceMoves(link.getShardId(), begin.moveId());
            context.ownership().getResultEpochs().startEpoch(begin.range());
            setIncoming(new Incoming(begin.moveId(), begin.range().withShardId(link.getShardId()), 0));
            transitionTo(State.RECEIVING);
        }
        reportProgress(link, begin.moveId());
    }

    void handleChunk(ShardLink link, Chunk chunk) {
        if (findIncoming(link, chunk.moveId()) != null) {
            parkedChunks.add(chunk);
            applyParkedChunks();
        }
    }

    void applyParkedChunks() {
        int appliedBytes = 0;
        while (incoming != null
                && !parkedChunks.isEmpty()
                && appliedBytes < MAX_BYTES_PER_STEP
                && links.canDeliverMessages()
                && !refuseIfFull(incoming)
                && context.limits().getLogRefusal() == null) {
            Chunk chunk = parkedChunks.removeFirst();
            appliedBytes += chunk.effects().length;
            applyChunk(incoming, chunk);
        }
    }

    /** Returns whether move is refused. That happens before it could make any shard refuse calls. */
    private boolean refuseIfFull(Incoming move) {
        if (state == State.RECEIVING) {
            String reason = context.limits()
                    .findMoveRefusal(!context.ownership().getOwnedRanges().isEmpty());
            if (reason != null) {
                transitionTo(State.REFUSING);
                links.sendAfterCommit(links.getLink(move.range().shardId()), new Refusal(move.moveId(), reason));
            }
        }
        return state == State.REFUSING;
    }

    private void applyChunk(Incoming move, Chunk chunk) {
        if (chunk.sequence() == move.nextSequence()) {
            BatchFormat.applyBatch(
                    chunk.effects(), context.ownership().getResultEpochs().createImportSink(context.effects()));
            setIncoming(new Incoming(move.moveId(), move.range(), move.nextSequence() + 1));
            setUnscannedRange(chunk.unscannedRange());
        }
        reportProgress(links.getLink(move.range().shardId()), chunk.moveId());
    }

    void handleActivate(ShardLink link, Activate activate) {
        Incoming move = findIncoming(link, activate.moveId());
        if (move != null) {
            context.metadata().inheritRange(move.range(), activate.bounds(), activate.lastId(), activate.idOriginMs());
            context.metadata().inheritRetentions(activate.retentions());
            context.metadata().raiseCatalogVersion(activate.catalogVersion());
            context.ownership().addPartner(link.getShardId());
            context.ownership().storeClaim(new Claim(move.range().withShardId(links.getLocalShardId()), move.moveId()));
            HistoryPosition position =
                    StoredHistory.readPosition(context.effects().getRows());
            StoredMoves.recordArrival(
                    context.table(),
                    new StoredMoves.Arrival(
                            link.getShardId(),
                            move.moveId(),
                            context.lastLogIndex().getAsLong(),
                            position));
            uncommittedArrival = move.range();
            context.afterCommit().accept(() -> uncommittedArrival = null);
            endMove();
        }
        links.sendAfterCommit(link, new Activated(activate.moveId()));
    }

    void handleAbort(ShardLink link, long moveId) {
        Incoming move = findIncoming(link, moveId);
        if (move != null) {
            cleaner.addRange(move.range());
            endMove();
        }
    }

    /** Makes this shard ignore every Begin of sourceShardId through lastMoveId. */
    void fenceMoves(int sourceShardId, long lastMoveId) {
        if (!isFenced(sourceShardId, lastMoveId)) {
            context.table().writeRecord(LastMove.class, sourceShardId, new LastMove(lastMoveId));
        }
    }

    /** Ends a move whose later chunks may have been lost. Only the partitions that had arrived whole keep their rows. */
    void endInterruptedMove() {
        if (incoming != null) {
            Unscanned unscanned = context.table().readRecord(Unscanned.class);
            if (unscanned != null) {
                cleaner.addRange(unscanned.range());
            }
            endMove();
        }
    }

    private boolean isFenced(int sourceShardId, long moveId) {
        LastMove lastMove = context.table().readRecord(LastMove.class, sourceShardId);
        return lastMove != null && lastMove.moveId() >= moveId;
    }

    private void endMove() {
        parkedChunks.clear();
        setIncoming(null);
        setUnscannedRange(null);
        transitionTo(State.IDLE);
    }

    private void transitionTo(State next) {
        assert state.allowsTransitionTo(next) : "a move's destination cannot go from " + state + " to " + next;
        assert (incoming == null) == (next == State.IDLE) : "state=" + next + " has incoming=" + incoming;
        state = next;
    }

    private void setUnscannedRange(@Nullable ShardRange range) {
        context.table().writeRecord(Unscanned.class, range == null ? null : new Unscanned(range));
    }

    /** The delayed Begin of an abandoned move can name a range that has since arrived by another route. */
    private boolean overlapsOwnedRange(ShardRange range) {
        return range.overlapsAny(context.ownership().getOwnedRanges());
    }

    private void reportProgress(ShardLink link, long moveId) {
        Incoming move = findIncoming(link, moveId);
        if (move != null) {
            links.sendAfterCommit(link, new Progress(moveId, move.nextSequence()));
        }
    }

    private @Nullable Incoming findIncoming(ShardLink link, long moveId) {
        return getMoveId(link.getShardId()) == moveId ? incoming : null;
    }

    private void setIncoming(@Nullable Incoming move) {
        incoming = move;
        context.table().writeRecord(Incoming.class, move);
    }
}
