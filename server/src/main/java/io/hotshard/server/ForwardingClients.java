package io.hotshard.server;

import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.server.node.Node;
import java.util.List;

/** The clients that forward a node's HTTP calls: one for each loop that serves HTTP, so a call stays on its thread. */
public final class ForwardingClients implements AutoCloseable {
    private final List<HotshardClient> clients;

    public ForwardingClients(Node node, ClusterFile cluster) {
        this.clients = node.getClientEventLoops().stream()
                .map(loop -> HotshardClient.createForNode(
                                cluster,
                                loop,
                                () -> node.getTokens().getEnforcedList().version())
                        .setLocalNodeId(node.getNodeId()))
                .toList();
        clients.forEach(client -> node.addRevocationCanceller(client::cancelRevokedCalls));
    }

    public HotshardClient getCurrentLoopClient() {
        for (HotshardClient client : clients) {
            if (client.getEventLoop().inEventLoop()) {
                return client;
            }
        }
        return clients.getFirst();
    }

    @Override
    public void close() {
        clients.forEach(HotshardClient::close);
    }
}
