package io.hotshard.protocol;

/** Sends frames to other nodes, or to the local one. A frame can be lost, delayed, duplicated or reordered. */
public interface PeerNetwork {
    /** Queues frame for the shard that its header names on nodeId. Never blocks or calls back. */
    void sendFrame(int nodeId, byte[] frame);
}
