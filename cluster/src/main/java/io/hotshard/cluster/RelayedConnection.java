package io.hotshard.cluster;

import io.hotshard.engine.context.ClientConnection;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A relay as a shard sees it: one client, with the rights of all clients of its session. */
public final class RelayedConnection implements ClientConnection {
    private final Consumer<byte[]> replySender;
    private final boolean isAdministrator;
    private final LongSupplier lastRevocationNs;

    public RelayedConnection(Consumer<byte[]> replySender) {
        this(replySender, false, () -> Long.MIN_VALUE);
    }

    public RelayedConnection(Consumer<byte[]> replySender, boolean isAdministrator, LongSupplier lastRevocationNs) {
        this.replySender = replySender;
        this.isAdministrator = isAdministrator;
        this.lastRevocationNs = lastRevocationNs;
    }

    @Override
    public long getLastRevocationNs() {
        return lastRevocationNs.getAsLong();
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
