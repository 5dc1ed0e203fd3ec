package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.Placement;
import io.hotshard.cluster.ReplicaLayout;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicaLayoutTest {
    @ParameterizedTest(name = "nodeCount={0} replicaCount={1}")
    @CsvSource({"7,3", "8,3", "9,3", "30,3", "294,3", "1000,3", "40,5"})
    void givesTwoShardsAtMostOneCommonNode(int nodeCount, int replicaCount) {
        ClusterState state = createState(createNodes(nodeCount, nodeCount), replicaCount);
        assertEquals(1, countMaxSharedNodes(state));
        for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
            assertEquals(
                    replicaCount,
                    state.getShardsOnNode(nodeId).stream()
                            .filter(ShardRecord::isGeneral)
                            .count());
            assertEquals(nodeId, state.getShard(nodeId).getDataNodeIds().getFirst());
        }
    }

    @ParameterizedTest(name = "nodeCount={0} zoneCount={1}")
    @CsvSource({"40,40", "300,300", "300,3"})
    void survivesTheLossOfATenthOfTheNodesWithAdjacentIds(int nodeCount, int zoneCount) {
        ClusterState state = createState(createNodes(nodeCount, zoneCount), 3);
        IntStream.range(0, nodeCount)
                .forEach(firstNodeId -> assertEquals(
                        0,
                        countStoppedShards(state, id -> Math.floorMod(id - firstNodeId, nodeCount) < nodeCount / 10)));
    }

    @ParameterizedTest(name = "zoneCount={0}")
    @ValueSource(ints = {3, 4, 5})
    void separatesZonesAtLeastAsWellAsConsecutiveNodes(int zoneCount) {
        for (int nodeCount = zoneCount; nodeCount <= 60; nodeCount++) {
            List<NodeRecord> nodes = createNodes(nodeCount, zoneCount);
            long exposedCount = countExposedShards(createState(nodes, 3), zoneCount);
            long maxExposedCount = countExposedShards(
                    Placement.createInitialState(nodes, nodeCount, ReplicaLayout.createConsecutive(nodeCount, 3)),
                    zoneCount);
            assertTrue(exposedCount <= maxExposedCount, "nodeCount=" + nodeCount + " has exposedCount=" + exposedCount);
        }
    }

    static long countMaxSharedNodes(ClusterState state) {
        List<ShardRecord> shards = state.getDataShards();
        return shards.stream()
                .flatMapToLong(shard -> shards.subList(0, shard.shardId()).stream()
                        .mapToLong(other -> countVoters(other, shard.getDataNodeIds()::contains)))
                .max()
                .orElseThrow();
    }

    private static long countExposedShards(ClusterState state, int zoneCount) {
        return IntStream.range(0, zoneCount)
                .mapToLong(zoneIndex -> countStoppedShards(state, nodeId -> nodeId % zoneCount == zoneIndex))
                .sum();
    }

    private static long countStoppedShards(ClusterState state, IntPredicate hasFailed) {
        return state.getShards().stream()
                .filter(shard ->
                        countVoters(shard, hasFailed) > shard.getDataNodeIds().size() / 2)
                .count();
    }

    private static long countVoters(ShardRecord shard, IntPredicate filter) {
        return shard.getDataNodeIds().stream().filter(filter::test).count();
    }

    private static List<NodeRecord> createNodes(int nodeCount, int zoneCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(nodeId -> PolicyModel.createNode(nodeId, "m" + nodeId, "z" + nodeId % zoneCount))
                .toList();
    }

    private static ClusterState createState(List<NodeRecord> nodes, int replicaCount) {
        return Placement.createInitialState(nodes, nodes.size(), ReplicaLayout.createScattered(nodes, replicaCount));
    }
}
