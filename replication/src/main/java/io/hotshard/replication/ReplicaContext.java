package io.hotshard.replication;

import io.hotshard.protocol.Clock;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.replication.Message.ExpiryFloor;
import io.hotshard.replication.Message.Header;
import io.hotshard.replication.Message.Recipient;
import io.hotshard.storage.checkpoint.CheckpointTransfer;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogPosition;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state and services that outlive a role. */
final class ReplicaContext {
    /** Exceeds the time in which a changed setting reaches all nodes. */
    private static final long SETTING_PROPAGATION_NS = 5_000_000_000L;

    /** How long a replica avoids leading after a read error, so that its successor can finish a large transfer. */
    private static final long READ_ERROR_BACKOFF_NS = TimeUnit.MINUTES.toNanos(10);

    final ReplicaOptions options;
    final Log log;
    final CheckpointTransfer checkpoints;
    final ProtocolClock clock;
    final ConfirmedTime confirmedTime;
    final DiskLatencyMonitor diskLatency = new DiskLatencyMonitor(this);
    final Applier applier;
    final Membership membership;
    long electionTimeoutNs;
    long heartbeatIntervalNs;
    /** Distinguishes this start of the replica from all others. */
    final long incarnation;

    private final Supplier<LogPosition> checkpointEndPosition;
    private final PeerNetwork network;
    private final RandomGenerator random;

    private HardState hardState;
    private HardState savedHardState;
    private int pendingVoteCount;
    /** The saves in progress that end a suspension of acknowledgements. */
    private int pendingResumeCount;
    /** The vote position at the discard of the checkpoint, until the disk has the space to store it. */
    private @Nullable LogPosition unsavedVoteFloor;

    private Identity identity;
    /** Lasts from the order of an operator until this replica is verified under the recovered leader. */
    private boolean forced;

    /** See {@link Replica#waiveVoters}. */
    private List<Integer> waivedNodeIds = List.of();

    private boolean electable = true;
    private boolean lastResort;
    private long readErrorDeadlineNs = Long.MIN_VALUE;
    private long peerReadErrorCount;
    private long competingLoad;
    private int cpuSpeed;
    private MachineLoad machineLoad = MachineLoad.UNKNOWN;
    private boolean outOfMemory;
    private boolean nearlyFull;
    private DiskState diskState = DiskState.AVAILABLE;
    private EntryLeases entryLeases = EntryLeases.UNLIMITED;
    private TransferAdmission transferAdmission = (_, _) -> true;
    private boolean spaceNeeded;
    private long entrySpaceBytes = Replica.MAX_ENTRY_SPACE_BYTES;
    private boolean freeingSpace;
    private boolean discardRequested;
    private boolean filesRemoved;
    private ExpiryFloor expiryFloor = ExpiryFloor.NONE;
    private boolean installingCheckpoint;
    private long lastSequence;
    private long previousTimeoutNs;
    private long previousTimeoutEndNs = Long.MIN_VALUE;
    private int clusterVersion = ClusterVersions.V1;

    ReplicaContext(
            ReplicaOptions options,
            Log log,
            CheckpointTransfer checkpoints,
            Supplier<LogPosition> checkpointEndPosition,
            StateMachine stateMachine,
            PeerNetwork network,
            Clock clock,
            RandomGenerator random) {
        this.options = options;
        this.log = log;
        this.checkpoints = checkpoints;
        this.checkpointEndPosition = checkpointEndPosition;
        this.network = network;
        this.random = random;
        electionTimeoutNs = TimeUnit.MILLISECONDS.toNanos(options.electionTimeoutMs());
        heartbeatIntervalNs = electionTimeoutNs / 5;
        this.clock = new ProtocolClock(clock, electionTimeoutNs / 10);
        this.confirmedTime = new ConfirmedTime(this.clock);
        incarnation = drawId();
        applier =
                new Applier(log, stateMachine, clock, checkpoints.getCheckpointPosition(), checkpointEndPosition.get());

        byte[] bytes = log.getHardState();
        savedHardState = bytes == null ? HardState.MISSING : HardState.decodeBytes(bytes);
        boolean damaged = options.storeDamaged() || log.wasDamaged();
        hardState =
                damaged ? savedHardState.withDirectoryId(Identity.NO_DIRECTORY_ID, CommitPoint.ORIGIN) : savedHardState;
        if (!damaged && hasLogGap() && !hardState.acknowledgementsSuspended()) {
            // The first leader replaces this log, and the directory ID must not vouch for a shorter one.
            hardState = hardState.withVoteFloor(getVotePosition(), false);
        }
        identity = new Identity(incarnation, hardState.directoryId(), false, options.arbiter());
        membership = new Membership(options.nodeId(), log, checkpoints, hardState.initialConfiguration());
        if (hasLogGap()) {
            adoptLoggedCommitPoint();
        }
        // The checkpoint and the log can be newer than the hard state.
        advanceTerm(Math.max(
                RaftLog.getLastPosition(log).term(),
                applier.getCheckpointEndPosition().term()));
    }

