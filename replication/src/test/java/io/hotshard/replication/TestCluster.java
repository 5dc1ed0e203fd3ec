package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.hotshard.protocol.ClusterVersions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The replicas of one shard on a simulated network and clock. The initial voters' node IDs equal their ranks. */
final class TestCluster {
    static final long CREATION_TIME_MS = 1_000_000_000;
    static final int ELECTION_TIMEOUT_MS = 200;
    static final long MILLISECOND_NS = 1_000_000;
    private static final long DEFAULT_RETAINED_LOG_BYTES = 1 << 20;
    private static final long NETWORK_DELAY_NS = 300_000;

    record Packet(int senderNodeId, int receiverNodeId, byte[] frame) {
        Message decodeMessage() {
            return MessageCodec.decodeFrame(frame);
        }

        boolean involvesNode(TestNode node) {
            return senderNodeId == node.nodeId || receiverNodeId == node.nodeId;
        }
    }

    private record Event(long timeNs, long order, Runnable action) {}

    final SplittableRandom random;
    final List<TestNode> nodes = new ArrayList<>();
    /** The machines that {@link #replaceMachine} took out of nodes. They can still run. */
    final List<TestNode> formerNodes = new ArrayList<>();

    final InvariantChecker checker = new InvariantChecker();

    /** Sees every packet that is sent, and drops those that it accepts. */
    Predicate<Packet> dropFilter = _ -> false;

