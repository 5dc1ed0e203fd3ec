package io.hotshard.transport.relay;

import io.hotshard.protocol.Directory;
import io.hotshard.protocol.Frames;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Selects the neighbor that forwards the frames for a node without a working connection. One thread makes all calls. */
final class Intermediaries {
    /** This long after the last failure, the search starts again with the shortest paths. */
    private static final long FAILURE_TIMEOUT_NS = 5_000_000_000L;

    /** An intermediary is selected anew after this long, since it may have become busy. */
    private static final long SELECTION_TIMEOUT_NS = 500_000_000;

    /** After this many failed relay candidates, the nodes that share a shard with an endpoint precede the remaining ones. */
    private static final int MAX_FAILED_CANDIDATE_COUNT = 4;

    private static final class Selection {
        int nodeId = Frames.NO_NODE;
        long expiryNs;

        /** Whether a frame of the target has arrived through nodeId. */
        boolean isReturnPath;

        /** The intermediaries through which the target has stayed unresponsive. */
        Set<Integer> failedNodeIds = Set.of();

        long failureExpiryNs;
    }

    private final RelayContext context;
    private final DirectPaths paths;
    private final NodeTable<Selection> selectionsByTarget = new NodeTable<>(nodeId -> new Selection());
    private final Map<Integer, Long> busyUntilNsByNodeId = new HashMap<>();
    private final Map<Integer, Long> lastAnswerNsByNodeId = new HashMap<>();
    private long lastFailureExpiryNs = Long.MIN_VALUE;

    Intermediaries(RelayContext context, DirectPaths paths) {
        this.context = context;
        this.paths = paths;
    }

    /** Returns NO_NODE if no neighbor can forward frames, or if they may not know one of the two nodes yet. */
    int selectNodeId(int targetNodeId, long nowNs) {
        Selection selection = selectionsByTarget.getValue(targetNodeId);
        if (selection.nodeId == Frames.NO_NODE || nowNs >= selection.expiryNs || !paths.isDirect(selection.nodeId)) {
            if (nowNs >= selection.failureExpiryNs) {
                selection.failedNodeIds = Set.of();
            }
            setNodeId(targetNodeId, findCandidate(targetNodeId, selection, nowNs), nowNs);
            selection.isReturnPath = false;
        }
        return selection.nodeId;
    }

    /**
     * Returns the next node for a frame that senderNodeId has passed to this one. Unless a path is known, that is a
     * neighbor of the target, however busy: nodes that each avoid those would pass the frame around until it is dropped.
     * The one that is not also the sender's neighbor comes first, since the sender may have failed to use the other.
     * usesAlternatePath reverses the order.
     */
    int selectForwardingNodeId(int senderNodeId, int targetNodeId, boolean usesAlternatePath, long nowNs) {
        Selection selection = selectionsByTarget.getValue(targetNodeId);
        boolean hasReturnPath = selection.isReturnPath
                && selection.nodeId != Frames.NO_NODE
                && selection.nodeId != senderNodeId
                && nowNs < selection.expiryNs
                && paths.isDirect(selection.nodeId);
        if (hasReturnPath || context.grid.areNeighbors(context.nodeId, targetNodeId)) {
            return selectNodeId(targetNodeId, nowNs);
        }
        List<Integer> nodeIds = Stream.of(
                        context.grid.findCommonNeighborId(context.nodeId, targetNodeId),
                        context.grid.findCommonNeighborId(targetNodeId, context.nodeId))
                .filter(nodeId -> nodeId != senderNodeId && canForward(nodeId))
                .sorted(Comparator.<Integer, Boolean>comparing(
                                nodeId -> context.grid.areNeighbors(senderNodeId, nodeId))
                        .thenComparing(nodeId -> isBusy(nodeId, nowNs)))
                .toList();
        if (nodeIds.isEmpty()) {
            return selectNodeId(targetNodeId, nowNs);
        }
        return nodeIds.get(usesAlternatePath ? nodeIds.size() - 1 : 0);
    }

    /** Returns the next node on the grid's path to targetNodeId, however busy it is, or NO_NODE if it is unusable. */
    int findGridHop(int targetNodeId) {
        int nodeId = context.grid.areNeighbors(context.nodeId, targetNodeId)
                ? targetNodeId
                : context.grid.findCommonNeighborId(context.nodeId, targetNodeId);
        return canForward(nodeId) ? nodeId : Frames.NO_NODE;
    }

    void setNodeId(int targetNodeId, int nodeId, long nowNs) {
        Selection selection = selectionsByTarget.getValue(targetNodeId);
        selection.nodeId = nodeId;
        selection.expiryNs = nowNs + SELECTION_TIMEOUT_NS;
        selection.isReturnPath = true;
    }

    /** Tests the intermediary of an unresponsive target, which other targets may share, and moves on to the next. */
    void replaceIntermediary(int targetNodeId, long nowNs) {
        Selection selection = selectionsByTarget.getValue(targetNodeId);
        if (selection.nodeId != Frames.NO_NODE) {
            recordFailure(selection.nodeId, nowNs);
            selection.failedNodeIds = new HashSet<>(selection.failedNodeIds);
            selection.failedNodeIds.add(selection.nodeId);
            selection.nodeId = Frames.NO_NODE;
            selection.failureExpiryNs = nowNs + FAILURE_TIMEOUT_NS;
        }
    }

