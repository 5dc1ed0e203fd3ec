package io.hotshard.replication;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.replication.Message.Append;
import io.hotshard.replication.Message.AppendResponse;
import io.hotshard.replication.Message.CheckpointChunk;
import io.hotshard.replication.Message.DiscardPermit;
import io.hotshard.replication.Message.ExpiryFloor;
import io.hotshard.replication.Message.Fragment;
import io.hotshard.replication.Message.LogSuffix;
import io.hotshard.replication.Message.PauseNotice;
import io.hotshard.replication.Message.RebuildPermit;
import io.hotshard.replication.Message.RebuildRequest;
import io.hotshard.replication.Message.Recipient;
import io.hotshard.replication.Message.RemovalNotice;
import io.hotshard.replication.Message.RemovalQuery;
import io.hotshard.replication.Message.TakeoverRequest;
import io.hotshard.replication.Message.TermNotice;
import io.hotshard.replication.Message.TimeoutNow;
import io.hotshard.replication.Message.TransferRefusal;
import io.hotshard.replication.Message.VoteRequest;
import io.hotshard.replication.Message.VoteResponse;
import io.hotshard.storage.checkpoint.CheckpointTransfer;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogPosition;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Raft for replicas whose directories can be lost, rolled back or copied, and whose replaced processes can return. A
 * replica counts toward a majority only while the log registers its process (see {@link Registrar} and {@link Quorum}).
 * journal/design/replication.md gives the safety argument.
 *
 * <p>This class dispatches messages and makes all role transitions:
 *
 * <ul>
 *   <li>{@link Follower} to {@link Candidate}: the leader is unresponsive, disconnects or hands over.
 *   <li>Candidate to {@link Leader}: a quorum has voted.
 *   <li>Candidate to Follower: the term has a leader, this replica may no longer stand, or it receives a {@link LogSuffix}.
 *   <li>Leader to Follower: no quorum responds.
 *   <li>Any role to a new Follower: a message has a higher term.
 * </ul>
 */
public final class RaftReplica implements Replica {
    private final ReplicaContext context;
    private final Log log;
    private final Applier applier;
    private final Voter voter;
    private final PeerValidator peerValidator;
    private final RemovalCheck removalCheck;
    private final SuffixTransfer suffixTransfer;
    private final CommitRecorder commitRecorder;
    private final CutLinkMonitor cutLinkMonitor;

    private Role role;
    private boolean started;
    private long confirmedRoundOfEarlierTerms;
    private long releasedIndex;
    private long maxCachedBytes = RaftLog.MAX_CACHED_BYTES;
    private long compactionDeadlineNs;

    /**
     * Submits no disk task. The state machine must reflect the latest checkpoint; batches follow from its position.
     *
     * @param checkpointEndPosition returns the position through which the latest checkpoint needs the log replayed
     * @param random must differ between starts of a replica
     */
    public RaftReplica(
            ReplicaOptions options,
            Log log,
            CheckpointTransfer checkpoints,
            Supplier<LogPosition> checkpointEndPosition,
            StateMachine stateMachine,
            PeerNetwork network,
            Clock clock,
            RandomGenerator random) {
        this.log = log;
        context = new ReplicaContext(
                options, log, checkpoints, checkpointEndPosition, stateMachine, network, clock, random);
        applier = context.applier;
        voter = new Voter(context);
        peerValidator = new PeerValidator(context);
        removalCheck = new RemovalCheck(context, peerValidator);
        suffixTransfer = new SuffixTransfer(context);
        commitRecorder = new CommitRecorder(context);
        cutLinkMonitor = new CutLinkMonitor(context);
        Follower follower = new Follower(context);
        if (context.membership.getOwnRank() == 0) {
            follower.expireElectionTimer();
        }
        role = follower;
    }

    /** Returns the hard state that marks an empty log as that of one of the initial voters of a new shard. */
    public static byte[] createInitialHardState(List<Integer> voterNodeIds) {
        return HardState.createInitial(Identity.INITIAL_DIRECTORY_ID, Configuration.createInitial(voterNodeIds))
                .encodeBytes();
    }

