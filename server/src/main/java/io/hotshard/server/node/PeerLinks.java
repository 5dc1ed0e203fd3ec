package io.hotshard.server.node;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.node.DroppedFrames;
import io.hotshard.cluster.node.FrameDispatcher;
import io.hotshard.cluster.node.MemoryBudget;
import io.hotshard.cluster.node.NodeTransport;
import io.hotshard.cluster.node.SocketPool;
import io.hotshard.engine.context.ClientConnection;
import io.hotshard.engine.heap.HeapPool;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.Hello;
import io.hotshard.server.access.TokenAuthority;
import io.hotshard.server.config.NodeAddress;
import io.hotshard.server.config.NodeConfig;
import io.hotshard.transport.KeepAliveMonitor;
import io.hotshard.transport.relay.NodeGrid;
import io.hotshard.transport.relay.RelayAssignment;
import io.hotshard.transport.relay.RelayHost;
import io.netty.channel.socket.SocketChannel;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The links from this node to all others. Thread-safe. */
final class PeerLinks implements NodeTransport {
    /** The parts that the node's runtime creates after these links. */
    private record Attachment(
            FrameDispatcher dispatcher, PeerSendLimit sendLimit, long maxHandedOffBytes, TokenAuthority tokens) {}

    private final AtomicLong handedOffBytes = new AtomicLong();
    private final int nodeId;
    private final LocalProcess process;
    private final NodeLoop loop;
    private final NodeLoop clientLoop;
    private final PeerDialer dialer;
    private final InjectedFaults faults;
    private final Logger logger;
    /** Indexed by node ID, and filled on demand by the peer loop. */
    private final AtomicReferenceArray<@Nullable PeerLink> links = new AtomicReferenceArray<>(NodeRecord.MAX_COUNT);
    /** The same links, for the peer loop only. */
    private final List<PeerLink> createdLinks = new ArrayList<>();
    /** Completes on the peer loop once the links have their addresses. */
    private final CompletableFuture<@Nullable Void> configured = new CompletableFuture<>();

    private volatile @Nullable Attachment attachment;

    PeerLinks(
            String nodeName,
            NodeConfig config,
            @Nullable NodeTls tls,
            NodeLoops loops,
            InjectedFaults faults,
            int clusterVersion,
            ActiveVersion.Store versionStore) {
        this.nodeId = config.nodeId();
        this.process = new LocalProcess(config, clusterVersion, versionStore, this::announceVersion);
        this.loop = loops.getPeerLoop();
        this.clientLoop = loops.getClientLoops().getFirst();
        this.faults = faults;
        this.logger = LoggerFactory.getLogger(nodeName + ".PeerLink");
        this.dialer = new PeerDialer(config, tls, loop, process, InetAddress::getAllByName);
    }

    /** Must precede all frames and connections. */
    void attachDispatcher(FrameDispatcher dispatcher, MemoryBudget budget, TokenAuthority tokens) {
        attachment = new Attachment(
                dispatcher,
                new PeerSendLimit(() -> budget.getLimitBytes(SocketPool.PEER_SENDS)),
                budget.getLimitBytes(HeapPool.OUTGOING_PEER_FRAMES),
                tokens);
        loop.execute(this::checkConnections);
    }

    /** One timer serves all links, so that the loop's wake-ups do not grow with their number. */
    private void checkConnections() {
        var _ = loop.getEventLoop()
                .schedule(this::checkConnections, KeepAliveMonitor.CHECK_INTERVAL_NS, TimeUnit.NANOSECONDS);
        createdLinks.forEach(PeerLink::checkConnections);
    }

    /**
     * Learns the addresses of the peers. Stays connected to this node's neighbors, to those that share a shard with it,
     * and to those that it needs during the sale of an isolated partition.
     */
    void applyState(ClusterState state) {
        Stream<Integer> relayPeerIds = state.getDataShards().stream()
                .filter(ShardRecord::isIsolatedByOperator)
                .flatMap(shard ->
                        RelayAssignment.listPeerNodeIds(state.getDirectory(), shard.shardId(), nodeId).stream());
        Set<Integer> shardPeerIds =
                Stream.concat(streamReplicaNodeIds(state), relayPeerIds).collect(Collectors.toSet());
        boolean isMember = state.getNodes().stream().anyMatch(node -> node.nodeId() == nodeId && !node.isRemoved());
        NodeGrid grid = new NodeGrid(state.getDirectory());
        boolean isFullMesh = NodeGrid.isFullMesh(
                state.getNodes().stream().filter(node -> !node.isRemoved()).count());
        loop.execute(() -> {
            int eagerPeerCount = 0;
            for (NodeRecord peer : state.getNodes()) {
                boolean eager = peer.nodeId() != nodeId
                        && !peer.isRemoved()
                        && ((isMember && (isFullMesh || grid.areNeighbors(nodeId, peer.nodeId())))
                                || shardPeerIds.contains(peer.nodeId()));
                getLink(peer.nodeId()).configureLink(peer, eager);
                eagerPeerCount += eager ? 1 : 0;
            }
            dialer.getDuplicateDetector().setPeerCount(eagerPeerCount);
            dialer.getDuplicateDetector()
                    .setHasSoleReplica(state.getShardsOnNode(nodeId).stream()
                            .anyMatch(shard -> shard.replicas().getNodeIds().size() == 1));
            configured.complete(null);
        });
    }

