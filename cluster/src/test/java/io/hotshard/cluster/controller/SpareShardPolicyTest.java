package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SpareShardPolicyTest {
    private static final int SPARE_SHARD_ID = 2;

    @Test
    void abandonsNoShardWhileALeaderRunsThePreviousRelease() {
        PolicyModel model = PolicyModel.createCluster(6, 2);
        List<Integer> nodeIds = List.of(6, 7, 8);
        Plan plan = new Plan(model.state);
        nodeIds.forEach(nodeId -> plan.putNode(PolicyModel.createNode(nodeId, true)));
        plan.putShard(ShardRecord.createSpare(SPARE_SHARD_ID, ReplicaSet.createStable(nodeIds)));
        model.state = plan.getState();
        model.deadNodeIds.addAll(nodeIds);
        model.previousReleaseNodeIds.add(
                model.state.getShard(0).getDataNodeIds().getFirst());
        model.runFor(60);

        model.applyCommand(new Command.RemoveNode(6));
        model.runFor(120);
        assertEquals(nodeIds, model.state.getShard(SPARE_SHARD_ID).getDataNodeIds());

        model.previousReleaseNodeIds.clear();
        model.runFor(120);
        assertEquals(List.of(), model.state.getShard(SPARE_SHARD_ID).getDataNodeIds());
    }
}