    /** The applier cannot reach the commits of a log with a gap, but peers must still compare them with their history. */
    private void adoptLoggedCommitPoint() {
        long index = log.getCommitIndex();
        CommitPoint savedPoint = savedHardState.verifiedPoint();
        CommitPoint point = new CommitPoint(savedPoint.timeline(), index);
        if (log.getPinnedEntries().stream().anyMatch(entry -> entry.index() <= index)) {
            point = createCommitPoint(index);
        } else if (savedPoint.index() == 0 || index == log.getStartPosition().index()) {
            // An installed checkpoint can have started a timeline that the hard state does not name yet.
            return;
        }
        hardState = hardState.withDirectoryId(hardState.directoryId(), index > savedPoint.index() ? point : savedPoint);
    }

    /** Makes the disk writes that the constructor must not. */
    void repairStorage() {
        saveHardState();
        // A log that lacks its prefix is kept until a leader or an operator supersedes it: it may be the only copy.
        if (!hasLogGap()) {
            alignLogWithCheckpoint();
            applier.advanceCommitIndex(log.getCommitIndex());
        }
    }

    /** Discards a log that does not continue the applied state. */
    void alignLogWithCheckpoint() {
        if (hasLogGap() || !RaftLog.containsPosition(log, applier.getAppliedPosition())) {
            log.reset(applier.getAppliedPosition());
            membership.reloadConfiguration();
        }
    }

    /** Returns whether the log starts after the checkpoint, so that none of its entries can be applied. */
    boolean hasLogGap() {
        return log.getStartPosition().index() > applier.getAppliedPosition().index();
    }

    long getTerm() {
        return hardState.term();
    }

    long getNowNs() {
        return clock.getNowNs();
    }

    /** Adopts term if it is higher. It needs saving only before a vote or an entry of that term. */
    void advanceTerm(long term) {
        if (term > hardState.term()) {
            hardState = hardState.withVote(term, Identity.NO_INCARNATION);
        }
    }

    /** Saves the hard state if it has changed. Entries appended later become durable after it. */
    void saveHardState() {
        if (!hardState.equals(savedHardState)) {
            savedHardState = hardState;
            log.saveHardState(hardState.encodeBytes(), () -> {});
        }
    }

    boolean canVoteFor(long candidateIncarnation) {
        return hardState.votedIncarnation() == Identity.NO_INCARNATION
                || hardState.votedIncarnation() == candidateIncarnation;
    }

    void saveVote(long candidateIncarnation, Runnable onDurable) {
        hardState = hardState.withVote(hardState.term(), candidateIncarnation);
        savedHardState = hardState;
        pendingVoteCount++;
        log.saveHardState(hardState.encodeBytes(), () -> {
            pendingVoteCount--;
            onDurable.run();
        });
    }

    boolean isSavingVote() {
        return pendingVoteCount > 0;
    }

    Identity getIdentity() {
        return identity;
    }

    /** Returns how far this replica counts under its own latest configuration. */
    Trust getTrust() {
        return membership.getConfiguration().evaluateTrust(options.nodeId(), identity);
    }

    /** Returns whether this replica knows that it may lack entries that it acknowledged. */
    boolean isRejoining() {
        return identity.directoryId() == Identity.NO_DIRECTORY_ID && !forced;
    }

