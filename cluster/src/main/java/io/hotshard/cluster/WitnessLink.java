package io.hotshard.cluster;

import io.hotshard.cluster.tree.ControlMessage.PositionReport;
import io.hotshard.engine.history.WitnessReport;
import io.hotshard.engine.history.WitnessSelection;
import io.hotshard.engine.history.Witnesses;
import io.hotshard.protocol.PeerNetwork;
import java.util.List;

/** Carries a replica's reports to the agents of its shard's witnesses. It has none until {@link #setSelection}. */
final class WitnessLink implements Witnesses {
    private final PeerNetwork network;
    private WitnessSelection selection = WitnessSelection.NONE;

    WitnessLink(PeerNetwork network) {
        this.network = network;
    }

    void setSelection(WitnessSelection newSelection) {
        selection = newSelection;
    }

    @Override
    public List<Integer> getNodeIds() {
        return selection.nodeIds();
    }

    @Override
    public List<Integer> getFormerNodeIds() {
        return selection.formerNodeIds();
    }

    @Override
    public void sendReport(int nodeId, WitnessReport report) {
        network.sendFrame(nodeId, new PositionReport(report).encodeFrame());
    }
}
