package io.hotshard.replication;

/** The state that exists only while a replica has one role. {@link RaftReplica} makes the transitions. */
sealed interface Role permits Follower, Candidate, Leader {
    /** Runs timers and sends what is pending. Returns the protocol time by which to call it again. */
    long poll();

    /** Returns the leader's node ID, or Frames.NO_NODE. */
    int getLeaderNodeId();

    /** Returns whether this replica has recent evidence of a leader, and so refuses pre-votes. */
    boolean hasLiveLeader();

    void handleDisconnect(int nodeId);

    /** Releases the role's resources. Disk callbacks that arrive later have no effect on the next role. */
    void close();
}
