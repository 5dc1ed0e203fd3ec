package io.hotshard.transport.relay;

import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.NodeZones;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Arranges the nodes in rows and columns. Each node stays connected to its neighbors, the nodes of its row and its column,
 * and so reaches any other in two hops without a handshake. A cluster of one row is a full mesh.
 *
 * <p>A column has the zone of its first node. A common neighbor is in the column of one endpoint, so the loss of a zone
 * breaks no path between the other zones. A cell depends only on lower IDs, so an added node moves no other. Immutable.
 */
public final class NodeGrid {
    /** About the square root of the largest cluster, where a node then has 62 neighbors. */
    private static final int ROW_LENGTH = 32;

    /** A zone with too few columns overflows into others at this multiple of the shortest column's height. */
    private static final int MAX_HEIGHT_RATIO = 2;

    private final int[] rowsByNodeId;
    private final int[] columnsByNodeId;
    private final List<List<Integer>> nodeIdsByColumn = new ArrayList<>();

    public NodeGrid(Directory directory) {
        rowsByNodeId = new int[directory.getNodeCount()];
        columnsByNodeId = new int[directory.getNodeCount()];
        for (int nodeId = 0; nodeId < directory.getNodeCount(); nodeId++) {
            if (nodeId < ROW_LENGTH) {
                nodeIdsByColumn.add(new ArrayList<>());
            }
            int column = nodeId < ROW_LENGTH ? nodeId : selectColumn(directory.getZones(), nodeId);
            columnsByNodeId[nodeId] = column;
            rowsByNodeId[nodeId] = getHeight(column);
            nodeIdsByColumn.get(column).add(nodeId);
        }
    }

    public boolean areNeighbors(int nodeId, int otherNodeId) {
        return nodeId != otherNodeId
                && (getRow(nodeId) == getRow(otherNodeId) || getColumn(nodeId) == getColumn(otherNodeId));
    }

    /** Returns whether so few nodes all stay connected, whatever their IDs. */
    public static boolean isFullMesh(long nodeCount) {
        return nodeCount <= ROW_LENGTH;
    }

    /** Returns the node in the row of nodeId and the column of targetNodeId, or NO_NODE if that column is too short. */
    int findCommonNeighborId(int nodeId, int targetNodeId) {
        return findNodeId(getRow(nodeId), getColumn(targetNodeId));
    }

    /** Returns the neighbors of nodeId other than targetNodeId, starting with those of both. */
    IntStream streamIntermediaries(int nodeId, int targetNodeId) {
        return IntStream.concat(
                streamNeighbors(nodeId, targetNodeId).filter(id -> areNeighbors(id, targetNodeId)),
                streamNeighbors(nodeId, targetNodeId).filter(id -> !areNeighbors(id, targetNodeId)));
    }

    /** Starts after the column of targetNodeId, so that different targets prefer different neighbors. */
    private IntStream streamNeighbors(int nodeId, int targetNodeId) {
        return IntStream.concat(
                        IntStream.rangeClosed(1, ROW_LENGTH)
                                .map(offset ->
                                        findNodeId(getRow(nodeId), (getColumn(targetNodeId) + offset) % ROW_LENGTH)),
                        nodeIdsByColumn.get(getColumn(nodeId)).stream().mapToInt(Integer::intValue))
                .filter(id -> id != Frames.NO_NODE && id != nodeId && id != targetNodeId);
    }

    private int selectColumn(NodeZones zones, int nodeId) {
        int shortestColumn = 0;
        int zoneColumn = -1;
        for (int column = 0; column < ROW_LENGTH; column++) {
            if (getHeight(column) < getHeight(shortestColumn)) {
                shortestColumn = column;
            }
            if ((zoneColumn < 0 || getHeight(column) < getHeight(zoneColumn))
                    && zones.getZone(column).equals(zones.getZone(nodeId))) {
                zoneColumn = column;
            }
        }
        return zoneColumn >= 0 && getHeight(zoneColumn) <= MAX_HEIGHT_RATIO * getHeight(shortestColumn)
                ? zoneColumn
                : shortestColumn;
    }

    private int findNodeId(int row, int column) {
        return column < nodeIdsByColumn.size() && row < getHeight(column)
                ? nodeIdsByColumn.get(column).get(row)
                : Frames.NO_NODE;
    }

    private int getHeight(int column) {
        return nodeIdsByColumn.get(column).size();
    }

    /** A node that is newer than the directory has the cell that it would get without zones. */
    private int getRow(int nodeId) {
        return nodeId < rowsByNodeId.length ? rowsByNodeId[nodeId] : nodeId / ROW_LENGTH;
    }

    private int getColumn(int nodeId) {
        return nodeId < columnsByNodeId.length ? columnsByNodeId[nodeId] : nodeId % ROW_LENGTH;
    }
}