    @Override
    public void receiveFrame(int senderNodeId, byte[] frame) {
        if (senderNodeId == context.options.nodeId() || senderNodeId < 0) {
            throw new MalformedDataException(
                    "senderNodeId=" + senderNodeId + " is not a peer in shardId=" + context.options.shardId());
        }
        Message message = MessageCodec.decodeFrame(frame);
        prepareForInput();
        if (!peerValidator.validateMessage(senderNodeId, message) || removalCheck.isRetired()) {
            return;
        }
        if (message instanceof VoteRequest request) {
            suffixTransfer.handleVoteRequest(senderNodeId, request);
        }
        if (message instanceof LogSuffix suffix) {
            handleLogSuffix(suffix);
        } else if (message instanceof RemovalQuery query) {
            voter.handleRemovalQuery(senderNodeId, query);
        } else if (message instanceof RemovalNotice notice) {
            removalCheck.handleRemovalNotice(senderNodeId, notice);
            if (role instanceof Candidate) {
                context.membership.handleRemovalNotice(notice);
            }
        } else if (hasExpectedRoles(senderNodeId, message) && admitMessage(senderNodeId, message)) {
            handleMessage(senderNodeId, message);
        }
    }

    /** The log of a candidate is fixed, so a new candidacy asks for the next entries. */
    private void handleLogSuffix(LogSuffix suffix) {
        if (role instanceof Candidate && suffixTransfer.canAppendSuffix(suffix)) {
            transitionToFollower(suffix.append().entries().getLast().term()).expireElectionTimer();
            suffixTransfer.appendSuffix(suffix);
        }
    }

    /** A node with an outdated directory can run an arbiter where its peers expect a data replica, and conversely. */
    private boolean hasExpectedRoles(int senderNodeId, Message message) {
        boolean isFromArbiter = message.header().identity().arbiter();
        return switch (message) {
            case Append _, CheckpointChunk _ ->
                context.options.arbiter() == (message.header().recipient() == Recipient.ARBITER);
            case AppendResponse _
            when role instanceof Leader leader -> {
                Replicator replicator = leader.getReplicators().findReplicator(senderNodeId);
                yield replicator != null && replicator.isArbiter() == isFromArbiter;
            }
            case VoteResponse _
            when role instanceof Candidate ->
                context.membership.getConfiguration().isArbiter(senderNodeId) == isFromArbiter;
            default -> true;
        };
    }

    /** A leader is followed whatever the configuration says, since only a leader can bring a newer one. */
    private boolean admitMessage(int senderNodeId, Message message) {
        return switch (message) {
            case Append _, Fragment _, CheckpointChunk _, PauseNotice _, DiscardPermit _, TimeoutNow _ -> true;
            case VoteRequest request ->
                context.membership.isMember(senderNodeId) || voter.admitRequestOfNonMember(senderNodeId, request, role);
            default ->
                role instanceof Leader leader
                        ? leader.getReplicators().findReplicator(senderNodeId) != null
                        : context.membership.isMember(senderNodeId);
        };
    }

    private void handleMessage(int senderNodeId, Message message) {
        long term = message.header().term();
        if (term > context.getTerm()) {
            transitionToFollower(term);
        }
        if (message instanceof VoteRequest request) {
            voter.handleRequest(senderNodeId, request, role);
            if (role instanceof Follower follower) {
                cutLinkMonitor.handleVoteRequest(senderNodeId, request, follower);
            }
        } else if (term == context.getTerm()) {
            dispatchMessage(senderNodeId, message);
        } else if (message instanceof Append || message instanceof Fragment) {
            context.sendMessage(senderNodeId, new TermNotice(context.createHeader()));
        }
    }

