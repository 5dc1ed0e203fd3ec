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
    private boolean isActivationSent;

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
        if (getRange() == null
                && range.shardId() != links.getLocalShardId()
                && ownership.ownsRange(range)
                && (!range.equals(failedRange) || nowNs >= restartNs)) {
            copy = new RangeCopy(ownership.allocateGeneration(metadata), range, context, nowNs);
            freeze = new RangeFreeze(copy, context);
        }
        return range.equals(getRange());
    }

    void continueMove(long nowNs) {
        if (copy != null) {
            continueCopy(copy, Objects.requireNonNull(freeze), nowNs);
        }
        if (handoff != null && !isActivationSent) {
            isActivationSent = true;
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
            isActivationSent = false;
            if (copy != null) {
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
            copy.close();
            copy = null;
            freeze = null;
            ownership.setFrozenRange(null);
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
            freeze = currentFreeze;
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
        stopCopy();
        refusal = null;
        failedRange = null;
        ownership.storeClaim(new Claim(current.range, current.moveId));
        handoff = new Handoff(current.moveId, current.range);
        table.writeRecord(Handoff.class, handoff);
        cleaner.addMovedRange(current.range, current.moveId);
        isActivationSent = false;
    }
}
