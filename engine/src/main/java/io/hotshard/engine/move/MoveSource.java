package io.hotshard.engine.move;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.link.LinkWait;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.move.MoveMessage.Abort;
import io.hotshard.engine.move.MoveMessage.Activate;
import io.hotshard.engine.move.MoveTable.Handoff;
import io.hotshard.protocol.ShardRange;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives ranges away, one at a time: copy, freeze, hand off.
 *
 * <p>The logged handoff is the move's only commit point. Before it, the move is this leader's private attempt and ends
 * with its term. After it, every leader of this shard sends the activation until the destination has confirmed it.
 */
final class MoveSource {
    private enum State {
        IDLE,
        COPYING,
        /** The handoff is logged, and the present stream to the destination has no activation. */
        HANDED_OFF,
        /** The activation is sent, and the destination has yet to confirm it. */
        ACTIVATING;

        boolean allowsTransitionTo(State next) {
            return switch (this) {
                case IDLE -> next == COPYING;
                case COPYING -> next == IDLE || next == HANDED_OFF;
                case HANDED_OFF -> next == ACTIVATING || next == IDLE;
                case ACTIVATING -> next == HANDED_OFF || next == IDLE;
            };
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(MoveSource.class);

    /** Each failed copy leaves request results on the destination until they expire, so it is repeated ever more rarely. */
    private static final long INITIAL_RESTART_DELAY_NS = 5_000_000_000L;

    private static final int MAX_RESTART_DELAY_DOUBLINGS = 9;

    private final MoveTable table;
    private final Ownership ownership;
    private final ShardLinks links;
    private final MoveContext context;
    private final ShardMetadata metadata;
    private final RangeCleaner cleaner;
    private final Predicate<ShardRange> hasLentRows;
    private @Nullable RangeCopy copy;
    private @Nullable Handoff handoff;
    private State state;

    /** Belongs to the present copy, or else to the handoff if this leader has logged it. */
    private @Nullable RangeFreeze freeze;

    private @Nullable ShardRange orderedRange;
    private @Nullable MoveRefusal refusal;
    private @Nullable ShardRange failedRange;
    private int failureCount;
    private long restartNs;

    MoveSource(MoveContext context, RangeCleaner cleaner) {
        this.table = context.table();
        this.ownership = context.ownership();
        this.links = context.links();
        this.context = context;
        this.metadata = context.metadata();
        this.hasLentRows = context.hasLentRows();
        this.cleaner = cleaner;
        this.handoff = table.readRecord(Handoff.class);
        this.state = handoff == null ? State.IDLE : State.HANDED_OFF;
    }

    @Nullable
    ShardRange getRange() {
        return copy != null ? copy.range : handoff != null ? handoff.range() : null;
    }

    long getHandoffMoveId() {
        return handoff == null ? MoveMessage.NO_MOVE : handoff.moveId();
    }

    /** Returns whether moveId is neither in progress nor known to have been handed off. */
    boolean isAborted(long moveId) {
        return (copy == null || copy.moveId != moveId)
                && getHandoffMoveId() != moveId
                && !ownership.hasHandedOff(moveId);
    }

    @Nullable
    MoveRefusal getRefusal() {
        return refusal;
    }

    /** Records the directory's order, and aborts the copy of an order that it has withdrawn. */
    void setOrderedRange(@Nullable ShardRange range) {
        if (!Objects.equals(range, orderedRange)) {
            if (copy != null && copy.range.equals(orderedRange)) {
                abortCopy();
            }
            if (refusal != null) {
                refusal = new MoveRefusal(refusal.moveId(), refusal.range(), refusal.reason(), false);
            }
            orderedRange = range;
            failedRange = null;
        }
    }

    boolean startMove(ShardRange range, long nowNs) {
        if (state == State.IDLE
                && range.shardId() != links.getLocalShardId()
                && ownership.ownsRange(range)
                && (!range.equals(failedRange) || nowNs >= restartNs)) {
            copy = new RangeCopy(ownership.allocateGeneration(metadata), range, context, nowNs);
            freeze = new RangeFreeze(copy, context);
            transitionTo(State.COPYING);
        }
        return range.equals(getRange());
    }

    void continueMove(long nowNs) {
        if (copy != null) {
            continueCopy(copy, Objects.requireNonNull(freeze), nowNs);
        }
        if (handoff != null && state == State.HANDED_OFF) {
            transitionTo(State.ACTIVATING);
            links.sendAfterCommit(
                    links.getLink(handoff.range().shardId()),
                    new Activate(
                            handoff.moveId(),
                            metadata.getTimeBounds(handoff.range()),
                            metadata.allocateLoggedId(),
                            metadata.getIdOriginMs(),
                            metadata.getCatalogVersion(),
                            metadata.getRetentions()));
        }
    }

    void sendFullChunk(long nowNs) {
        if (copy != null) {
            copy.sendFullChunk(nowNs);
            if (copy.hasOverflowed()) {
                failCopy(copy, "its changes exceed the buffer for the destination", nowNs);
            }
        }
    }

    void rebuildStream(ShardLink link) {
        if (isDestination(link)) {
            if (state == State.ACTIVATING) {
                transitionTo(State.HANDED_OFF);
            } else if (copy != null) {
                copy.resendChunks();
            }
        }
    }

    /** The range's calls wait from its freeze until its activation. */
    LinkWait getWait(ShardLink link) {
        if (!isDestination(link)) {
            return LinkWait.NONE;
        }
        return handoff != null || (freeze != null && freeze.isFrozen()) ? LinkWait.URGENT : LinkWait.BACKGROUND;
    }

    void handleProgress(MoveMessage.Progress progress, long nowNs) {
        if (copy != null && copy.moveId == progress.moveId()) {
            copy.handleProgress(progress.nextSequence(), nowNs);
        }
    }

    void handleRefusal(MoveMessage.Refusal message, long nowNs) {
        if (copy != null && copy.moveId == message.moveId()) {
            refusal = new MoveRefusal(copy.moveId, copy.range, message.reason(), copy.range.equals(orderedRange));
            failCopy(copy, message.reason(), nowNs);
        }
    }

    void handleActivated(long moveId, long nowNs) {
        if (handoff != null && handoff.moveId() == moveId) {
            if (freeze != null) {
                LOGGER.info(
                        "Moved {} after freezeAttemptCount={}, with a last pause of pauseMs={}",
                        handoff.range(),
                        freeze.getAttemptCount(),
                        freeze.computePauseMs(nowNs));
            }
            freeze = null;
            handoff = null;
            table.writeRecord(Handoff.class, null);
            transitionTo(State.IDLE);
        }
    }

    void handleQuery(ShardLink link, long moveId) {
        if (isAborted(moveId)) {
            links.sendAfterCommit(link, new Abort(moveId));
        }
    }

    /** Ends the copy, if there is one, without telling the destination. */
    void stopCopy() {
        if (copy != null) {
            closeCopy(copy);
            freeze = null;
            transitionTo(State.IDLE);
        }
    }

    void abortCopy() {
        if (copy != null) {
            links.sendAfterCommit(links.getLink(copy.range.shardId()), new Abort(copy.moveId));
            stopCopy();
        }
    }

    void stopCopyTo(int shardId) {
        if (copy != null && copy.range.shardId() == shardId) {
            abortCopy();
        }
    }

    private boolean isDestination(ShardLink link) {
        ShardRange range = getRange();
        return range != null && range.shardId() == link.getShardId();
    }

    private void continueCopy(RangeCopy current, RangeFreeze currentFreeze, long nowNs) {
        current.continueCopy(nowNs);
        if (currentFreeze.isFrozen() && current.isComplete() && !hasLentRows.test(current.range)) {
            handOff(current);
        } else if (current.hasFailed(nowNs)) {
            failCopy(current, "the destination does not acknowledge it in time", nowNs);
        } else {
            currentFreeze.updateFreeze(nowNs);
        }
    }

    private void failCopy(RangeCopy current, String reason, long nowNs) {
        if (current.isAccepted()) {
            LOGGER.warn("Aborted the move of {}: {}", current.range, reason);
            failureCount = current.range.equals(failedRange) ? failureCount + 1 : 0;
            failedRange = current.range;
            restartNs = nowNs + (INITIAL_RESTART_DELAY_NS << Math.min(failureCount, MAX_RESTART_DELAY_DOUBLINGS));
        }
        abortCopy();
    }

    private void handOff(RangeCopy current) {
        assert ownership.ownsRange(current.range) : "the source does not own range=" + current.range;
        closeCopy(current);
        refusal = null;
        failedRange = null;
        ownership.storeClaim(new Claim(current.range, current.moveId));
        handoff = new Handoff(current.moveId, current.range);
        table.writeRecord(Handoff.class, handoff);
        cleaner.addMovedRange(current.range, current.moveId);
        transitionTo(State.HANDED_OFF);
    }

    private void closeCopy(RangeCopy current) {
        current.close();
        copy = null;
        ownership.setFrozenRange(null);
    }

    private void transitionTo(State next) {
        assert state.allowsTransitionTo(next) : "a move's source cannot go from " + state + " to " + next;
        assert (copy != null) == (next == State.COPYING)
                        && (handoff != null) == (next == State.HANDED_OFF || next == State.ACTIVATING)
                : "state=" + next + " has handoff=" + handoff + " and hasCopy=" + (copy != null);
        state = next;
    }
}
