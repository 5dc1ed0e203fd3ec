package io.hotshard.replication;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.Frames;
import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.Message.RebuildRequest;
import io.hotshard.replication.Message.TransferRefusal;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogEntry;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** Appends entries, replicates them and decides their commit, for one term. */
final class Leader implements Role {
    /** A leader without a possible successor waits this many election timeouts for a slow follower. */
    private static final int SLOW_QUORUM_TIMEOUT_FACTOR = 15;

    private final ReplicaContext context;
    private final Log log;
    private final Applier applier;
    private final long termStartIndex;

    private final Replicators replicators;
    private final EntrySender entrySender;
    private final ReadConfirmer readConfirmer;
    private final QuorumClock quorumClock;
    private final LeadershipTransfer transfer;
    private final DiscardCoordinator discardCoordinator;
    private final Registrar registrar;
    private final MembershipChange membershipChange;

    private long countedDurableIndex;
    private long quorumDeadlineNs;

    Leader(ReplicaContext context, Candidate candidate) {
        this.context = context;
        log = context.log;
        applier = context.applier;
        termStartIndex = log.getLastIndex() + 1;
        replicators = new Replicators(context, this::handleReadError);
        replicators.updateLinks(
                null,
                (nodeId, isArbiter) ->
                        new Replicator(context, nodeId, isArbiter, termStartIndex, candidate.getVoterIdentity(nodeId)));
        entrySender = new EntrySender(context, replicators);
        readConfirmer = new ReadConfirmer(context, replicators);
        quorumClock = new QuorumClock(context, replicators);
        transfer = new LeadershipTransfer(context, replicators);
        discardCoordinator = new DiscardCoordinator(context, replicators, termStartIndex, this::appendNoOp);
        membershipChange = new MembershipChange(context, replicators, transfer, this::appendConfiguration);
        registrar = new Registrar(context, replicators, this::appendConfiguration);
        registrar.registerReplicas(candidate::hasForcedVote);
        if (log.getLastIndex() < termStartIndex) {
            appendNoOp();
        }
    }

    EntrySender getEntrySender() {
        return entrySender;
    }

    ReadConfirmer getReadConfirmer() {
        return readConfirmer;
    }

    QuorumClock getQuorumClock() {
        return quorumClock;
    }

    LeadershipTransfer getTransfer() {
        return transfer;
    }

    Registrar getRegistrar() {
        return registrar;
    }

    MembershipChange getMembershipChange() {
        return membershipChange;
    }

    Replicators getReplicators() {
        return replicators;
    }

    private void appendConfiguration(Configuration configuration) {
        appendEntry(RaftLog.CONFIGURATION, configuration.encodeBytes());
        context.membership.reloadConfiguration();
    }

    private long appendNoOp() {
        return appendEntry(RaftLog.NO_OP, RaftLog.NO_PAYLOAD);
    }

    long appendEntry(int type, byte[] payload) {
        long index = log.getLastIndex() + 1;
        log.append(new LogEntry(context.getTerm(), index, type, payload));
        applier.handleLeaderAppend(context.getTerm(), index);
        for (Replicator replicator : replicators.getAll()) {
            replicator.handleAppend(MessageCodec.ENTRY_HEADER_BYTES + payload.length);
        }
        return index;
    }

    void handleResponse(int senderNodeId, AppendResponse response) {
        if (response.leaderIncarnation() != context.incarnation) {
            return;
        }
        if (response.durableIndex() > response.matchedIndex()
                || response.matchedIndex() > log.getLastIndex()
                || response.sequence() > context.getLastSequence()) {
            throw new MalformedDataException(response + " exceeds lastIndex=" + log.getLastIndex() + " or lastSequence="
                    + context.getLastSequence());
        }
        Replicator replicator = replicators.findReplicator(senderNodeId);
        if (replicator == null) {
            return;
        }
        replicator.handleResponse(response);
        discardCoordinator.handleResponse(replicator);
        advanceCommitIndex();
        readConfirmer.updateConfirmedRound();
    }

    void handleRebuildRequest(int senderNodeId, RebuildRequest request) {
        Replicator replicator = replicators.findReplicator(senderNodeId);
        boolean isOpen = request.header().incarnation() != Identity.NO_INCARNATION;
        // An open replica still votes, so the shard must be able to commit without it.
        if (replicator != null
                && (!isOpen
                        || (replicators.hasVerifiedQuorumWithout(replicator)
                                && !discardCoordinator.isRebuildingOtherFollower(senderNodeId)))) {
            discardCoordinator.handleRebuildRequest(replicator, request.requestId());
        }
    }

    void handleTransferRefusal(int senderNodeId, TransferRefusal refusal) {
        Replicator replicator = replicators.findReplicator(senderNodeId);
        if (replicator != null) {
            replicator.handleTransferRefusal(refusal.transferId());
        }
    }

    /**
     * Returns whether to continue after a failed read for follower. A restart makes this replica unverified, so it continues if
     * that would stop a shard which can commit. It then hands over, since another replica's files may be readable.
     */
    private boolean handleReadError(Replicator follower) {
        if (!replicators.needsLeaderButNot(follower)) {
            return false;
        }
        context.recordPeerReadError();
        transfer.startTransfer(Frames.NO_NODE);
        return true;
    }

