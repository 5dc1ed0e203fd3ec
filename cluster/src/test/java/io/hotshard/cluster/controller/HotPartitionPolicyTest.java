package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition is hot on a busy node. A sale needs 11 reserved nodes: 3 for its replicas, and 8 relays. */
final class HotPartitionPolicyTest {
    private static final int GENERAL_NODE_COUNT = 20;
    private static final String PARTITION = "event:1";
    private static final String SALE_PARTITION = "event:42";
    private static final long HASH = Isolation.hashPartition(PARTITION);

    @Test
    void isolatesOnReservedNodesWithinSeconds() {
        PolicyModel model = createCluster(3);
        model.runFor(6);
        assertEquals(3, countReservedNodes(model, getOwner(model, PARTITION).getDataNodeIds()));
    }

    @ParameterizedTest(name = "reservedNodeCount={0}")
    @ValueSource(ints = {0, 3})
    void movesOnlyToReservedNodesBelow50BusyPercent(int reservedNodeCount) {
        PolicyModel model = createCluster(reservedNodeCount);
        model.addedCallsByShardId.put(getOwner(model, PARTITION).shardId(), 20_000L);
        model.busyPercents.replaceAll((_, _) -> 46);
        model.runFor(6);
        assertEquals(reservedNodeCount > 0, getOwner(model, PARTITION).isIsolatedAutomatically());
    }

    @Test
    void isolatesAgainWithinSecondsIfTheNewShardLosesItsNodes() {
        PolicyModel model = createCluster(6);
        for (int second = 0; second < 6 && model.state.findIsolatingShard(HASH) == null; second++) {
            model.runFor(1);
        }
        model.deadNodeIds.addAll(model.state.findIsolatingShard(HASH).getDataNodeIds());

        model.runFor(10);

        assertEquals(3, countReservedNodes(model, getOwner(model, PARTITION).getDataNodeIds()));
    }

    @Test
    void isolatesOneOfTwoPartitionsThatAlternateAsTheHottest() {
        PolicyModel model = createCluster(3);
        model.hotPartition = null;
        int shardId = getOwner(model, PARTITION).shardId();
        List<String> partitions = IntStream.range(2, 1000)
                .mapToObj(id -> "event:" + id)
                .filter(partition -> getOwner(model, partition).shardId() == shardId)
                .limit(2)
                .toList();

        for (int second = 0; second < 4; second++) {
            model.callRatesByPartition.put(partitions.get(second % 2), 4_100L);
            model.callRatesByPartition.put(partitions.get(1 - second % 2), 4_000L);
            model.runFor(1);
        }

        assertEquals(1, model.state.listIsolations().size());
    }

    @Test
    void leavesAPartitionOnANodeThatIsNotBusy() {
        PolicyModel model = createCluster(3);
        model.busyPercents.clear();
        model.runFor(100);
        assertNull(model.state.findIsolatingShard(HASH));
    }

    @Test
    void separatesTwoHotPartitionsOfOneShardWithinSeconds() {
        PolicyModel model = createCluster(0);
        model.addedCallsByShardId.put(getOwner(model, PARTITION).shardId(), 20_000L);
        model.runFor(6);
        assertTrue(getOwner(model, PARTITION).isIsolatedAutomatically());
    }

    @ParameterizedTest(name = "reservedNodeCount={0}")
    @ValueSource(ints = {3, 6, 13})
    void takesNoNodeThatASaleNeeds(int reservedNodeCount) {
        PolicyModel model = createCluster(reservedNodeCount);
        model.applyCommand(new Command.Isolate(SALE_PARTITION));
        model.runFor(100);
        assertNull(model.state.findIsolatingShard(HASH));
    }

    @ParameterizedTest(name = "reservedNodeCount={0}")
    @ValueSource(ints = {3, 6, 11})
    void vacatesReservedNodesForALaterSale(int reservedNodeCount) {
        PolicyModel model = createCluster(reservedNodeCount);
        model.runFor(6);
        model.applyCommand(new Command.Isolate(SALE_PARTITION));
        model.runFor(10);

        ShardRecord sale = getOwner(model, SALE_PARTITION);
        assertEquals(0, countReservedNodes(model, getOwner(model, PARTITION).getDataNodeIds()));
        assertEquals(3, countReservedNodes(model, sale.getDataNodeIds()));
        assertEquals(
                reservedNodeCount - 3,
                countReservedNodes(model, model.state.getDirectory().getRelayNodeIds(sale.shardId())));
    }

    /** With 103 nodes, a sale has 10 relays. The square root of those without an isolated partition falls below that. */
    @ParameterizedTest(name = "saleCount={0}")
    @ValueSource(ints = {1, 2})
    void keepsRelaysOfSales(int saleCount) {
        PolicyModel model = createCluster(83);
        model.hotPartition = null;
        List<String> partitions = List.of(SALE_PARTITION, "event:43").subList(0, saleCount);
        partitions.forEach(partition -> model.applyCommand(new Command.Isolate(partition)));
        model.runFor(10);
        List<List<Integer>> expectedNodeIds = listRelayNodeIds(model, partitions);

        model.hotPartition = PARTITION;
        model.runFor(10);

        assertTrue(getOwner(model, PARTITION).isIsolatedAutomatically());
        assertEquals(expectedNodeIds, listRelayNodeIds(model, partitions));
    }

    private static List<List<Integer>> listRelayNodeIds(PolicyModel model, List<String> partitions) {
        return partitions.stream()
                .map(partition -> model.state
                        .getDirectory()
                        .getRelayNodeIds(getOwner(model, partition).shardId()))
                .toList();
    }

    @Test
    void isolatesOntoFastestReservedNodes() {
        PolicyModel model = createCluster(6);
        model.hotPartition = null;
        model.cpuSpeeds.putAll(Map.of(GENERAL_NODE_COUNT, 1_500, GENERAL_NODE_COUNT + 1, 2_300));
        model.runFor(1);

        model.applyCommand(new Command.Isolate(SALE_PARTITION));
        model.runFor(20);

        List<Integer> nodeIds = getOwner(model, SALE_PARTITION).getDataNodeIds();
        assertTrue(nodeIds.stream().allMatch(nodeId -> nodeId >= GENERAL_NODE_COUNT + 2), "nodeIds=" + nodeIds);
    }

    private static PolicyModel createCluster(int reservedNodeCount) {
        PolicyModel model = new PolicyModel(
                IntStream.range(0, GENERAL_NODE_COUNT + reservedNodeCount)
                        .mapToObj(nodeId -> PolicyModel.createNode(nodeId, nodeId >= GENERAL_NODE_COUNT))
                        .toList(),
                GENERAL_NODE_COUNT);
        model.hotPartition = PARTITION;
        model.backgroundCallsPerSecond = 600;
        model.busyPercents.put(getOwner(model, PARTITION).getDataNodeIds().getFirst(), 90);
        model.runFor(1);
        return model;
    }

    private static ShardRecord getOwner(PolicyModel model, String partition) {
        return model.state.getOwner(Isolation.hashPartition(partition));
    }

    private static long countReservedNodes(PolicyModel model, List<Integer> nodeIds) {
        return nodeIds.stream()
                .filter(nodeId -> model.state.getNode(nodeId).reserved())
                .count();
    }
}
