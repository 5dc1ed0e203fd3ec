package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.AvoidedZone;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.protocol.NodeZones;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ZonePolicyTest {
    private static final String PARTITION = "event:1";

    @ParameterizedTest
    @ValueSource(strings = {"abcabcaba", "abcaa", "abcababa", "abcabcaaaaaa", "aaaabbbccc", "abcabcabcabcabcabca"})
    void spreadsAllShardsOverUnequalZones(String zones) {
        PolicyModel model = createModel(zones, "");
        assertEquals(Optional.empty(), findCriticalZone(model, model.state.getShard(DirectoryShard.SHARD_ID)));
        model.runFor(60);
        assertSpreadAndSettled(model);
    }

    @Test
    void returnsHotIsolatedShardAndDirectoryToThreeZonesWithoutMovingTheLeader() {
        PolicyModel model = createModel("abc".repeat(3), "abc");
        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(10);
        model.hotPartition = PARTITION;
        List<Integer> lostNodeIds = List.of(2, 5, 8, 11);
        model.deadNodeIds.addAll(lostNodeIds);
        model.runFor(1);
        lostNodeIds.forEach(nodeId -> model.applyCommand(new Command.RemoveNode(nodeId)));
        model.runFor(30);
        assertTrue(findCriticalZone(model, getOwner(model, PARTITION)).isPresent());

        for (int nodeId = 12; nodeId < 16; nodeId++) {
            model.applyCommand(new Command.AddNode(createNode(nodeId, 'c', nodeId == 15)));
        }
        model.runFor(120);
        assertSpreadAndSettled(model);
        assertEquals(List.of(9, 10, 15), getOwner(model, PARTITION).getDataNodeIds());
    }

    @Test
    void isolatesInTwoZonesOnlyWhileTheThirdIsDown() {
        PolicyModel model = createModel("abc".repeat(2), "");
        List.of(2, 5).forEach(nodeId -> model.usableDiskBytesByNodeId.put(nodeId, 0L));
        model.runFor(1);
        assertThrows(InsufficientNodesException.class, () -> model.applyCommand(new Command.Isolate(PARTITION)));

        model.usableDiskBytesByNodeId.clear();
        model.deadNodeIds.addAll(List.of(2, 5));
        model.runFor(1);
        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(5);
        assertTrue(getOwner(model, PARTITION).dedicated());

        model.deadNodeIds.clear();
        model.runFor(30);
        assertSpreadAndSettled(model);
    }

    @Test
    void reservesEqualNumbersOfNodesAndRelaysInEachZone() {
        PolicyModel model = createModel("abc".repeat(3), "a".repeat(8) + "b".repeat(8) + "c".repeat(8));
        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(10);
        List<Integer> relayNodeIds = model.state
                .getDirectory()
                .getRelayNodeIds(getOwner(model, PARTITION).shardId());
        Set<Integer> saleNodeIds = SaleNodes.selectNodeIds(model.state);
        assertTrue(saleNodeIds.containsAll(relayNodeIds));
        for (String zone : List.of("a", "b", "c")) {
            int relayCount = new ZoneSpread(model.state, relayNodeIds).getNodeCount(zone);
            assertEquals(relayNodeIds.size() / 3.0, relayCount, 0.7);
            assertEquals(relayCount + 2, new ZoneSpread(model.state, List.copyOf(saleNodeIds)).getNodeCount(zone));
        }
    }

    @Test
    void leadsThreeSalesFromThreeZones() {
        PolicyModel model = createModel("abc".repeat(3), "abc".repeat(3));
        Set<String> leaderZones = new HashSet<>();
        for (String partition : List.of("event:1", "event:2", "event:3")) {
            model.applyCommand(new Command.Isolate(partition));
            model.runFor(10);
            leaderZones.add(model.state
                    .getNode(getOwner(model, partition).getDataNodeIds().getFirst())
                    .zone());
        }
        assertEquals(Set.of("a", "b", "c"), leaderZones);
    }

    @ParameterizedTest(name = "sentPermille={0} receivedPermille={1}")
    @CsvSource({"10,10", "10,0", "0,10", "50,50"})
    void avoidsZoneThatLosesPacketsUntilFiveMinutesAfterItsLastLoss(int sentPermille, int receivedPermille) {
        PolicyModel model = createModel("abc".repeat(5), "");
        for (int round = 0; round < 3; round++) {
            model.retransmissionPermille =
                    (node, zone) -> node.zone().equals("c") ? sentPermille : zone.equals("c") ? receivedPermille : 0;
            model.runFor(round == 0 ? 21 : 1);
            model.retransmissionPermille = (_, _) -> 0;
            model.runFor(280);
            assertEquals("c", AvoidedZone.getZone(model.state));
        }
        assertEquals(1, model.state.findSetting(AvoidedZone.SETTING_NAME).version());
        assertEquals(0, new ZoneSpread(model.state, model.state.getDirectory().getRelayNodeIds(0)).getNodeCount("c"));
        model.runFor(30);
        assertEquals(NodeZones.UNNAMED, AvoidedZone.getZone(model.state));
    }

    @Test
    void avoidsNoZoneForLossEverywhereOnOnePathOrAtOneNode() {
        PolicyModel model = createModel("abc".repeat(5), "");
        model.retransmissionPermille = (node, _) -> node.zone().equals("c") ? 30 : 20;
        model.runFor(30);
        model.retransmissionPermille = (node, zone) -> node.zone().equals("c") && zone.equals("a") ? 50 : 0;
        model.runFor(30);
        model.retransmissionPermille = (node, _) -> node.nodeId() == 0 ? 500 : 0;
        model.runFor(30);
        assertEquals(ClusterState.INITIAL_VERSION, model.state.getVersion());
    }

    @Test
    void avoidsNoZoneForLossWhileItIsDownOrStarting() {
        PolicyModel model = createModel("abc".repeat(2), "");
        model.retransmissionPermille = (_, zone) -> zone.equals("c") ? 50 : 0;
        model.deadNodeIds.addAll(List.of(2, 5));
        model.runFor(60);
        model.deadNodeIds.clear();
        model.busyPercents.putAll(Map.of(2, 90, 5, 90));
        model.runFor(120);
        model.busyPercents.clear();
        model.runFor(15);
        model.retransmissionPermille = (_, _) -> 0;
        model.runFor(10);

        assertEquals(NodeZones.UNNAMED, AvoidedZone.getZone(model.state));
    }

    @Test
    void avoidsZoneFromItsSecondOutageUntilAnotherZoneFails() {
        PolicyModel model = createModel("abc".repeat(2), "");
        for (String expectedZone : List.of(NodeZones.UNNAMED, "c")) {
            model.deadNodeIds.addAll(List.of(2, 5));
            model.runFor(5);
            model.deadNodeIds.clear();
            model.runFor(60);
            assertEquals(expectedZone, AvoidedZone.getZone(model.state));
        }
        model.deadNodeIds.addAll(List.of(0, 3));
        model.runFor(5);
        assertEquals(NodeZones.UNNAMED, AvoidedZone.getZone(model.state));
    }

    @Test
    void shrinksDirectoryAfterRemovalLeavesHalfOfItInOneZone() {
        PolicyModel model = createModel("abcab", "");
        model.applyCommand(new Command.RemoveNode(4));
        model.runFor(60);
        assertSpreadAndSettled(model);
    }

    @Test
    void keepsThreeDirectoryReplicasUntilFiveCanSurviveZoneLoss() {
        PolicyModel model = createModel("abc", "");
        List.of(3, 4).forEach(nodeId -> model.applyCommand(new Command.AddNode(createNode(nodeId, 'a', false))));
        model.runFor(60);
        assertSpreadAndSettled(model);

        model.applyCommand(new Command.AddNode(createNode(5, 'b', false)));
        model.runFor(60);
        assertSpreadAndSettled(model);
        assertEquals(
                5,
                model.state.getShard(DirectoryShard.SHARD_ID).getDataNodeIds().size());
    }

    @Test
    void keepsThreeDirectoryReplicasWhileTheFifthNodeIsDown() {
        PolicyModel model = createModel("abca", "");

        model.deadNodeIds.add(4);
        model.applyCommand(new Command.AddNode(createNode(4, 'b', false)));
        model.runFor(120);

        assertEquals(
                3,
                model.state.getShard(DirectoryShard.SHARD_ID).getDataNodeIds().size());
    }

    @Test
    void keepsThreeDirectoryReplicasWhileTheNodeThatFiveNeedIsDown() {
        PolicyModel model = createModel("abc", "");
        List.of(3, 4).forEach(nodeId -> model.applyCommand(new Command.AddNode(createNode(nodeId, 'a', false))));
        model.runFor(60);

        model.deadNodeIds.add(5);
        model.applyCommand(new Command.AddNode(createNode(5, 'b', false)));
        model.runFor(60);
        model.deadNodeIds.add(2);
        model.runFor(60);
        model.deadNodeIds.remove(Integer.valueOf(2));
        model.runFor(120);

        assertEquals(Optional.empty(), findCriticalZone(model, model.state.getShard(DirectoryShard.SHARD_ID)));
    }

    @Test
    void leavesCriticalZoneWhileAnotherNodeKeepsFailing() {
        PolicyModel model = createModel("abc".repeat(2), "a");
        int failingNodeId = model.state.getNodes().size() - 1;
        Plan plan = new Plan(model.state);
        plan.putShard(model.state.getShard(0).withDataNodes(List.of(2, 5, 1)));
        model.state = plan.getState();

        for (int round = 0; round < 5; round++) {
            model.deadNodeIds.add(failingNodeId);
            model.runFor(2);
            model.deadNodeIds.clear();
            model.runFor(2);
        }

        assertEquals(Optional.empty(), findCriticalZone(model, model.state.getShard(0)));
    }

    @Test
    void leavesCriticalZoneWhileAnotherShardCannotBeCreated() {
        PolicyModel model = createModel("abc".repeat(2), "abc");
        model.isDisconnected = nodeIds -> nodeIds.contains(6);
        model.applyCommand(new Command.Isolate(PARTITION));
        Plan plan = new Plan(model.state);
        plan.putShard(model.state.getShard(0).withDataNodes(List.of(2, 5, 1)));
        model.state = plan.getState();

        model.runFor(10);

        assertEquals(Optional.empty(), findCriticalZone(model, model.state.getShard(0)));
    }

    @Test
    void isolatesWithFourReplicasInThreeZones() {
        PolicyModel model = new PolicyModel(
                IntStream.range(0, 6)
                        .mapToObj(nodeId -> createNode(nodeId, "abc".charAt(nodeId % 3), false))
                        .toList(),
                2,
                4);
        model.runFor(1);
        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(10);

        assertTrue(getOwner(model, PARTITION).isIsolatedByOperator());
        assertFalse(ZoneSpread.hasEnoughZones(model.state, getOwner(model, PARTITION)));
    }

    @Test
    void isolatesOnNewShardWhileArbiterOfSpareHasLastNodeOfZone() {
        PolicyModel model = createModel("abc", "abc");
        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(10);
        model.applyCommand(new Command.EndIsolation(PARTITION));
        model.runFor(10);
        model.deadNodeIds.add(5);
        model.runFor(5);
        assertEquals(List.of(2), model.state.getShard(3).replicas().arbiterNodeIds());

        model.applyCommand(new Command.Isolate(PARTITION));
        model.runFor(10);

        assertTrue(getOwner(model, PARTITION).isIsolatedByOperator());
        assertEquals(Optional.empty(), findCriticalZone(model, getOwner(model, PARTITION)));
    }

    @ParameterizedTest(name = "isOneNodeCutOff={0} attemptCount={1}")
    @CsvSource({"false,2", "true,3"})
    void repeatsIsolationOnOtherNodes(boolean isOneNodeCutOff, int attemptCount) {
        PolicyModel model = createModel("abc", "abc");
        model.isDisconnected = nodeIds -> isOneNodeCutOff
                ? nodeIds.contains(3)
                : nodeIds.stream().filter(nodeId -> nodeId >= 3).count() > 1;

        for (int attempt = 0; attempt < attemptCount; attempt++) {
            model.applyCommand(new Command.Isolate(PARTITION));
            model.runFor(30);
        }

        assertTrue(getOwner(model, PARTITION).isIsolatedByOperator());
    }

    private static void assertSpreadAndSettled(PolicyModel model) {
        model.state
                .getShards()
                .forEach(shard -> assertEquals(Optional.empty(), findCriticalZone(model, shard), shard::toString));
        long version = model.state.getVersion();
        model.runFor(120);
        assertEquals(version, model.state.getVersion());
    }

    private static Optional<String> findCriticalZone(PolicyModel model, ShardRecord shard) {
        return new ZoneSpread(model.state, shard.getDataNodeIds()).findCriticalZone();
    }

    private static ShardRecord getOwner(PolicyModel model, String partition) {
        return model.state.getOwner(Isolation.hashPartition(partition));
    }

    /** Each character is the zone of one node. */
    private static PolicyModel createModel(String generalZones, String reservedZones) {
        String zones = generalZones + reservedZones;
        PolicyModel model = new PolicyModel(
                IntStream.range(0, zones.length())
                        .mapToObj(nodeId -> createNode(nodeId, zones.charAt(nodeId), nodeId >= generalZones.length()))
                        .toList(),
                generalZones.length());
        model.runFor(1);
        return model;
    }

    private static NodeRecord createNode(int nodeId, char zone, boolean reserved) {
        return PolicyModel.createNode(nodeId, String.valueOf(zone), reserved);
    }
}
