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

    /** Returns whether replies share their packets with other connections', so that each costs little. */
    default boolean isRelayed() {
        return false;
    }
}
