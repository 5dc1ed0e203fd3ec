package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The nodes that the controller prefers for a shard are live, but cut off from that shard's leader. */
final class UnreachableLearnerTest {
    private static final String PARTITION = "group:1";
    private static final long HASH = Isolation.hashPartition(PARTITION);
    private static final int REPAIR_DELAY_MS = 20_000;

    /** An unreachable learner is replaced after at most 15 repair delays. */
    private static final int TIMEOUT_MS = 3 * 15 * REPAIR_DELAY_MS;

    @AutoClose
    private ControlledCluster test;

    @Test
    void rebuildsFollowerThatRestartsEmptyWhileCutFromLeader() {
        test = new ControlledCluster(3, 0);
        test.waitUntilSettled();
        SimulatedShard shard = test.cluster.getShard(0);
        int leaderNodeId = shard.findLeader().getNode().getNodeId();
        SimulatedNode node = test.getNode((leaderNodeId + 1) % 3);
        cutLink(leaderNodeId, node.getNodeId());
        node.crashProcess(false);
        node.restoreDisk(DiskImage.EMPTY);
        node.startProcess();

        test.cluster.runFor(15_000);

        assertTrue(node.getHost(0).findStatus().replica().verified(), "the emptied follower is unverified");
    }

    @Test
    void replacesLearnerThatHasNeverAnsweredAfterOneRepairDelay() {
        test = new ControlledCluster(8, 0);
        test.waitUntilSettled();
        List<Integer> initialNodeIds = test.getState().getShard(0).getDataNodeIds();
        test.getNode(initialNodeIds.getLast()).destroyMachine();
        test.waitForState(state -> !state.getShard(0).getDataNodeIds().contains(initialNodeIds.getLast()), TIMEOUT_MS);
        int learnerNodeId = test.getState().getShard(0).getDataNodeIds().getLast();
        cutLink(initialNodeIds.getFirst(), learnerNodeId);

        test.events.runFor(REPAIR_DELAY_MS - 1_000);
        assertTrue(test.getState().getShard(0).getDataNodeIds().contains(learnerNodeId));
        test.events.runFor(REPAIR_DELAY_MS / 2);
        assertFalse(test.getState().getShard(0).getDataNodeIds().contains(learnerNodeId));
    }

    @Test
    void repairsOntoThirdNodeIfTwoAreUnreachable() {
        test = new ControlledCluster(8, 0);
        test.waitUntilSettled();
        List<Integer> initialNodeIds = test.getState().getShard(0).getDataNodeIds();
        test.getNode(initialNodeIds.getLast()).destroyMachine();
        Set<Integer> cutNodeIds = new HashSet<>();

        test.waitForState(
                state -> {
                    ShardRecord shard = state.getShard(0);
                    int learnerNodeId = shard.getDataNodeIds().getLast();
                    if (!initialNodeIds.contains(learnerNodeId) && cutNodeIds.size() < 2) {
                        cutNodeIds.add(learnerNodeId);
                        cutLink(initialNodeIds.getFirst(), learnerNodeId);
                    }
                    return !shard.replicas().getNodeIds().contains(initialNodeIds.getLast());
                },
                TIMEOUT_MS);

        assertEquals(2, cutNodeIds.size());
    }

    @Test
    void givesEachLearnerItsFullTimeoutIfAllAreUnreachable() {
        test = new ControlledCluster(5, 0);
        test.waitUntilSettled();
        // A node that is cut off from the controller would count as unresponsive.
        int controllerNodeId = test.getState()
                .getShard(DirectoryShard.SHARD_ID)
                .getDataNodeIds()
                .getFirst();
        ShardRecord shard = test.getState().getDataShards().stream()
                .filter(candidate -> candidate.getDataNodeIds().get(1) == controllerNodeId)
                .findFirst()
                .orElseThrow();
        List<Integer> initialNodeIds = shard.getDataNodeIds();
        for (int nodeId = 0; nodeId < 5; nodeId++) {
            if (!initialNodeIds.contains(nodeId)) {
                cutLink(initialNodeIds.getFirst(), nodeId);
            }
        }
        test.events.runFor(10_000);
        test.getNode(initialNodeIds.getLast()).destroyMachine();

        int changeCount = 0;
        for (int elapsedMs = 0; elapsedMs < TIMEOUT_MS; elapsedMs += 100) {
            List<Integer> nodeIds = test.getState().getShard(shard.shardId()).getDataNodeIds();
            test.events.runFor(100);
            changeCount +=
                    nodeIds.equals(test.getState().getShard(shard.shardId()).getDataNodeIds()) ? 0 : 1;
        }

        // The repair starts, both nodes get one repair delay, and each further attempt gets 15.
        assertEquals(5, changeCount);
    }

    @Test
    void isolatesOnOtherNodesIfTwoReservedNodesAreUnreachable() {
        test = new ControlledCluster(6, 3);
        test.waitUntilSettled();
        assertNull(test.runCommand(0, new Command.Isolate(PARTITION)));
        test.waitForState(state -> state.isPartitionPlaced(HASH), TIMEOUT_MS);
        int spareShardId = test.getState().getOwner(HASH).shardId();
        assertNull(test.runCommand(0, new Command.EndIsolation(PARTITION)));
        for (int nodeId = 6; nodeId < 9; nodeId++) {
            assertNull(
                    test.runCommand(0, new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true))));
        }
        test.waitUntilSettled();
        int leaderNodeId =
                test.getState().getShard(spareShardId).getDataNodeIds().getFirst();
        cutLink(leaderNodeId, 7);
        cutLink(leaderNodeId, 8);
        // The control tree must have routed around the cuts.
        test.events.runFor(10_000);

        assertNull(test.runCommand(0, new Command.Isolate(PARTITION)));

        test.waitForState(state -> state.getOwner(HASH).shardId() == spareShardId, TIMEOUT_MS);
    }

    private void cutLink(int nodeId, int otherNodeId) {
        int endpoint = test.getNode(nodeId).getEndpoint();
        int otherEndpoint = test.getNode(otherNodeId).getEndpoint();
        test.cluster.getNetwork().blockLink(endpoint, otherEndpoint);
        test.cluster.getNetwork().blockLink(otherEndpoint, endpoint);
    }
}