    /** Returns the position that a candidate's log must reach to get this replica's vote. */
    LogPosition getVotePosition() {
        return isBelowVoteFloor() || (hasLogGap() && hardState.acknowledgementsSuspended())
                ? hardState.voteFloor()
                : RaftLog.getLastPosition(log);
    }

    /** Deletes the checkpoint. A majority of other replicas must store the whole log. */
    void discardCheckpoint() {
        LogPosition position = applier.getAppliedPosition();
        checkpoints.discardCheckpoint(
                position, membership.findConfigurationAt(position.index()).encodeBytes());
        unsavedVoteFloor = getVotePosition();
    }

    /**
     * Stores whether the entries that follow a discard are unacknowledged. After a restart they then do not count in votes,
     * which would otherwise refuse all shorter logs although this replica cannot stand.
     */
    void updateAcknowledgementState() {
        if (!checkpoints.isCheckpointDiscarded()) {
            unsavedVoteFloor = null;
            if (hardState.acknowledgementsSuspended() && !hasLogGap()) {
                hardState = hardState.withVoteFloor(hardState.voteFloor(), false);
                savedHardState = hardState;
                pendingResumeCount++;
                log.saveHardState(hardState.encodeBytes(), () -> pendingResumeCount--);
            }
        } else {
            trySaveVoteFloor();
        }
    }

    /** Returns false while the disk has no space for the floor of a discard, which must precede every later entry. */
    boolean trySaveVoteFloor() {
        if (unsavedVoteFloor == null || !checkpoints.isCheckpointDiscarded()) {
            return true;
        }
        if (diskState == DiskState.UNWRITABLE) {
            return false;
        }
        hardState = hardState.withVoteFloor(unsavedVoteFloor, true);
        unsavedVoteFloor = null;
        saveHardState();
        return true;
    }

    /** Returns whether a restart would use the log's entries, both for the rows and in votes. */
    boolean canAcknowledgeEntries() {
        return !checkpoints.isCheckpointDiscarded()
                && !hardState.acknowledgementsSuspended()
                && pendingResumeCount == 0;
    }

    /** Returns whether this replica restarted without its checkpoint, and has not regained its entries. */
    boolean isRebuilding() {
        return hasLogGap() || isBelowVoteFloor();
    }

    private boolean isBelowVoteFloor() {
        return !forced && RaftLog.RECENCY.compare(RaftLog.getLastPosition(log), hardState.voteFloor()) < 0;
    }

    boolean isVerified() {
        return identity.verified();
    }

    /**
     * Verifies this replica once its registration is committed. Its log holds that entry durably before it stores the
     * directory ID, and it presents the ID only once that is durable too.
     *
     * @throws ReplicaSupersededException if this replica's log registers a successor
     */
    void applyRegistration() {
        if (membership.getConfiguration().registry().isSuperseded(options.nodeId(), identity)) {
            throw new ReplicaSupersededException(options.shardId(), options.nodeId());
        }
        if (forced && identity.verified()) {
            forced = isForcedFor(RaftLog.getLastPosition(log));
        }
        long index = Math.min(applier.getCommitIndex(), log.getDurableIndex());
        if (index <= hardState.verifiedPoint().index()) {
            return;
        }
        Registry registry = membership.findConfigurationAt(index).registry();
        Registration registration = registry.findRegistration(options.nodeId());
        if (registration != null
                && registration.incarnation() == incarnation
                && registration.directoryId() != hardState.directoryId()) {
            hardState = hardState.withDirectoryId(registration.directoryId(), createCommitPoint(index));
            savedHardState = hardState;
            log.saveHardState(
                    hardState.encodeBytes(),
                    () -> identity = new Identity(incarnation, registration.directoryId(), true, options.arbiter()));
        } else if (hardState.verifiedPoint().index() > 0
                && hardState.verifiedPoint().timeline().id()
                        != registry.timelines().getLast().id()) {
            // After a compaction and the loss of the checkpoint, only the hard state names the log's timeline.
            hardState = hardState.withDirectoryId(hardState.directoryId(), createCommitPoint(index));
            saveHardState();
        }
    }