    int clusterVersion = ClusterVersions.V3;
    double lossProbability;
    double duplicationProbability;
    double delayProbability;
    ToLongFunction<Packet> addedDelayMs = _ -> 0;
    long learnerBytesPerSecond = 1 << 20;
    long maxRetainedLogBytes = DEFAULT_RETAINED_LOG_BYTES;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::order));
    private long nowNs;
    private long eventCount;
    private boolean loadRunning;

    TestCluster(long seed, int voterCount) {
        random = new SplittableRandom(seed);
        List<Integer> voterNodeIds = IntStream.range(0, voterCount).boxed().toList();
        for (int nodeId : voterNodeIds) {
            nodes.add(new TestNode(nodeId, this));
            getNode(nodeId).formatDirectory(RaftReplica.createInitialHardState(voterNodeIds));
        }
    }

    /** Starts a node with the next ID, whose directory is empty. */
    TestNode addLearner() {
        return addNode(false);
    }

    TestNode addArbiter() {
        return addNode(true);
    }

    private TestNode addNode(boolean arbiter) {
        TestNode node = new TestNode(nodes.size(), this);
        node.arbiter = arbiter;
        nodes.add(node);
        node.startProcess();
        return node;
    }

    /** Starts a second machine with the ID of node from backup. node moves to network 1, and keeps its process. */
    TestNode replaceMachine(TestNode node, TestNode.Backup backup) {
        TestNode successor = new TestNode(node.nodeId, this);
        successor.arbiter = node.arbiter;
        node.networkId = 1;
        formerNodes.add(nodes.set(node.nodeId, successor));
        successor.restartFrom(backup);
        return successor;
    }

    List<TestNode> listAllMachines() {
        return Stream.concat(nodes.stream(), formerNodes.stream()).toList();
    }

    /** Returns a cluster in which node 0 serves and all replicas are verified. */
    static TestCluster startCluster(long seed, int voterCount) {
        return startCluster(seed, voterCount, DEFAULT_RETAINED_LOG_BYTES);
    }

    static TestCluster startCluster(long seed, int voterCount, long maxRetainedLogBytes) {
        TestCluster cluster = new TestCluster(seed, voterCount);
        cluster.maxRetainedLogBytes = maxRetainedLogBytes;
        cluster.nodes.forEach(TestNode::startProcess);
        cluster.waitUntilConverged();
        assertSame(cluster.getNode(0), cluster.findLeader());
        cluster.runForMs(1 + EntrySender.DEFERRAL_NS / MILLISECOND_NS);
        return cluster;
    }

    ReplicaOptions createOptions(int nodeId, boolean storeDamaged, boolean arbiter) {
        return new ReplicaOptions(
                nodeId,
                7,
                CREATION_TIME_MS,
                ELECTION_TIMEOUT_MS,
                maxRetainedLogBytes,
                learnerBytesPerSecond,
                storeDamaged,
                arbiter);
    }

    TestNode getNode(int nodeId) {
        return nodes.get(nodeId);
    }

    long getNowNs() {
        return nowNs;
    }

    long getNowMs() {
        return nowNs / MILLISECOND_NS;
    }

    void consumeTime(long durationNs) {
        nowNs += durationNs;
    }

    void scheduleEvent(long delayNs, Runnable action) {
        events.add(new Event(nowNs + delayNs, eventCount++, action));
    }

    void sendFrame(TestNode sender, int receiverNodeId, byte[] frame) {
        int networkId = sender.networkId;
        Packet packet = new Packet(sender.nodeId, receiverNodeId, frame);
        if (dropFilter.test(packet) || random.nextDouble() < lossProbability) {
            return;
        }
        do {
            // Delays are log-uniform up to 2 s, so that frames are reordered both slightly and across restarts.
            long extraNs = random.nextDouble() < delayProbability ? random.nextLong(1L << random.nextInt(18, 32)) : 0;
            scheduleEvent(
                    NETWORK_DELAY_NS + addedDelayMs.applyAsLong(packet) * MILLISECOND_NS + extraNs,
                    () -> deliverOnNetwork(packet, networkId));
        } while (random.nextDouble() < duplicationProbability);
    }

    void deliverPacket(Packet packet) {
        deliverOnNetwork(packet, 0);
    }

    private void deliverOnNetwork(Packet packet, int networkId) {
        for (TestNode receiver : listAllMachines()) {
            if (receiver.nodeId == packet.receiverNodeId() && receiver.networkId == networkId) {
                receiver.runInput(() -> receiver.replica.receiveFrame(packet.senderNodeId(), packet.frame()));
            }
        }
    }

    void reportDisconnect(TestNode observer, TestNode peer) {
        scheduleEvent(
                NETWORK_DELAY_NS + random.nextLong(2 * MILLISECOND_NS),
                () -> observer.runInput(() -> observer.replica.handleDisconnect(peer.nodeId)));
    }

    void isolateNode(TestNode node) {
        dropFilter = packet -> packet.involvesNode(node);
    }

    void healNetwork() {
        dropFilter = _ -> false;
        lossProbability = 0;
        duplicationProbability = 0;
        delayProbability = 0;
    }

    /** Returns a list that collects the packets that match from now on, which are also dropped if dropping is set. */
    List<Packet> capturePackets(boolean dropping, Predicate<Packet> matcher) {
        List<Packet> packets = new ArrayList<>();
        dropFilter = dropFilter.or(packet -> matcher.test(packet) && packets.add(packet) && dropping);
        return packets;
    }

    /** Makes every serving machine append and read, and every machine write checkpoints, at random intervals. */
    void startLoad() {
        loadRunning = true;
        generateLoad();
    }

    void stopLoad() {
        loadRunning = false;
    }

    private void generateLoad() {
        for (TestNode node : listAllMachines()) {
            if (node.isServing() && !node.replica.isTransferringLeadership() && random.nextBoolean()) {
                node.appendBatch(random.nextInt(300));
            }
            if (node.isServing() && random.nextInt(3) == 0) {
                node.requestRead();
            }
            if (random.nextInt(10) == 0) {
                node.runInput(() -> node.store.advanceCheckpoint());
            }
        }
        if (loadRunning) {
            scheduleEvent(random.nextLong(1L << random.nextInt(18, 27)), this::generateLoad);
        }
    }

    void runForMs(long durationMs) {
        runUntil(durationMs, () -> false);
    }

    /** Returns whether condition became true within timeoutMs. */
    boolean runUntil(long timeoutMs, BooleanSupplier condition) {
        long deadlineNs = nowNs + timeoutMs * MILLISECOND_NS;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeNs() > deadlineNs) {
                nowNs = Math.max(nowNs, deadlineNs);
                return false;
            }
            Event event = events.remove();
            nowNs = Math.max(nowNs, event.timeNs());
            event.action().run();
        }
        return true;
    }

    void waitUntil(long timeoutMs, BooleanSupplier condition) {
        assertTrue(runUntil(timeoutMs, condition), () -> "timeoutMs=" + timeoutMs + " expired: " + describeNodes());
    }

    /** Returns the serving node with the highest term, or null. */
    TestNode findLeader() {
        TestNode leader = null;
        for (TestNode node : nodes) {
            if (node.isServing() && (leader == null || node.replica.getTerm() > leader.replica.getTerm())) {
                leader = node;
            }
        }
        return leader;
    }

    TestNode waitForLeader() {
        waitUntil(3_000, () -> findLeader() != null);
        return findLeader();
    }

    long commitBatches(int batchCount) {
        TestNode leader = waitForLeader();
        for (int count = 0; count < batchCount; count++) {
            leader.appendBatch(100);
        }
        long lastIndex = leader.log.getLastIndex();
        waitUntil(1_000, () -> leader.replica.getCommitIndex() >= lastIndex);
        return lastIndex;
    }

    /** Returns whether all running members are confirmed, and have fsynced and applied the leader's whole log. */
    boolean isConverged() {
        TestNode leader = findLeader();
        return leader != null
                && nodes.stream()
                        .filter(node -> node.isRunning() && leader.isMember(node))
                        .allMatch(node -> node.replica.getAppliedPosition().equals(leader.replica.getAppliedPosition())
                                && node.replica.getCommitIndex() == leader.log.getLastIndex()
                                && node.log.getDurableIndex() == leader.log.getLastIndex()
                                && node.isVerified()
                                && isConfirmedBy(leader, node));
    }

    private static boolean isConfirmedBy(TestNode leader, TestNode node) {
        Registration registration = Configuration.decodeBytes(leader.replica.createCheckpointMetadata(
                        leader.replica.getAppliedPosition().index()))
                .registry()
                .findRegistration(node.nodeId);
        return registration != null && registration.isConfirmed();
    }

    void waitUntilConverged() {
        waitUntil(5_000, this::isConverged);
    }

    /** Asks whichever node leads for the change, until it is committed. */
    void changeMembership(long version, List<Integer> voterNodeIds) {
        changeMembership(version, Members.createWithoutArbiters(voterNodeIds));
    }

    void changeMembership(long version, Members members) {
        for (int count = 0; count < 1_000; count++) {
            TestNode leader = findLeader();
            if (leader != null && leader.getMembership().committedVersion() == version) {
                return;
            }
            if (leader != null) {
                leader.requestChange(version, members);
            }
            runForMs(10);
        }
        fail("version=" + version + " was not committed: " + describeNodes());
    }

    /** Waits until leader steps down, and checks that it has neither committed index nor confirmed round. */
    void assertNoCommit(TestNode leader, long index, long round) {
        waitUntil(1_000, () -> !leader.isServing());
        assertTrue(leader.replica.getCommitIndex() < index, this::describeNodes);
        assertTrue(leader.replica.getConfirmedRound() < round, this::describeNodes);
    }

    void assertNoLeaderForMs(long durationMs) {
        assertFalse(runUntil(durationMs, () -> findLeader() != null), this::describeNodes);
    }

    String describeNodes() {
        return listAllMachines().stream()
                .map(node ->
                        "\nnodeId=" + node.nodeId + ": " + (node.isRunning() ? node.replica.getStatus() : "stopped"))
                .toList()
                .toString();
    }
}
