package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A tour of 50 dates with 780,000 calls/s, on 300 nodes in three zones unless a test says otherwise. */
final class SalePolicyTest {
    private static final long CAPACITY = SalePlanner.DEFAULT_NODE_CALLS_PER_SECOND;
    private static final List<PartitionRate> TOUR = IntStream.rangeClosed(1, 50)
            .mapToObj(rank -> new PartitionRate("event:" + rank, (long) (145_000 * Math.pow(rank, -0.9))))
            .toList();

    @Test
    void spreadsATourOverHalfOfTheReservedNodesWithinSeconds() {
        PolicyModel model = createCluster(210, 90);
        isolate(model, TOUR);
        model.runFor(6);

        TOUR.forEach(rate -> assertTrue(getOwner(model, rate.partition()).isShared(), rate::toString));
        assertEquals(14, listSharedShards(model).size());
        Set<Integer> nodeIds = model.state.collectNodeIds(ShardRecord::isShared);
        assertTrue(nodeIds.size() <= 45 && Collections.min(nodeIds) >= 210, nodeIds::toString);
        assertLeadersHaveNoOtherReplica(model);
        assertSurvivesEachZoneLoss(model);
        assertSettled(model);
    }

    @Test
    void givesEachLeaderOfASmallTourItsOwnNode() {
        PolicyModel model = createCluster(42, 18);
        isolate(
                model,
                TOUR.stream()
                        .map(rate -> new PartitionRate(rate.partition(), rate.callsPerSecond() / 4))
                        .toList());

        assertLeadersHaveNoOtherReplica(model);
        assertSurvivesEachZoneLoss(model);
    }

    @Test
    void dividesTheOtherReservedNodesIntoRelayGroupsThatSpanAllZones() {
        PolicyModel model = createTour();

        Set<List<Integer>> groups = listSharedShards(model).stream()
                .map(shard -> model.state.getDirectory().getRelayNodeIds(shard.shardId()))
                .collect(Collectors.toSet());
        List<Integer> nodeIds = groups.stream().flatMap(List::stream).toList();
        assertEquals(4, groups.size());
        assertEquals(nodeIds.size(), Set.copyOf(nodeIds).size());
        assertTrue(Collections.disjoint(nodeIds, model.state.collectNodeIds(_ -> true)));
        groups.forEach(group -> List.of("z0", "z1", "z2")
                .forEach(zone ->
                        assertEquals(group.size() / 3.0, new ZoneSpread(model.state, group).getNodeCount(zone), 1)));
    }

    @ParameterizedTest(name = "reservedNodeCount={0}")
    @ValueSource(ints = {0, 12, 45})
    void refusesATourWithTooFewReservedNodesAndNamesACountThatSuffices(int reservedNodeCount) {
        PolicyModel model = createCluster(300 - reservedNodeCount, reservedNodeCount);
        long version = model.state.getVersion();

        String message = assertThrows(IllegalArgumentException.class, () -> isolate(model, TOUR))
                .getMessage();

        assertEquals(version, model.state.getVersion());
        int neededCount = Integer.parseInt(message.replaceFirst(".*?reserve about (\\d+) nodes.*", "$1"));
        isolate(createCluster(300 - neededCount, neededCount), TOUR);
    }

    @Test
    void refusesAPartitionThatExceedsOneLeaderUnlessForced() {
        PolicyModel model = createCluster(6, 3);
        List<PartitionRate> rates = List.of(new PartitionRate("event:1", CAPACITY + 1));

        String message = assertThrows(IllegalArgumentException.class, () -> isolate(model, rates))
                .getMessage();
        assertTrue(message.contains("event:1 expects callsPerSecond=150001"), message);

        model.applyCommand(new Command.IsolatePartitions(rates, 0, false, true));
        model.runFor(6);
        assertEquals(List.of(6, 7, 8), getOwner(model, "event:1").getDataNodeIds());
        assertEquals(1, new SaleAssessment(model.state).listProblems().size());
    }

    @Test
    void refusesInvalidLists() {
        PolicyModel model = createCluster(6, 3);
        PartitionRate valid = new PartitionRate("event:1", 1);
        for (List<PartitionRate> rates : List.of(
                List.<PartitionRate>of(),
                List.of(valid, new PartitionRate("event:01", 1)),
                List.of(valid, new PartitionRate("event", 1)),
                List.of(valid, new PartitionRate("event:2", 0)),
                List.of(valid, new PartitionRate("event:2", Long.MAX_VALUE)),
                IntStream.range(0, 257)
                        .mapToObj(id -> new PartitionRate("event:" + id, 1))
                        .toList())) {
            assertThrows(IllegalArgumentException.class, () -> isolate(model, rates), rates::toString);
        }
        assertEquals(List.of(), model.state.listIsolations());
    }