    /** Reports that nodeId has forwarded frames or answered a ping. */
    void recordAnswer(int nodeId, long nowNs) {
        lastAnswerNsByNodeId.put(nodeId, nowNs);
    }

    /** Reports that frames through nodeId may have been lost. */
    void recordFailure(int nodeId, long nowNs) {
        paths.suspectPath(nodeId, nowNs);
        lastFailureExpiryNs = nowNs + FAILURE_TIMEOUT_NS;
    }

    /** Makes nodeId a last resort until endNs. */
    void markBusy(int nodeId, long endNs) {
        busyUntilNsByNodeId.put(nodeId, endNs);
        for (int targetNodeId = 0; targetNodeId < context.directory.getNodeCount(); targetNodeId++) {
            Selection selection = selectionsByTarget.getValue(targetNodeId);
            if (selection.nodeId == nodeId && selection.failedNodeIds.isEmpty()) {
                selection.nodeId = Frames.NO_NODE;
            }
        }
    }

    /** After the failure of one common neighbor, the other comes next: it shares neither its row nor its column. */
    private int findCandidate(int targetNodeId, Selection selection, long nowNs) {
        int nodeCount = context.directory.getNodeCount();
        if (Math.max(context.nodeId, targetNodeId) >= nodeCount) {
            return Frames.NO_NODE;
        }
        if (selection.failedNodeIds.isEmpty() && !context.grid.areNeighbors(context.nodeId, targetNodeId)) {
            int nodeId = context.grid.findCommonNeighborId(context.nodeId, targetNodeId);
            if (canForward(nodeId) && !isBusy(nodeId, nowNs)) {
                return nodeId;
            }
        }
        Stream<Integer> neighborIds = context.grid
                .streamIntermediaries(context.nodeId, targetNodeId)
                .filter(this::canForward)
                .boxed()
                .sorted(createCandidateComparator(targetNodeId, nowNs));
        // IDs are never reused, so after many replacements a node can have few neighbors or none.
        Stream<Integer> otherIds = IntStream.range(0, nodeCount)
                .filter(nodeId -> nodeId != context.nodeId && nodeId != targetNodeId)
                .filter(nodeId -> !context.grid.areNeighbors(context.nodeId, nodeId) && canForward(nodeId))
                .boxed();
        List<Integer> nodeIds = addFallbackNodeIds(Stream.concat(neighborIds, otherIds), targetNodeId, selection);
        if (selection.failedNodeIds.containsAll(nodeIds)) {
            selection.failedNodeIds = Set.of();
        }
        return nodeIds.stream()
                .filter(nodeId -> !selection.failedNodeIds.contains(nodeId))
                .findFirst()
                .orElse(Frames.NO_NODE);
    }

    /**
     * Adds the nodes that the directory exempts from relaying, since they can have the only path. A leader that keeps its
     * quorum reaches one of its followers, so those need not wait for the failure of all candidateIds.
     */
    private List<Integer> addFallbackNodeIds(Stream<Integer> candidateIds, int targetNodeId, Selection selection) {
        List<Integer> nodeIds = candidateIds.toList();
        if (selection.failedNodeIds.size() < MAX_FAILED_CANDIDATE_COUNT
                && !selection.failedNodeIds.containsAll(nodeIds)) {
            return nodeIds;
        }
        Directory directory = context.directory;
        // A link that reports an unresponsive leader makes this node suspect that leader's followers too.
        Stream<Integer> replicaPeerIds = IntStream.range(0, directory.getShardCount())
                .mapToObj(directory::getReplicaNodeIds)
                .filter(replicaNodeIds ->
                        replicaNodeIds.contains(targetNodeId) || replicaNodeIds.contains(context.nodeId))
                .flatMap(List::stream)
                .filter(nodeId -> !directory.canRelay(nodeId) && !paths.isUnconnected(nodeId));
        Stream<Integer> otherIds = directory.getServingNodeIds().stream().filter(paths::isDirect);
        return Stream.concat(replicaPeerIds, Stream.concat(nodeIds.stream(), otherIds))
                .filter(nodeId -> nodeId != context.nodeId && nodeId != targetNodeId)
                .toList();
    }

    /** Adjacent nodes often fail together, so after a failure the latest answer decides between paths of equal cost. */
    private Comparator<Integer> createCandidateComparator(int targetNodeId, long nowNs) {
        Comparator<Integer> byCost = Comparator.<Integer, Boolean>comparing(nodeId -> isBusy(nodeId, nowNs))
                .thenComparing(nodeId -> !context.grid.areNeighbors(nodeId, targetNodeId));
        return nowNs < lastFailureExpiryNs
                ? byCost.thenComparing(
                        nodeId -> lastAnswerNsByNodeId.getOrDefault(nodeId, Long.MIN_VALUE), Comparator.reverseOrder())
                : byCost;
    }

    private boolean canForward(int nodeId) {
        return nodeId != Frames.NO_NODE && context.directory.canRelay(nodeId) && paths.isDirect(nodeId);
    }

    private boolean isBusy(int nodeId, long nowNs) {
        return nowNs < busyUntilNsByNodeId.getOrDefault(nodeId, nowNs);
    }
}
