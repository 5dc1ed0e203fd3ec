package io.hotshard.cluster.tree;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.tree.ControlMessage.Poll;
import io.hotshard.cluster.tree.ControlMessage.Report;
import io.hotshard.cluster.tree.ControlMessage.UpdateRequest;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.PeerNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A node's side of the link to its parent. It answers each poll, and reports a change without waiting for one. */
public final class Uplink {
    /** How many of the following node IDs a node without a parent asks for newer versions, in turn. */
    private static final int NEIGHBOR_COUNT = 4;

    private final int nodeId;
    private final long incarnation;
    private final PollingSubtree subtree;
    private final PeerNetwork network;
    private final ControlOptions options;
    private int parentNodeId = Frames.NO_NODE;

    private @Nullable Poll lastPoll;
    private @Nullable Report lastReport;
    private long nextEarlyReportMs;
    private long nextUpdateRequestMs;
    private int updateRequestCount;
    private boolean hasRequestedSinceLastPoll;

    public Uplink(int nodeId, long incarnation, PollingSubtree subtree, PeerNetwork network, ControlOptions options) {
        this.nodeId = nodeId;
        this.incarnation = incarnation;
        this.subtree = subtree;
        this.network = network;
        this.options = options;
    }

    /** Answers a poll. While the tree changes, a node can have two parents; each gets its answers. */
    public void handlePoll(int senderNodeId, Poll poll, Summary localSummary, long nowMs) {
        parentNodeId = senderNodeId;
        lastPoll = poll;
        hasRequestedSinceLastPoll = false;
        nextUpdateRequestMs = nowMs + options.getChildTimeoutMs();
        sendReport(poll, localSummary, nowMs);
    }

    /** Returns when to call it again. */
    public long pollUplink(ClusterState state, Summary localSummary, long nowMs) {
        if (nowMs >= nextUpdateRequestMs) {
            lastPoll = null;
            nextUpdateRequestMs = nowMs + options.pollIntervalMs();
            requestUpdate(state);
        }
        if (lastPoll != null && hasUnreportedChange(localSummary, nowMs)) {
            if (nowMs < nextEarlyReportMs) {
                return nextEarlyReportMs;
            }
            nextEarlyReportMs = nowMs + options.getMinEventIntervalMs();
            sendReport(lastPoll, localSummary, nowMs);
        }
        return nextUpdateRequestMs;
    }

    private boolean hasUnreportedChange(Summary localSummary, long nowMs) {
        return lastReport == null
                || lastReport.sequence() != subtree.getSequence()
                || !lastReport.summary().equals(subtree.createSummary(List.of(localSummary), nowMs));
    }

    private void sendReport(Poll poll, Summary localSummary, long nowMs) {
        lastReport = new Report(
                poll.fromRoot(),
                localSummary.minVersion(),
                incarnation,
                subtree.getSequence(),
                subtree.createSummary(List.of(localSummary), nowMs),
                subtree.getReportsAfter(poll.incarnation() == incarnation ? poll.sequence() : 0));
        network.sendFrame(parentNodeId, lastReport.encodeFrame());
    }

    /**
     * Lets a node that lost its cached state recover it while the directory is down. If no parent has appeared since
     * the last request, it also asks the nodes that share a shard with it,
     * since its replica cannot lead without the deploys and pauses that they have logged.
     */
    private void requestUpdate(ClusterState state) {
        List<Integer> neighborIds = IntStream.rangeClosed(1, state.getNodes().size())
                .map(offset -> (nodeId + offset) % state.getNodes().size())
                .filter(candidateId ->
                        candidateId != nodeId && !state.getNode(candidateId).isRemoved())
                .limit(NEIGHBOR_COUNT)
                .boxed()
                .toList();
        List<Integer> shardPeerIds = state.getShardsOnNode(nodeId).stream()
                .flatMap(shard -> shard.getDataNodeIds().stream())
                .filter(peerId -> peerId != nodeId && !neighborIds.contains(peerId))
                .distinct()
                .toList();
        for (List<Integer> candidateIds :
                hasRequestedSinceLastPoll ? List.of(neighborIds, shardPeerIds) : List.of(neighborIds)) {
            if (!candidateIds.isEmpty()) {
                int candidateId = candidateIds.get(updateRequestCount % candidateIds.size());
                network.sendFrame(candidateId, new UpdateRequest(state.getVersion()).encodeFrame());
            }
        }
        updateRequestCount++;
        hasRequestedSinceLastPoll = true;
    }
}