    private void advanceCommitIndex() {
        countedDurableIndex = log.getDurableIndex();
        long quorumIndex = replicators.computeQuorumValue(countedDurableIndex, this::getCountedIndex);
        // An entry of an earlier term can still be overwritten, so it commits only with an entry of this term.
        if (quorumIndex >= termStartIndex) {
            applier.advanceCommitIndex(quorumIndex);
        }
    }

    private long getCountedIndex(Replicator follower) {
        return discardCoordinator.isExcludedFromCommits(follower) ? 0 : follower.getDurableIndex();
    }

    /** Returns whether too few replicas for a commit have responded lately. The leader must then stop its heartbeats. */
    boolean hasLostQuorum() {
        long nowNs = context.getNowNs();
        if (nowNs >= quorumDeadlineNs) {
            long contactNs = replicators.computeCommitValue(nowNs, Replicator::getLastResponseNs);
            quorumDeadlineNs = contactNs + context.electionTimeoutNs + context.heartbeatIntervalNs;
            if (nowNs >= quorumDeadlineNs && lacksSuccessor(contactNs)) {
                quorumDeadlineNs = Math.min(
                        nowNs + context.heartbeatIntervalNs,
                        contactNs + SLOW_QUORUM_TIMEOUT_FACTOR * context.electionTimeoutNs);
            }
        }
        return nowNs >= quorumDeadlineNs;
    }

    /**
     * Returns whether the followers that responded until about contactNs are still connected, and cannot commit without this replica.
     * An election could then only return it or another of them, and would add to the overload that delays their responses.
     */
    private boolean lacksSuccessor(long contactNs) {
        ToLongFunction<Replicator> hasResponded =
                replicator -> replicator.hasRespondedSince(contactNs - context.electionTimeoutNs) ? 1 : 0;
        return replicators.computeCommitValue(1, hasResponded) == 1
                && replicators.computeCommitValue(0, hasResponded) != 1;
    }

    @Override
    public long poll() {
        if (log.getDurableIndex() != countedDurableIndex) {
            advanceCommitIndex();
        }
        if (!context.getWaivedNodeIds().isEmpty() && replicators.hasVerifiedMajority()) {
            context.endWaiver();
        }
        if (applier.getCommitIndex() >= termStartIndex && applier.isReplaying()) {
            // The longest log wins an election, but a follower can acknowledge entries while it replays.
            transfer.startTransfer(Frames.NO_NODE);
        }
        replicators.updatePauses();
        quorumClock.prepareRequests();
        long deadlineNs = Math.min(quorumDeadlineNs, entrySender.poll());
        deadlineNs = Math.min(deadlineNs, Math.min(readConfirmer.poll(), transfer.poll()));
        for (Replicator replicator : replicators.getAll()) {
            deadlineNs = Math.min(deadlineNs, replicator.poll());
        }
        return deadlineNs;
    }

    void startLeadingIfReady() {
        if (!applier.isLeading() && applier.getAppliedPosition().index() >= termStartIndex) {
            applier.startLeading(context.getTerm());
        }
    }

    long limitReleasableIndex(long index) {
        long releasableIndex = index;
        for (Replicator replicator : replicators.getAll()) {
            releasableIndex = replicator.limitReleasableIndex(releasableIndex);
        }
        return releasableIndex;
    }

    /**
     * Lowers checkpointIndex to retain what followers need, within the limit of each. If the disk lacks space, it retains
     * entries only briefly, and only while writes are refused anyway: a follower's full disk cannot receive a checkpoint.
     */
    long limitCompactionIndex(long checkpointIndex) {
        if (context.isSpaceNeeded() && context.getDiskState() == DiskState.AVAILABLE) {
            return checkpointIndex;
        }
        long compactionIndex = checkpointIndex;
        for (Replicator replicator : replicators.getAll()) {
            long index = replicator.getRetentionIndex();
            long maxBytes = replicator.getMaxRetainedBytes();
            if (index < compactionIndex
                    && (!context.isSpaceNeeded() || replicator.hasRecentlyHeldCheckpointIndex())
                    && index >= log.getStartPosition().index()
                    && log.getBytesAfter(index) - log.getBytesAfter(checkpointIndex) <= maxBytes) {
                compactionIndex = index;
            }
        }
        return compactionIndex;
    }

    List<FollowerStatus> getFollowerStatuses() {
        return Arrays.stream(replicators.getAll()).map(Replicator::getStatus).toList();
    }

    @Override
    public int getLeaderNodeId() {
        return context.options.nodeId();
    }

    @Override
    public boolean hasLiveLeader() {
        return true;
    }

    @Override
    public void handleDisconnect(int nodeId) {
        Replicator replicator = replicators.findReplicator(nodeId);
        if (replicator != null) {
            replicator.handleDisconnect();
        }
    }

    @Override
    public void close() {
        context.endWaiver();
        for (Replicator replicator : replicators.getAll()) {
            replicator.close();
        }
    }
}
