package io.hotshard.replication;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Injects random faults under load, then stops them and requires convergence. Of the voters of any configuration,
 * fewer than a majority are damaged and not yet verified again at any time. Set the properties firstSeed and seedCount
 * for a longer run.
 */
final class RandomizedFaultTest {
    private static final int FAULT_COUNT = 40;
    private static final int NODE_COUNT = 7;
    private static final int[] VOTER_COUNTS = {3, 5, 3, 3, 5, 3, 5, 1};
    private static final int[] NEXT_VOTER_COUNTS = {1, 2, 3, 3, 3, 3, 3, 3, 4, 5, 5, 5};

    private final List<List<TestNode.Backup>> backupsByNodeId = new ArrayList<>();
    private final List<TestNode> damagedNodes = new ArrayList<>();
    /** The voters of each version that has been requested. */
    private final List<List<Integer>> voterListsByVersion = new ArrayList<>();

    private TestCluster cluster;
    private SplittableRandom random;
    private long committedVersion;
    private boolean declaresDestroyedNodes;
    private boolean usesArbiters;

    static LongStream generateSeeds() {
        long firstSeed = Long.getLong("firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 300));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsInvariantsAndRecovers(long seed) {
        runScenario(seed, false);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsInvariantsAndRecoversWhileVotersChange(long seed) {
        runScenario(seed, true);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsInvariantsAndRecoversWhileDamagedNodesAreDeclaredDestroyed(long seed) {
        declaresDestroyedNodes = true;
        runScenario(seed, seed % 5 < 2);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsInvariantsAndRecoversWhileArbitersReplaceVoters(long seed) {
        usesArbiters = true;
        declaresDestroyedNodes = seed % 3 == 0;
        runScenario(seed, true);
    }

    private void runScenario(long seed, boolean changingVoters) {
        cluster = new TestCluster(seed, VOTER_COUNTS[(int) (seed % VOTER_COUNTS.length)]);
        voterListsByVersion.add(cluster.nodes.stream().map(node -> node.nodeId).toList());
        random = cluster.random;
        cluster.maxRetainedLogBytes = random.nextBoolean() ? 0 : 8192;
        if (changingVoters) {
            cluster.learnerBytesPerSecond = 1L << random.nextInt(15, 21);
        }
        while (changingVoters && cluster.nodes.size() < NODE_COUNT) {
            var _ = usesArbiters ? cluster.addArbiter() : cluster.addLearner();
        }
        for (TestNode node : cluster.nodes) {
            backupsByNodeId.add(new ArrayList<>(List.of(node.createBackup())));
            startIfStopped(node);
        }
        cluster.startLoad();
        if (changingVoters) {
            controlMembership();
        }
        for (int count = 0; count < (changingVoters ? 2 : 1) * FAULT_COUNT; count++) {
            cluster.runForMs(random.nextLong(1L << random.nextInt(1, 11)));
            damagedNodes.removeIf(TestNode::isVerified);
            if (declaresDestroyedNodes) {
                declareDamagedNodesDestroyed();
            } else if (seed % 3 == 1) {
                forceIntactReplicasIfLeaderless();
            }
            if (changingVoters && random.nextBoolean()) {
                injectMembershipEvent();
                continue;
            }
            injectFault(random.nextInt(3) == 0 && cluster.findLeader() != null ? cluster.findLeader() : drawNode());
        }
        stopFaults();
        checkLiveness();
    }

    private TestNode drawNode() {
        return cluster.getNode(random.nextInt(cluster.nodes.size()));
    }

    /** Repeats the latest request, and sometimes a stale one, on every node that serves. */
    private void controlMembership() {
        for (TestNode node : cluster.nodes) {
            if (node.isServing()) {
                int latestVersion = voterListsByVersion.size() - 1;
                int version = random.nextInt(4) == 0 ? random.nextInt(latestVersion + 1) : latestVersion;
                node.requestChange(version, getMembers(version));
            }
            if (node.isRunning()) {
                committedVersion =
                        Math.max(committedVersion, node.getMembership().committedVersion());
            }
        }
        cluster.scheduleEvent(random.nextLong(100 * TestCluster.MILLISECOND_NS), this::controlMembership);
    }

    private void injectMembershipEvent() {
        TestNode node = drawNode();
        switch (random.nextInt(4)) {
            case 0 -> cluster.healNetwork();
            case 1 -> deleteIfRemoved(node);
            default -> requestVoters(usesArbiters ? drawVotersWithArbiters() : drawVoters());
        }
    }

    private Members getMembers(int version) {
        return new Members(voterListsByVersion.get(version), voterListsByVersion.get(usesArbiters ? 0 : version));
    }

    private List<Integer> drawVotersWithArbiters() {
        List<Integer> nodeIds = new ArrayList<>(voterListsByVersion.getFirst());
        for (int count = 0; count < nodeIds.size() / 2; count++) {
            int arbiterNodeId = random.nextInt(nodeIds.size(), NODE_COUNT);
            if (random.nextInt(5) > 0 && !nodeIds.contains(arbiterNodeId)) {
                nodeIds.set(random.nextInt(nodeIds.size()), arbiterNodeId);
            }
        }
        return nodeIds;
    }

    private List<Integer> drawVoters() {
        List<Integer> nodeIds =
                new ArrayList<>(cluster.nodes.stream().map(node -> node.nodeId).toList());
        Collections.shuffle(nodeIds, random);
        return List.copyOf(nodeIds.subList(0, NEXT_VOTER_COUNTS[random.nextInt(NEXT_VOTER_COUNTS.length)]));
    }

    private void requestVoters(List<Integer> voterNodeIds) {
        if (hasIntactQuorumMember(voterNodeIds, damagedNodes)) {
            voterListsByVersion.add(voterNodeIds);
        }
    }

    private void deleteIfRemoved(TestNode node) {
        boolean canBeRemoved = node.arbiter || !usesArbiters;
        if (canBeRemoved
                && voterListsByVersion.stream()
                        .skip(committedVersion)
                        .noneMatch(nodeIds -> nodeIds.contains(node.nodeId))) {
            node.restartFrom(TestNode.Backup.EMPTY);
            damagedNodes.remove(node);
        }
    }

    /** Returns whether every majority of voterNodeIds has a member that is not among nodes. */
    private static boolean hasIntactQuorumMember(List<Integer> voterNodeIds, List<TestNode> nodes) {
        return countVoters(voterNodeIds, nodes) <= voterNodeIds.size() / 2;
    }

    private static long countVoters(List<Integer> voterNodeIds, List<TestNode> nodes) {
        return nodes.stream().filter(node -> voterNodeIds.contains(node.nodeId)).count();
    }

    private void injectFault(TestNode node) {
        switch (random.nextInt(16)) {
            case 0, 1 -> restartNode(node, () -> {});
            case 2, 3, 4 -> damageNode(node);
            case 5 -> pauseNode(node);
            case 6 -> cluster.isolateNode(node);
            case 7 -> cutRandomLinks();
            case 8 -> degradeNetwork();
            case 9 -> cluster.reportDisconnect(drawNode(), node);
            case 10 -> node.diskStepNs = TestNode.DEFAULT_DISK_STEP_NS << random.nextInt(11);
            case 11 -> node.runInput(() -> node.replica.transferLeadership(random.nextInt(-1, cluster.nodes.size())));
            case 12 -> node.runInput(() -> node.store.nextInstallFails = true);
            case 13 -> restartAllOrRepairDisks();
            default -> cluster.dropFilter = _ -> false;
        }
        TestNode backedUpNode = drawNode();
        backupsByNodeId.get(backedUpNode.nodeId).add(backedUpNode.createBackup());
    }

    private void restartAllOrRepairDisks() {
        if (random.nextInt(4) == 0) {
            cluster.nodes.forEach(node -> restartNode(node, () -> {}));
        } else {
            cluster.nodes.forEach(node -> node.diskStepNs = TestNode.DEFAULT_DISK_STEP_NS);
        }
    }

    private void restartNode(TestNode node, Runnable changeDirectory) {
        if (random.nextBoolean()) {
            node.losePower();
        } else {
            node.crashProcess();
        }
        changeDirectory.run();
        cluster.scheduleEvent(random.nextLong(1L << random.nextInt(18, 30)), () -> startIfStopped(node));
    }

    private static void startIfStopped(TestNode node) {
        assertFalse(node.superseded, "the only process of nodeId=" + node.nodeId + " was superseded");
        if (!node.isRunning()) {
            node.startProcess();
        }
    }

    private void damageNode(TestNode node) {
        if (!damagedNodes.contains(node)) {
            damagedNodes.add(node);
            if (!voterListsByVersion.stream().allMatch(nodeIds -> hasIntactQuorumMember(nodeIds, damagedNodes))) {
                damagedNodes.remove(node);
                return;
            }
        }
        List<TestNode.Backup> backups = backupsByNodeId.get(node.nodeId);
        TestNode.Backup backup = backups.get(random.nextInt(backups.size()));
        restartNode(node, () -> {
            switch (random.nextInt(12)) {
                case 0 -> restoreDirectory(node, TestNode.Backup.EMPTY);
                case 1 -> node.files.flipRandomBit();
                case 2 -> {
                    node.durableCheckpoint = TestStore.Checkpoint.NONE;
                    node.storeDamaged = true;
                }
                case 3 -> node.durableCheckpoint = backup.checkpoint();
                case 4, 5 -> node.files.restoreFiles(backup.files());
                default -> restoreDirectory(node, backup);
            }
        });
    }

    private static void restoreDirectory(TestNode node, TestNode.Backup backup) {
        node.files.restoreFiles(backup.files());
        node.durableCheckpoint = backup.checkpoint();
    }

    private void pauseNode(TestNode node) {
        if (node.isRunning()) {
            node.setPaused(true);
            cluster.scheduleEvent(random.nextLong(1_000 * TestCluster.MILLISECOND_NS), () -> node.setPaused(false));
        }
    }

    /** Cuts each direction of each link with probability 1/4. */
    private void cutRandomLinks() {
        long candidateLinks = random.nextLong();
        long cutLinks = candidateLinks & random.nextLong();
        cluster.dropFilter = packet -> (cutLinks >> (8 * packet.senderNodeId() + packet.receiverNodeId()) & 1) != 0;
    }

    private void degradeNetwork() {
        cluster.lossProbability = random.nextBoolean() ? 0 : random.nextDouble(0.3);
        cluster.duplicationProbability = random.nextBoolean() ? 0 : random.nextDouble(0.2);
        cluster.delayProbability = random.nextBoolean() ? 0 : random.nextDouble(0.5);
    }

    private void stopFaults() {
        cluster.healNetwork();
        for (TestNode node : cluster.nodes) {
            node.diskStepNs = TestNode.DEFAULT_DISK_STEP_NS;
            startIfStopped(node);
        }
        // Outlasts every pause and every delayed frame.
        cluster.runForMs(2_500);
        cluster.stopLoad();
        cluster.runForMs(100);
    }

    /** The declaration reaches only some nodes, at any time, and the declared nodes return. All checks still apply. */
    private void declareDamagedNodesDestroyed() {
        if (voterListsByVersion.stream().allMatch(nodeIds -> 2 * countVoters(nodeIds, damagedNodes) < nodeIds.size())) {
            List<Integer> nodeIds =
                    damagedNodes.stream().map(node -> node.nodeId).toList();
            cluster.nodes.stream()
                    .filter(_ -> random.nextInt(8) > 0)
                    .forEach(node -> node.runInput(() -> node.replica.waiveVoters(nodeIds)));
        }
    }

    /** Acts as an operator would. Forcing only intact replicas loses nothing, so all checks still apply. */
    private void forceIntactReplicasIfLeaderless() {
        damagedNodes.removeIf(TestNode::isVerified);
        if (cluster.findLeader() == null && damagedNodes.stream().anyMatch(TestNode::isRunning)) {
            cluster.nodes.stream()
                    .filter(node -> node.isRunning() && !damagedNodes.contains(node) && !node.isRejoining())
                    .forEach(node -> node.runInput(node.replica::forceVerification));
        }
    }

    /** Half of an even voter set can be damaged. The operator then lets only a replica with all commits lead. */
    private void forceDamagedReplicasIfNeededForMajority() {
        if (cluster.runUntil(3_000, () -> cluster.findLeader() != null)) {
            return;
        }
        assertTrue(
                cluster.nodes.stream()
                        .map(TestNode::getMembership)
                        .flatMap(membership -> Stream.of(membership.voterNodeIds(), membership.outgoingVoterNodeIds()))
                        .anyMatch(nodeIds ->
                                !nodeIds.isEmpty() && 2 * countVoters(nodeIds, damagedNodes) == nodeIds.size()),
                () -> "a forced majority of intact voters must elect a leader: " + cluster.describeNodes());
        for (TestNode node : cluster.nodes) {
            node.runInput(node.replica::forceVerification);
            node.replica.setElectable(RaftLog.containsPosition(node.log, cluster.checker.getCommitPosition()));
        }
        cluster.waitUntilConverged();
        cluster.nodes.stream()
                .filter(node -> !cluster.findLeader().isMember(node))
                // The joint entry can follow at once, and emptied learners could then be a majority.
                .filter(node ->
                        !cluster.findLeader().getMembership().learnerNodeIds().contains(node.nodeId))
                .forEach(node -> node.restartFrom(TestNode.Backup.EMPTY));
        cluster.nodes.forEach(node -> node.replica.setElectable(true));
    }

    /** Returns whether each half of the configuration in the most recent intact log has a verified majority. */
    private boolean hasVerifiedMajority() {
        MembershipStatus membership = cluster.nodes.stream()
                .filter(node -> !damagedNodes.contains(node))
                .max(Comparator.comparing(node -> RaftLog.getLastPosition(node.log), RaftLog.RECENCY))
                .orElseThrow()
                .getMembership();
        List<TestNode> verifiedNodes =
                cluster.nodes.stream().filter(TestNode::isVerified).toList();
        return Stream.of(membership.voterNodeIds(), membership.outgoingVoterNodeIds())
                .allMatch(nodeIds -> nodeIds.isEmpty() || 2 * countVoters(nodeIds, verifiedNodes) > nodeIds.size());
    }

    private void checkLiveness() {
        // A damaged voter may count in no quorum, so the others need an operator unless they are a verified majority.
        if (!damagedNodes.isEmpty() && !cluster.runUntil(5_000, cluster::isConverged)) {
            assertNull(cluster.findLeader(), "a leader must verify a damaged voter without an operator");
            assertFalse(hasVerifiedMajority(), "a verified majority must elect a leader without an operator");
            forceIntactReplicasIfLeaderless();
            forceDamagedReplicasIfNeededForMajority();
        }
        cluster.changeMembership(voterListsByVersion.size() - 1, getMembers(voterListsByVersion.size() - 1));
        cluster.waitUntilConverged();
        assertEquals(
                voterListsByVersion.getLast(),
                cluster.findLeader().getMembership().voterNodeIds());
        assertEquals(cluster.checker.getCommitIndex() + 1, cluster.commitBatches(1), "index of the final batch");
        TestNode leader = cluster.waitForLeader();
        long round = leader.requestRead();
        cluster.waitUntil(100, () -> leader.replica.getConfirmedRound() >= round);
        cluster.waitUntilConverged();
        long term = leader.replica.getTerm();
        cluster.runForMs(500);
        assertEquals(term, cluster.waitForLeader().replica.getTerm(), "term while removed replicas run");
        for (TestNode node : cluster.nodes) {
            assertFalse(node.store.isSinkOpen() && leader.isMember(node), "open sink on nodeId=" + node.nodeId);
            assertEquals(0, node.store.openSourceCount, "open sources on nodeId=" + node.nodeId);
        }
        // Nothing tells a learner that it has been abandoned.
        cluster.waitUntil(
                (CheckpointSender.TIMEOUT_FACTOR + 5) * TestCluster.ELECTION_TIMEOUT_MS,
                () -> cluster.nodes.stream().noneMatch(node -> node.store.isSinkOpen()));
    }
}
