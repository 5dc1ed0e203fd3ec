package io.hotshard.server.deploy;

import io.hotshard.client.ClusterFile;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.server.admin.AdminClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Lists the nodes that {@link ApplicationPeers} asks. It is called for each request, since nodes come and go. */
@FunctionalInterface
interface PeerNodes {
    List<ClusterFile.Node> listNodes() throws IOException;

    /** Returns the nodes of state that are not removed. */
    static List<ClusterFile.Node> listNodes(ClusterState state) {
        return state.getNodes().stream()
                .filter(node -> !node.isRemoved())
                .map(node -> new ClusterFile.Node(node.nodeId(), node.address(), node.httpUrl(), null, null))
                .toList();
    }

    /** The nodes of the newest cluster state, for a command, whose cluster file need list only one of them. */
    final class Surveyed implements PeerNodes {
        /** A survey waits for each unresponsive node, so the parts of a jar share one. */
        private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(30);

        private final AdminClient admin;
        private List<ClusterFile.Node> nodes = List.of();
        private long surveyTimeNs;

        Surveyed(AdminClient admin) {
            this.admin = admin;
        }

        @Override
        public synchronized List<ClusterFile.Node> listNodes() throws IOException {
            if (nodes.isEmpty() || System.nanoTime() - surveyTimeNs > MAX_AGE_NS) {
                nodes = admin.listCurrentNodes();
                surveyTimeNs = System.nanoTime();
            }
            return nodes;
        }
    }
}
