package io.hotshard.engine.history;

import static io.hotshard.protocol.HistoryPosition.NONE;

import io.hotshard.api.Catalog;
import io.hotshard.engine.batch.CommitPipeline;
import io.hotshard.engine.history.HistoryTable.RowKind;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.replication.Terms;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this shard and one peer may exchange messages: each must have the history on which the other depends.
 *
 * <p>Only the peer can tell whether its new term extends a position of an earlier one. So the frames of a new term are
 * admitted once they confirm the dependency, which a deposed leader or a restored shard cannot do.
 */
public final class PeerHistory implements DependencyLog.Peer {
    /** What to do with a frame from the peer. */
    public enum Verdict {
        ACCEPT,
        /** Drop it, and send its sender the dependency. */
        REQUEST_CONFIRMATION,
        DROP
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerHistory.class);

    /** Outlasts the recover command, which prints the rows. */
    private static final long RECOVERY_RETENTION_MS = 600_000;

    private final int localShardId;
    private final int peerShardId;
    private final LocalHistory localHistory;
    private final HistoryTable table;
    private final CommitPipeline pipeline;
    private final List<PeerHistory> unloggedPeers;
    private final Supplier<Catalog> catalog;
    private final RecentReturns recentReturns = new RecentReturns();

    private HistoryPosition dependency;
    private boolean isDependencyLogged = true;
    private HistoryPosition confirmedDependency = NONE;
    private boolean hasAcceptedFrame;
    private boolean isSharedTermLogged;
    private boolean hasConflict;

    /** A deposed leader lacks its successor's history too, so only the commit of a conflict proves a loss. */
    private boolean isConflictCommitted;

    private @Nullable AcceptedLoss acceptedLoss;
    private @Nullable PeerRecovery recovery;
    private long recoveryTimeMs;

    /** Adds itself to unloggedPeers when its dependency first changes after {@link #markLogged}. */
    PeerHistory(
            int localShardId,
            int peerShardId,
            HistoryPosition loggedDependency,
            LocalHistory localHistory,
            HistoryTable table,
            CommitPipeline pipeline,
            List<PeerHistory> unloggedPeers,
            Supplier<Catalog> catalog) {
        this.catalog = catalog;
        this.localShardId = localShardId;
        this.peerShardId = peerShardId;
        this.localHistory = localHistory;
        this.table = table;
        this.pipeline = pipeline;
        this.unloggedPeers = unloggedPeers;
        dependency = loggedDependency;
        acceptedLoss = table.readAcceptedLoss(peerShardId);
        HistoryPosition lostPosition = table.readPosition(RowKind.CONFLICT, peerShardId);
        if (localHistory.isLossAccepted(lostPosition)) {
            table.deletePosition(RowKind.CONFLICT, peerShardId);
        } else if (!lostPosition.equals(NONE)) {
            hasConflict = true;
            isConflictCommitted = true;
        }
    }

    /** Returns whether this leader lacks history on which the peer depends. It must then send no message. */
    public boolean hasConflict() {
        return hasConflict;
    }

    public long prefetchState() {
        return dependency.lastId();
    }

    public HistoryHeader createHeader() {
        return new HistoryHeader(
                localHistory.getCommittedPosition(), dependency, confirmedDependency, localHistory.getTimeMs());
    }

    /** Checks a frame's header. If the frame is accepted and hasMessages, this shard depends on its position. */
    public Verdict checkHeader(HistoryHeader header, boolean hasMessages) {
        if (hasConflict || !satisfyDependency(header.dependency())) {
            return Verdict.DROP;
        }
        confirmedDependency = localHistory.isInCurrentTerm(header.dependency()) ? NONE : header.dependency();
        HistoryPosition position = header.position();
        if (!position.isInSameTerm(dependency)) {
            if (!dependency.equals(NONE) && !dependency.equals(header.confirmedDependency())) {
                return Verdict.REQUEST_CONFIRMATION;
            }
            recordRecoveryIfNew(Terms.getRecoveryEpoch(position.term()));
            // The ID stays that of the last message, which bounds the transactions that a loss can have split.
            setDependency(position.withLastId(Math.min(dependency.lastId(), position.lastId())));
        }
        if (hasMessages && position.lastId() > dependency.lastId()) {
            setDependency(position);
        }
        if (hasMessages) {
            localHistory.observePeerTime(header.timeMs());
        }
        hasAcceptedFrame = true;
        return Verdict.ACCEPT;
    }

