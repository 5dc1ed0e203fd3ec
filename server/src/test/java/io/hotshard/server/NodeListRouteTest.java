package io.hotshard.server;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.server.NodeListRoute.NodeList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class NodeListRouteTest {
    /** A client that finds none of its URLs in either list assumes a proxy, and forgets the other nodes. */
    @Test
    void listsNodeAsCurrentUntilItsRemovalEnds() {
        List<NodeRecord> nodes = List.of(
                createNode(0, NodeRecord.State.REMOVED),
                createNode(1, NodeRecord.State.LEAVING),
                createNode(2, NodeRecord.State.ACTIVE));

        assertEquals(
                new NodeList(9, List.of("http://node1", "http://node2"), List.of("http://node0")),
                NodeListRoute.createNodeList(9, nodes));
    }

    private static NodeRecord createNode(int nodeId, NodeRecord.State state) {
        String host = "node" + nodeId;
        return new NodeRecord(nodeId, host + ":7400", "http://" + host, host, host, false, state);
    }
}
