package io.hotshard.transport.relay;

import io.hotshard.api.Catalog;
import io.hotshard.protocol.PeerNetwork;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What a server or a simulator provides to a {@link RelayRouter}. */
public interface RelayHost {
    /** Runs one role's inputs on one thread, and polls it after each group of them and at the time that it returns. */
    @FunctionalInterface
    interface Driver {
        void deliverInput(Runnable input);
    }

    /** Returns the direct links to all nodes, which any thread may use. They must not duplicate a RELAY frame. */
    PeerNetwork getNetwork();

    /** Returns a driver on a thread that reads clients' sockets. poll returns a monotonic time. */
    Driver createClientDriver(LongSupplier poll);

    /** Does the same for the thread that reads the frames of other nodes. */
    Driver createPeerDriver(LongSupplier poll);

    /** Returns the bytes that the queues and answers of all relays of this node divide. */
    long getHeapLimitBytes();

    /** Returns the current application, which gives the priority of each function, and whether it is read-only. */
    Catalog getCatalog();

    /**
     * Opens a connection to the local replicas, and returns the consumer of its CALLS and EXPORT frames. Any thread can
     * pass REPLIES frames to replySender.
     */
    Consumer<byte[]> openConnection(Consumer<byte[]> replySender, boolean isAdministrator);

    /** Reports that a LOANS frame was dropped for lack of a path. */
    default void countUnroutableFrame() {}

    /** Passes a LOANS frame to the local replica that it names. */
    void deliverLinkFrame(int sourceNodeId, byte[] frame);
}
