package io.hotshard.transport;

/** A receiver's connection to a sender of calls, compared by identity. Several shards' threads can share one. */
public interface StreamConnection {
    /** Queues frame without blocking or calling back. A closed connection drops it. */
    void sendFrame(byte[] frame);

    /** Returns false while the sender is not reading its replies, or the connection is closed. */
    boolean isWritable();

    /** Returns whether the client authenticated with the admin token. */
    default boolean isAdministrator() {
        return false;
    }

    /** Reserves memory for replies that await their frame. Returns false if the node has too many unsent bytes. */
    default boolean tryReserveBytes(int byteCount) {
        return true;
    }

    /** Follows the sendFrame of replies for which byteCount bytes were reserved. */
    default void releaseReservedBytes(long byteCount) {}

    /** Reads no input for durationNs, because the sender has exceeded its credit. Only a client's socket needs it. */
    default void pauseReading(long durationNs) {}
}
