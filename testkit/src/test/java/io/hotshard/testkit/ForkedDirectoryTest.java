package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.cluster.tree.ControlMessage.Update;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two directories have issued the same version with different records, and one sends a delta from that version. */
final class ForkedDirectoryTest {
    private static final int ADDED_NODE_ID = 3;

    @AutoClose
    private final RestorableCluster test = new RestorableCluster(1, ADDED_NODE_ID, 1, 1, false);

    /** With ADDED_NODE_ID the merged records would be invalid. With 0 they would be valid, and of neither directory. */
    @ParameterizedTest(name = "voterNodeId={0}")
    @ValueSource(ints = {ADDED_NODE_ID, 0})
    void refusesDeltaWhoseBaseHasOtherRecords(int voterNodeId) {
        assertEquals("", putSetting("first"));
        ClusterState forkedState = test.getState();
        assertEquals("", putSetting("second"));
        SimulatedNode node = test.cluster.getNodes().get(1);
        ClusterState expectedState = node.getState();
        NodeRecord addedNode = SimulatedCluster.createNodeRecord(ADDED_NODE_ID, 0, false);
        while (forkedState.getVersion() < expectedState.getVersion()) {
            forkedState = createNextState(forkedState, List.of(addedNode), List.of());
        }
        ShardRecord movedShard = forkedState.getShard(0).withDataNodes(List.of(2, 1, voterNodeId));
        forkedState = createNextState(forkedState, List.of(), List.of(movedShard));

        byte[] frame =
                Update.createUpdate(forkedState, expectedState.getVersion()).encodeFrame();
        node.getAgent().deliverInput(agent -> agent.receiveFrame(2, frame));
        test.cluster.runFor(1_000);

        assertSame(expectedState, node.getState());
        assertEquals("", putSetting("third"));
        assertEquals(test.getState().getVersion(), node.getState().getVersion());
        test.checkUniqueVersions();
    }

    private static ClusterState createNextState(ClusterState state, List<NodeRecord> nodes, List<ShardRecord> shards) {
        return state.applyDelta(new StateDelta(state.getVersion(), state.getVersion() + 1, nodes, shards, List.of()));
    }

    private String putSetting(String name) {
        return test.runCommand(new Command.PutSetting(name, new byte[0], Command.PutSetting.ANY_VERSION));
    }
}
