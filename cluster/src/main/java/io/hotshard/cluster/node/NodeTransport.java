package io.hotshard.cluster.node;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.transport.relay.RelayHost;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one node, and the threads that read them. As a network, it uses only direct connections, and does not
 * duplicate a RELAY frame. All input goes to the node's {@link FrameDispatcher}. Thread-safe.
 */
public interface NodeTransport extends PeerNetwork {
    /** See {@link RelayHost#createClientDriver}. */
    RelayHost.Driver createClientDriver(LongSupplier poll);

    /** See {@link RelayHost#createPeerDriver}. */
    RelayHost.Driver createPeerDriver(LongSupplier poll);

    /** Handles a frame that a replica has rejected. source is null for a frame that a shard sent locally or by a relay. */
    void handleMalformedFrame(@Nullable ClientConnection source, MalformedDataException error);
}