    List<Integer> getWaivedNodeIds() {
        return waivedNodeIds;
    }

    void waiveVoters(List<Integer> nodeIds) {
        waivedNodeIds = nodeIds;
    }

    void endWaiver() {
        waivedNodeIds = List.of();
    }

    boolean isWaived(int nodeId) {
        // The first condition avoids boxing nodeId in each commit.
        return !waivedNodeIds.isEmpty() && waivedNodeIds.contains(nodeId);
    }

    /**
     * Call this before removing the entries from fromIndex on, for a leader whose messages have leaderHeader. It copies
     * them if they can be committed: if an operator has forced that leader's election, or if the shard has resumed without
     * a verified majority and without this voter's directory. Returns whether they need no copy, or have a durable one.
     */
    boolean keepSuffixIfPossiblyCommitted(long fromIndex, Header leaderHeader) {
        long firstIndex = Math.max(fromIndex, log.getStartPosition().index() + 1);
        if (firstIndex > log.getLastIndex() || options.arbiter()) {
            return true;
        }
        Timeline timeline = leaderHeader.commitPoint().timeline();
        long commitIndex = applier.getCommitIndex();
        // Without a checkpoint, the applier and the registry know nothing of the entries that the log has compacted.
        long storedCommitIndex =
                Math.max(log.getCommitIndex(), log.getStartPosition().index());
        boolean lacksLatestTimeline = timeline.needsAllVoters()
                && leaderHeader.recipient() != Recipient.DEMOTED_REPLICA
                && timeline.startIndex() > Math.max(commitIndex, storedCommitIndex)
                && !membership.getConfiguration().registry().timelines().contains(timeline);
        boolean hasMissedTimeline = (lacksLatestTimeline || leaderHeader.recipient() == Recipient.OUTDATED_REPLICA)
                && membership
                        .findConfigurationAt(commitIndex)
                        .listMemberNodeIds()
                        .contains(options.nodeId());
        boolean hasMissedRecovery =
                Terms.getRecoveryEpoch(RaftLog.getLastPosition(log).term())
                        < Terms.getRecoveryEpoch(leaderHeader.term());
        return !(hasMissedTimeline || hasMissedRecovery) || log.keepSuffix(firstIndex);
    }

    /** Does the same for all entries that this replica does not know to be committed. */
    boolean keepUnconfirmedSuffix(Header leaderHeader) {
        return keepSuffixIfPossiblyCommitted(
                Math.max(applier.getCommitIndex(), log.getCommitIndex()) + 1, leaderHeader);
    }

    /**
     * Returns the first timeline after index that needed all voters, if a later one hides it from the receivers of this replica's
     * headers. Otherwise, and until all nodes know {@link Recipient#OUTDATED_REPLICA}, it returns null.
     */
    @Nullable
    Timeline findHiddenTimeline(long index) {
        Timeline timeline = membership.getConfiguration().registry().findTimelineAfter(index, Timeline::needsAllVoters);
        return timeline != null
                        && clusterVersion >= ClusterVersions.V3
                        && timeline.startIndex() < getCommitPoint().timeline().startIndex()
                ? timeline
                : null;
    }

    void setClusterVersion(int clusterVersion) {
        this.clusterVersion = clusterVersion;
    }

    int getClusterVersion() {
        return clusterVersion;
    }

    boolean isForced() {
        return forced;
    }

    void cancelForcedVerification() {
        forced = false;
        membership.setForcedVoters(List.of());
    }

    /** Returns the position through which a forced verification would leave this replica's log. */
    LogPosition getUsableLastPosition() {
        return hasLogGap() ? applier.getAppliedPosition() : RaftLog.getLastPosition(log);
    }

