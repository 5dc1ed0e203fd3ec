package io.hotshard.replication;

import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.Message.Append;
import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.Message.CheckpointChunk;
import io.hotshard.replication.Message.DiscardPermit;
import io.hotshard.replication.Message.ExpiryFloor;
import io.hotshard.replication.Message.Fragment;
import io.hotshard.replication.Message.Header;
import io.hotshard.replication.Message.PauseNotice;
import io.hotshard.replication.Message.RebuildPermit;
import io.hotshard.replication.Message.RebuildRequest;
import io.hotshard.replication.Message.TransferProgress;
import io.hotshard.replication.Message.TransferRefusal;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import org.jspecify.annotations.Nullable;

/** Copies the log of one term's leader, and decides when that leader has failed. */
final class Follower implements Role {
    /**
     * An arbiter keeps a slow leader for this many election timeouts. A successor would need that replica for its commits, unless a
     * demoted one has just returned.
     */
    private static final int ARBITER_TIMEOUT_FACTOR = 5;

    private final ReplicaContext context;
    private final Log log;
    private final Takeover takeover;
    private final FrameAssembler frameAssembler;

    private int leaderNodeId = Frames.NO_NODE;
    private long leaderIncarnation = Identity.NO_INCARNATION;
    private long lastLeaderFrameNs;
    private long leaderLiveUntilNs;
    private long electionDeadlineNs;

    private long nextRebuildRequestNs = Long.MIN_VALUE;
    private long lastSequence;
    private long matchedIndex;
    private long acknowledgedIndex;
    private long reportedDirectoryId;
    private ExpiryFloor leaderExpiryFloor = ExpiryFloor.NONE;
    private boolean responseDue;
    private @Nullable LogPosition rejectionHint;
    private @Nullable CheckpointReceiver checkpointReceiver;

    Follower(ReplicaContext context) {
        this.context = context;
        log = context.log;
        frameAssembler = new FrameAssembler(context);
        takeover = new Takeover(context);
        reportedDirectoryId = context.getIdentity().directoryId();
        resetElectionTimer();
    }

    @Override
    public int getLeaderNodeId() {
        return leaderNodeId;
    }

    @Override
    public boolean hasLiveLeader() {
        return context.getNowNs() < leaderLiveUntilNs;
    }

    Takeover getTakeover() {
        return takeover;
    }

    boolean isElectionDue() {
        return context.getNowNs() >= electionDeadlineNs;
    }

    /** Followers stand in the order of their ranks, which avoids most split votes. */
    void resetElectionTimer() {
        electionDeadlineNs = context.getNowNs() + context.getFollowerTimeoutNs() + getStaggerNs(10);
    }

    void expireElectionTimer() {
        electionDeadlineNs = context.getNowNs();
    }

    void postponeElection(long delayNs) {
        electionDeadlineNs = Math.max(electionDeadlineNs, context.getNowNs() + delayNs);
    }

    /** Gives the candidate that has this replica's vote time to announce itself, before any rival gets a pre-vote. */
    void awaitElectionResult() {
        leaderLiveUntilNs = Math.max(leaderLiveUntilNs, context.getNowNs() + context.electionTimeoutNs / 4);
        resetElectionTimer();
    }

    /** Forgets a leader that has become unresponsive, when this replica cannot stand for election. */
    void abandonLeader() {
        leaderNodeId = Frames.NO_NODE;
        resetElectionTimer();
        if (context.getNowNs() - lastLeaderFrameNs > CheckpointSender.TIMEOUT_FACTOR * context.electionTimeoutNs) {
            closeCheckpointReceiver();
        }
    }

    @Override
    public void handleDisconnect(int nodeId) {
        if (nodeId == leaderNodeId) {
            leaderLiveUntilNs = 0;
            electionDeadlineNs = context.getNowNs() + getStaggerNs(40);
            leaderNodeId = Frames.NO_NODE;
        }
    }

    /** Returns electionTimeoutNs / divisor for each voter that precedes this one, not counting the leader. */
    private long getStaggerNs(int divisor) {
        int ownRank = context.membership.getOwnRank();
        int leaderRank = context.membership.getRank(leaderNodeId);
        int precedingCount = leaderRank < ownRank ? ownRank - 1 : ownRank;
        if (context.isLastResort() || context.diskLatency.isDiskSlow()) {
            precedingCount +=
                    context.membership.getConfiguration().voterNodeIds().size();
        }
        return precedingCount * context.electionTimeoutNs / divisor;
    }

    void handleAppend(int senderNodeId, Append append) {
        boolean newest = append.sequence() > lastSequence;
        acceptLeader(senderNodeId, append.header(), append.sequence());
        if (newest) {
            context.confirmedTime.confirmTime(append.confirmedTimeMs());
            requestRebuildIfDamaged();
        }
        LogPosition appliedPosition = context.applier.getAppliedPosition();
        if (append.previous().index() <= appliedPosition.index()) {
            resetLogWithGap(append.header());
        }
        if (context.isInstallingCheckpoint() || (!append.entries().isEmpty() && !context.trySaveVoteFloor())) {
            responseDue = true;
        } else if (context.hasLogGap()) {
            rejectionHint = appliedPosition;
            responseDue = true;
        } else if (matchesLog(append.previous())) {
            if (newest) {
                rejectionHint = null;
            }
            acceptEntries(append);
        } else {
            long hintIndex = RaftLog.findLastPossibleMatch(log, append.previous());
            rejectionHint = RaftLog.getPosition(
                    log, Math.max(hintIndex, log.getStartPosition().index()));
            responseDue = true;
        }
    }

