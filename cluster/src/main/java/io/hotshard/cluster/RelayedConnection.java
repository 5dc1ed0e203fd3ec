package io.hotshard.cluster;

import io.hotshard.engine.context.ClientConnection;
import java.util.function.Consumer;

/** A relay as a shard sees it: one client, with the rights of all clients of its session. */
public final class RelayedConnection implements ClientConnection {
    private final Consumer<byte[]> replySender;
    private final boolean isAdministrator;

    public RelayedConnection(Consumer<byte[]> replySender) {
        this(replySender, false);
    }

    public RelayedConnection(Consumer<byte[]> replySender, boolean isAdministrator) {
        this.replySender = replySender;
        this.isAdministrator = isAdministrator;
    }

    @Override
    public void sendFrame(byte[] frame) {
        replySender.accept(frame);
    }

    /** A relay that reads no replies gets no credit, which bounds them. */
    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public boolean isAdministrator() {
        return isAdministrator;
    }
}
