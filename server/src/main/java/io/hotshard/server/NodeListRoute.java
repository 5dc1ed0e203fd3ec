package io.hotshard.server;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.server.http.Access;
import io.hotshard.server.http.ApiResponse;
import io.hotshard.server.http.HttpRouter;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Tells HTTP clients the cluster's nodes, so that they outlive the nodes of their cluster file. */
final class NodeListRoute {
    /** version is that of the cluster state. A node that is being removed still forwards calls, and is in httpUrls. */
    record NodeList(long version, List<String> httpUrls, List<String> removedHttpUrls) {}

    private final Supplier<ClusterState> clusterState;

    NodeListRoute(Supplier<ClusterState> clusterState) {
        this.clusterState = clusterState;
    }

    void addTo(HttpRouter router) {
        router.addRoute(
                HttpMethod.GET,
                "/v1/nodes",
                Access.ANY_TOKEN,
                _ -> CompletableFuture.supplyAsync(() -> createResponse(clusterState.get())));
    }

    private static ApiResponse createResponse(ClusterState state) {
        return ApiResponse.createJson(createNodeList(state.getVersion(), state.getNodes()));
    }

    static NodeList createNodeList(long version, List<NodeRecord> nodes) {
        return new NodeList(
                version, listHttpUrls(nodes, node -> !node.isRemoved()), listHttpUrls(nodes, NodeRecord::isRemoved));
    }

    private static List<String> listHttpUrls(List<NodeRecord> nodes, Predicate<NodeRecord> filter) {
        return nodes.stream().filter(filter).map(NodeRecord::httpUrl).toList();
    }
}
