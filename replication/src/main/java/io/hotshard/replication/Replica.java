package io.hotshard.replication;

import io.hotshard.protocol.MachineLoad;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import java.util.List;

/**
 * One replica of a shard's log. It performs no I/O and no method blocks. Shard thread only. {@link #receiveFrame} and
 * {@link #poll} can throw {@link ReplicaSupersededException}.
 */
public interface Replica {
    /** More space than this never limits replication. */
    long MAX_ENTRY_SPACE_BYTES = 1L << 30;

    long UNKNOWN_TIME = Long.MIN_VALUE;

    /** Returns whether entry holds a batch of the state machine. */
    static boolean isBatch(LogEntry entry) {
        return entry.type() == RaftLog.BATCH;
    }

    /** Handles a REPLICATION frame. A malformed frame throws MalformedDataException and changes nothing. */
    void receiveFrame(int senderNodeId, byte[] frame);

    /** Reports that the connection to nodeId closed. If that node leads, an election starts at once. */
    void handleDisconnect(int nodeId);

    /**
     * Runs timers, flushes and compacts the log, sends what is pending and applies a bounded amount of committed
     * batches. Call it after every group of inputs, disk completions included. Returns the monotonic time by which to
     * call it again.
     */
    long poll();

    long getTerm();

    /** Returns the leader's node ID, or -1 if it is unknown. */
    int getLeaderNodeId();

    long getCommitIndex();

    /** Returns the last entry that the state machine reflects, which on a leader may be uncommitted. */
    LogPosition getAppliedPosition();

    /** Appends a batch that the leading state machine has executed, and returns its index. */
    long appendBatch(byte[] batch);

    /**
     * Requests proof that this replica still leads, and returns a round number. {@link #getConfirmedRound} reaches it
     * once a quorum has answered a message sent after this call. The commit of a later batch is such a proof too.
     */
    long requestConfirmation();

    long getConfirmedRound();

    /** Returns the median time in which recent entries committed. Leader only. */
    long getCommitLatencyNs();

    /**
     * Returns the wall time that a majority of the voters have reached by now. After a pause it is {@link #UNKNOWN_TIME}
     * until they have reported again. It decreases if their clocks do. Leader only.
     */
    long getQuorumTimeMs();

    /**
     * Returns a wall time that no voter's clock has passed, or Long.MAX_VALUE if that is unknown. Voters that have long
     * been unresponsive do not count, provided that the others are a majority. Leader only.
     */
    long getMaxClockTimeMs();

    /**
     * Returns the last wall time that a majority of the voters confirmed, advanced by the monotonic clock. It is {@link
     * #UNKNOWN_TIME} until all voters have reported to a leader since this replica was opened.
     */
    long getConfirmedTimeMs();

    /**
     * Starts handing leadership to nodeId, or to the best follower for -1. Returns false if no such follower is
     * reachable, verified and nearly caught up.
     */
    default boolean transferLeadership(int nodeId) {
        return transferLeadership(nodeId, Long.MAX_VALUE);
    }

    /**
     * Does the same, but only to a follower whose {@link #setCompetingLoad competing load} is at most maxLoad. A leader
     * that has recently taken over because of a cut link refuses any maxLoad below Long.MAX_VALUE.
     */
    boolean transferLeadership(int nodeId, long maxLoad);

    /**
     * Reports a failed read that only a call needed. A leader hands over, since another replica's files may be readable.
     * A restart would make it unverified, which stops a shard that has just lost a follower.
     */
    void handleReadError();

    /** Returns how many reads for a follower have failed without stopping this replica. Their files should be replaced. */
    long getPeerReadErrorCount();

    /** Returns whether a transfer is in progress. The state machine should start no new batch meanwhile. */
    boolean isTransferringLeadership();

    /**
     * Starts replacing the replicas and their roles with members. New nodes catch up as learners, and
     * one joint change follows. A change of leader can abandon the learners, so the caller repeats this until a status
     * reports version as committed.
     *
     * @param version orders the requests, so that a stale one cannot undo a later one; the initial voters have 0. A
     *     higher version replaces a change that is still in its learner stage.
     * @return whether this replica leads, and the change to version is in progress or complete
     */
    boolean changeMembership(long version, Members members);

    /** Returns whether the latest configuration has an arbiter, and so a demoted replica that is probably unavailable. */
    boolean hasArbiter();

    /**
     * Returns whether this replica may be deleted, given that the shard has moved to voterNodeIds, which exclude it.
     * Otherwise it asks those nodes, and the caller repeats this. It stays false while their history conflicts.
     * voterNodeIds is empty for an abandoned shard, and the caller must then have found that the applied state holds no data.
     */
    boolean checkRemoval(List<Integer> voterNodeIds);

    /** Sets the nodes to which this replica reports a missing leader while it has lost its data, and with it its members. */
    void setListedMembers(List<Integer> nodeIds);

    /**
     * Returns whether nodeId may delete a closed replica whose files have point: this replica leads, has committed that
     * node's removal, and has point in its history, and no later commit of that replica can be lost. Another history is reported as a conflict.
     */
    boolean confirmRemoval(int nodeId, CommitPoint point);

    /** Returns the first data replica of the latest configuration, or -1 if this replica has none. */
    int getPreferredLeaderNodeId();