    /** Records that this shard has applied the peer's change to a lent row. */
    public void recordReturnedRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        recentReturns.addRow(dependency.lastId(), partitionHash, tableId, firstKey, secondKey);
    }

    private void recordRecoveryIfNew(long recoveryEpoch) {
        if (recoveryEpoch > Terms.getRecoveryEpoch(dependency.term())) {
            recovery = PeerRecovery.createRecovery(peerShardId, recoveryEpoch, recentReturns.takeRows(), catalog.get());
            recoveryTimeMs = localHistory.getTimeMs();
        }
    }

    @Nullable
    PeerRecovery findRecentRecovery() {
        return localHistory.getTimeMs() - recoveryTimeMs < RECOVERY_RETENTION_MS ? recovery : null;
    }

    @Override
    public int getShardId() {
        return peerShardId;
    }

    @Override
    public HistoryPosition getDependency() {
        return dependency;
    }

    /** Returns whether this leader has found that both shards have the history on which the other depends. */
    boolean isConsistent() {
        return hasAcceptedFrame && !hasConflict;
    }

    boolean isConflictCommitted() {
        return isConflictCommitted;
    }

    @Nullable
    AcceptedLoss getAcceptedLoss() {
        return acceptedLoss;
    }

    /** Requires an accepted frame, whose dependency has shown that this term continues the history that the peer knows. */
    void logSharedTerm() {
        if (!isSharedTermLogged) {
            isSharedTermLogged = true;
            localHistory.logSharedTerm(peerShardId);
        }
    }

    void markLogged() {
        isDependencyLogged = true;
    }

    private void setDependency(HistoryPosition position) {
        dependency = position;
        if (isDependencyLogged) {
            isDependencyLogged = false;
            unloggedPeers.add(this);
        }
    }

    /** Returns whether this shard has peerDependency, or may continue without it. */
    private boolean satisfyDependency(HistoryPosition peerDependency) {
        if (localHistory.containsPosition(peerDependency)) {
            return true;
        }
        if (localHistory.isLossAccepted(peerDependency)) {
            recordAcceptedLoss(peerDependency);
            return localHistory.skipLostIds(peerDependency);
        }
        logConflict(peerDependency);
        return false;
    }

    private void recordAcceptedLoss(HistoryPosition lostPosition) {
        if (acceptedLoss != null && acceptedLoss.lastId() == lostPosition.lastId()) {
            return;
        }
        long firstLostId = localHistory.findFirstLostId(lostPosition, peerShardId);
        // A peer that has received no message from the lost history depends only on its term.
        if (firstLostId <= lostPosition.lastId()) {
            acceptedLoss =
                    new AcceptedLoss(peerShardId, localHistory.getRecoveryEpoch(), firstLostId, lostPosition.lastId());
            table.writeAcceptedLoss(acceptedLoss);
            LOGGER.warn(
                    "shardId={} was recovered without transactions that another has acted on: {}",
                    localShardId,
                    acceptedLoss);
        }
    }

    private void logConflict(HistoryPosition lostPosition) {
        hasConflict = true;
        table.writePosition(RowKind.CONFLICT, peerShardId, lostPosition);
        pipeline.runAfterCommit(() -> {
            isConflictCommitted = true;
            LOGGER.error(
                    "shardId={} has lost {}, on which shardId={} depends; they exchange no loans until it is recovered",
                    localShardId,
                    lostPosition,
                    peerShardId);
        });
    }
}
