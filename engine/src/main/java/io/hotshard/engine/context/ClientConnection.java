package io.hotshard.engine.context;

import io.hotshard.transport.StreamConnection;

/** The connection of a client or a relay to a leader. */
public interface ClientConnection extends StreamConnection {
    /** Returns whether the client authenticated with the admin token. */
    default boolean isAdministrator() {
        return false;
    }

    /** Returns whether the other end is a client that can send its calls through a relay. */
    default boolean canUseRelay() {
        return false;
    }
}
