package io.hotshard.engine;

/** A client's connection, compared by identity. Several shards can share one, each from its own thread. */
public interface ClientConnection {
    /** Queues frame without blocking or calling back. A closed connection drops it. */
    void sendFrame(byte[] frame);

    /** Returns false while the client is not reading its replies, or the connection is closed. */
    boolean isWritable();

    /** Returns whether the client authenticated with the admin token. */
    default boolean isAdministrator() {
        return false;
    }

    /**
     * Returns the interval of the packets that this connection's replies share with others', or 0 if it has its own.
     */
    default long getRelayIntervalNs() {
        return 0;
    }
}
