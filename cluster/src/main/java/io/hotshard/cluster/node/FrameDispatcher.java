package io.hotshard.cluster.node;

import io.hotshard.api.Catalog;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.cluster.RelayedConnection;
import io.hotshard.cluster.agent.RetransmissionRates;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.heap.HeapBudget;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.transport.relay.RelayHost;
import io.hotshard.transport.relay.RelayRouter;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Passes each frame that a node receives to its relay or to its {@link FrameRouter}, by the frame's type. As the network of
 * the node's replicas, it passes their frames to the relay or to a direct connection. Thread-safe unless a method says
 * otherwise.
 */
public final class FrameDispatcher implements PeerNetwork {
    private final int nodeId;
    private final long relayHeapBytes;
    private final NodeTransport transport;
    private final FrameRouter router;
    private final Supplier<Catalog> catalog;
    private final RelayRouter relay;
    private final RetransmissionRates retransmissionRates = new RetransmissionRates();

    private volatile byte[] directoryFrame = {};
    private final AtomicLong lastRevocationNs = new AtomicLong(Long.MIN_VALUE);

    // These belong to the peer driver's thread.
    private int relayedCallFrameCount;
    private int relayedLinkFrameCount;

    public FrameDispatcher(
            int nodeId,
            int relayFramesPerSecond,
            HeapBudget heap,
            NodeTransport transport,
            FrameRouter router,
            Supplier<Catalog> catalog,
            Clock clock,
            RandomGenerator random) {
        this.nodeId = nodeId;
        this.relayHeapBytes = heap.getLimitBytes(HeapPool.RELAYS);
        this.transport = transport;
        this.router = router;
        this.catalog = catalog;
        this.relay = new RelayRouter(nodeId, relayFramesPerSecond, new RelayWiring(), clock, random);
    }

    public RelayRouter getRelay() {
        return relay;
    }

    /** See {@link ClientConnection#getLastRevocationNs}. */
    public long getLastRevocationNs() {
        return lastRevocationNs.get();
    }

    public void recordRevocation(long nowNs) {
        lastRevocationNs.accumulateAndGet(nowNs, Math::max);
    }

    public RetransmissionRates getRetransmissionRates() {
        return retransmissionRates;
    }

    public DroppedFrames getDroppedFrames() {
        return router.getDroppedFrames();
    }

    /** Returns how many frames of clients have arrived through a relay. The peer driver's thread only. */
    public int getRelayedCallFrameCount() {
        return relayedCallFrameCount;
    }

    /** Does the same for frames of other shards. */
    public int getRelayedLinkFrameCount() {
        return relayedLinkFrameCount;
    }

    /** Returns the DIRECTORY frame that answers a client's HELLO. */
    public byte[] getDirectoryFrame() {
        return directoryFrame;
    }

    /** Handles a frame of an authenticated client. Throws MalformedDataException if a client cannot send its type. */
    public void receiveClientFrame(ClientConnection connection, byte[] frame) {
        switch (Frames.getType(frame)) {
            case CALLS -> {
                // Only an application's clients are redirected. An administrator uses a relay only as an indirect
                // route.
                if (!connection.isAdministrator()) {
                    relay.recordDirectCalls(connection, frame);
                }
                router.routeClientFrame(connection, frame);
            }
            case RELAY ->
                relay.receiveClientFrame(connection, frame, error -> transport.handleMalformedFrame(connection, error));
            case DIRECTORY_REQUEST -> connection.sendFrame(directoryFrame);
            case EXPORT, CHANGES -> router.routeClientFrame(connection, frame);
            default -> throw createTypeError(frame, "a client sends after HELLO");
        }
    }

    /**
     * Handles a frame of another node, which source has received. Throws MalformedDataException if a node cannot send its
     * type. The peer driver's thread only.
     */
    public void receivePeerFrame(int senderNodeId, @Nullable ClientConnection source, byte[] frame) {
        switch (Frames.getType(frame)) {
            case REPLICATION, CONTROL, CHANGES -> router.routePeerFrame(senderNodeId, source, frame);
            case LOANS -> {
                relay.recordDirectLinkFrame(senderNodeId, frame);
                router.routePeerFrame(senderNodeId, source, frame);
            }
            case RELAY -> relay.receivePeerFrame(senderNodeId, frame);
            default -> throw createTypeError(frame, "a node sends now");
        }
    }

    /** Queues a frame that a replica or the agent sends to this node, so that its sender is not re-entered. */
    public void queueLocalFrame(byte[] frame) {
        router.queuePeerFrame(nodeId, null, frame);
    }

    public void handlePeerConnect(int peerNodeId) {
        relay.handlePeerConnect(peerNodeId);
    }

    public void handlePeerDisconnect(int peerNodeId) {
        for (ReplicaLifecycle lifecycle : router.getReplicas()) {
            lifecycle.submitAction(replica -> replica.handlePeerDisconnect(peerNodeId), _ -> {});
        }
        relay.handlePeerDisconnect(peerNodeId);
    }

    @Override
    public boolean sendFrame(int peerNodeId, byte[] frame) {
        return (Frames.getType(frame) == FrameType.LOANS && relay.offerLinkFrame(peerNodeId, frame))
                || transport.sendFrame(peerNodeId, frame);
    }

    @Override
    public boolean sendFrameParts(int peerNodeId, byte[][] parts) {
        return transport.sendFrameParts(peerNodeId, parts);
    }

    @Override
    public void reportUnresponsivePeer(int peerNodeId) {
        relay.reportUnresponsivePeer(peerNodeId);
    }

    @Override
    public boolean isCongested() {
        return relay.isCongested();
    }

    void updateDirectory(Directory directory) {
        relay.updateDirectory(directory);
        directoryFrame = directory.encodeFrame();
        router.setDirectoryVersion(directory.getVersion());
    }

    private static MalformedDataException createTypeError(byte[] frame, String expectation) {
        return new MalformedDataException("type=" + Frames.getType(frame) + " is not a frame that " + expectation);
    }

    private final class RelayWiring implements RelayHost {
        @Override
        public PeerNetwork getNetwork() {
            return transport;
        }

        @Override
        public Driver createClientDriver(LongSupplier poll) {
            return transport.createClientDriver(poll);
        }

        @Override
        public Driver createPeerDriver(LongSupplier poll) {
            return transport.createPeerDriver(poll);
        }

        @Override
        public long getHeapLimitBytes() {
            return relayHeapBytes;
        }

        @Override
        public Catalog getCatalog() {
            return catalog.get();
        }

        @Override
        public Consumer<byte[]> openConnection(Consumer<byte[]> replySender, boolean isAdministrator) {
            RelayedConnection connection =
                    new RelayedConnection(replySender, isAdministrator, FrameDispatcher.this::getLastRevocationNs);
            return frame -> {
                relayedCallFrameCount++;
                router.routeClientFrame(connection, frame);
            };
        }

        @Override
        public void countUnroutableFrame() {
            getDroppedFrames().countFrames(DroppedFrames.Reason.NO_CONNECTION, 1);
        }

        @Override
        public void deliverLinkFrame(int sourceNodeId, byte[] frame) {
            relayedLinkFrameCount++;
            router.routePeerFrame(sourceNodeId, null, frame);
        }
    }
}
