package io.hotshard.engine.context;

import io.hotshard.transport.StreamConnection;

/** The connection of a client or a relay to a leader. */
public interface ClientConnection extends StreamConnection {
    /** A revocation refuses no call that has waited less than this, and is confirmed only after this time. */
    long REVOCATION_GRACE_NS = 250_000_000;

    String REVOCATION_MESSAGE = "a token was revoked while the call waited, so the call must be sent again";

    /** Returns the monotonic time at which this node last learned that a token is revoked. */
    default long getLastRevocationNs() {
        return Long.MIN_VALUE;
    }

    /** Returns the bytes of the frames that were passed to sendFrame and are still in this process's memory. */
    default long getUnsentBytes() {
        return 0;
    }

    /** Returns whether the other end is a client that can send its calls through a relay. */
    default boolean canUseRelay() {
        return false;
    }
}
