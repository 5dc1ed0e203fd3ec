package io.hotshard.replication;

import io.hotshard.protocol.Clock;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.replication.Message.Header;
import io.hotshard.storage.checkpoint.CheckpointTransfer;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogPosition;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The state and services that outlive a role. */
final class ReplicaContext {
    static final long NO_INCARNATION = 0;

    final ReplicaOptions options;
    final Log log;
    final CheckpointTransfer checkpoints;
    final ProtocolClock clock;
    final Applier applier;
    final Membership membership;
    final long electionTimeoutNs;
    final long heartbeatIntervalNs;
    /** Distinguishes this start of the replica from all others. */
    final long incarnation;

    private final Supplier<LogPosition> checkpointEndPosition;
    private final PeerNetwork network;
    private final RandomGenerator random;

    private HardState hardState;
    private HardState savedHardState;
    private int pendingVoteCount;
    private Trust trust;
    private boolean electable = true;
    private boolean lastResort;
    private boolean outOfMemory;
    private boolean installingCheckpoint;
    private long lastSequence;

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
        incarnation = random.nextLong() | 1;
        applier =
                new Applier(log, stateMachine, clock, checkpoints.getCheckpointPosition(), checkpointEndPosition.get());

        byte[] bytes = log.getHardState();
        savedHardState = bytes == null ? HardState.MISSING : HardState.decodeBytes(bytes);
        boolean damaged = options.storeDamaged() || log.wasDamaged() || hasLogGap();
        hardState = damaged && savedHardState.trust() == Trust.UNVERIFIED
                ? savedHardState.withTrust(Trust.REJOINING)
                : savedHardState;
        trust = hardState.trust();
        membership = new Membership(options.nodeId(), log, checkpoints, hardState.foundingConfiguration());
        // The checkpoint and the log can be newer than the hard state.
        advanceTerm(Math.max(
                RaftLog.getLastPosition(log).term(),
                applier.getCheckpointEndPosition().term()));
    }

    /** Makes the disk writes that the constructor must not. */
    void repairStorage() {
        saveHardState();
        // A log that lacks its prefix is kept until a leader or an operator supersedes it: it may be the only copy.
        if (!hasLogGap()) {
            alignLogWithCheckpoint();
        }
    }

    /** Discards a log that does not continue the applied state. */
    void alignLogWithCheckpoint() {
        if (hasLogGap() || !RaftLog.containsPosition(log, applier.getAppliedPosition())) {
            log.reset(applier.getAppliedPosition());
            membership.reloadConfiguration();
        }
    }

    private boolean hasLogGap() {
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
            hardState = hardState.withVote(term, NO_INCARNATION);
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
        return hardState.votedIncarnation() == NO_INCARNATION || hardState.votedIncarnation() == candidateIncarnation;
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

    Trust getTrust() {
        return trust;
    }

    /** Returns whether this replica knows that it may lack entries that it acknowledged. */
    boolean isRejoining() {
        return !trust.isAtLeast(Trust.UNVERIFIED);
    }

    boolean isVerified() {
        return trust == Trust.VERIFIED;
    }

    /**
     * For a rejoining replica this takes effect once it is durable. A leader could otherwise promote a learner that a
     * power loss turns back into one, which would leave a voter that counts in no quorum.
     */
    void markVerified() {
        if (!isRejoining()) {
            trust = Trust.VERIFIED;
        } else if (hardState.trust() != Trust.UNVERIFIED) {
            hardState = hardState.withTrust(Trust.UNVERIFIED);
            savedHardState = hardState;
            log.saveHardState(hardState.encodeBytes(), () -> trust = Trust.VERIFIED);
        }
    }

    void forceVerification() {
        alignLogWithCheckpoint();
        membership.clearRemovalNotice();
        trust = Trust.VERIFIED;
        hardState = hardState.withTrust(Trust.UNVERIFIED);
        saveHardState();
    }

    /** Returns the latest position that this replica knows to be committed. */
    LogPosition getCommittedPosition() {
        long index = Math.clamp(applier.getCommitIndex(), log.getStartPosition().index(), log.getLastIndex());
        LogPosition endPosition = applier.getCheckpointEndPosition();
        return index > endPosition.index() ? RaftLog.getPosition(log, index) : endPosition;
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

    boolean isOutOfMemory() {
        return outOfMemory;
    }

    boolean isLastResort() {
        return lastResort;
    }

    /** A replica whose log lacks its checkpoint's end could never make its rows consistent as leader. */
    boolean canStandForElection() {
        return electable
                && !isRejoining()
                && membership.allowsCandidacy()
                && !installingCheckpoint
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

    long getLastSequence() {
        return lastSequence;
    }

    long allocateSequence() {
        return ++lastSequence;
    }

    Header createHeader() {
        return new Header(hardState.term(), incarnation, trust);
    }

    byte[] encodeFrame(Message message) {
        return MessageCodec.encodeFrame(options.shardId(), message);
    }

    void sendFrame(int nodeId, byte[] frame) {
        network.sendFrame(nodeId, frame);
    }

    void sendMessage(int nodeId, Message message) {
        sendFrame(nodeId, encodeFrame(message));
    }
}
