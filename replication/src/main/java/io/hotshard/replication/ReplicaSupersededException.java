package io.hotshard.replication;

/** Another process has replaced this one as a node's replica. Reopening the replica would displace that successor. */
public final class ReplicaSupersededException extends RuntimeException {

    public ReplicaSupersededException(int shardId, int nodeId) {
        super("this process is superseded: shardId=" + shardId + " has registered another process as nodeId=" + nodeId
                + " while this one was paused or cut off; run only one process for each node");
    }
}
