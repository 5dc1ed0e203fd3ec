package io.hotshard.cluster.tree;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.Placement;
import io.hotshard.cluster.ReplicaLayout;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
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
}
