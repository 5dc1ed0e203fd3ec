package io.hotshard.transport.relay;

import java.util.stream.IntStream;

/**
 * Arranges the node IDs in rows. Each node stays connected to its neighbors, the nodes of its row and its column, and so
 * reaches any other in two hops without a handshake. A cluster of one row is a full mesh.
 */
public final class NodeGrid {
    /** About the square root of the largest cluster, where a node then has 62 neighbors. */
    private static final int ROW_LENGTH = 32;

    private NodeGrid() {}

    public static boolean areNeighbors(int nodeId, int otherNodeId) {
        return nodeId != otherNodeId
                && (nodeId / ROW_LENGTH == otherNodeId / ROW_LENGTH || nodeId % ROW_LENGTH == otherNodeId % ROW_LENGTH);
    }

    /** Returns whether so few nodes all stay connected, whatever their IDs. */
    public static boolean isFullMesh(long nodeCount) {
        return nodeCount <= ROW_LENGTH;
    }

    /** Returns the ID in the row of nodeId and the column of targetNodeId. In the last row, that node may not exist. */
    static int getCommonNeighborId(int nodeId, int targetNodeId) {
        return nodeId - nodeId % ROW_LENGTH + targetNodeId % ROW_LENGTH;
    }

    /** Returns the neighbors of nodeId other than targetNodeId, starting with those of both. */
    static IntStream streamIntermediaries(int nodeId, int targetNodeId, int nodeCount) {
        return IntStream.concat(
                streamNeighbors(nodeId, targetNodeId, nodeCount).filter(id -> areNeighbors(id, targetNodeId)),
                streamNeighbors(nodeId, targetNodeId, nodeCount).filter(id -> !areNeighbors(id, targetNodeId)));
    }

    /** Starts after targetNodeId, so that different targets prefer different neighbors. */
    private static IntStream streamNeighbors(int nodeId, int targetNodeId, int nodeCount) {
        int column = nodeId % ROW_LENGTH;
        return IntStream.concat(
                        IntStream.rangeClosed(1, ROW_LENGTH)
                                .map(offset -> nodeId - column + (targetNodeId + offset) % ROW_LENGTH),
                        IntStream.iterate(column, id -> id < nodeCount, id -> id + ROW_LENGTH))
                .filter(id -> id < nodeCount && id != nodeId && id != targetNodeId);
    }
}