    /** Only another replica can replace a result file. The next opening finds the damage, and this replica then rejoins. */
    private void requestRebuildIfDamaged() {
        if (context.getNowNs() < nextRebuildRequestNs) {
            return;
        }
        nextRebuildRequestNs = context.getNowNs() + context.heartbeatIntervalNs;
        if (context.getClusterVersion() < ClusterVersions.V3) {
            // No leader grants permits yet.
            if (context.checkpoints.hasWrongResultChecksum()) {
                throw new ReplicaDamagedException(context.options.shardId());
            }
        } else if (context.checkpoints.hasDamagedResultFile()) {
            context.sendMessage(leaderNodeId, new RebuildRequest(context.createHeader(), context.incarnation));
        }
    }

    void handleRebuildPermit(RebuildPermit permit) {
        if (permit.requestId() == context.incarnation && context.checkpoints.hasDamagedResultFile()) {
            throw new ReplicaDamagedException(context.options.shardId());
        }
    }

    /** Returns the frame that fragment completes, or null. */
    byte @Nullable [] handleFragment(int senderNodeId, Fragment fragment) {
        // The leader takes lastSequence as proof that all earlier frames have arrived or are lost.
        acceptLeader(senderNodeId, fragment.header(), lastSequence);
        responseDue = true;
        return frameAssembler.addFragment(fragment);
    }

    /** Such a replica lacks committed entries, so it could not win an election. */
    boolean isReceivingCheckpoint() {
        return checkpointReceiver != null && checkpointReceiver.isOpen();
    }

    private void acceptLeader(int senderNodeId, Header header, long sequence) {
        if (leaderIncarnation == Identity.NO_INCARNATION) {
            leaderIncarnation = header.incarnation();
            context.saveHardState();
            if (!needsHistoryCheck(header)) {
                resetLogWithGap(header);
                context.alignLogWithCheckpoint();
            }
        } else if (leaderIncarnation != header.incarnation()) {
            throw new IllegalStateException("nodeId=" + senderNodeId + " is a second leader of term=" + header.term());
        }
        leaderNodeId = senderNodeId;
        context.endWaiver();
        context.membership.clearRemovalNotice();
        lastLeaderFrameNs = context.getNowNs();
        lastSequence = Math.max(lastSequence, sequence);
        // The followers' last frames can be one heartbeat apart; the first to time out must find the others willing.
        leaderLiveUntilNs = context.getNowNs()
                + (context.options.arbiter()
                        ? ARBITER_TIMEOUT_FACTOR * context.electionTimeoutNs
                        : context.electionTimeoutNs * 3 / 4);
        resetElectionTimer();
    }

    /** Returns whether only the leader, which knows its earlier timelines, can tell that it has this log's commits. */
    private boolean needsHistoryCheck(Header header) {
        return context.hasLogGap()
                && context.getCommitPoint().index() > 0
                && context.getCommitPoint().timeline().id()
                        != header.commitPoint().timeline().id();
    }

    /** Call this for a frame that a leader sends only after it has accepted a response, and so its commit point. */
    private void resetLogWithGap(Header header) {
        if (context.hasLogGap()) {
            context.keepUnconfirmedSuffix(header);
            context.alignLogWithCheckpoint();
        }
    }

    private boolean matchesLog(LogPosition position) {
        if (RaftLog.containsPosition(log, position)) {
            return true;
        }
        long commitIndex = context.applier.getCommitIndex();
        if (position.index() <= commitIndex) {
            throw RaftLog.createDivergenceError(position, RaftLog.getPosition(log, commitIndex));
        }
        return false;
    }

    private void acceptEntries(Append append) {
        for (LogEntry entry : append.entries()) {
            if (entry.index() <= log.getLastIndex()) {
                if (matchesLog(new LogPosition(entry.term(), entry.index()))) {
                    continue;
                }
                context.keepSuffixIfPossiblyCommitted(entry.index(), append.header());
                log.truncateSuffix(entry.index());
                context.membership.reloadConfiguration();
            }
            log.append(entry);
            if (entry.type() == RaftLog.CONFIGURATION) {
                context.membership.reloadConfiguration();
            }
        }
        matchedIndex = Math.max(
                matchedIndex, append.previous().index() + append.entries().size());
        context.applier.advanceCommitIndex(Math.min(append.commitIndex(), matchedIndex));
        if (checkpointReceiver != null
                && matchedIndex >= checkpointReceiver.getPosition().index()) {
            closeCheckpointReceiver();
        }
        // New entries are acknowledged by the response that follows their fsync.
        responseDue |= append.entries().isEmpty() || matchedIndex <= log.getDurableIndex();
    }