    private Stream<Integer> streamReplicaNodeIds(ClusterState state) {
        return state.getShardsWithMember(nodeId).stream()
                .flatMap(shard -> shard.replicas().listMemberNodeIds().stream());
    }

    /**
     * Tests the connections to the nodes that share a shard with this one, since those between followers are idle. The result
     * completes once {@link #listConnectedNodeIds} omits those that did not answer.
     */
    CompletableFuture<?> probeReplicaPeers(ClusterState state) {
        return CompletableFuture.completedFuture(state)
                .thenComposeAsync(
                        _ -> CompletableFuture.allOf(streamReplicaNodeIds(state)
                                .distinct()
                                .map(peerNodeId -> getLink(peerNodeId).probeConnection())
                                .toArray(CompletableFuture<?>[]::new)),
                        loop);
    }

    /** {@link KeepAliveMonitor} closes a connection whose packets are dropped. */
    List<Integer> listConnectedNodeIds() {
        return IntStream.range(0, links.length())
                .mapToObj(links::get)
                .filter(link -> link != null && link.isResponsive())
                .map(PeerLink::getPeerNodeId)
                .toList();
    }

    LocalProcess getProcess() {
        return process;
    }

    /** Raises the node's cluster version, and repeats that while its disk fails. An unsupported version stops the node. */
    void raiseVersion(int version, Runnable onRaised) {
        loop.execute(() -> {
            try {
                process.getActiveVersion().raiseVersion("the directory", version);
                onRaised.run();
            } catch (IncompatibleReleaseException e) {
                logger.debug("The node stops", e);
            } catch (UncheckedIOException e) {
                logger.warn("Retrying in 1 s: {}", e.getMessage());
                var _ = loop.getEventLoop().schedule(() -> raiseVersion(version, onRaised), 1, TimeUnit.SECONDS);
            }
        });
    }

    private void announceVersion(ClusterVersions versions) {
        ByteWriter frame = new ByteWriter();
        Frames.writeHeader(frame, FrameType.CLUSTER_VERSION, Frames.NO_SHARD);
        versions.encode(frame);
        createdLinks.forEach(link -> link.announceVersion(frame.toByteArray()));
    }

    /** See {@link TokenListExchange#announceList}. Peer loop only. */
    void announceTokenList() {
        createdLinks.forEach(PeerLink::announceTokenList);
    }

    /** Drops the frames that wait for a connection, as a failed dial does. Peer loop only. */
    void dropPendingFrames() {
        createdLinks.forEach(PeerLink::clearPendingFrames);
    }

    /** hasStoredData is whether an earlier process has used the data directory. See {@link DuplicateDetector}. */
    void detectDuplicate(boolean hasStoredData) {
        loop.execute(() -> {
            dialer.getDuplicateDetector().setHasStoredData(hasStoredData);
            dialer.probeOwnAddress();
        });
    }

    void stopDialing() {
        CompletableFuture.runAsync(dialer::stopDialing, loop).join();
    }

    @Override
    public RelayHost.Driver createClientDriver(LongSupplier poll) {
        return new LoopDriver(clientLoop, poll);
    }

    @Override
    public RelayHost.Driver createPeerDriver(LongSupplier poll) {
        return new LoopDriver(loop, poll);
    }

    @Override
    public void handleMalformedFrame(@Nullable ClientConnection source, MalformedDataException error) {
        if (source instanceof Connection socket) {
            socket.closeForException(error);
        }
    }

    @Override
    public boolean sendFrame(int peerNodeId, byte[] frame) {
        if (peerNodeId != nodeId) {
            return sendToPeer(peerNodeId, frame);
        }
        if (Frames.getType(frame) == FrameType.RELAY) {
            loop.execute(() -> getAttachment().dispatcher().receivePeerFrame(nodeId, null, frame));
        } else {
            getAttachment().dispatcher().queueLocalFrame(frame);
        }
        return true;
    }

