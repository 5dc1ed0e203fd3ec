package io.hotshard.transport.relay;

import io.hotshard.api.Catalog;
import io.hotshard.protocol.PeerNetwork;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What a server or a simulator provides to a {@link RelayRouter}. */
public interface RelayHost {
    /** Returns the direct links to all nodes, which any thread may use. They must not duplicate a RELAY frame. */
    PeerNetwork getNetwork();

    /**
     * Returns an executor on one thread near the clients' sockets. That thread calls poll after each group of tasks,
     * and at the monotonic time that poll returns.
     */
    Executor createClientExecutor(LongSupplier poll);

    /** Does the same for the thread that reads the frames of other nodes. */
    Executor createPeerExecutor(LongSupplier poll);

    /** Returns the current application, which gives the priority of each function. */
    Catalog getCatalog();

    /**
     * Opens a connection with an application's rights to the local replicas, and returns the consumer of its CALLS
     * frames. Any thread can pass REPLIES frames to replySender.
     */
    Consumer<byte[]> openConnection(Consumer<byte[]> replySender);

    /** Passes a LOANS frame to the local replica that it names. */
    void deliverLinkFrame(int sourceNodeId, byte[] frame);
}
