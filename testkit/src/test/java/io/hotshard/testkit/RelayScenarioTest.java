package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Result;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.protocol.FrameType;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RelayFrame;
import io.hotshard.testkit.CrowdApplication.Count;
import io.hotshard.testkit.CrowdApplication.Request;
import io.hotshard.transport.StreamSender;
import io.hotshard.transport.relay.NodeGrid;
import io.hotshard.transport.relay.RelayRouter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients buy seats of one event. After each scenario, every purchase has been applied once. */
final class RelayScenarioTest {
    private static final long EVENT_ID = 45;
    private static final int CROWD_SIZE = 48;
    private static final int CALLS_PER_SECOND = 4_800;
    private static final int TIMEOUT_MS = 10_000;

    private final CrowdApplication application = new CrowdApplication(() -> {});
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Buyer> buyers = new ArrayList<>();
    private SimulatedCluster cluster;
    private int shardId;
    private int purchaseCount;
    private int resultCount;
    private int depositsPerPurchase;

    @AfterEach
    void auditOrders() {
        try (SimulatedCluster _ = cluster) {
            buyers.clear();
            cluster.getEvents()
                    .runUntil(
                            () -> resultCount == purchaseCount * (1 + depositsPerPurchase),
                            TIMEOUT_MS,
                            () -> "resultCount=" + resultCount);
            CallOutcome<Count> orders =
                    cluster.getRequests().executeRequest(application.countOrders, new Request(EVENT_ID, 0));
            assertEquals(purchaseCount, TicketingScenario.requireOk(orders).value());
        }
    }

    @Test
    void movesCrowdToRelaysAndReleasesItsLastClients() {
        startCluster(8);
        startBuyers(CROWD_SIZE);
        assertEquals(
                List.copyOf(new TreeSet<>(cluster.getDirectory().getRelayNodeIds(shardId))), getUsedRelayNodeIds());
        assertEquals(0, countClientFrames(getLeaderNode()));

        buyers.subList(4, CROWD_SIZE).clear();
        cluster.runFor(5_000);
        assertEquals(List.of(), getUsedRelayNodeIds());
    }

    @ParameterizedTest(name = "clientCount={0}")
    @CsvSource({"4", "48"})
    void servesClientsThatCannotReachLeader(int clientCount) {
        startCluster(8);
        startBuyers(clientCount);

        buyers.forEach(buyer -> cutLink(buyer.endpoint, getLeaderNode().getEndpoint()));
        assertMaxGap(500);

        cluster.getNetwork().unblockAllLinks();
        buyers.subList(4, clientCount).clear();
        cluster.runFor(6_000);
        assertEquals(List.of(), getUsedRelayNodeIds());
    }

    /** No client, relay or other shard reaches the leader, as when all but its followers have cached an old address. */
    @ParameterizedTest(name = "clientCount={0}")
    @CsvSource({"4, 500", "48, 950"})
    void servesThroughLeaderThatOnlyItsFollowersReach(int clientCount, int maxGapMs) {
        startCluster(8);
        startBuyers(clientCount);
        IntStream.range(0, cluster.getNetwork().getEndpointCount())
                .filter(endpoint ->
                        !cluster.getDirectory().getReplicaNodeIds(shardId).contains(endpoint))
                .forEach(endpoint -> cutLink(endpoint, getLeaderNode().getEndpoint()));
        assertMaxGap(maxGapMs);
        buyers.clear();
        cluster.runFor(500);
        assertEquals(purchaseCount, resultCount);
    }

    /** The clients still resolve the node's name to its previous address. */
    @Test
    void servesClientsWhenPreferredLeaderReturnsOnNewAddress() {
        startCluster(8);
        startBuyers(4);
        SimulatedNode preferredNode = getLeaderNode();
        failNode(preferredNode, false, 100);
        buyers.forEach(buyer -> cutLink(buyer.endpoint, preferredNode.getEndpoint()));
        List<Buyer> pausedBuyers = List.copyOf(buyers);
        buyers.clear();
        preferredNode.startProcess();
        cluster.runFor(3_000);
        assertEquals(preferredNode, getLeaderNode());

        buyers.addAll(pausedBuyers);
        buyers.forEach(Buyer::restartGap);
        buyers.forEach(Buyer::submitPurchases);

        assertMaxGap(500);
    }