    void handleCheckpointChunk(int senderNodeId, CheckpointChunk chunk) {
        acceptLeader(senderNodeId, chunk.header(), chunk.sequence());
        resetLogWithGap(chunk.header());
        if (context.isInstallingCheckpoint()) {
            return;
        }
        if (matchesLog(chunk.position())) {
            // An installation would discard the entries after position, which may have been acknowledged.
            handleCheckpointCovered(chunk.position());
            return;
        }
        if (!context.keepUnconfirmedSuffix(chunk.header())) {
            // The installation discards the log, and is not ordered with its writes. The leader repeats the chunk.
            return;
        }
        CheckpointReceiver receiver = checkpointReceiver;
        if (receiver == null || receiver.isSupersededBy(chunk.transferId())) {
            closeCheckpointReceiver();
            if (!context.getTransferAdmission().admitTransfer(chunk.sizeBytes(), chunk.optional())) {
                refuseTransfer(chunk);
                return;
            }
            receiver = new CheckpointReceiver(context, chunk, () -> responseDue = true, this::handleCheckpointCovered);
            checkpointReceiver = receiver;
        } else if (context.getDiskState() == DiskState.UNWRITABLE) {
            closeCheckpointReceiver();
            refuseTransfer(chunk);
            return;
        }
        receiver.handleChunk(chunk);
    }

    private void refuseTransfer(CheckpointChunk chunk) {
        context.sendMessage(leaderNodeId, new TransferRefusal(context.createHeader(), chunk.transferId()));
    }

    /** Frees the space of a partly received checkpoint, whose transfer the leader has abandoned. */
    void handlePauseNotice(PauseNotice notice) {
        if (leaderIncarnation != Identity.NO_INCARNATION) {
            resetLogWithGap(notice.header());
        }
        leaderExpiryFloor = notice.expiryFloor();
        closeCheckpointReceiver();
    }

    /** The log keeps its last position, so this replica's votes remain valid. */
    void handleDiscardPermit(DiscardPermit permit) {
        long appliedIndex = context.applier.getAppliedPosition().index();
        LogPosition storedPosition = new LogPosition(context.getTerm(), permit.storedIndex());
        if (permit.sequence() <= lastSequence
                || Math.max(matchedIndex, appliedIndex) > permit.storedIndex()
                || RaftLog.RECENCY.compare(RaftLog.getLastPosition(log), storedPosition) > 0) {
            return;
        }
        if (context.getDiscardState() == DiscardState.FILES_REMOVED) {
            throw new ReplicaFilesRemovedException(context.options.shardId());
        }
        if (context.getDiscardState() == DiscardState.REQUESTED) {
            context.discardCheckpoint();
        }
    }

    long getLeaderExpiryFloorMs(long appliedIndex) {
        return appliedIndex <= leaderExpiryFloor.lastIndex() ? leaderExpiryFloor.floorMs() : 0;
    }

    private void handleCheckpointCovered(LogPosition position) {
        matchedIndex = Math.max(matchedIndex, position.index());
        rejectionHint = null;
        responseDue = true;
    }

    @Override
    public long poll() {
        frameAssembler.releaseFinishedFrame();
        long durableIndex = Math.min(matchedIndex, log.getDurableIndex());
        if (!context.canAcknowledgeEntries()) {
            durableIndex = 0;
        }
        if (leaderNodeId != Frames.NO_NODE
                && (responseDue
                        || durableIndex > acknowledgedIndex
                        || reportedDirectoryId != context.getIdentity().directoryId())) {
            context.sendMessage(leaderNodeId, createResponse(durableIndex));
            acknowledgedIndex = durableIndex;
            reportedDirectoryId = context.getIdentity().directoryId();
            responseDue = false;
            rejectionHint = null;
        }
        return electionDeadlineNs;
    }

    private AppendResponse createResponse(long durableIndex) {
        return new AppendResponse(
                context.createHeader(),
                leaderIncarnation,
                lastSequence,
                matchedIndex,
                durableIndex,
                rejectionHint,
                checkpointReceiver == null ? TransferProgress.NONE : checkpointReceiver.getProgress(),
                context.clock.getWallTimeMs(),
                context.confirmedTime.readClockLagMs(),
                context.canStandForElection() && !context.isLastResort() && !context.applier.isReplaying(),
                context.isOutOfMemory(),
                context.isNearlyFull(),
                context.getDiskState(),
                context.getEntrySpaceBytes(),
                context.isFreeingSpace(),
                context.getDiscardState(),
                context.diskLatency.isDiskSlow(),
                frameAssembler.getLastSequence(),
                context.getCompetingLoad(),
                context.getCpuSpeed(),
                context.getMachineLoad());
    }

    @Override
    public void close() {
        frameAssembler.dropFrame();
        closeCheckpointReceiver();
    }

    private void closeCheckpointReceiver() {
        if (checkpointReceiver != null) {
            checkpointReceiver.close();
            checkpointReceiver = null;
        }
    }
}
