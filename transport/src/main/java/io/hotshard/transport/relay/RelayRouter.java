package io.hotshard.transport.relay;

import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.Clock;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.MachineLoad;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.transport.StreamConnection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One node's part in relaying. It passes each input to one of three roles, on that role's thread: {@link CallRelay}
 * merges clients' calls for other nodes' leaders, {@link LeaderEndpoint} receives such calls for local ones, and
 * {@link LinkRelay} carries the frames between shards. Thread-safe unless a method says otherwise.
 */
public final class RelayRouter {
    /** With their answers and TCP acknowledgements, so many frames take most of a two-core leader's packet budget. */
    public static final int DEFAULT_FRAMES_PER_SECOND = 2_000;

    /** A larger burst of calls fills its own packets, and is subject to the network's limits at once. */
    private static final int MAX_MERGED_BURST_BYTES = 128 * 1024;

    private final Clock clock;
    private final RelayContext context;
    private final CallRelay calls;
    private final LeaderEndpoint endpoint;
    private final DirectPaths paths;
    private final RelaySelector linkRelays;
    private final LinkRelay links;
    private final CycleBarrier barrier = new CycleBarrier();
    private final RelayHost.Driver callDriver;
    private final RelayHost.Driver linkDriver;

    /**
     * Creates a router.
     *
     * @param framesPerSecond the rate above which the frames of many senders are relayed
     * @param random draws session IDs, so it must differ between the processes of a node
     */
    public RelayRouter(int nodeId, int framesPerSecond, RelayHost host, Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.context = new RelayContext(nodeId, framesPerSecond, host);
        this.calls = new CallRelay(context, this::sendBurst, random);
        this.paths = new DirectPaths(context);
        this.linkRelays = new RelaySelector(context, paths);
        this.endpoint = new LeaderEndpoint(context, linkRelays, clock);
        this.links = new LinkRelay(context, paths, linkRelays);
        this.callDriver = host.createClientDriver(() -> calls.poll(clock.getMonotonicNs()));
        this.linkDriver = host.createPeerDriver(this::pollPeerRoles);
    }

    /** Returns whether, with the default rate, a cluster of nodeCount nodes ever relays the frames between shards. */
    public static boolean canRelayLinks(int nodeCount) {
        return nodeCount > FanInDetector.MIN_SENDER_COUNT;
    }

    /** Any thread can call machine. */
    public void watchMachineLoad(Supplier<MachineLoad> machine) {
        context.machine = machine;
    }

    public void updateDirectory(Directory directory) {
        if (!directory.getZones().equals(context.directory.getZones())) {
            context.grid = new NodeGrid(directory);
        }
        context.directory = directory;
        linkDriver.deliverInput(linkRelays::handleDirectoryChange);
    }

    /** Returns the relays through which clients have recently reached this node's leaders, in ascending order. */
    public List<Integer> getRelayNodeIds() {
        return endpoint.getRelayNodeIds(clock.getMonotonicNs());
    }

    /** Counts a CALLS frame that came directly from a client, and redirects that client if the shard has high fan-in. */
    public void recordDirectCalls(StreamConnection client, byte[] frame) {
        endpoint.recordDirectCalls(client, frame, clock.getMonotonicNs());
    }

    /** Handles a client's RELAY frame. A malformed one throws, or reaches errorHandler on another thread. */
    public void receiveClientFrame(
            StreamConnection client, byte[] frame, Consumer<MalformedDataException> errorHandler) {
        RelayFrame decoded = RelayFrame.decodeFrame(frame);
        if (decoded.kind() != RelayFrame.Kind.CLIENT_CALLS) {
            throw new MalformedDataException("a client cannot send a RELAY frame of kind=" + decoded.kind());
        }
        callDriver.deliverInput(() -> {
            try {
                calls.receiveCalls(client, decoded, clock.getMonotonicNs());
            } catch (MalformedDataException e) {
                errorHandler.accept(e);
            }
        });
    }

    /** Handles a node's RELAY frame. A malformed one throws. The peer driver's thread only. */
    public void receivePeerFrame(int senderNodeId, byte[] frame) {
        RelayFrame decoded = RelayFrame.decodeFrame(frame);
        switch (decoded.kind()) {
            case CALLS, ADMIN_CALLS -> endpoint.receiveCalls(senderNodeId, decoded, clock.getMonotonicNs());
            case REPLIES -> receiveReplies(senderNodeId, decoded);
            case LINKS -> receiveLinkFrames(senderNodeId, decoded);
            case DISMISS ->
                callDriver.deliverInput(() -> calls.dismissClients(decoded.shardId(), clock.getMonotonicNs()));
            case PING -> paths.handlePing(senderNodeId);
            case PONG -> {
                paths.handlePong(senderNodeId, clock.getMonotonicNs());
                links.recordAnswer(senderNodeId, clock.getMonotonicNs());
            }
            case DECLINE -> links.handleDecline(senderNodeId, clock.getMonotonicNs());
            default ->
                throw new MalformedDataException("a node cannot send another a RELAY frame of kind=" + decoded.kind());
        }
    }

