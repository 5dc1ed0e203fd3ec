package io.hotshard.testkit;

import static io.hotshard.engine.history.WitnessCheckState.AWAITING_WITNESSES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.controller.Command;
import io.hotshard.engine.history.WitnessStatus;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Three nodes start from files that list a fourth node, and that were written before its first start. */
final class AddedWitnessTest {
    private static final int SHARD_ID = 0;
    private static final int NODE_COUNT = 3;
    private static final int ADDED_NODE_ID = NODE_COUNT;
    private static final int SETTLING_MS = 5_000;

    @AutoClose
    private final RestorableCluster test = new RestorableCluster(1, NODE_COUNT, 1, 1, false);

    private final SimulatedNode addedNode = test.cluster.getNodes().get(ADDED_NODE_ID);

    @Test
    void waitsForWitnessThatFirstStartedAfterCopiesWereMade() {
        List<DiskImage> copies = addNodeAndCopyDisks();
        addedNode.startProcess();
        test.cluster.runFor(SETTLING_MS);
        test.incrementCounter(1, 1);
        test.cluster.runFor(SETTLING_MS);
        addedNode.crashProcess(false);
        assertWaitsAfterRestore(copies);

        addedNode.startProcess();
        test.cluster.runFor(SETTLING_MS);

        assertEquals(List.of(ADDED_NODE_ID), getStatus().conflictingNodeIds());
    }

    @Test
    void resumesAfterRemovalOfWitnessThatNeverStarted() {
        assertWaitsAfterRestore(addNodeAndCopyDisks());

        assertEquals("", test.runCommand(new Command.RemoveNode(ADDED_NODE_ID)));

        assertEquals(2, test.incrementCounter(1, 1));
    }

    @Test
    @ExpectedToFail(
            value =
                    "the nodes have the same files and messages as in waitsForWitnessThatFirstStartedAfterCopiesWereMade",
            withExceptions = AssertionFailedError.class)
    void resumesWithoutWitnessThatNeverStarted() {
        restoreNodes(addNodeAndCopyDisks());

        assertEquals(WitnessStatus.NONE, getStatus());
    }

    private List<DiskImage> addNodeAndCopyDisks() {
        addedNode.crashProcess(false);
        test.incrementCounter(1, 1);
        assertEquals(
                "",
                test.runCommand(
                        new Command.AddNode(SimulatedCluster.createNodeRecord(ADDED_NODE_ID, ADDED_NODE_ID, true))));
        return test.copyDisks();
    }

    private void restoreNodes(List<DiskImage> copies) {
        for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
            test.restoreNode(nodeId, copies.get(nodeId));
        }
        test.cluster.runFor(2 * SETTLING_MS);
    }

    private void assertWaitsAfterRestore(List<DiskImage> copies) {
        restoreNodes(copies);
        assertEquals(new WitnessStatus(AWAITING_WITNESSES, List.of(ADDED_NODE_ID), List.of(), List.of()), getStatus());
    }

    private WitnessStatus getStatus() {
        return test.cluster
                .getShard(SHARD_ID)
                .findLeader()
                .findStatus()
                .history()
                .witnesses();
    }
}
