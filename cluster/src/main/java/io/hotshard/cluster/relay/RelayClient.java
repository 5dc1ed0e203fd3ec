package io.hotshard.cluster.relay;

import io.hotshard.protocol.Envelope;

/** An authenticated client's connection to this node. */
public interface RelayClient {
    /** Queues a RELAY frame on the connection itself. */
    void sendFrame(byte[] frame);

    /** Handles calls.frame as input of the connection, and routes later replies along calls.path. */
    void receiveCalls(Envelope calls);
}
