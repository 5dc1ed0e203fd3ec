package io.hotshard.engine.context;

import io.hotshard.transport.StreamConnection;

/** The connection of a client or a relay to a leader. */
public interface ClientConnection extends StreamConnection {
    /** Returns the bytes of the frames that were passed to sendFrame and are still in this process's memory. */
    default long getUnsentBytes() {
        return 0;
    }

    /** Returns whether the other end is a client that can send its calls through a relay. */
    default boolean canUseRelay() {
        return false;
    }
}
