package io.hotshard.engine.move;

import io.hotshard.engine.batch.ShardMetadata;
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
 * with its term. After it, every leader of this shard repeats the activation until the destination confirms it.
 */
final class MoveSource {
    private static final Logger LOGGER = LoggerFactory.getLogger(MoveSource.class);

    /** A freeze waits for the range's lent rows. If a borrower is down, the range resumes and tries again later. */
    private static final long INITIAL_FREEZE_TIMEOUT_NS = 60_000_000;

    private static final long FREEZE_RETRY_INTERVAL_NS = 1_000_000_000;
    private static final int MAX_FREEZE_ATTEMPTS = 8;
    private static final long ACTIVATION_RESEND_INTERVAL_NS = 30_000_000;

    private final MoveTable table;
    private final Ownership ownership;
    private final ShardLinks links;
    private final MoveContext context;
    private final ShardMetadata metadata;
    private final RangeCleaner cleaner;
    private final Predicate<ShardRange> hasLentRows;
    private @Nullable RangeCopy copy;
    private @Nullable Handoff handoff;
    private boolean frozen;
    private int freezeAttemptCount;
    private long freezeStartNs;
    /** When a freeze ends if frozen, when the next may start if copying, and otherwise when to resend. */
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
        if (handoff != null && nowNs >= deadlineNs) {
            deadlineNs = nowNs + ACTIVATION_RESEND_INTERVAL_NS;
            ShardLink link = links.getLink(handoff.range().shardId());
            links.sendAfterCommit(
                    link,
                    new Activate(
                            handoff.moveId(),
                            metadata.observeTimeMs(),
                            metadata.getExpiryFloorMs(),
                            metadata.allocateLoggedId()));
            link.expectReply(nowNs);
        }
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

    /** Ends the copy, if there is one. The destination finds out by asking. */
    void stopCopy() {
        if (copy != null) {
            copy.close();
            copy = null;
            setFrozenRange(null);
        }
    }

    void stopCopyTo(int shardId) {
        if (copy != null && copy.range.shardId() == shardId) {
            stopCopy();
        }
    }

    private void continueCopy(RangeCopy current, long nowNs) {
        current.continueCopy(nowNs);
        if (frozen && current.isComplete() && !hasLentRows.test(current.range)) {
            handOff(current);
        } else if (current.hasFailed(nowNs) || (!frozen && freezeAttemptCount == MAX_FREEZE_ATTEMPTS)) {
            stopCopy();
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
        deadlineNs = 0;
    }

    private void setFrozenRange(@Nullable ShardRange range) {
        frozen = range != null;
        ownership.setFrozenRange(range);
    }
}