    /** Returns the ID of the latest {@link Timeline}, which changes when the shard resumes without a verified majority. */
    long getTimelineId();

    /** Returns what a checkpoint that starts at index must store for replication. */
    byte[] createCheckpointMetadata(long index);

    /** While false, this replica does not stand for election. It still votes. */
    void setElectable(boolean electable);

    /** While true, this replica stands for election only after all others could have, and takes no transfer. */
    void setLastResort(boolean lastResort);

    /**
     * Reports how much other work this replica's node has, in a unit that all replicas share. A leader prefers its
     * less loaded followers, in its quorum and as its successor.
     */
    void setCompetingLoad(long load);

    /** Sets the {@link ReplicaStatus.FollowerStatus#cpuSpeed} that this replica reports to its leader. */
    void setCpuSpeed(int speed);

    /** Sets the {@link ReplicaStatus.FollowerStatus#machine} that this replica reports to its leader. */
    void setMachineLoad(MachineLoad load);

    /** Sets what this replica reports to its leader. It keeps accepting entries. */
    void setOutOfMemory(boolean outOfMemory);

    /**
     * Returns the node ID of a reachable follower that reports being out of memory, or -1. Only a leader has followers.
     */
    int findOutOfMemoryFollower();

    /** Sets whether this replica reports that its node will soon be out of memory or disk space. */
    void setNearlyFull(boolean nearlyFull);

    /** Returns the node ID of a reachable follower that reports being nearly full, or -1. */
    int findNearlyFullFollower();

    /** Sets what this replica reports. A leader pauses replication to an exhausted disk, unless its quorum needs it. */
    void setDiskState(DiskState diskState);

    /** Sets how many more bytes of entries this replica has space for. Its leader sends more only if the quorum needs it. */
    void setEntrySpaceBytes(long byteCount);

    /**
     * Sets whether this replica's disk is full until a checkpoint ends. A backlog of committed entries must then fit even
     * if the quorum needs this replica, since it could take the space of that checkpoint.
     */
    void setFreeingSpace(boolean freeingSpace);

    /** Lowers the size of the log's end above which committed entries are read from disk, and not kept in memory. */
    void setMaxCachedBytes(long maxCachedBytes);

    /** Sets whether a follower asks its leader for the permission to delete its checkpoint before it has the next one. */
    void setDiscardRequested(boolean requested);

    /**
     * Sets whether this replica's files are gone. It then throws {@link ReplicaFilesRemovedException} once its leader has
     * confirmed that a majority of others stores its entries.
     */
    void setFilesRemoved(boolean removed);

    /** Must precede the first input. Without it, large entries wait for no memory. */
    void setEntryLeases(EntryLeases leases);

    /** Sets who decides whether this replica receives a checkpoint. A leader repeats a refused offer after 5 s. */
    void setTransferAdmission(TransferAdmission admission);

    /** While space is needed, a leader retains neither checkpointed entries nor replaced checkpoints for followers. */
    void setSpaceNeeded(boolean needed);

    /** Sets the committed expiry floor of request results, which a leader sends to its paused followers. */
    void setExpiryFloorMs(long expiryFloorMs);

    /** Returns the committed expiry floor that this term's leader has sent ahead of the applied entries, or 0. */
    long getLeaderExpiryFloorMs();

    /** Returns a reachable voter that has reported a full disk to this leader, or Frames.NO_NODE. */
    int findFollowerWithFullDisk();

    /** Returns whether this replica leads, and forms a quorum with reachable followers whose disks are not full. */
    boolean hasQuorumWithDiskSpace();

    /** Returns whether this replica leads, and forms a quorum with reachable followers whose disks are writable. */
    boolean hasQuorumWithWritableDisks();

    /**
     * Lets the quorum of all voters do without nodeIds, whose disks and processes an operator has declared destroyed. They
     * must be fewer than half, and each other voter's process must have got the same list. Each of them counts as one bad
     * disk of the fault model. The waiver ends when this replica follows a leader, or has led until the other voters were
     * verified, so the caller repeats this while the shard has no leader. A replica with a leader ignores it.
     */
    void waiveVoters(List<Integer> nodeIds);

    /** Sets the version whose messages all nodes can read. It is 1 at first. */
    void setClusterVersion(int clusterVersion);

    /**
     * Lets this replica count as verified without proof. Acknowledged batches can be lost. A log without its checkpoint is
     * emptied, after a copy by {@link io.hotshard.storage.log.Log#keepSuffix}.
     */
    void forceVerification();

    /** Undoes {@link #forceVerification} and {@link #adoptInitialVoters}, unless the replica has a leader. */
    void cancelForcedVerification();

    /**
     * Like {@link #forceVerification}, for a replica whose log names no voters, or former ones. It stands among
     * voterNodeIds instead. A replica with a leader ignores this.
     */
    void adoptInitialVoters(List<Integer> voterNodeIds);

    /** Causes an election in a recovery epoch above this replica's and that of lostTerm. See {@link Terms}. */
    void startRecoveryEpoch(long lostTerm);

    ReplicaStatus getStatus();

    /** Replaces {@link ReplicaOptions#electionTimeoutMs} for the timers that start from now on. A follower defers a shorter one. */
    void setElectionTimeoutMs(int timeoutMs);
}
