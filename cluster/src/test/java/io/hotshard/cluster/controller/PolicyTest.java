package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PolicyTest {
    private static final String PARTITION = "event:42";
    private static final long HASH = Isolation.hashPartition(PARTITION);

    @ParameterizedTest(name = "{0} nodes, {1} shards")
    @CsvSource({"3,1", "3,3", "3,7", "8,1", "8,4", "8,8", "8,16", "49,49"})
    void leavesANewClusterAlone(int nodeCount, int shardCount) {
        assertUnchanged(PolicyModel.createCluster(nodeCount, shardCount));
    }

    @Test
    void doesNotRepairWithoutASpareNode() {
        PolicyModel model = PolicyModel.createCluster(3, 3);
        model.deadNodeIds.add(0);
        assertUnchanged(model);
    }

    @Test
    void doesNotRepairWhileAThirdOfTheNodesIsUnresponsive() {
        PolicyModel model = PolicyModel.createCluster(12, 12);
        List<ShardRecord> initialShards = model.state.getDataShards();
        model.deadNodeIds.addAll(List.of(0, 3, 6, 9));
        model.runFor(600);
        for (ShardRecord shard : initialShards) {
            assertEquals(
                    shard.getDataNodeIds(),
                    model.state.getShard(shard.shardId()).getDataNodeIds());
        }
        assertUnchanged(model);
    }

    @Test
    void repairsNothingWhileTheNodesOfAnOutageReturnSecondsApart() {
        PolicyModel model = PolicyModel.createCluster(12, 12);
        model.deadNodeIds.addAll(List.of(0, 3, 6, 9));
        model.runFor(60);
        model.deadNodeIds.removeAll(List.of(0, 3, 6));
        model.runFor(10);
        assertEquals(3, countShardsOnNode(model, 9));

        model.runFor(30);
        assertEquals(0, countShardsOnNode(model, 9));
    }

    private static long countShardsOnNode(PolicyModel model, int nodeId) {
        return model.state.getDataShards().stream()
                .filter(shard -> shard.getDataNodeIds().contains(nodeId))
                .count();
    }

    @Test
    void repairsAFewShardsAtATime() {
        PolicyModel model = PolicyModel.createCluster(12, 12);
        model.deadNodeIds.addAll(List.of(0, 2));
        model.completesChanges = false;
        model.runFor(60);
        assertEquals(
                3,
                model.state.getDataShards().stream()
                        .filter(shard -> !shard.replicas().leavingNodeIds().isEmpty())
                        .count());

        model.completesChanges = true;
        model.runFor(5);
        assertEquals(List.of(), model.state.getShardsOnNode(0));
        assertEquals(List.of(), model.state.getShardsOnNode(2));
    }

    @Test
    void redirectsARepairWhoseDestinationIsLost() {
        PolicyModel model = PolicyModel.createCluster(12, 1);
        int lostNodeId = model.state.getShard(0).getDataNodeIds().getLast();
        model.deadNodeIds.add(lostNodeId);
        model.completesChanges = false;
        model.runFor(25);
        int firstDestination = model.state.getShard(0).getDataNodeIds().getLast();
        model.deadNodeIds.add(firstDestination);
        model.runFor(25);

        assertEquals(
                Set.of(lostNodeId, firstDestination),
                Set.copyOf(model.state.getShard(0).replicas().leavingNodeIds()));
    }

    @Test
    void redirectsAChangeWhoseDestinationIsBeingRemoved() {
        PolicyModel model = startStalledRepair();
        int destinationId = model.state.getShard(0).getDataNodeIds().getLast();
        model.applyCommand(new Command.RemoveNode(destinationId));
        model.runFor(5);
        assertFalse(model.state.getShard(0).getDataNodeIds().contains(destinationId));
    }

    @Test
    void redirectsAChangeWhoseDestinationHasNoDiskSpace() {
        PolicyModel model = startStalledRepair();
        int destinationId = model.state.getShard(0).getDataNodeIds().getLast();
        model.usableDiskBytesByNodeId.put(destinationId, 0L);
        model.runFor(25);
        assertFalse(model.state.getShard(0).getDataNodeIds().contains(destinationId));
        model.completesChanges = true;
        model.runFor(5);
        assertUnchanged(model);
    }

    @Test
    void keepsALearnerWhoseOwnCopyUsesItsSpaceIfNoNodeHasMore() {
        PolicyModel model = PolicyModel.createCluster(5, 1);
        model.rowBytesByShardId.put(0, 1000L << 20);
        IntStream.range(0, 5).forEach(nodeId -> model.usableDiskBytesByNodeId.put(nodeId, 1500L << 20));
        model.deadNodeIds.add(model.state.getShard(0).getDataNodeIds().getLast());
        model.completesChanges = false;
        model.runFor(25);
        ShardRecord repairing = model.state.getShard(0);
        assertTrue(repairing.hasOperation());

        model.usableDiskBytesByNodeId.put(repairing.getDataNodeIds().getLast(), 700L << 20);
        model.runFor(60);
        assertEquals(repairing, model.state.getShard(0));
    }

    @Test
    void repairsOntoNoFullDiskHoweverSmallTheShard() {
        PolicyModel model = PolicyModel.createCluster(5, 1);
        List<Integer> voterNodeIds = model.state.getShard(0).getDataNodeIds();
        int fullNodeId = IntStream.range(0, 5)
                .filter(id -> !voterNodeIds.contains(id))
                .findFirst()
                .orElseThrow();
        model.usableDiskBytesByNodeId.put(fullNodeId, 0L);
        model.deadNodeIds.add(voterNodeIds.getLast());
        model.runFor(30);
        List<Integer> repairedNodeIds = model.state.getShard(0).getDataNodeIds();
        assertFalse(
                repairedNodeIds.contains(fullNodeId) || repairedNodeIds.contains(voterNodeIds.getLast()),
                repairedNodeIds::toString);
    }

    private static PolicyModel startStalledRepair() {
        PolicyModel model = PolicyModel.createCluster(12, 1);
        model.deadNodeIds.add(model.state.getShard(0).getDataNodeIds().getLast());
        model.completesChanges = false;
        model.runFor(25);
        assertTrue(model.state.getShard(0).hasOperation());
        return model;
    }

    @Test
    void repairKeepsReplicasOnDistinctMachinesAndZones() {
        PolicyModel model = new PolicyModel(
                IntStream.range(0, 12)
                        .mapToObj(id -> PolicyModel.createNode(id, "m" + id % 6, "z" + id % 3))
                        .toList(),
                12);
        model.deadNodeIds.add(4);
        model.runFor(120);

        assertEquals(List.of(), model.state.getShardsOnNode(4));
        for (ShardRecord shard : model.state.getShards()) {
            List<NodeRecord> nodes =
                    shard.getDataNodeIds().stream().map(model.state::getNode).toList();
            assertEquals(3, nodes.stream().map(NodeRecord::zone).distinct().count(), nodes.toString());
            assertEquals(
                    nodes.size(),
                    nodes.stream().map(NodeRecord::machine).distinct().count(),
                    nodes.toString());
        }
    }

    @Test
    void repairsOntoIdleNodesThatShareNoOtherShardWithTheSurvivors() {
        PolicyModel model = PolicyModel.createCluster(30, 30);
        model.busyPercents.putAll(Map.of(2, 60, 3, 60));
        model.deadNodeIds.add(0);
        model.runFor(30);
        assertEquals(List.of(), model.state.getShardsOnNode(0));
        assertEquals(3, model.state.getShardsOnNode(2).size());
        assertEquals(3, model.state.getShardsOnNode(3).size());
        assertEquals(1, ReplicaLayoutTest.countMaxSharedNodes(model.state));
    }

    /** Each shard has the size of 400 GB over 277 nodes, and every node but the last ten is short of disk space. */
    @Test
    void changesOnlyTheLostReplicasInAFullAndBusyCluster() {
        PolicyModel model = PolicyModel.createCluster(60, 60);
        for (int id = 0; id < 60; id++) {
            model.rowBytesByShardId.put(id, 1_412_000_000L);
            model.usableDiskBytesByNodeId.put(id, id < 50 ? 3_000_000_000L : 3_800_000_000L);
            model.busyPercents.put(id, 50);
        }
        model.hotPartition = PARTITION;
        model.backgroundCallsPerSecond = 700;
        assertUnchanged(model);

        model.deadNodeIds.add(0);
        model.runFor(30);
        List<ShardRecord> changedShards =
                model.state.createDelta(ClusterState.INITIAL_VERSION).shards();
        assertEquals(3, changedShards.size());
        changedShards.forEach(shard -> assertTrue(shard.getDataNodeIds().getLast() >= 50, shard::toString));
        assertUnchanged(model);
    }

    @Test
    void relievesALargeShardOnlyOnceItIsNotHot() {
        PolicyModel model = PolicyModel.createCluster(4, 4);
        int shardId = model.state.getOwner(HASH).shardId();
        model.rowBytesByShardId.put(shardId, 1500L << 20);
        model.hotPartition = PARTITION;
        assertUnchanged(model);

        model.hotPartition = null;
        model.runFor(120);
        assertTrue(Collections.max(model.rowBytesByShardId.values()) < 1024L << 20, model.rowBytesByShardId.toString());
        assertUnchanged(model);
    }

    @ParameterizedTest(name = "shard 0 loads in {0} s")
    @ValueSource(ints = {160, 300, 480})
    void movesNoRangeDuringABulkLoadWithOneSlowShard(int slowLoadSeconds) {
        PolicyModel model = PolicyModel.createCluster(8, 8);
        for (int second = 1; second <= slowLoadSeconds; second++) {
            for (int shardId = 0; shardId < 8; shardId++) {
                long rowBytes = (long) (1.46e9 * Math.min(1, second / (shardId == 0 ? slowLoadSeconds : 100.0)));
                // Leaders report only a change by more than an eighth.
                model.rowBytesByShardId.merge(
                        shardId, rowBytes, (reported, current) -> current > reported * 9 / 8 ? current : reported);
            }
            model.runFor(1);
        }
        assertEquals(ClusterState.INITIAL_VERSION, model.state.getVersion());
        assertUnchanged(model);
    }

    @Test
    void relievesAShardThatStillGrowsOnceItIsNearlyFull() {
        PolicyModel model = PolicyModel.createCluster(4, 4);
        for (long rowBytes = 100L << 20; rowBytes < 1600L << 20; rowBytes += 10L << 20) {
            model.rowBytesByShardId.put(0, rowBytes);
            model.runFor(1);
        }
        assertEquals(ClusterState.INITIAL_VERSION, model.state.getVersion());
        model.rowBytesByShardId.put(0, 1700L << 20);
        model.runFor(1);
        assertNotNull(model.state.getShard(0).outgoingMove());
    }

    @Test
    void splitsTheOnlyShardWhenItIsLarge() {
        PolicyModel model = PolicyModel.createCluster(6, 1);
        model.rowBytesByShardId.put(0, 1500L << 20);
        model.runFor(120);

        assertEquals(Set.of(3, 4, 5), Set.copyOf(model.state.getShard(1).getDataNodeIds()));
        assertEquals(0.5, HashRanges.computeShare(model.state.getShard(1)), 0.01);
        assertUnchanged(model);
    }

    @Test
    void isolatesAPartitionThatStaysHotAndReturnsItWhenItHasCooled() {
        PolicyModel model = createBusyCluster();
        List<Integer> sourceNodeIds = model.state.getOwner(HASH).getDataNodeIds();
        model.runFor(40);
        assertNull(model.state.findIsolatingShard(HASH));

        model.runFor(15);
        assertEquals(
                List.of(new Isolation(PARTITION, true)),
                model.state.getOwner(HASH).isolations());
        assertTrue(
                Collections.disjoint(sourceNodeIds, model.state.getOwner(HASH).getDataNodeIds()));
        assertUnchanged(model);

        model.hotPartition = null;
        model.runFor(150);
        assertTrue(model.state.getOwner(HASH).isGeneral());
    }

    @Test
    void doesNotIsolateWhileAllNodesAreBusy() {
        PolicyModel model = createBusyCluster();
        IntStream.range(0, 8).forEach(nodeId -> model.busyPercents.putIfAbsent(nodeId, 50));
        assertUnchanged(model);
    }

    @Test
    void doesNotIsolateAPartitionThatHasItsNodeToItself() {
        PolicyModel model = createBusyCluster();
        model.backgroundCallsPerSecond = 0;
        assertUnchanged(model);
    }

    private static PolicyModel createBusyCluster() {
        PolicyModel model = PolicyModel.createCluster(8, 8);
        model.hotPartition = PARTITION;
        model.backgroundCallsPerSecond = 5_000;
        model.busyPercents.put(model.state.getOwner(HASH).getDataNodeIds().getFirst(), 90);
        return model;
    }

    private static void assertUnchanged(PolicyModel model) {
        long version = model.state.getVersion();
        model.runFor(200);
        assertEquals(
                version,
                model.state.getVersion(),
                () -> model.state.createDelta(version).toString());
    }
}
