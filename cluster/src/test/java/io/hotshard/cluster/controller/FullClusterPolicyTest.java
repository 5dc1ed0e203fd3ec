package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FullClusterPolicyTest {
    @ParameterizedTest(name = "usedPercent={0} addedNodeCount={1}")
    @CsvSource({"99,1", "99,2", "92,1", "85,1"})
    void relievesEveryShardAfterNodesAreAdded(int usedPercent, int addedNodeCount) {
        PolicyModel model = createModel(3, usedPercent);
        for (int nodeId = 3; nodeId < 3 + addedNodeCount; nodeId++) {
            model.applyCommand(new Command.AddNode(PolicyModel.createNode(nodeId, false)));
        }
        model.runFor(900);
        assertTrue(
                Collections.max(model.rowBytesByShardId.values()) < 0.9 * PolicyModel.NODE_MEMORY_BYTES / 3,
                model.rowBytesByShardId::toString);
        model.state
                .getNodes()
                .forEach(node -> assertTrue(model.state.getShardsOnNode(node.nodeId()).stream()
                                .filter(ShardRecord::isGeneral)
                                .count()
                        <= 3));

        long version = model.state.getVersion();
        model.runFor(300);
        assertEquals(version, model.state.getVersion());
    }

    @Test
    void refusesRemovalOfLiveNodeWithoutRoomForItsReplicas() {
        createModel(4, 60).applyCommand(new Command.RemoveNode(3));

        PolicyModel model = createModel(4, 75);
        String message = assertThrows(
                        IllegalArgumentException.class, () -> model.applyCommand(new Command.RemoveNode(3)))
                .getMessage();
        assertTrue(message.contains("row memory"), message);
        assertTrue(model.state.getNode(3).isActive());
    }

    @Test
    void cancelsOnlyAnUnfinishedRemoval() {
        PolicyModel model = createModel(4, 75);
        model.deadNodeIds.add(3);
        model.runFor(1);
        model.applyCommand(new Command.RemoveNode(3));
        model.deadNodeIds.clear();
        model.runFor(30);
        assertEquals(NodeRecord.State.LEAVING, model.state.getNode(3).state());

        StateDelta cachedRecords = model.state.createDelta(ClusterState.INITIAL_VERSION);
        model.applyCommand(new Command.CancelRemoval(3));
        assertTrue(
                model.state.selectLostRecords(cachedRecords).isEmpty(),
                "a node that missed the cancellation resumes the removal");
        model.rowBytesByShardId.clear();
        model.runFor(30);
        assertTrue(model.state.getNode(3).isActive());

        model.applyCommand(new Command.RemoveNode(3));
        model.runFor(30);
        assertThrows(IllegalArgumentException.class, () -> model.applyCommand(new Command.CancelRemoval(3)));
    }

    private static PolicyModel createModel(int nodeCount, int usedPercent) {
        PolicyModel model = PolicyModel.createCluster(nodeCount, nodeCount);
        for (int shardId = 0; shardId < nodeCount; shardId++) {
            model.rowBytesByShardId.put(shardId, PolicyModel.NODE_MEMORY_BYTES * usedPercent / 300);
        }
        model.runFor(1);
        return model;
    }
}
