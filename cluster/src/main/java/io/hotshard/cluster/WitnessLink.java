package io.hotshard.cluster;

import io.hotshard.cluster.tree.ControlMessage.PositionReport;
import io.hotshard.engine.history.WitnessReport;
import io.hotshard.engine.history.Witnesses;
import io.hotshard.protocol.PeerNetwork;
import java.util.List;

/** Carries a replica's reports to the agents of its shard's witnesses. It has none until {@link #setNodeIds}. */
final class WitnessLink implements Witnesses {
    private final PeerNetwork network;
    private List<Integer> nodeIds = List.of();

    WitnessLink(PeerNetwork network) {
        this.network = network;
    }

    void setNodeIds(List<Integer> newNodeIds) {
        nodeIds = newNodeIds;
    }

    @Override
    public List<Integer> getNodeIds() {
        return nodeIds;
    }

    @Override
    public void sendReport(int nodeId, WitnessReport report) {
        network.sendFrame(nodeId, new PositionReport(report).encodeFrame());
    }
}
