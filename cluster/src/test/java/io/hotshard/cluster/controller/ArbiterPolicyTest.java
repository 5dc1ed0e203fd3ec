package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArbiterPolicyTest {
    private static final List<Integer> FIRST_ZONE = List.of(0, 3, 6, 9);

    @Test
    void spreadsArbitersOverTheSurvivingZonesAndRebuildsOnlyTheDirectory() {
        PolicyModel model = createZonedCluster();
        model.deadNodeIds.addAll(FIRST_ZONE);
        model.runFor(5);
        for (ShardRecord shard : model.state.getShards()) {
            assertTrue(Collections.disjoint(shard.replicas().listVoterNodeIds(), FIRST_ZONE), shard::toString);
        }

        model.runFor(60);
        List<Integer> nodeIds = model.state.getDataShards().stream()
                .flatMap(shard -> shard.replicas().arbiterNodeIds().stream())
                .toList();
        assertEquals(12, nodeIds.size());
        assertTrue(nodeIds.stream().allMatch(nodeId -> Collections.frequency(nodeIds, nodeId) <= 2), nodeIds::toString);
        assertTrue(Collections.disjoint(
                model.state.getShard(DirectoryShard.SHARD_ID).getDataNodeIds(), FIRST_ZONE));
    }

    @Test
    void usesTheZoneOfASingleFailedNodeAndReplacesAFailedArbiter() {
        PolicyModel model = createZonedCluster();
        model.deadNodeIds.add(0);
        model.runFor(5);
        List<Integer> firstNodeIds = getReplicas(model).arbiterNodeIds();
        assertTrue(FIRST_ZONE.contains(firstNodeIds.getFirst()));

        model.deadNodeIds.addAll(firstNodeIds);
        model.runFor(6);
        assertNotEquals(
                firstNodeIds.getFirst(), getReplicas(model).arbiterNodeIds().getFirst());
    }

    @Test
    void rebuildsOnTheNodeOfTheArbiterIfNoOtherIsFree() {
        PolicyModel model = PolicyModel.createCluster(4, 1);
        model.deadNodeIds.add(0);
        model.runFor(5);
        int arbiterNodeId = getReplicas(model).arbiterNodeIds().getFirst();

        model.runFor(25);
        assertTrue(getReplicas(model).dataNodeIds().contains(arbiterNodeId));
        assertFalse(getReplicas(model).listMemberNodeIds().contains(0));
    }

    @Test
    void undoesARepairWhoseLearnerFailsIfOnlyTheArbitersNodeIsFree() {
        PolicyModel model = PolicyModel.createCluster(5, 1);
        model.deadNodeIds.add(0);
        model.runFor(5);
        model.completesChanges = false;
        model.runFor(20);
        assertEquals(List.of(0), getReplicas(model).leavingNodeIds());

        model.deadNodeIds.add(getReplicas(model).dataNodeIds().getLast());
        model.runFor(25);
        assertTrue(getReplicas(model).dataNodeIds().contains(0));
    }

    @Test
    void preparesAStopBeforeTheRepairDelayIfOnlyTheArbitersNodeIsFree() {
        PolicyModel model = PolicyModel.createCluster(4, 1);
        model.deadNodeIds.add(0);
        model.runFor(5);
        List<Integer> arbiterNodeIds = getReplicas(model).arbiterNodeIds();
        assertEquals(1, arbiterNodeIds.size());
        int nodeId = getReplicas(model).dataNodeIds().getLast();

        for (int second = 0; second < 5; second++) {
            model.applyCommand(new Command.PrepareStop(nodeId));
            model.runFor(1);
        }

        assertEquals(Set.of(1, 2, 3), Set.copyOf(getReplicas(model).listMemberNodeIds()));
        assertTrue(getReplicas(model).dataNodeIds().containsAll(arbiterNodeIds));
    }

    @Test
    void replacesReachableReplicaOnUnwritableDiskBeforeStop() {
        PolicyModel model = PolicyModel.createCluster(5, 1);
        List<Integer> nodeIds = getReplicas(model).dataNodeIds();
        model.usableDiskBytesByNodeId.put(nodeIds.get(1), 0L);
        model.runFor(1);

        model.applyCommand(new Command.PrepareStop(nodeIds.get(2)));

        assertEquals(List.of(nodeIds.get(1)), getReplicas(model).leavingNodeIds());
    }

    @Test
    void givesAFailedLearnerOfTheDirectoryNoArbiter() {
        PolicyModel model = PolicyModel.createCluster(4, 1);
        model.completesChanges = false;
        model.applyCommand(new Command.AddNode(PolicyModel.createNode(4, false)));
        model.runFor(1);
        model.deadNodeIds.add(
                model.state.getShard(DirectoryShard.SHARD_ID).getDataNodeIds().get(3));
        model.runFor(10);

        assertEquals(
                List.of(),
                model.state.getShard(DirectoryShard.SHARD_ID).replicas().listArbiterHostIds());
    }

    @Test
    void rebuildsNoGeneralShardAfterTheIsolatedShardOfALostZone() {
        PolicyModel model = new PolicyModel(
                IntStream.range(0, 9)
                        .mapToObj(nodeId -> new NodeRecord(
                                nodeId,
                                "m" + nodeId + ":1",
                                "",
                                "m" + nodeId,
                                "z" + nodeId % 3,
                                nodeId >= 6,
                                NodeRecord.State.ACTIVE))
                        .toList(),
                6);
        model.runFor(1);
        model.applyCommand(new Command.Isolate("event:1"));
        model.runFor(10);
        model.deadNodeIds.addAll(FIRST_ZONE);
        model.runFor(120);

        assertEquals(List.of(), model.state.getShardsOnNode(6));
        assertEquals(List.of(0), getReplicas(model).demotedNodeIds());
    }

    private static PolicyModel createZonedCluster() {
        return new PolicyModel(
                IntStream.range(0, 12)
                        .mapToObj(nodeId -> PolicyModel.createNode(nodeId, "m" + nodeId, "z" + nodeId % 3))
                        .toList(),
                12);
    }

    private static ReplicaSet getReplicas(PolicyModel model) {
        return model.state.getShard(0).replicas();
    }
}
