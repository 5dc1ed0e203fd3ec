package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SpareShardPolicyTest {
    private static final int SPARE_SHARD_ID = 2;
    private static final List<Integer> NODE_IDS = List.of(6, 7, 8);

    private final PolicyModel model = PolicyModel.createCluster(6, 2);

    @Test
    void abandonsShardOnlyAfterALeaderOfThePreviousReleaseHasCommitted() {
        addLeaderOfPreviousRelease();
        startBlockedRemoval();

        model.completesChanges = true;
        assertAbandonmentAfterChanges(1);
    }

    @Test
    void abandonsShardOnceTheLeaderIsUpgraded() {
        addLeaderOfPreviousRelease();
        startBlockedRemoval();

        model.previousReleaseNodeIds.clear();
        assertAbandonmentAfterChanges(1);
    }

    @Test
    void repeatsBarrierThatCompletesInALaterTerm() {
        addLeaderOfPreviousRelease();
        startBlockedRemoval();

        model.leaderTerm++;
        model.completesChanges = true;
        assertAbandonmentAfterChanges(2);
    }

    @Test
    void startsBarrierOnlyAfterAChangeInProgress() {
        addLeaderOfPreviousRelease();
        ShardRecord shard = model.state.getShard(0);
        Plan plan = new Plan(model.state);
        plan.putShard(shard.withReplicas(shard.replicas().startChange(shard.getDataNodeIds())));
        model.state = plan.getState();
        startBlockedRemoval();

        model.completesChanges = true;
        assertAbandonmentAfterChanges(2);
    }

    @Test
    void repeatsBarrierAfterItsConditionHasLapsed() {
        addLeaderOfPreviousRelease();
        startBlockedRemoval();

        model.isDisconnected = _ -> true;
        model.runFor(10);
        model.isDisconnected = _ -> false;
        model.completesChanges = true;
        assertAbandonmentAfterChanges(2);
    }

    @Test
    void abandonsCreationAfterARestartOnlyAfterALeaderOfThePreviousReleaseHasCommitted() {
        addStoppedShard(ReplicaSet.createInitial(NODE_IDS, List.of()), NodeRecord.State.ACTIVE);
        model.previousReleaseNodeIds.add(
                model.state.getShard(0).getDataNodeIds().getFirst());
        model.view.setPossiblyRestored(true);

        model.completesChanges = false;
        model.runFor(120);
        assertEquals(NODE_IDS, getReplicas().dataNodeIds());

        model.completesChanges = true;
        model.runFor(120);
        assertEquals(List.of(), getReplicas().dataNodeIds());
    }

    /** A node's cache has restored the record. No other shard serves, since each waits for this one's report. */
    @Test
    void abandonsShardWhoseNodesAreAllRemoved() {
        addStoppedShard(ReplicaSet.createStable(NODE_IDS), NodeRecord.State.REMOVED);
        model.isDisconnected = _ -> true;

        model.runFor(120);

        assertEquals(List.of(), getReplicas().dataNodeIds());
        assertFalse(getReplicas().isAbandonedAsUnused());
    }

    /** The record has replaced an abandonment, so the remaining replica has a use that the directory had lost. */
    @Test
    void claimsNoProofForShardWithARemovedNode() {
        addStoppedShard(ReplicaSet.createStable(NODE_IDS), NodeRecord.State.REMOVED);
        Plan plan = new Plan(model.state);
        plan.putNode(PolicyModel.createNode(8, true));
        model.state = plan.getState();
        model.deadNodeIds.remove(8);

        model.runFor(120);

        assertEquals(List.of(), getReplicas().dataNodeIds());
        assertFalse(getReplicas().isAbandonedAsUnused());
    }

    private void addLeaderOfPreviousRelease() {
        addStoppedShard(ReplicaSet.createStable(NODE_IDS), NodeRecord.State.ACTIVE);
        model.previousReleaseNodeIds.add(
                model.state.getShard(0).getDataNodeIds().getFirst());
        model.runFor(60);
    }

    /** Leaves shard 0 in its first membership change. */
    private void startBlockedRemoval() {
        model.completesChanges = false;
        model.applyCommand(new Command.RemoveNode(6));
        model.runFor(120);
        assertEquals(NODE_IDS, getReplicas().dataNodeIds());
        assertEquals(1, model.state.getShard(0).replicas().version());
    }

    /** changeCount is the expected number of membership changes of shard 0. */
    private void assertAbandonmentAfterChanges(int changeCount) {
        model.runFor(120);
        assertEquals(List.of(), getReplicas().dataNodeIds());
        assertEquals(changeCount, model.state.getShard(0).replicas().version());
    }

    private void addStoppedShard(ReplicaSet replicas, NodeRecord.State nodeState) {
        Plan plan = new Plan(model.state);
        NODE_IDS.forEach(
                nodeId -> plan.putNode(PolicyModel.createNode(nodeId, true).withState(nodeState)));
        plan.putShard(ShardRecord.createSpare(SPARE_SHARD_ID, replicas));
        model.state = plan.getState();
        model.deadNodeIds.addAll(NODE_IDS);
    }

    private ReplicaSet getReplicas() {
        return model.state.getShard(SPARE_SHARD_ID).replicas();
    }
}
