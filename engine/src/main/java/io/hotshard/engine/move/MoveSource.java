package io.hotshard.engine.move;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.link.LinkWait;
import io.hotshard.engine.link.ShardLink;
import io.hotshard.engine.link.ShardLinks;
import io.hotshard.engine.move.MoveMessage.Abort;
import io.hotshard.engine.move.MoveMessage.Activate;
import io.hotshard.engine.move.MoveTable.Handoff;
import io.hotshard.protocol.ShardRange;
import java.util.concurrent.TimeUnit;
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

    /** A freeze waits for the range's lent rows. If a borrower is down, the range resumes and tries again later. */
    private static final long INITIAL_FREEZE_TIMEOUT_NS = 60_000_000;

    private static final long FREEZE_RETRY_INTERVAL_NS = 1_000_000_000;
    private static final int MAX_FREEZE_ATTEMPTS = 8;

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
    private boolean frozen;
    private int freezeAttemptCount;
    private long freezeStartNs;
    /** When a freeze ends if frozen, and otherwise when the next may start. */
    private long deadlineNs;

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

    boolean startMove(ShardRange range, long nowNs) {
        if (getRange() == null && range.shardId() != links.getLocalShardId() && ownership.ownsRange(range)) {
            copy = new RangeCopy(ownership.allocateGeneration(metadata), range, context, nowNs);
            freezeAttemptCount = 0;
            deadlineNs = 0;
        }
        return range.equals(getRange());
    }

    void continueMove(long nowNs) {
        if (copy != null) {
            continueCopy(copy, nowNs);
        }
        if (handoff != null && !isActivationSent) {
            isActivationSent = true;
            links.sendAfterCommit(
                    links.getLink(handoff.range().shardId()),
                    new Activate(
                            handoff.moveId(),
                            metadata.getTimeBounds(handoff.range()),
                            metadata.allocateLoggedId(),
                            metadata.getIdOriginMs()));
        }
    }

    void sendFullChunk() {
        if (copy != null) {
            copy.sendFullChunk();
            if (copy.hasOverflowed()) {
                abortCopy();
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
        return frozen || handoff != null ? LinkWait.URGENT : LinkWait.BACKGROUND;
    }

    void handleProgress(MoveMessage.Progress progress, long nowNs) {
        if (copy != null && copy.moveId == progress.moveId()) {
            copy.handleProgress(progress.nextSequence(), nowNs);
        }
    }

    void handleActivated(long moveId, long nowNs) {
        if (handoff != null && handoff.moveId() == moveId) {
            if (freezeAttemptCount > 0) {
                LOGGER.info(
                        "Moved {} after freezeAttemptCount={}, with a last pause of pauseMs={}",
                        handoff.range(),
                        freezeAttemptCount,
                        TimeUnit.NANOSECONDS.toMillis(nowNs - freezeStartNs));
            }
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
            setFrozenRange(null);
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

    private void continueCopy(RangeCopy current, long nowNs) {
        current.continueCopy(nowNs);
        if (frozen && current.isComplete() && !hasLentRows.test(current.range)) {
            handOff(current);
        } else if (current.hasFailed(nowNs) || (!frozen && freezeAttemptCount == MAX_FREEZE_ATTEMPTS)) {
            abortCopy();
        } else if (frozen && nowNs >= deadlineNs) {
            setFrozenRange(null);
            deadlineNs = nowNs + FREEZE_RETRY_INTERVAL_NS;
        } else if (!frozen && nowNs >= deadlineNs && current.isNearlyComplete()) {
            setFrozenRange(current.range);
            freezeStartNs = nowNs;
            // Later attempts wait longer, so that a move completes on a slow network too.
            deadlineNs = nowNs + INITIAL_FREEZE_TIMEOUT_NS * (1 + freezeAttemptCount++ / 2);
        }
    }

    private void handOff(RangeCopy current) {
        stopCopy();
        ownership.storeClaim(new Claim(current.range, current.moveId));
        handoff = new Handoff(current.moveId, current.range);
        table.writeRecord(Handoff.class, handoff);
        cleaner.addRange(current.range);
        isActivationSent = false;
    }

    private void setFrozenRange(@Nullable ShardRange range) {
        frozen = range != null;
        ownership.setFrozenRange(range);
    }
}