    private void dispatchMessage(int senderNodeId, Message message) {
        switch (message) {
            case Append append -> followLeader(senderNodeId).handleAppend(senderNodeId, append);
            case CheckpointChunk chunk -> followLeader(senderNodeId).handleCheckpointChunk(senderNodeId, chunk);
            case Fragment fragment -> {
                byte[] frame = followLeader(senderNodeId).handleFragment(senderNodeId, fragment);
                if (frame != null) {
                    receiveFrame(senderNodeId, frame);
                }
            }
            case PauseNotice notice when role instanceof Follower follower -> follower.handlePauseNotice(notice);
            case DiscardPermit permit when role instanceof Follower follower -> follower.handleDiscardPermit(permit);
            case RebuildPermit permit when role instanceof Follower follower -> follower.handleRebuildPermit(permit);
            case AppendResponse response
            when role instanceof Leader leader -> leader.handleResponse(senderNodeId, response);
            case TransferRefusal refusal
            when role instanceof Leader leader -> leader.handleTransferRefusal(senderNodeId, refusal);
            case VoteResponse response
            when role instanceof Candidate candidate -> candidate.handleResponse(senderNodeId, response);
            case VoteResponse response
            when role instanceof Follower follower -> {
                cutLinkMonitor.handleVoteResponse(senderNodeId, response, follower);
                takeOverIf(follower.getTakeover().handleVoteResponse(senderNodeId));
            }
            case RebuildRequest request
            when role instanceof Leader leader -> leader.handleRebuildRequest(senderNodeId, request);
            case TakeoverRequest _
            when role instanceof Leader leader -> leader.getTransfer().startTransfer(senderNodeId);
            case TimeoutNow _
            when role instanceof Follower follower ->
                takeOverIf(follower.getTakeover().handleTimeoutNow(senderNodeId));
            default -> {}
        }
    }

    private void takeOverIf(boolean hasReachedMajority) {
        if (hasReachedMajority && context.canStandForElection()) {
            cutLinkMonitor.recordTakeover();
            transitionTo(new Candidate(context)).startElection();
        }
    }

    private Follower followLeader(int leaderNodeId) {
        return switch (role) {
            case Follower follower -> follower;
            case Candidate _ -> transitionToFollower(context.getTerm());
            case Leader _ ->
                throw new IllegalStateException(
                        "nodeId=" + leaderNodeId + " is a second leader of term=" + context.getTerm());
        };
    }

    @Override
    public void handleDisconnect(int nodeId) {
        prepareForInput();
        role.handleDisconnect(nodeId);
    }

    @Override
    public long poll() {
        prepareForInput();
        context.updateAcknowledgementState();
        makeDueTransition();
        if (role instanceof Follower follower) {
            cutLinkMonitor.reportMissingLeader(follower);
        }
        if (role instanceof Leader leader) {
            leader.getRegistrar().poll();
            leader.getMembershipChange().poll();
        }
        // With other voters, a restarted replica is unverified, so their logs reveal damage to the end of this one.
        log.setDurableEndRecorded(context.membership.getMemberNodeIds().size() == 1);
        context.diskLatency.poll();
        long recordDeadlineNs = commitRecorder.poll();
        if (log.getDurableIndex() < log.getLastIndex()) {
            log.flush();
        }
        long deadlineNs = Math.min(role.poll(), recordDeadlineNs);
        context.applyRegistration();
        if (applier.applySlice()) {
            deadlineNs = context.getNowNs();
        }
        if (role instanceof Leader leader) {
            leader.startLeadingIfReady();
        }
        releaseCache();
        if (context.getNowNs() >= compactionDeadlineNs) {
            // This interval also bounds how much of a pause the protocol clock can miss.
            compactionDeadlineNs = context.getNowNs() + context.electionTimeoutNs / 2;
            compactLog();
        }
        return context.clock.schedulePoll(Math.min(deadlineNs, compactionDeadlineNs));
    }

    private void prepareForInput() {
        context.clock.updateTime();
        if (!started) {
            started = true;
            context.repairStorage();
        }
    }

    private void makeDueTransition() {
        if (role instanceof Follower follower && follower.isElectionDue()) {
            if (context.canStandForElection() && !follower.isReceivingCheckpoint()) {
                transitionTo(new Candidate(context));
            } else {
                follower.abandonLeader();
            }
        } else if (role instanceof Candidate candidate) {
            if (candidate.hasWon()) {
                transitionTo(new Leader(context, candidate));
            } else if (!context.canStandForElection()) {
                transitionToFollower(context.getTerm());
            }
        }
        if (role instanceof Leader leader && leader.hasLostQuorum()) {
            transitionToFollower(context.getTerm());
        }
    }

