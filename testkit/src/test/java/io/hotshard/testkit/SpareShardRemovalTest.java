package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.api.HotshardException;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** The reserved nodes of an ended isolation keep a shard without ranges. */
final class SpareShardRemovalTest {
    private static final String PARTITION = "group:1";
    private static final long HASH = Isolation.hashPartition(PARTITION);
    private static final List<Integer> RESERVED_NODE_IDS = List.of(3, 4, 5);

    @AutoClose
    private final ControlledCluster test = new ControlledCluster(3, RESERVED_NODE_IDS.size());

    @Test
    @ExpectedToFail(
            value = "a spare shard needs a leader to give up its nodes",
            withExceptions = AssertionFailedError.class)
    void removesStoppedNodesOfSpareShard() {
        test.cluster.waitUntilHealthy(TIMEOUT_MS);
        RESERVED_NODE_IDS.forEach(
                nodeId -> runCommand(new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true))));
        test.waitUntilSettled();
        runCommand(new Command.Isolate(PARTITION));
        test.waitForState(state -> state.getOwner(HASH).dedicated(), TIMEOUT_MS);
        ShardRecord shard = test.getState().getOwner(HASH);
        requireState(shard.getVoterNodeIds().containsAll(RESERVED_NODE_IDS), shard + " is not on the reserved nodes");
        runCommand(new Command.EndIsolation(PARTITION));
        test.waitForState(state -> state.getShard(shard.shardId()).isSpare(), TIMEOUT_MS);
        test.waitUntilSettled();

        RESERVED_NODE_IDS.forEach(nodeId -> test.getNode(nodeId).destroyMachine());
        RESERVED_NODE_IDS.forEach(nodeId -> runCommand(new Command.RemoveNode(nodeId)));
        test.events.runFor(2 * TIMEOUT_MS);

        assertEquals(
                RESERVED_NODE_IDS,
                RESERVED_NODE_IDS.stream()
                        .filter(nodeId -> test.getState().getNode(nodeId).isRemoved())
                        .toList(),
                "removedNodeIds");
    }

    private void runCommand(Command command) {
        HotshardException error = test.runCommand(0, command);
        requireState(error == null, command + " failed: " + error);
    }
}
