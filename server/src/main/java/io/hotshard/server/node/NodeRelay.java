package io.hotshard.server.node;

import io.hotshard.api.Catalog;
import io.hotshard.cluster.RelayedConnection;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.transport.relay.RelayHost;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Connects the node's relay router to its loops, peer links and replicas. Thread-safe. */
final class NodeRelay implements RelayHost {
    private final NodeLoops loops;
    private final PeerNetwork directLinks;
    private final FrameRouter router;
    private final Supplier<Catalog> catalog;

    NodeRelay(NodeLoops loops, PeerNetwork directLinks, FrameRouter router, Supplier<Catalog> catalog) {
        this.loops = loops;
        this.directLinks = directLinks;
        this.router = router;
        this.catalog = catalog;
    }

    @Override
    public PeerNetwork getNetwork() {
        return directLinks;
    }

    @Override
    public Driver createClientDriver(LongSupplier poll) {
        return new LoopDriver(loops.getClientLoops().getFirst(), poll);
    }

    @Override
    public Driver createPeerDriver(LongSupplier poll) {
        return new LoopDriver(loops.getPeerLoop(), poll);
    }

    @Override
    public Catalog getCatalog() {
        return catalog.get();
    }

    @Override
    public Consumer<byte[]> openConnection(Consumer<byte[]> replySender, boolean isAdministrator) {
        RelayedConnection connection = new RelayedConnection(replySender, isAdministrator);
        return frame -> router.routeClientFrame(connection, frame);
    }

    @Override
    public void countUnroutableFrame() {
        router.getDroppedFrames().countFrames(DroppedFrames.Reason.NO_CONNECTION, 1);
    }

    @Override
    public void deliverLinkFrame(int sourceNodeId, byte[] frame) {
        router.routeRelayedLinkFrame(sourceNodeId, frame);
    }
}
