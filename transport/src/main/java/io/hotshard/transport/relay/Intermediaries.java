package io.hotshard.transport.relay;

import io.hotshard.protocol.Frames;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Selects the neighbor that forwards the frames for a node without a working connection. One thread makes all calls. */
final class Intermediaries {
    /** This long after the last failure, the search starts again with the shortest paths. */
    private static final long FAILURE_TIMEOUT_NS = 5_000_000_000L;

    /** An intermediary is selected anew after this long, since it may have become busy. */
    private static final long SELECTION_TIMEOUT_NS = 500_000_000;

    private static final class Selection {
        int nodeId = Frames.NO_NODE;
        long expiryNs;
        int failureCount;
        long failureExpiryNs;
    }

    private final RelayContext context;
    private final DirectPaths paths;
    private final NodeTable<Selection> selectionsByTarget = new NodeTable<>(nodeId -> new Selection());
    private final Map<Integer, Long> busyUntilNsByNodeId = new HashMap<>();

    Intermediaries(RelayContext context, DirectPaths paths) {
        this.context = context;
        this.paths = paths;
    }

    /** Returns NO_NODE if no neighbor can forward frames, or if they may not know one of the two nodes yet. */
    int selectNodeId(int targetNodeId, long nowNs) {
        Selection selection = selectionsByTarget.getValue(targetNodeId);
        if (selection.nodeId == Frames.NO_NODE || nowNs >= selection.expiryNs || !paths.isDirect(selection.nodeId)) {
            if (nowNs >= selection.failureExpiryNs) {
                selection.failureCount = 0;
            }
            setNodeId(targetNodeId, findCandidate(targetNodeId, selection.failureCount, nowNs), nowNs);
        }
        return selection.nodeId;
    }

    /** Returns the next node on the grid's path to targetNodeId, however busy it is, or NO_NODE if it is unusable. */
    int findGridHop(int targetNodeId) {
        int nodeId = NodeGrid.areNeighbors(context.nodeId, targetNodeId)
                ? targetNodeId
                : NodeGrid.getCommonNeighborId(context.nodeId, targetNodeId);
        return canForward(nodeId) ? nodeId : Frames.NO_NODE;
    }

    void setNodeId(int targetNodeId, int nodeId, long nowNs) {
        Selection selection = selectionsByTarget.getValue(targetNodeId);
        selection.nodeId = nodeId;
        selection.expiryNs = nowNs + SELECTION_TIMEOUT_NS;
    }

    /** Tests the intermediary of an unresponsive target, which other targets may share, and moves on to the next. */
    void replaceIntermediary(int targetNodeId, long nowNs) {
        Selection selection = selectionsByTarget.getValue(targetNodeId);
        if (selection.nodeId != Frames.NO_NODE) {
            paths.suspectPath(selection.nodeId, nowNs);
            selection.nodeId = Frames.NO_NODE;
            selection.failureCount++;
            selection.failureExpiryNs = nowNs + FAILURE_TIMEOUT_NS;
        }
    }

    /** Makes nodeId a last resort until endNs. */
    void markBusy(int nodeId, long endNs) {
        busyUntilNsByNodeId.put(nodeId, endNs);
        for (int targetNodeId = 0; targetNodeId < context.directory.getNodeCount(); targetNodeId++) {
            Selection selection = selectionsByTarget.getValue(targetNodeId);
            if (selection.nodeId == nodeId && selection.failureCount == 0) {
                selection.nodeId = Frames.NO_NODE;
            }
        }
    }

    private int findCandidate(int targetNodeId, int failureCount, long nowNs) {
        int nodeCount = context.directory.getNodeCount();
        if (Math.max(context.nodeId, targetNodeId) >= nodeCount) {
            return Frames.NO_NODE;
        }
        if (failureCount == 0 && !NodeGrid.areNeighbors(context.nodeId, targetNodeId)) {
            int nodeId = NodeGrid.getCommonNeighborId(context.nodeId, targetNodeId);
            if (canForward(nodeId) && !isBusy(nodeId, nowNs)) {
                return nodeId;
            }
        }
        Stream<Integer> neighborIds = NodeGrid.streamIntermediaries(context.nodeId, targetNodeId, nodeCount)
                .filter(this::canForward)
                .boxed()
                .sorted(Comparator.comparing(nodeId -> isBusy(nodeId, nowNs)));
        // IDs are never reused, so after many replacements a node can have few neighbors or none.
        Stream<Integer> otherIds = IntStream.range(0, nodeCount)
                .filter(nodeId -> nodeId != context.nodeId && nodeId != targetNodeId)
                .filter(nodeId -> !NodeGrid.areNeighbors(context.nodeId, nodeId) && canForward(nodeId))
                .boxed();
        List<Integer> nodeIds = Stream.concat(neighborIds, otherIds).toList();
        return nodeIds.isEmpty() ? Frames.NO_NODE : nodeIds.get(failureCount % nodeIds.size());
    }

    private boolean canForward(int nodeId) {
        return context.directory.canRelay(nodeId) && paths.isDirect(nodeId);
    }

    private boolean isBusy(int nodeId, long nowNs) {
        return nowNs < busyUntilNsByNodeId.getOrDefault(nodeId, nowNs);
    }
}