    @Test
    void changesNothingInADryRunOrARepetition() {
        PolicyModel model = createCluster(210, 90);
        model.applyCommand(new Command.IsolatePartitions(TOUR, 0, true, false));
        assertEquals(List.of(), model.state.listIsolations());

        isolate(model, TOUR);
        long version = model.state.getVersion();
        isolate(model, TOUR.reversed());
        assertEquals(version, model.state.getVersion());
    }

    @Test
    void usesSmallerShardsIfThatLetsFewNodesCarryTheSale() {
        PolicyModel model = createCluster(3, 3);
        isolate(
                model,
                IntStream.range(0, 6)
                        .mapToObj(id -> new PartitionRate("event:" + id, CAPACITY / 5))
                        .toList());

        assertEquals(3, listSharedShards(model).size());
        assertSurvivesEachZoneLoss(model);
    }

    @Test
    void addsALaterWaveToExistingShardsAndMovesOnlyADateWhoseRateRises() {
        PolicyModel model = createCluster(198, 102);
        isolate(model, TOUR.subList(0, 45));
        model.runFor(6);
        int shardCount = listSharedShards(model).size();
        isolate(model, TOUR.subList(45, 50));
        model.runFor(6);
        assertEquals(shardCount, listSharedShards(model).size());
        ClusterState before = model.state;

        isolate(model, List.of(new PartitionRate("event:50", 100_000)));
        model.runFor(6);

        assertEquals(List.of("event:50"), listMovedPartitions(before, model));
        assertSurvivesEachZoneLoss(model);
    }

    @Test
    void namesAnIsolatedPartitionAsItsLeaderReportsIt() {
        PolicyModel model = createTour();

        model.applyCommand(new Command.Isolate("event:0049"));
        model.runFor(6);

        assertEquals(
                "event:49", getOwner(model, "event:49").isolations().getFirst().partition());
    }

    @Test
    void givesADateOfASharedShardItsOwnShardAndReturnsAnother() {
        PolicyModel model = createTour();
        ClusterState before = model.state;

        model.applyCommand(new Command.Isolate("event:49"));
        model.applyCommand(new Command.EndIsolation("event:50"));
        model.runFor(6);

        assertEquals(List.of("event:49", "event:50"), listMovedPartitions(before, model));
        assertEquals(
                List.of(new Isolation("event:49", false)),
                getOwner(model, "event:49").isolations());
        assertTrue(getOwner(model, "event:50").isGeneral());
    }

    @Test
    void movesAnUnannouncedDateToASharedShardUntilItCools() {
        PolicyModel model = createTour();
        List<List<Integer>> relayNodeIds = listRelayNodeIds(model);
        model.callRatesByPartition.put("event:99", CAPACITY / 7);
        model.busyPercents.put(getOwner(model, "event:99").getDataNodeIds().getFirst(), 90);

        model.runFor(5);
        assertTrue(getOwner(model, "event:99").isShared());
        assertEquals(relayNodeIds, listRelayNodeIds(model));
        assertSurvivesEachZoneLoss(model);

        model.callRatesByPartition.clear();
        model.callRatesByPartition.put(
                getOwner(model, "event:99").isolations().getFirst().partition(), 20_000L);
        model.runFor(140);
        assertTrue(getOwner(model, "event:99").isGeneral());
        assertEquals(TOUR.size(), model.state.listIsolations().size());
    }

    @Test
    void movesOtherDatesAwayFromALargeUnannouncedOne() {
        PolicyModel model = createTour();
        model.callRatesByPartition.put("event:99", CAPACITY * 2 / 5);
        model.busyPercents.put(getOwner(model, "event:99").getDataNodeIds().getFirst(), 90);

        model.runFor(20);

        ShardRecord shard = getOwner(model, "event:99");
        assertTrue(shard.isShared() && shard.sumExpectedCallsPerSecond() <= CAPACITY * 0.55, shard::toString);
        assertSurvivesEachZoneLoss(model);
    }