    /** Counts a LOANS frame that came directly from another node. The peer driver's thread only. */
    public void recordDirectLinkFrame(int senderNodeId, byte[] frame) {
        linkRelays.recordArrival(senderNodeId, frame, clock.getMonotonicNs());
    }

    /** Takes a local shard's LOANS frame if it may need a relay. If this returns false, the caller sends it directly. */
    public boolean offerLinkFrame(int targetNodeId, byte[] frame) {
        boolean isAccepted = targetNodeId != context.nodeId && links.isInUse(targetNodeId, clock.getMonotonicNs());
        if (isAccepted) {
            linkDriver.deliverInput(() -> links.sendFrame(targetNodeId, frame, clock.getMonotonicNs()));
        }
        return isAccepted;
    }

    /** See {@link io.hotshard.protocol.PeerNetwork#reportUnresponsivePeer}. */
    public void reportUnresponsivePeer(int peerNodeId) {
        if (peerNodeId != context.nodeId) {
            linkDriver.deliverInput(() -> links.handleUnresponsivePeer(peerNodeId, clock.getMonotonicNs()));
        }
    }

    /** See {@link io.hotshard.protocol.PeerNetwork#isCongested}. */
    public boolean isCongested() {
        return links.isMerging(clock.getMonotonicNs())
                || (context.isSaturated() && context.directory.canRelay(context.nodeId));
    }

    /**
     * Refuses the calls that this node relays, so that only clients that are still connected send them again. onClosed runs
     * on the peer driver's thread, after the last frame of the old sessions and before the first of a new one.
     */
    public void closeSessions(Runnable onClosed) {
        callDriver.deliverInput(() -> {
            calls.closeSessions(clock.getMonotonicNs());
            linkDriver.deliverInput(() -> {
                links.getUplinks().dropCallFrames();
                onClosed.run();
            });
        });
    }

    public void handlePeerConnect(int peerNodeId) {
        linkDriver.deliverInput(() -> paths.handleConnect(peerNodeId));
    }

    public void handlePeerDisconnect(int peerNodeId) {
        linkDriver.deliverInput(() -> {
            // The peer's last replies keep the outcomes of their calls definite.
            barrier.releaseFrames(clock.getMonotonicNs());
            callDriver.deliverInput(() -> calls.handleDisconnect(peerNodeId, clock.getMonotonicNs()));
            links.handleDisconnect(peerNodeId, clock.getMonotonicNs());
        });
    }

    private void receiveReplies(int senderNodeId, RelayFrame replies) {
        long intervalNs = new ReplyFrame(replies.payload()).getStatus().intervalUs() * 1000L;
        linkDriver.deliverInput(() -> {
            barrier.recordReplies(senderNodeId, intervalNs, clock.getMonotonicNs());
            barrier.submitFrame(senderNodeId, replies.payload().length, () -> {
                links.getUplinks().expectCalls(senderNodeId, intervalNs);
                callDriver.deliverInput(() -> calls.receiveReplies(senderNodeId, replies, clock.getMonotonicNs()));
            });
        });
    }

    private void receiveLinkFrames(int senderNodeId, RelayFrame merged) {
        List<RoutedLinkFrame> frames = RoutedLinkFrame.decodeAll(merged.payload());
        Runnable handler = () -> links.receiveFrames(senderNodeId, merged.fanInLoad(), frames, clock.getMonotonicNs());
        boolean startsRound = frames.stream().anyMatch(RoutedLinkFrame::startsAtBusyNode);
        linkDriver.deliverInput(
                startsRound ? () -> barrier.submitFrame(senderNodeId, merged.payload().length, handler) : handler);
    }

    private long pollPeerRoles() {
        long releaseTimeNs = barrier.releaseDueFrames(clock.getMonotonicNs());
        return Math.min(releaseTimeNs, links.poll(clock.getMonotonicNs()));
    }

    private void sendBurst(List<byte[]> frames, int nodeId) {
        if (frames.stream().mapToLong(frame -> frame.length).sum() > MAX_MERGED_BURST_BYTES) {
            frames.forEach(frame -> context.sendFrame(nodeId, frame));
        } else {
            linkDriver.deliverInput(() -> links.getUplinks().addCallFrames(nodeId, frames, clock.getMonotonicNs()));
        }
    }
}
