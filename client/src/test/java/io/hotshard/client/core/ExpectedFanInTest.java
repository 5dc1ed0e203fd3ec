package io.hotshard.client.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import io.hotshard.client.EchoApplication;
import io.hotshard.client.EchoApplication.Message;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.NodeZones;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.RelayCandidates;
import io.hotshard.protocol.RelayFrame;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The shard's only replica is on node 0, and nodes 1 and 2 are its reserved relays. Each has its own zone. */
class ExpectedFanInTest {
    private static final int LEADER_NODE_ID = 0;

    private FakeCluster cluster = new FakeCluster(ClientOptions.DEFAULT, 1);

    @BeforeEach
    void announceSale() {
        cluster.directory = new Directory(
                1,
                FakeCluster.ADDRESSES,
                List.of(List.of(LEADER_NODE_ID)),
                RangeMap.divideEqually(1),
                new RelayCandidates(List.of(1, 2), List.of(), List.of(0)),
                new NodeZones(List.of("zone0", "zone1", "zone2")));
        // To its clients, a relay is the leader.
        Arrays.setAll(cluster.leaderViews, nodeId -> nodeId);
    }

    @Test
    void unpreparedClientStartsAtLeader() {
        assertEquals(LEADER_NODE_ID, sendCall().nodeId);
    }

    @Test
    void preparedClientStartsAtRelayAndIgnoresRelease() {
        prepareClient();
        FakeCluster.FakeConnection relay = sendCall();
        assertNotEquals(LEADER_NODE_ID, relay.nodeId);

        relay.sendToClient(RelayFrame.encodeNotice(RelayFrame.Kind.RELEASE, 0, 0));
        cluster.advanceMs(10_000);

        assertEquals(relay, sendCall());
        assertEquals(0, cluster.probeCount);
    }

    @Test
    void preparedClientReachesLeaderWithoutRelays() {
        prepareClient();
        sendCall();

        cluster.killNode(1);
        cluster.nodeStates[2] = FakeCluster.NodeState.UNRESPONSIVE;

        assertEquals(LEADER_NODE_ID, sendCall().nodeId);
    }

    @Test
    void prefersRelayOfItsZoneAndOpensNoStandby() {
        for (int relayNodeId : List.of(1, 2)) {
            prepareClient("zone" + relayNodeId);
            assertEquals(relayNodeId, sendCall().nodeId);
            assertEquals(2, cluster.connections.size());
        }
    }

    @Test
    void opensStandbyInAnotherZoneWithoutZone() {
        prepareClient(null);
        assertEquals(3, cluster.connections.size());
        int relayNodeId = sendCall().nodeId;
        cluster.nodeStates[relayNodeId] = FakeCluster.NodeState.UNRESPONSIVE;
        assertEquals(3 - relayNodeId, sendCall().nodeId);
        assertEquals(3, cluster.connections.size());
    }

    @Test
    void leavesRelayThatTheDirectoryExcludes() {
        prepareClient("zone1");
        FakeCluster.FakeConnection relay = sendCall();
        relay.sendToClient(new Directory(
                        2,
                        FakeCluster.ADDRESSES,
                        List.of(List.of(LEADER_NODE_ID)),
                        RangeMap.divideEqually(1),
                        new RelayCandidates(List.of(2), List.of(LEADER_NODE_ID), List.of(0)))
                .encodeFrame());
        cluster.advanceMs(10);
        assertNotEquals(relay.nodeId, sendCall().nodeId);
    }

    @Test
    void sendsBulkCallToLeader() {
        prepareClient();
        assertNotEquals(LEADER_NODE_ID, sendCall().nodeId);

        FakeCluster.Completion completion =
                cluster.submitCall(EchoApplication.BULK_ECHO, new Message(1, "bulk"), FakeCluster.TIMEOUT_MS);
        cluster.advanceMs(1_000);

        assertNotNull(completion.result);
        assertEquals(2, cluster.attempts.size());
        assertEquals(LEADER_NODE_ID, cluster.attempts.get(1).connection().nodeId);
    }

    private void prepareClient(String zone) {
        cluster = new FakeCluster(ClientOptions.DEFAULT.withZone(zone), 1, Map.of(0, FakeCluster.ADDRESSES.get(0)));
        announceSale();
        prepareClient();
    }

    private void prepareClient() {
        cluster.client.connectToPartition(0);
        cluster.advanceMs(3_000);
    }

    /** Completes one call, and returns the connection that carried it. */
    private FakeCluster.FakeConnection sendCall() {
        FakeCluster.Completion completion = cluster.submitCall(1);
        cluster.advanceMs(1_000);
        assertNotNull(completion.result);
        return cluster.attempts.get(cluster.attempts.size() - 1).connection();
    }
}