    @Test
    void keepsIsolationOnSharedShardAfterRefusedSplit() {
        PolicyModel model = createCluster(9, 9);
        isolate(model, List.of(new PartitionRate("event:0", 10_000), new PartitionRate("event:1", 10_000)));
        model.runFor(6);
        int shardId = listSharedShards(model).getFirst().shardId();

        model.refusesMoves = true;
        List.of("event:0", "event:1").forEach(partition -> model.callRatesByPartition.put(partition, CAPACITY));
        model.runFor(20);

        assertTrue(model.view.getMoveBackoff().hasRefusal(shardId));
        assertEquals(2, model.state.getShard(shardId).isolations().size());
    }

    @ParameterizedTest(name = "isAbandoned={0}")
    @ValueSource(booleans = {false, true})
    void keepsIsolationBesidePartitionThatHasBecomeExclusive(boolean isAbandoned) {
        PolicyModel model = createSharedShard(2);
        int shardId = listSharedShards(model).getFirst().shardId();
        model.refusesMoves = !isAbandoned;

        List.of("event:0", "event:1").forEach(partition -> model.applyCommand(new Command.Isolate(partition)));
        List<Integer> newNodeIds = model.state.getShard(shardId + 1).getDataNodeIds();
        model.isDisconnected = nodeIds -> isAbandoned && nodeIds.equals(newNodeIds);
        model.runFor(60);

        assertEquals(2, model.state.getShard(shardId).isolations().size());
    }

    @Test
    void keepsExpectedRateAfterRefusedIsolationWithoutRate() {
        PolicyModel model = createSharedShard(2);
        model.refusesMoves = true;

        model.applyCommand(new Command.Isolate("event:0"));
        model.runFor(20);

        assertEquals(2_000, getOwner(model, "event:0").sumExpectedCallsPerSecond());
    }

    @Test
    void reservesCapacityForPartitionThatHasYetToLeave() {
        PolicyModel model = createSharedShard(SalePlanner.MAX_PARTITIONS_PER_SHARD);
        model.refusesMoves = true;

        model.applyCommand(new Command.Isolate("event:0"));
        isolate(model, List.of(new PartitionRate("event:99", 1_000)));
        int shardId = getOwner(model, "event:0").shardId();

        assertEquals(
                SalePlanner.MAX_PARTITIONS_PER_SHARD - 1,
                model.state.getShard(shardId).isolations().size());
    }

    @Test
    void separatesDatesOfOneShardThatExceedTheirRates() {
        PolicyModel model = createCluster(9, 9);
        isolate(
                model,
                IntStream.range(0, 4)
                        .mapToObj(id -> new PartitionRate("event:" + id, 10_000))
                        .toList());
        model.runFor(6);
        assertEquals(1, listSharedShards(model).size());

        IntStream.range(0, 4).forEach(id -> model.callRatesByPartition.put("event:" + id, 60_000L));
        model.runFor(10);

        assertEquals(
                List.of(2, 2),
                listSharedShards(model).stream()
                        .map(shard -> shard.ranges().size())
                        .toList());
        assertSurvivesEachZoneLoss(model);
        assertSettled(model);
    }

    @Test
    void keepsADateIsolatedIfItsNewShardIsAbandoned() {
        PolicyModel model = createCluster(9, 9);
        isolate(model, List.of(new PartitionRate("event:0", 10_000), new PartitionRate("event:1", 10_000)));
        model.runFor(6);
        List.of("event:0", "event:1").forEach(partition -> model.callRatesByPartition.put(partition, 120_000L));
        model.runFor(3);
        ShardRecord newShard = listSharedShards(model).get(1);
        // Two live nodes are too few for another new shard.
        List<Integer> liveNodeIds = getOwner(model, "event:0").getDataNodeIds().subList(0, 2);
        IntStream.range(0, 18).filter(nodeId -> !liveNodeIds.contains(nodeId)).forEach(model.deadNodeIds::add);

        model.runFor(30);

        assertEquals(List.of(), model.state.getShard(newShard.shardId()).getDataNodeIds());
        assertEquals(2, model.state.listIsolations().size());
    }

    @Test
    void keepsReplicasAndRelaysWhileAZoneIsLost() {
        PolicyModel model = createTour();
        List<List<Integer>> relayNodeIds = listRelayNodeIds(model);
        Set<Integer> replicaNodeIds = model.state.collectNodeIds(ShardRecord::isShared);
        IntStream.range(0, 100).forEach(index -> model.deadNodeIds.add(3 * index));

        model.runFor(30);

        assertEquals(replicaNodeIds, model.state.collectNodeIds(ShardRecord::isShared));
        assertEquals(relayNodeIds, listRelayNodeIds(model));
        listSharedShards(model)
                .forEach(shard ->
                        assertTrue(Collections.disjoint(shard.replicas().listVoterNodeIds(), model.deadNodeIds)));
    }