    private Follower transitionToFollower(long term) {
        confirmedRoundOfEarlierTerms = getConfirmedRound();
        context.advanceTerm(term);
        Follower follower = transitionTo(new Follower(context));
        applier.stopLeading();
        return follower;
    }

    private <R extends Role> R transitionTo(R nextRole) {
        role.close();
        role = nextRole;
        return nextRole;
    }

    private void releaseCache() {
        if (releasedIndex == applier.getCommitIndex()) {
            return;
        }
        long index = applier.getReleasableIndex();
        if (role instanceof Leader leader) {
            index = leader.limitReleasableIndex(index);
        }
        if (index < applier.getCommitIndex() && log.getBytesAfter(index) > maxCachedBytes) {
            index = applier.getCommitIndex();
        }
        if (index > releasedIndex) {
            releasedIndex = index;
            log.releaseCache(index);
        }
    }

    private void compactLog() {
        long startIndex = log.getStartPosition().index();
        long index = Math.min(context.checkpoints.getCheckpointPosition().index(), log.getDurableIndex());
        if (index <= startIndex || context.isInstallingCheckpoint()) {
            return;
        }
        log.compactPrefix(role instanceof Leader leader ? leader.limitCompactionIndex(index) : index);
    }

    @Override
    public long getTerm() {
        return context.getTerm();
    }

    @Override
    public int getLeaderNodeId() {
        return role.getLeaderNodeId();
    }

    @Override
    public long getCommitIndex() {
        return applier.getCommitIndex();
    }

    @Override
    public LogPosition getAppliedPosition() {
        return applier.getAppliedPosition();
    }

    @Override
    public long appendBatch(byte[] batch) {
        if (!applier.isLeading()) {
            throw new IllegalStateException("appendBatch was called outside startLeading in term=" + getTerm());
        }
        return requireLeader().appendEntry(RaftLog.BATCH, batch);
    }

    @Override
    public long requestConfirmation() {
        return requireLeader().getReadConfirmer().requestRound();
    }

    @Override
    public long getConfirmedRound() {
        return role instanceof Leader leader
                ? Math.max(
                        confirmedRoundOfEarlierTerms, leader.getReadConfirmer().getConfirmedRound())
                : confirmedRoundOfEarlierTerms;
    }

    @Override
    public long getCommitLatencyNs() {
        return requireLeader().getEntrySender().getCommitLatencyNs();
    }

    @Override
    public long getQuorumTimeMs() {
        return requireLeader().getQuorumClock().readTimeMs();
    }

    @Override
    public long getMaxClockTimeMs() {
        return requireLeader().getQuorumClock().readMaxTimeMs();
    }

    @Override
    public long getConfirmedTimeMs() {
        long timeMs = context.confirmedTime.readTimeMs();
        return timeMs == ConfirmedTime.NONE ? UNKNOWN_TIME : timeMs;
    }

    private Leader requireLeader() {
        if (role instanceof Leader leader) {
            return leader;
        }
        throw new IllegalStateException("nodeId=" + context.options.nodeId() + " does not lead term=" + getTerm());
    }

    @Override
    public void handleReadError() {
        prepareForInput();
        context.recordReadError();
        transferLeadership(Frames.NO_NODE);
    }

    @Override
    public long getPeerReadErrorCount() {
        return context.getPeerReadErrorCount();
    }

    @Override
    public boolean transferLeadership(int nodeId, long maxLoad) {
        prepareForInput();
        if (maxLoad != Long.MAX_VALUE && cutLinkMonitor.isBackingOff()) {
            return false;
        }
        return role instanceof Leader leader && leader.getTransfer().startTransfer(nodeId, maxLoad);
    }

    @Override
    public boolean isTransferringLeadership() {
        return role instanceof Leader leader && leader.getTransfer().isInProgress();
    }

    @Override
    public boolean changeMembership(long version, Members members) {
        prepareForInput();
        return applier.isLeading() && requireLeader().getMembershipChange().requestChange(version, members);
    }

    @Override
    public void setListedMembers(List<Integer> nodeIds) {
        cutLinkMonitor.setReportRecipients(nodeIds);
    }

    @Override
    public boolean hasArbiter() {
        return context.membership.hasArbiter();
    }

