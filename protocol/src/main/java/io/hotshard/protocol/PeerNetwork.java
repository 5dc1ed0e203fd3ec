package io.hotshard.protocol;

/** Sends frames to other nodes, or to the local one. A frame can be lost, delayed, duplicated or reordered. */
public interface PeerNetwork {
    /**
     * Queues frame for the shard that its header names on nodeId. Never blocks or calls back. Returns false, and does
     * not queue frame, while too many bytes wait for that node.
     */
    boolean sendFrame(int nodeId, byte[] frame);

    /** Does the same for a REPLICATION frame that is the concatenation of parts, which must not change. */
    default boolean sendFrameParts(int nodeId, byte[][] parts) {
        return sendFrame(nodeId, Frames.joinParts(parts));
    }

    /** Reports that LOANS frames for nodeId have stayed unanswered, so that the network can try another path. */
    default void reportUnresponsivePeer(int nodeId) {}

    /** Returns whether this node has too many LOANS frames for a packet each and no relay for them, or a saturated machine. */
    default boolean isCongested() {
        return false;
    }
}