    /**
     * Returns the end of the checkpoint if this replica needs a leader's entries to reach it, and otherwise null. For a log
     * without any checkpoint it returns the last commit, which would conflict with a shorter history.
     */
    @Nullable
    LogPosition findMissingPosition() {
        if (!options.arbiter()
                && hasLogGap()
                && applier.getCheckpointEndPosition().index() == 0) {
            long index =
                    Math.clamp(getCommitPoint().index(), log.getStartPosition().index(), log.getLastIndex());
            return new LogPosition(log.getTerm(index), index);
        }
        LogPosition endPosition = applier.getCheckpointEndPosition();
        boolean isMissing = hasLogGap()
                ? endPosition.index() > applier.getAppliedPosition().index()
                : !RaftLog.containsPosition(log, endPosition);
        return isMissing ? endPosition : null;
    }

    void forceVerification() {
        if (!options.arbiter()
                && hasLogGap()
                && log.getLastIndex() > log.getStartPosition().index()) {
            // Nothing proves that another replica has these entries. The copy is durable before the reset.
            log.keepSuffix(log.getStartPosition().index() + 1);
        }
        alignLogWithCheckpoint();
        membership.clearRemovalNotice();
        forced = true;
        hardState = hardState.withDirectoryId(hardState.directoryId(), CommitPoint.ORIGIN);
        saveHardState();
    }

    /**
     * Returns whether this replica's vote counts without proof for a candidate whose log ends at lastPosition. A log
     * that was written after the operator's order has registrations that decide instead.
     */
    boolean isForcedFor(LogPosition lastPosition) {
        return forced && Terms.getRecoveryEpoch(lastPosition.term()) < Terms.getRecoveryEpoch(getTerm());
    }

    void setElectable(boolean electable) {
        this.electable = electable;
    }

    void setLastResort(boolean lastResort) {
        this.lastResort = lastResort;
    }

    void setOutOfMemory(boolean outOfMemory) {
        this.outOfMemory = outOfMemory;
    }

    void setNearlyFull(boolean nearlyFull) {
        this.nearlyFull = nearlyFull;
    }

    boolean isNearlyFull() {
        return nearlyFull;
    }

    boolean isOutOfMemory() {
        return outOfMemory;
    }

    void setDiskState(DiskState diskState) {
        this.diskState = diskState;
    }

    DiskState getDiskState() {
        return diskState;
    }

    void setEntryLeases(EntryLeases leases) {
        entryLeases = leases;
        applier.setLease(leases.applied());
    }

    EntryLeases getEntryLeases() {
        return entryLeases;
    }

    void setTransferAdmission(TransferAdmission transferAdmission) {
        this.transferAdmission = transferAdmission;
    }

    TransferAdmission getTransferAdmission() {
        return transferAdmission;
    }

    void setEntrySpaceBytes(long entrySpaceBytes) {
        this.entrySpaceBytes = entrySpaceBytes;
    }

    long getEntrySpaceBytes() {
        return entrySpaceBytes;
    }

    void setFreeingSpace(boolean freeingSpace) {
        this.freeingSpace = freeingSpace;
    }

    boolean isFreeingSpace() {
        return freeingSpace;
    }

    void setDiscardRequested(boolean discardRequested) {
        this.discardRequested = discardRequested;
    }

    void setFilesRemoved(boolean filesRemoved) {
        this.filesRemoved = filesRemoved;
    }

    boolean areFilesRemoved() {
        return filesRemoved;
    }

    DiscardState getDiscardState() {
        if (filesRemoved) {
            return DiscardState.FILES_REMOVED;
        }
        if (checkpoints.isCheckpointDiscarded()) {
            return DiscardState.DISCARDED;
        }
        return discardRequested ? DiscardState.REQUESTED : DiscardState.NONE;
    }

    void setSpaceNeeded(boolean spaceNeeded) {
        this.spaceNeeded = spaceNeeded;
    }

    boolean isSpaceNeeded() {
        return spaceNeeded;
    }

    void setExpiryFloor(ExpiryFloor expiryFloor) {
        this.expiryFloor = expiryFloor;
    }

    ExpiryFloor getExpiryFloor() {
        return expiryFloor;
    }

    void setCpuSpeed(int cpuSpeed) {
        this.cpuSpeed = cpuSpeed;
    }

    void setMachineLoad(MachineLoad machineLoad) {
        this.machineLoad = machineLoad;
    }

    MachineLoad getMachineLoad() {
        return machineLoad;
    }

