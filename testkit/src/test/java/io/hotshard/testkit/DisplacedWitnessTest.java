package io.hotshard.testkit;

import static io.hotshard.engine.history.WitnessCheckState.AWAITING_WITNESSES;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.controller.Command;
import io.hotshard.engine.history.WitnessStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Added nodes displace the only witness that has no replica of the shard. */
final class DisplacedWitnessTest {
    private static final int SHARD_ID = 0;
    private static final int NODE_COUNT = 4;
    private static final int SPARE_NODE_COUNT = 40;
    private static final int SETTLING_MS = 5_000;

    @AutoClose
    private final RestorableCluster test = new RestorableCluster(1, NODE_COUNT, SPARE_NODE_COUNT, 1, false);

    private final List<Integer> shardNodeIds =
            test.cluster.getInitialState().getShard(SHARD_ID).getDataNodeIds();
    private final int witnessNodeId = IntStream.range(0, NODE_COUNT)
            .filter(nodeId -> !shardNodeIds.contains(nodeId))
            .findFirst()
            .orElseThrow();

    @Test
    void detectsLossThatOnlyFormerWitnessKnows() {
        test.incrementCounter(1, 1);
        List<DiskImage> copies = test.copyDisks();
        test.incrementCounter(1, 1);
        displaceWitnessAndStopShard();

        for (int nodeId : shardNodeIds) {
            // With the copy's cluster state, the leader could still take the former witness for a present one.
            Map<String, byte[]> agentFiles =
                    new HashMap<>(getNode(nodeId).copyDisk().agentFiles());
            agentFiles.keySet().removeIf(name -> name.contains("positions"));
            test.restoreNode(nodeId, new DiskImage(copies.get(nodeId).replicasByShardId(), agentFiles));
        }
        test.cluster.runFor(SETTLING_MS);

        assertEquals(List.of(witnessNodeId), getStatus().history().witnesses().conflictingNodeIds());
        assertTrue(getStatus().history().witnesses().suspended());
    }

    @Test
    void resumesWithoutStoppedFormerWitness() {
        test.incrementCounter(1, 1);
        displaceWitnessAndStopShard();
        getNode(witnessNodeId).crashProcess(false);

        shardNodeIds.forEach(nodeId -> getNode(nodeId).startProcess());
        test.cluster.runFor(SETTLING_MS);

        assertFalse(getStatus().witnessNodeIds().contains(witnessNodeId));
        assertEquals(WitnessStatus.NONE, getStatus().history().witnesses());
        assertEquals(2, test.incrementCounter(1, 1));
    }

    @Test
    void keepsWaitingIfDisplacedWitnessIsSelectedAgain() {
        test.incrementCounter(1, 1);

        assertWaitsAfterLossAndReselection(displaceWitness());
    }

    @Test
    void keepsWaitingIfReselectedWitnessReceivedDelayedReport() {
        List<byte[]> reportFrames = new ArrayList<>();
        test.cluster
                .getNetwork()
                .setFrameFilter((_, _, frame) -> !WitnessCheckTest.isPositionReport(frame) || reportFrames.add(frame));
        test.incrementCounter(1, 1);
        byte[] delayedFrame = reportFrames.getLast();
        List<Integer> addedNodeIds = displaceWitness();

        getNode(witnessNodeId)
                .getAgent()
                .deliverInput(agent -> agent.receiveFrame(shardNodeIds.getFirst(), delayedFrame));

        assertWaitsAfterLossAndReselection(addedNodeIds);
    }

    /** Only addedNodeIds have a record of the lost commit. The removal of the last one selects the displaced witness again. */
    private void assertWaitsAfterLossAndReselection(List<Integer> addedNodeIds) {
        startNodes(addedNodeIds);
        List<DiskImage> copies = test.copyDisks();
        test.incrementCounter(1, 1);
        test.cluster.runFor(SETTLING_MS);
        addedNodeIds.forEach(nodeId -> getNode(nodeId).crashProcess(false));
        shardNodeIds.forEach(nodeId -> test.restoreNode(nodeId, copies.get(nodeId)));
        test.cluster.runFor(SETTLING_MS);

        assertEquals("", test.runCommand(new Command.RemoveNode(addedNodeIds.getLast())));
        test.cluster.runFor(SETTLING_MS);

        assertTrue(getStatus().witnessNodeIds().contains(witnessNodeId));
        List<Integer> stoppedWitnessNodeIds = addedNodeIds.stream()
                .filter(getStatus().witnessNodeIds()::contains)
                .toList();
        assertEquals(
                new WitnessStatus(AWAITING_WITNESSES, stoppedWitnessNodeIds, List.of(), List.of()),
                getStatus().history().witnesses());
    }

    private void displaceWitnessAndStopShard() {
        List<Integer> addedNodeIds = displaceWitness();
        shardNodeIds.forEach(nodeId -> getNode(nodeId).crashProcess(false));
        startNodes(addedNodeIds);
    }

    /** Returns the IDs of the added nodes, which are stopped. */
    private List<Integer> displaceWitness() {
        int nodeCount = NODE_COUNT;
        for (; getStatus().witnessNodeIds().contains(witnessNodeId); nodeCount++) {
            getNode(nodeCount).crashProcess(false);
            assertEquals(
                    "",
                    test.runCommand(
                            new Command.AddNode(SimulatedCluster.createNodeRecord(nodeCount, nodeCount, true))));
        }
        return IntStream.range(NODE_COUNT, nodeCount).boxed().toList();
    }

    private void startNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> getNode(nodeId).startProcess());
        test.cluster.runFor(SETTLING_MS);
    }

    private SimulatedNode getNode(int nodeId) {
        return test.cluster.getNodes().get(nodeId);
    }

    private ShardStatus getStatus() {
        return test.cluster.getShard(SHARD_ID).findLeader().findStatus();
    }
}
