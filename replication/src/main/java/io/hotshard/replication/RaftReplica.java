package io.hotshard.replication;

import io.hotshard.protocol.Clock;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.storage.checkpoint.CheckpointTransfer;
import io.hotshard.storage.log.Log;
import io.hotshard.storage.log.LogPosition;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Raft for replicas whose directories can be lost or rolled back. */
public final class RaftReplica implements Replica {
    public RaftReplica(
            ReplicaOptions options,
            Log log,
            CheckpointTransfer checkpoints,
            Supplier<LogPosition> checkpointEndPosition,
            StateMachine stateMachine,
            PeerNetwork network,
            Clock clock,
            RandomGenerator random) {}

    /** Returns the hard state that marks an empty log as that of a founding replica of a new shard. */
    public static byte[] createFoundingHardState() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void receiveFrame(int senderNodeId, byte[] frame) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void handleDisconnect(int nodeId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long poll() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getTerm() {
        throw new UnsupportedOperationException();
    }

    @Override
    public int getLeaderNodeId() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getCommitIndex() {
        throw new UnsupportedOperationException();
    }

    @Override
    public LogPosition getAppliedPosition() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long appendBatch(byte[] batch) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long requestConfirmation() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getConfirmedRound() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getQuorumTimeMs() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean transferLeadership(int nodeId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isTransferringLeadership() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setElectable(boolean electable) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void forceVerification() {
        throw new UnsupportedOperationException();
    }

    @Override
    public ReplicaStatus getStatus() {
        throw new UnsupportedOperationException();
    }
}