    @ParameterizedTest(name = "nodeCount={0} cutCount={1}")
    @CsvSource({"8, 1", "8, 5", "40, 37"})
    void borrowsRowsAroundCutLinks(int nodeCount, int cutCount) {
        startCluster(nodeCount);
        startBuyers(4);

        cluster.getNodes().stream()
                .filter(node ->
                        !cluster.getDirectory().getReplicaNodeIds(shardId).contains(node.getNodeId()))
                .sorted(Comparator.comparing(this::sharesShardWithLeader))
                .limit(cutCount)
                .forEach(node -> cutLink(node.getEndpoint(), getLeaderNode().getEndpoint()));
        cluster.runFor(1_000);

        buyers.clear();
        cluster.runFor(500);
        assertEquals(purchaseCount, resultCount);
    }

    @Test
    void opensFewConnectionsAtStartOfSaleAndAtFailover() {
        startCluster(100);
        NodeGrid grid = new NodeGrid(cluster.getDirectory());
        Map<Integer, Set<Integer>> peerNodeIdsByNodeId = new HashMap<>();
        cluster.getNetwork().setFrameFilter((senderNodeId, receiverNodeId, frame) -> {
            if (!grid.areNeighbors(senderNodeId, receiverNodeId) && Frames.getType(frame) != FrameType.REPLICATION) {
                peerNodeIdsByNodeId
                        .computeIfAbsent(senderNodeId, _ -> new TreeSet<>())
                        .add(receiverNodeId);
            }
            return true;
        });

        startBuyers(4);
        failNode(getLeaderNode(), false, 100);

        // A leader borrows from 66 nodes that are not its neighbors. The handshake budget allows fewer than half.
        peerNodeIdsByNodeId.forEach((nodeId, peerNodeIds) ->
                assertTrue(peerNodeIds.size() <= 30, "nodeId=" + nodeId + " connected to " + peerNodeIds));
    }

    @Test
    void releasesCreditOfCallsThatWaitForDeadOwner() {
        startCluster(4);
        startBuyers(1);
        List<ReplicaHost> ownerHosts = cluster.getShard((shardId + 1) % 4).getHosts();

        ownerHosts.forEach(ReplicaHost::closeReplica);
        cluster.runFor(500);

        assertMaxGap(50);
        assertTrue(purchaseCount - resultCount > StreamSender.INITIAL_CREDIT, "too few calls are parked");
        ownerHosts.forEach(ReplicaHost::openReplica);
    }

    @Test
    void restoresCreditOfLostCalls() {
        startCluster(8);
        startBuyers(CROWD_SIZE);

        dropRelayFrames(RelayFrame.Kind.CALLS, 5);
        cluster.runFor(2_000);

        assertMaxGap(50);
    }

    @Test
    void asksBusyLeaderToRepeatLostCredit() {
        startCluster(8);
        startBuyers(CROWD_SIZE);
        cluster.getShard(shardId).findLeader().deliverInput(replica -> replica.stallExecutor(60));
        cluster.runFor(55);

        dropRelayFrames(RelayFrame.Kind.REPLIES, 100);
        buyers.forEach(Buyer::restartGap);

        assertMaxGap(170);
    }

    @Test
    void keepsFewFastClientsDirect() {
        startCluster(8);
        startBuyers(8);
        assertEquals(0, cluster.getRelayCounts().callFrameCount());
    }

    @ParameterizedTest(name = "nodeCount={0} pauses={1}")
    @CsvSource({"8, false, 100", "8, true, 400", "3, false, 100", "3, true, 400"})
    void followsChangeOfLeader(int nodeCount, boolean pauses, int maxGapMs) {
        startCluster(nodeCount);
        startBuyers(CROWD_SIZE);
        assertEquals(0, countClientFrames(getLeaderNode()));
        failNode(getLeaderNode(), pauses, maxGapMs);
        assertEquals(0, countClientFrames(getLeaderNode()));
    }

    @ParameterizedTest(name = "pauses={0}")
    @CsvSource({"false, 100", "true, 400"})
    void replacesFailedRelay(boolean pauses, int maxGapMs) {
        startCluster(8);
        startBuyers(CROWD_SIZE);
        int relayNodeId = getUsedRelayNodeIds().getFirst();
        failNode(cluster.getNodes().get(relayNodeId), pauses, maxGapMs);
        assertEquals(0, countClientFrames(getLeaderNode()));
        assertFalse(getUsedRelayNodeIds().contains(relayNodeId));
    }