    int getCpuSpeed() {
        return cpuSpeed;
    }

    void setCompetingLoad(long competingLoad) {
        this.competingLoad = competingLoad;
    }

    long getCompetingLoad() {
        return competingLoad;
    }

    boolean isLastResort() {
        return lastResort || getNowNs() < readErrorDeadlineNs;
    }

    void recordReadError() {
        readErrorDeadlineNs = getNowNs() + READ_ERROR_BACKOFF_NS;
    }

    void recordPeerReadError() {
        recordReadError();
        peerReadErrorCount++;
    }

    long getPeerReadErrorCount() {
        return peerReadErrorCount;
    }

    /** A replica whose log lacks its checkpoint's end could never make its rows consistent as leader. */
    boolean canStandForElection() {
        return electable
                && !options.arbiter()
                && !isRejoining()
                && !filesRemoved
                && !isRebuilding()
                && membership.allowsCandidacy()
                && !installingCheckpoint
                && canAcknowledgeEntries()
                && RaftLog.containsPosition(log, applier.getCheckpointEndPosition());
    }

    /** While this is true the log must not change, because the installation ends by resetting it. */
    boolean isInstallingCheckpoint() {
        return installingCheckpoint;
    }

    /** Replaces the state and the log. A crash between the two leaves a log that the next start discards. */
    void installCheckpoint(CheckpointTransfer.Sink sink, LogPosition position, Consumer<Boolean> onFinished) {
        installingCheckpoint = true;
        sink.finish(installed -> {
            installingCheckpoint = false;
            if (installed) {
                log.reset(position);
                membership.reloadConfiguration();
                applier.restoreCheckpoint(position, checkpointEndPosition.get());
            }
            onFinished.accept(installed);
        });
    }

    /** Returns a random duration from minNs to twice that. */
    long drawDelayNs(long minNs) {
        return minNs + random.nextLong(minNs);
    }

    /** Returns a random odd number, which therefore equals none of the constants of {@link Identity}. */
    long drawId() {
        return random.nextLong() | 1;
    }

    long getLastSequence() {
        return lastSequence;
    }

    long allocateSequence() {
        return ++lastSequence;
    }

    Header createHeader() {
        return createHeader(Recipient.DATA_REPLICA);
    }

    Header createHeader(Recipient recipient) {
        return new Header(hardState.term(), identity, getCommitPoint(), recipient);
    }

    /** Returns the highest point that this replica knows to be committed. */
    CommitPoint getCommitPoint() {
        long commitIndex = applier.getCommitIndex();
        CommitPoint storedPoint = hardState.verifiedPoint();
        return commitIndex > storedPoint.index() ? createCommitPoint(commitIndex) : storedPoint;
    }

    private CommitPoint createCommitPoint(long index) {
        return CommitPoint.createPoint(membership.findConfigurationAt(index), index);
    }

    byte[][] encodeFrame(Message message) {
        return MessageCodec.encodeParts(options.shardId(), message);
    }

    void sendFrame(int nodeId, byte[][] parts) {
        network.sendFrameParts(nodeId, parts);
    }

    void sendMessage(int nodeId, Message message) {
        sendFrame(nodeId, encodeFrame(message));
    }

    /** The heartbeat interval never grows, because a follower can get a longer timeout later than its leader. */
    void setElectionTimeoutMs(int timeoutMs) {
        long timeoutNs = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        if (timeoutNs < electionTimeoutNs) {
            previousTimeoutNs = getFollowerTimeoutNs();
            previousTimeoutEndNs = getNowNs() + SETTING_PROPAGATION_NS;
        }
        electionTimeoutNs = timeoutNs;
        heartbeatIntervalNs = Math.min(heartbeatIntervalNs, electionTimeoutNs / 5);
        clock.setToleranceNs(electionTimeoutNs / 10);
    }

    /** A follower defers a shorter timeout, because its leader can get that later, and send heartbeats less often until then. */
    long getFollowerTimeoutNs() {
        return getNowNs() < previousTimeoutEndNs ? Math.max(previousTimeoutNs, electionTimeoutNs) : electionTimeoutNs;
    }
}
