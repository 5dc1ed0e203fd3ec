package io.hotshard.engine.context;

import io.hotshard.transport.StreamConnection;

/** The connection of a client or a relay to a leader. */
public interface ClientConnection extends StreamConnection {
    /** Returns whether the client authenticated with the admin token. */
    default boolean isAdministrator() {
        return false;
    }
}