    @ParameterizedTest(name = "keepsClients={0}")
    @CsvSource({"false, 400", "true, 500"})
    void replacesRelayThatIsPartitionedFromClientsOrNodes(boolean keepsClients, int maxGapMs) {
        startCluster(8);
        startBuyers(CROWD_SIZE);
        int relayNodeId = getUsedRelayNodeIds().getFirst();
        IntStream.range(0, cluster.getNetwork().getEndpointCount())
                .filter(endpoint ->
                        keepsClients == (endpoint < cluster.getNodes().size()))
                .forEach(endpoint -> {
                    cluster.getNetwork().blockLink(endpoint, relayNodeId);
                    cluster.getNetwork().blockLink(relayNodeId, endpoint);
                });
        assertMaxGap(maxGapMs);
        assertEquals(0, countClientFrames(getLeaderNode()));
    }

    @Test
    void replacesRelayThatPausesRepeatedly() {
        startCluster(8);
        startBuyers(CROWD_SIZE);
        SimulatedNode relayNode = cluster.getNodes().get(getUsedRelayNodeIds().getFirst());
        for (int pauseCount = 0; pauseCount < 10; pauseCount++) {
            relayNode.pauseProcess();
            cluster.runFor(220);
            relayNode.resumeProcess();
            cluster.runFor(1_000);
        }
        buyers.forEach(buyer -> buyer.maxGapNs = 0);

        relayNode.pauseProcess();
        cluster.runFor(220);
        relayNode.resumeProcess();

        assertMaxGap(50);
    }

    /** Its stalls are too short for any timeout, as on a machine whose host is overloaded. */
    @Test
    void replacesRelayThatIsSlowerThanItsPeers() {
        startCluster(8);
        startBuyers(CROWD_SIZE);
        SimulatedNode relayNode = cluster.getNodes().get(getUsedRelayNodeIds().getFirst());
        for (int stallCount = 0; stallCount < 70; stallCount++) {
            relayNode.pauseProcess();
            cluster.runFor(50);
            relayNode.resumeProcess();
            cluster.runFor(15);
        }

        assertFalse(getUsedRelayNodeIds().contains(relayNode.getNodeId()));
        assertEquals(0, countClientFrames(getLeaderNode()));
    }

    @Test
    void keepsCrowdOnRelaysWhileExecutorStalls() {
        startCluster(8);
        startBuyers(CROWD_SIZE);
        List<ReplicaHost> hosts = cluster.getShard(shardId).getHosts();
        hosts.forEach(host -> host.getNode().getTraffic().takeClientFrameCount());
        cluster.getShard(shardId).findLeader().deliverInput(replica -> replica.stallExecutor(1_000));
        cluster.runFor(1_200);
        hosts.forEach(host -> assertEquals(0, host.getNode().getTraffic().takeClientFrameCount()));
    }

    @Test
    void relaysOnlyHottestShardWhenEveryShardHasCrowd() {
        startCluster(5, 500);
        depositsPerPurchase = 1;
        startBuyers(CROWD_SIZE);
        cluster.runFor(1_500); // Until the loads are measured, every shard is relayed.
        assertEquals(
                List.copyOf(new TreeSet<>(cluster.getDirectory().getRelayNodeIds(shardId))), getUsedRelayNodeIds());
        cluster.getNodes().stream()
                .filter(node -> node != getLeaderNode())
                .forEach(node -> assertEquals(List.of(), node.getRelay().getRelayNodeIds()));
    }

    @Test
    void connectsLeaderOfLargeClusterOnlyToRelaysAndReplicas() {
        startCluster(28);
        startBuyers(CROWD_SIZE);
        int leaderNodeId = getLeaderNode().getNodeId();
        Set<Integer> peerNodeIds = new TreeSet<>();
        cluster.getNetwork().setFrameFilter((senderNodeId, receiverNodeId, _) -> {
            if (senderNodeId == leaderNodeId || receiverNodeId == leaderNodeId) {
                peerNodeIds.addAll(List.of(senderNodeId, receiverNodeId));
            }
            return true;
        });
        cluster.runFor(200);
        Set<Integer> expectedNodeIds = new TreeSet<>(cluster.getDirectory().getRelayNodeIds(shardId));
        getLeaderNode()
                .getHosts()
                .forEach(host -> expectedNodeIds.addAll(cluster.getDirectory().getReplicaNodeIds(host.getShardId())));
        assertEquals(expectedNodeIds, peerNodeIds);

        failNode(cluster.getNodes().get(getUsedRelayNodeIds().getFirst()), true, 400);
    }

    private void startCluster(int nodeCount) {
        startCluster(nodeCount, RelayRouter.DEFAULT_FRAMES_PER_SECOND);
    }

