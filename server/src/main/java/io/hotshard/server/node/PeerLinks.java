package io.hotshard.server.node;

import io.hotshard.protocol.Directory;
import io.hotshard.protocol.PeerNetwork;
import io.hotshard.server.config.NodeConfig;
import io.netty.channel.socket.SocketChannel;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The links from this node to all others. Thread-safe. */
final class PeerLinks implements PeerNetwork {
    /** Up to this size all nodes stay connected, so that the first loans of a sale wait for no handshake. */
    private static final int MAX_FULL_MESH_NODE_COUNT = 32;

    private final int nodeId;
    private final NodeLoop loop;
    private final FrameRouter router;
    private final PeerDialer dialer;
    private final List<PeerLink> links;

    PeerLinks(
            String nodeName,
            NodeConfig config,
            Directory directory,
            @Nullable NodeTls tls,
            NodeLoop loop,
            FrameRouter router) {
        this.nodeId = config.nodeId();
        this.loop = loop;
        this.router = router;
        this.dialer = new PeerDialer(config, tls, loop, router);
        Set<Integer> replicaPeerIds = IntStream.range(0, directory.getShardCount())
                .mapToObj(directory::getReplicaNodeIds)
                .filter(nodeIds -> nodeIds.contains(nodeId))
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        // The name lets the log configuration silence the nodes of a warm-up.
        Logger logger = LoggerFactory.getLogger(nodeName + ".PeerLink");
        boolean fullMesh = directory.getNodeCount() <= MAX_FULL_MESH_NODE_COUNT;
        this.links = IntStream.range(0, directory.getNodeCount())
                .mapToObj(peerId -> {
                    boolean eager = peerId != nodeId && (fullMesh || replicaPeerIds.contains(peerId));
                    return new PeerLink(nodeId, peerId, eager, loop, dialer, router, logger);
                })
                .toList();
    }

    void startDialing() {
        loop.execute(() -> links.forEach(PeerLink::dialIfNeeded));
    }

    void stopDialing() {
        CompletableFuture.runAsync(dialer::stopDialing, loop).join();
    }

    @Override
    public void sendFrame(int peerNodeId, byte[] frame) {
        if (peerNodeId == nodeId) {
            router.routePeerFrame(nodeId, null, frame);
            return;
        }
        PeerLink link = links.get(peerNodeId);
        if (loop.isCurrentThread()) {
            link.sendFrame(frame);
        } else {
            loop.execute(() -> link.sendFrame(frame));
        }
    }

    boolean isPeerNodeId(int candidateId) {
        return candidateId >= 0 && candidateId < links.size() && candidateId != nodeId;
    }

    /**
     * Takes over an accepted channel on which a peer has authenticated, replacing its last handler. The peer sends
     * nothing until its HELLO is answered, so the channel is idle while it moves to the peer loop.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // A channel that fails to register closes itself.
    void adoptChannel(int peerNodeId, SocketChannel channel) {
        if (loop.isCurrentThread()) {
            attachChannel(peerNodeId, channel);
        } else {
            channel.deregister()
                    .addListener(_ ->
                            loop.getEventLoop().register(channel).addListener(_ -> attachChannel(peerNodeId, channel)));
        }
    }

    private void attachChannel(int peerNodeId, SocketChannel channel) {
        if (channel.isActive()) {
            PeerLink link = links.get(peerNodeId);
            Connection connection = new Connection(channel, loop);
            channel.pipeline().replace(FrameHandler.class, null, new PeerHandler(connection, link, router, true));
            connection.sendFrame(dialer.createHelloFrame());
            link.addAcceptedConnection(connection);
        }
    }
}
