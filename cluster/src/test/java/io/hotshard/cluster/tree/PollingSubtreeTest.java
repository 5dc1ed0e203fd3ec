package io.hotshard.cluster.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.Placement;
import io.hotshard.cluster.ReplicaLayout;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.tree.ControlMessage.Poll;
import io.hotshard.cluster.tree.ControlMessage.Report;
import io.hotshard.protocol.PeerNetwork;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SubtreeTest {
    @Test
    void adoptsEachFurtherLevelAfterOneUnansweredPoll() {
        List<NodeRecord> nodes = IntStream.range(0, 120)
                .mapToObj(id -> new NodeRecord(
                        id, "m" + id + ":1", "http://m" + id, "m" + id, "z" + id % 3, false, NodeRecord.State.ACTIVE))
                .toList();
        ClusterState state = Placement.createInitialState(nodes, 1, ReplicaLayout.createScattered(nodes, 3));
        Map<Integer, Long> firstPollMsByNodeId = new HashMap<>();
        long[] nowMs = {0};
        PollingSubtree root = new PollingSubtree(
                PollingSubtree.ROOT,
                (nodeId, _) -> {
                    firstPollMsByNodeId.putIfAbsent(nodeId, nowMs[0]);
                    return true;
                },
                ControlOptions.createDefault(1L << 32));

        while (nowMs[0] < 10_000) {
            nowMs[0] = root.pollChildren(state, nowMs[0]);
        }

        assertEquals(
                List.of(0L, 3_000L, 4_000L),
                Stream.of(0, 10, 110).map(firstPollMsByNodeId::get).toList());
    }

    /** The child's early report answers a poll of the previous controller, which had acknowledged its node report. */
    @Test
    void obtainsNodeReportThatOnlyPreviousControllerReceived() {
        List<NodeRecord> nodes =
                List.of(new NodeRecord(0, "m:1", "http://m", "m", "z", false, NodeRecord.State.ACTIVE));
        ClusterState state = Placement.createInitialState(nodes, 1, ReplicaLayout.createScattered(nodes, 1));
        ControlOptions options = ControlOptions.createDefault(1L << 32);
        ArrayDeque<ControlMessage> messages = new ArrayDeque<>();
        PeerNetwork network = (_, frame) -> messages.add(ControlMessage.decodeFrame(frame));
        NodeReport nodeReport = new NodeReport(0, 7, 1, 0, 0, 0, 0, List.of(), List.of(), List.of());
        PollingSubtree child = new PollingSubtree(0, network, options);
        child.putReport(nodeReport);
        Uplink uplink = new Uplink(0, 7, child, network, options);
        Summary summary = new Summary(List.of(0), state.getVersion(), List.of());
        PollingSubtree root = new PollingSubtree(PollingSubtree.ROOT, network, options);

        root.pollChildren(state, 0);
        messages.clear();
        uplink.handlePoll(0, new Poll(true, state.getVersion(), 7, child.getSequence()), summary, 0);
        root.handleReport(0, (Report) messages.removeFirst(), state, 0);
        root.pollChildren(state, 1_000);
        uplink.handlePoll(0, (Poll) messages.removeFirst(), summary, 1_000);
        root.handleReport(0, (Report) messages.removeFirst(), state, 1_000);

        assertEquals(nodeReport, root.findReport(0));
        root.pollChildren(state, 2_000);
        assertEquals(new Poll(true, state.getVersion(), 7, child.getSequence()), messages.removeFirst());
    }
}