    @ParameterizedTest(name = "replicaIndex={0}")
    @ValueSource(ints = {0, 1})
    void restoresTheSpareCapacityAfterANodeIsLost(int replicaIndex) {
        PolicyModel model = createTour();
        model.deadNodeIds.add(getOwner(model, "event:3").getDataNodeIds().get(replicaIndex));

        model.runFor(30);

        assertTrue(Collections.disjoint(model.state.collectNodeIds(ShardRecord::isShared), model.deadNodeIds));
        assertSurvivesEachZoneLoss(model);
    }

    private static void assertLeadersHaveNoOtherReplica(PolicyModel model) {
        List<Integer> nodeIds = listSharedShards(model).stream()
                .flatMap(shard -> shard.getDataNodeIds().stream())
                .toList();
        listSharedShards(model)
                .forEach(shard -> assertEquals(
                        1, Collections.frequency(nodeIds, shard.getDataNodeIds().getFirst()), nodeIds::toString));
    }

    /** Gives each node every shard that it could win, without using SaleLoads. */
    private static void assertSurvivesEachZoneLoss(PolicyModel model) {
        for (String lostZone : List.of("z0", "z1", "z2")) {
            Map<Integer, Long> ratesByNodeId = new HashMap<>();
            for (ShardRecord shard : listSharedShards(model)) {
                List<Integer> nodeIds = shard.getDataNodeIds();
                assertEquals(Optional.empty(), new ZoneSpread(model.state, nodeIds).findCriticalZone());
                boolean losesLeader =
                        model.state.getNode(nodeIds.getFirst()).zone().equals(lostZone);
                nodeIds.forEach(nodeId -> ratesByNodeId.merge(
                        nodeId,
                        shard.sumExpectedCallsPerSecond() / (losesLeader || nodeId.equals(nodeIds.getFirst()) ? 1 : 4),
                        Long::sum));
            }
            assertTrue(Collections.max(ratesByNodeId.values()) <= CAPACITY, ratesByNodeId::toString);
        }
    }

    private static void assertSettled(PolicyModel model) {
        long version = model.state.getVersion();
        model.runFor(30);
        assertEquals(version, model.state.getVersion());
    }

    private static List<String> listMovedPartitions(ClusterState before, PolicyModel model) {
        return TOUR.stream()
                .map(PartitionRate::partition)
                .filter(partition ->
                        before.getOwner(Isolation.hashPartition(partition)).shardId()
                                != getOwner(model, partition).shardId())
                .toList();
    }

    private static List<List<Integer>> listRelayNodeIds(PolicyModel model) {
        return listSharedShards(model).stream()
                .map(shard -> model.state.getDirectory().getRelayNodeIds(shard.shardId()))
                .toList();
    }

    private static List<ShardRecord> listSharedShards(PolicyModel model) {
        return model.state.getDataShards().stream()
                .filter(ShardRecord::isShared)
                .toList();
    }

    private static ShardRecord getOwner(PolicyModel model, String partition) {
        return model.state.getOwner(Isolation.hashPartition(partition));
    }

    private static void isolate(PolicyModel model, List<PartitionRate> rates) {
        model.applyCommand(new Command.IsolatePartitions(rates, 0, false, false));
    }

    private static PolicyModel createSharedShard(int partitionCount) {
        PolicyModel model = createCluster(9, 9);
        isolate(
                model,
                IntStream.range(0, partitionCount)
                        .mapToObj(id -> new PartitionRate("event:" + id, 1_000))
                        .toList());
        model.runFor(10);
        assertEquals(1, listSharedShards(model).size());
        return model;
    }

    private static PolicyModel createTour() {
        PolicyModel model = createCluster(210, 90);
        isolate(model, TOUR);
        model.runFor(6);
        return model;
    }

    private static PolicyModel createCluster(int generalNodeCount, int reservedNodeCount) {
        PolicyModel model = new PolicyModel(
                IntStream.range(0, generalNodeCount + reservedNodeCount)
                        .mapToObj(
                                nodeId -> PolicyModel.createNode(nodeId, "z" + nodeId % 3, nodeId >= generalNodeCount))
                        .toList(),
                generalNodeCount);
        model.runFor(1);
        return model;
    }
}