    private void startCluster(int nodeCount, int relayFramesPerSecond) {
        ShardOptions options = CrowdScenario.createShardOptions();
        cluster = new SimulatedCluster(
                1,
                application,
                new ClusterOptions(nodeCount, nodeCount, 3, 1, 0.5, 0.5, options)
                        .withRelayThreshold(relayFramesPerSecond));
        cluster.waitUntilHealthy(TIMEOUT_MS);
        cluster.runFor(3_000); // Each shard's leadership reaches its preferred node.
        shardId = cluster.getDirectory().findShardId(CrowdApplication.EVENT.hashPartition(EVENT_ID));
    }

    private void startBuyers(int buyerCount) {
        while (buyers.size() < buyerCount) {
            Buyer buyer = new Buyer(1_000 * EventQueue.MS * buyerCount / CALLS_PER_SECOND);
            buyers.add(buyer);
            cluster.getEvents().schedule(random.nextLong(buyer.intervalNs), buyer::submitPurchases);
        }
        cluster.runFor(150);
    }

    private void dropRelayFrames(RelayFrame.Kind kind, int durationMs) {
        cluster.getNetwork()
                .setFrameFilter((_, _, frame) -> Frames.getType(frame) != FrameType.RELAY
                        || RelayFrame.decodeFrame(frame).kind() != kind);
        cluster.runFor(durationMs);
        cluster.getNetwork().setFrameFilter((_, _, _) -> true);
    }

    private void cutLink(int endpoint, int otherEndpoint) {
        cluster.getNetwork().blockLink(endpoint, otherEndpoint);
        cluster.getNetwork().blockLink(otherEndpoint, endpoint);
    }

    private boolean sharesShardWithLeader(SimulatedNode node) {
        return node.getHosts().stream()
                .anyMatch(host -> cluster.getDirectory()
                        .getReplicaNodeIds(host.getShardId())
                        .contains(getLeaderNode().getNodeId()));
    }

    private void failNode(SimulatedNode node, boolean pauses, int maxGapMs) {
        if (pauses) {
            node.pauseProcess();
        } else {
            node.crashProcess(false);
        }
        assertMaxGap(maxGapMs);
    }

    private void assertMaxGap(int maxGapMs) {
        cluster.runFor(1_000);
        buyers.forEach(Buyer::endGap);
        long gapMs = buyers.stream().mapToLong(buyer -> buyer.maxGapNs).max().orElseThrow() / EventQueue.MS;
        assertTrue(gapMs <= maxGapMs, "a client got no result for gapMs=" + gapMs);
    }

    private long countClientFrames(SimulatedNode node) {
        node.getTraffic().takeClientFrameCount();
        cluster.runFor(100);
        return node.getTraffic().takeClientFrameCount();
    }

    private SimulatedNode getLeaderNode() {
        return cluster.getShard(shardId).findLeader().getNode();
    }

    private List<Integer> getUsedRelayNodeIds() {
        return getLeaderNode().getRelay().getRelayNodeIds();
    }

    /** A client that sends a purchase every intervalNs while it is in buyers. */
    private final class Buyer implements CallCallback<Result<Count>> {
        private final int endpoint = cluster.getNetwork().addEndpoint();
        private final SimulatedClient client =
                new SimulatedClient(cluster, endpoint, ClientOptions.DEFAULT, random.split());
        private final long intervalNs;
        private long lastResultNs = cluster.getEvents().getMonotonicNs();
        private long maxGapNs;

        Buyer(long intervalNs) {
            this.intervalNs = intervalNs;
        }

        void submitPurchases() {
            if (buyers.contains(this)) {
                client.submitCall(
                        application.purchase,
                        new Request(EVENT_ID, purchaseCount++),
                        null,
                        TIMEOUT_MS * EventQueue.MS,
                        this);
                for (int index = 0; index < depositsPerPurchase; index++) {
                    client.submitCall(
                            application.deposit,
                            new Request(0, -1L - random.nextInt(1_000_000)),
                            null,
                            TIMEOUT_MS * EventQueue.MS,
                            this);
                }
                cluster.getEvents().schedule(intervalNs, this::submitPurchases);
            }
        }

        void restartGap() {
            lastResultNs = cluster.getEvents().getMonotonicNs();
        }

        void endGap() {
            long nowNs = cluster.getEvents().getMonotonicNs();
            maxGapNs = Math.max(maxGapNs, nowNs - lastResultNs);
            lastResultNs = nowNs;
        }

        @Override
        public void handleResult(Result<Count> result) {
            resultCount++;
            endGap();
        }

        @Override
        public void handleError(CallException error) {
            throw new AssertionError(error);
        }
    }
}