    @Override
    public boolean sendFrameParts(int peerNodeId, byte[][] parts) {
        return peerNodeId == nodeId ? sendFrame(peerNodeId, Frames.joinParts(parts)) : sendToPeer(peerNodeId, parts);
    }

    private boolean sendToPeer(int peerNodeId, byte[]... parts) {
        PeerLink link = links.get(peerNodeId);
        if (link != null && link.isCongested(Frames.countBytes(parts))) {
            getAttachment().dispatcher().getDroppedFrames().countFrames(DroppedFrames.Reason.SEND_QUEUE_FULL, 1);
            return false;
        }
        if (!loop.isCurrentThread()) {
            return handOffFrame(peerNodeId, parts);
        }
        getLink(peerNodeId).sendFrame(parts);
        return true;
    }

    /** A link sees no frame that waits for the peer loop, so those have a bound of their own, for all peers together. */
    private boolean handOffFrame(int peerNodeId, byte[][] parts) {
        if (handedOffBytes.get() >= getAttachment().maxHandedOffBytes()) {
            getAttachment().dispatcher().getDroppedFrames().countFrames(DroppedFrames.Reason.SEND_QUEUE_FULL, 1);
            return false;
        }
        int frameBytes = Frames.countBytes(parts);
        handedOffBytes.addAndGet(frameBytes);
        loop.execute(() -> {
            handedOffBytes.addAndGet(-frameBytes);
            getLink(peerNodeId).sendFrame(parts);
        });
        return true;
    }

    /** A peer can be newer than the cached directory, and be the only node that can update it. */
    boolean isPeerNodeId(int candidateId) {
        return candidateId >= 0 && candidateId < links.length() && candidateId != nodeId;
    }

    /**
     * Takes over an accepted channel on which a peer has authenticated, replacing its last handler. The peer sends
     * nothing until its HELLO is answered, so the channel is idle while it moves to the peer loop.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // A channel that fails to register closes itself.
    void adoptChannel(Hello hello, SocketChannel channel) {
        Runnable admission = () -> configured.thenRun(() -> admitConnection(hello, new Connection(channel, loop)));
        if (loop.isCurrentThread()) {
            admission.run();
        } else {
            channel.deregister()
                    .addListener(_ -> loop.getEventLoop().register(channel).addListener(_ -> admission.run()));
        }
    }

    private Attachment getAttachment() {
        return Objects.requireNonNull(attachment);
    }

    private PeerLink getLink(int peerNodeId) {
        PeerLink link = links.get(peerNodeId);
        if (link == null) {
            link = new PeerLink(
                    nodeId,
                    peerNodeId,
                    loop,
                    dialer,
                    getAttachment().dispatcher(),
                    getAttachment().sendLimit(),
                    getAttachment().tokens(),
                    faults,
                    PeerLink.IDLE_CHECK_INTERVAL_MS,
                    logger);
            links.set(peerNodeId, link);
            createdLinks.add(link);
        }
        return link;
    }

    /** The probe starts after hello arrived, so another processId in its answer is not that of a dead predecessor. */
    private void admitConnection(Hello hello, Connection connection) {
        String versionProblem = getLink(hello.nodeId()).tryAdoptVersion(hello.versions());
        if (versionProblem != null) {
            // The answer tells a peer whose release is too old that it must stop.
            connection.sendFrame(process.createHello(hello.nodeId(), false).encodeFrame());
            connection.closeWithError(ErrorCode.UNAVAILABLE, versionProblem);
            return;
        }
        NodeAddress address = getLink(hello.nodeId()).findAddressToProbe(hello.processId());
        if (address == null) {
            attachConnection(hello, connection);
            return;
        }
        String peerName = "nodeId=" + hello.nodeId() + " at " + address.formatAddress();
        LongConsumer checkProcessId = processId -> {
            if (processId == hello.processId()) {
                attachConnection(hello, connection);
            } else {
                logger.warn(
                        "Refused a duplicate of {} from {}",
                        peerName,
                        connection.getChannel().remoteAddress());
                connection.closeWithError(ErrorCode.PERMISSION_DENIED, "another process runs as " + peerName);
            }
        };
        dialer.probeAddress(
                hello.nodeId(),
                address,
                checkProcessId,
                reason -> connection.closeWithError(
                        ErrorCode.UNAVAILABLE, "nodeId=" + nodeId + " cannot reach " + peerName + ": " + reason));
    }

    private void attachConnection(Hello hello, Connection connection) {
        if (connection.getChannel().isActive()) {
            connection.sendFrame(process.createHello(hello.nodeId(), false).encodeFrame());
            dialer.getDuplicateDetector().recordAcceptance(hello.nodeId());
            getLink(hello.nodeId()).addAcceptedConnection(connection, hello.processId(), hello.versions());
        }
    }
}