    @Override
    public boolean checkRemoval(List<Integer> voterNodeIds) {
        prepareForInput();
        return removalCheck.checkRemoval(voterNodeIds);
    }

    @Override
    public boolean confirmRemoval(int nodeId, CommitPoint point) {
        prepareForInput();
        return removalCheck.confirmRemoval(nodeId, point);
    }

    @Override
    public int getPreferredLeaderNodeId() {
        List<Integer> dataNodeIds = context.membership.getConfiguration().dataNodeIds();
        return dataNodeIds.isEmpty() ? Frames.NO_NODE : dataNodeIds.getFirst();
    }

    @Override
    public long getTimelineId() {
        return context.membership
                .getConfiguration()
                .registry()
                .timelines()
                .getLast()
                .id();
    }

    @Override
    public byte[] createCheckpointMetadata(long index) {
        return context.membership.findConfigurationAt(index).encodeBytes();
    }

    @Override
    public void setClusterVersion(int clusterVersion) {
        context.setClusterVersion(clusterVersion);
    }

    @Override
    public void setElectable(boolean electable) {
        context.setElectable(electable);
    }

    @Override
    public void setLastResort(boolean lastResort) {
        context.setLastResort(lastResort);
    }

    @Override
    public void setCpuSpeed(int speed) {
        context.setCpuSpeed(speed);
    }

    @Override
    public void setMachineLoad(MachineLoad load) {
        context.setMachineLoad(load);
    }

    @Override
    public void setCompetingLoad(long load) {
        context.setCompetingLoad(load);
    }

    @Override
    public void setOutOfMemory(boolean outOfMemory) {
        context.setOutOfMemory(outOfMemory);
    }

    @Override
    public void setDiskState(DiskState diskState) {
        context.setDiskState(diskState);
    }

    @Override
    public void setElectionTimeoutMs(int timeoutMs) {
        context.setElectionTimeoutMs(timeoutMs);
    }

    @Override
    public void setEntryLeases(EntryLeases leases) {
        context.setEntryLeases(leases);
    }

    @Override
    public void setTransferAdmission(TransferAdmission admission) {
        context.setTransferAdmission(admission);
    }

    @Override
    public void setEntrySpaceBytes(long byteCount) {
        context.setEntrySpaceBytes(Math.clamp(byteCount, 0, MAX_ENTRY_SPACE_BYTES));
    }

    @Override
    public void setMaxCachedBytes(long maxCachedBytes) {
        this.maxCachedBytes = maxCachedBytes;
    }

    @Override
    public void setFreeingSpace(boolean freeingSpace) {
        context.setFreeingSpace(freeingSpace);
    }

    @Override
    public void setDiscardRequested(boolean requested) {
        context.setDiscardRequested(requested);
    }

    @Override
    public void setFilesRemoved(boolean removed) {
        context.setFilesRemoved(removed);
    }

    @Override
    public void setSpaceNeeded(boolean needed) {
        context.setSpaceNeeded(needed);
    }

    @Override
    public void setExpiryFloorMs(long expiryFloorMs) {
        context.setExpiryFloor(
                new ExpiryFloor(expiryFloorMs, getAppliedPosition().index()));
    }

    @Override
    public long getLeaderExpiryFloorMs() {
        return role instanceof Follower follower
                ? follower.getLeaderExpiryFloorMs(getAppliedPosition().index())
                : 0;
    }

    @Override
    public int findFollowerWithFullDisk() {
        return findFollower(replicator -> replicator.isDiskFull() && !replicator.isLearner());
    }

    @Override
    public boolean hasQuorumWithDiskSpace() {
        return role instanceof Leader leader && leader.getReplicators().hasQuorumWithDiskSpace();
    }

    @Override
    public boolean hasQuorumWithWritableDisks() {
        return role instanceof Leader leader && leader.getReplicators().hasQuorumWithWritableDisks();
    }

    @Override
    public int findOutOfMemoryFollower() {
        return findFollower(Replicator::isOutOfMemory);
    }

    @Override
    public void setNearlyFull(boolean nearlyFull) {
        context.setNearlyFull(nearlyFull);
    }

    @Override
    public int findNearlyFullFollower() {
        return findFollower(Replicator::isNearlyFull);
    }

