package io.hotshard.cluster.agent;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.tree.ControlMessage.UpdateRequest;
import io.hotshard.protocol.PeerNetwork;
import java.util.List;

/**
 * Contacts the addresses of removed nodes in turn. Old copies of them may know no current node, and would otherwise serve a
 * second history unnoticed. One that answers gets the directory, and then has its replicas' histories compared.
 */
final class RemovedNodeProber {
    private static final long INTERVAL_MS = 5_000;

    private final PeerNetwork network;

    private long nextProbeMs = Long.MIN_VALUE;
    private int probeCount;

    RemovedNodeProber(PeerNetwork network) {
        this.network = network;
    }

    void sendDueProbe(ClusterState state, long nowMs) {
        if (nowMs < nextProbeMs) {
            return;
        }
        nextProbeMs = nowMs + INTERVAL_MS;
        List<NodeRecord> removedNodes =
                state.getNodes().stream().filter(NodeRecord::isRemoved).toList();
        if (removedNodes.isEmpty()) {
            return;
        }
        NodeRecord target = removedNodes.get(Math.floorMod(probeCount++, removedNodes.size()));
        if (state.getNodes().stream()
                .noneMatch(node -> !node.isRemoved() && node.address().equals(target.address()))) {
            network.sendFrame(target.nodeId(), new UpdateRequest(state.getVersion()).encodeFrame());
        }
    }
}
