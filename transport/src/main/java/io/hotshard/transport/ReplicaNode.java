package io.hotshard.transport;

/**
 * A sender's connection to a node that holds a replica, compared by identity. The defaults describe one that connects
 * on demand.
 */
public interface ReplicaNode {
    int getNodeId();

    /** Returns whether a connection exists or is being established. */
    default boolean isOpen() {
        return true;
    }

    /** Returns whether frames can be sent. */
    default boolean isReady() {
        return true;
    }

    /** Opens a connection unless there is one. Returns when to try again during a backoff, else Long.MAX_VALUE. */
    default long ensureOpen(long nowNs) {
        return Long.MAX_VALUE;
    }

    /** Asks whether the node leads shardId. The reply has a negative call ID. */
    void sendProbe(int shardId, long nowNs);
}