    private int findFollower(Predicate<Replicator> condition) {
        if (role instanceof Leader leader) {
            for (Replicator replicator : leader.getReplicators().getAll()) {
                if (condition.test(replicator)) {
                    return replicator.getNodeId();
                }
            }
        }
        return Frames.NO_NODE;
    }

    @Override
    public void waiveVoters(List<Integer> nodeIds) {
        prepareForInput();
        List<Integer> sortedNodeIds = nodeIds.stream().distinct().sorted().toList();
        // A follower that has just voted awaits a leader, but that election can fail without the waiver.
        boolean lacksLeader = !role.hasLiveLeader() || role.getLeaderNodeId() == Frames.NO_NODE;
        if (lacksLeader && sortedNodeIds.size() <= Configuration.MAX_VOTER_COUNT) {
            context.waiveVoters(sortedNodeIds);
            if (role instanceof Candidate candidate) {
                candidate.forgetIntactVoters();
            }
        }
    }

    @Override
    public void forceVerification() {
        prepareForInput();
        if (!context.isVerified() || !role.hasLiveLeader()) {
            startRecoveryEpoch(context.getTerm());
            context.forceVerification();
        }
    }

    @Override
    public void adoptInitialVoters(List<Integer> voterNodeIds) {
        List<Integer> validNodeIds = Configuration.copyValidVoters(voterNodeIds);
        prepareForInput();
        if (!role.hasLiveLeader()) {
            forceVerification();
            context.membership.setForcedVoters(validNodeIds);
        }
    }

    @Override
    public void cancelForcedVerification() {
        prepareForInput();
        if (context.isForced() && !role.hasLiveLeader()) {
            transitionToFollower(context.getTerm());
            context.cancelForcedVerification();
        }
    }

    @Override
    public void startRecoveryEpoch(long lostTerm) {
        prepareForInput();
        long clusterAgeMs = context.clock.getWallTimeMs() - context.options.clusterCreationTimeMs();
        transitionToFollower(Terms.getNextRecoveryTerm(Math.max(lostTerm, context.getTerm()), clusterAgeMs));
    }

    @Override
    public ReplicaStatus getStatus() {
        // Only a leader's permit or an operator's recovery ends this state.
        boolean lacksFiles = context.areFilesRemoved() && !role.hasLiveLeader();
        LogPosition lastPosition = lacksFiles ? LogPosition.ORIGIN : context.getUsableLastPosition();
        ReplicaStatus.Role statusRole = switch (role) {
            case Follower _ when context.options.arbiter() -> ReplicaStatus.Role.ARBITER;
            case Follower _ ->
                lacksFiles || context.isRejoining() || context.isRebuilding()
                        ? ReplicaStatus.Role.REJOINING
                        : ReplicaStatus.Role.FOLLOWER;
            case Candidate _ -> ReplicaStatus.Role.CANDIDATE;
            case Leader _ -> ReplicaStatus.Role.LEADER;
        };
        return new ReplicaStatus(
                statusRole,
                getTerm(),
                getLeaderNodeId(),
                !lacksFiles && context.isVerified(),
                lacksFiles || context.isRejoining(),
                lastPosition.term(),
                lastPosition.index(),
                lacksFiles ? ReplicaStatus.UNREACHABLE_POSITION : context.findMissingPosition(),
                getCommitIndex(),
                getAppliedPosition().index(),
                role instanceof Leader leader ? leader.getFollowerStatuses() : List.of(),
                context.membership.getStatus(
                        getCommitIndex(),
                        role instanceof Leader leader ? leader.getReplicators().listLearnerNodeIds() : List.of()),
                role instanceof Candidate candidate ? candidate.listOutdatedNodeIds() : List.of(),
                peerValidator.listConflictingNodeIds(),
                findFullRestartId());
    }

    /** The timeline that starts with the log's first entry is the shard's creation. */
    private long findFullRestartId() {
        return context.membership.getConfiguration().registry().timelines().reversed().stream()
                .filter(timeline -> timeline.needsAllVoters() && timeline.startIndex() > 1)
                .mapToLong(Timeline::id)
                .findFirst()
                .orElse(0);
    }
}
