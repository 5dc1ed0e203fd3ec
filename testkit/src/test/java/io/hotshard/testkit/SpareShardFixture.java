package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.Preconditions.requireState;

import io.hotshard.api.Catalog;
import io.hotshard.api.HotshardException;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.ClusterVersions;
import java.util.List;
import org.junit.jupiter.api.AutoClose;

/** A cluster whose reserved nodes host an isolated partition. */
abstract class SpareShardFixture {
    static final long PARTITION_ID = 1;
    static final String PARTITION = RestorableCluster.getPartition(PARTITION_ID);
    static final long HASH = Isolation.hashPartition(PARTITION);
    static final List<Integer> RESERVED_NODE_IDS = List.of(3, 4, 5);

    @AutoClose
    final ControlledCluster test;

    SpareShardFixture() {
        this(ClusterVersions.SUPPORTED.latest());
    }

    SpareShardFixture(int initialClusterVersion) {
        ClusterOptions options =
                ControlledCluster.createOptions(3, RESERVED_NODE_IDS.size(), 3, ControlOptions.createDefault(1L << 32));
        test = new ControlledCluster(
                new SimulatedCluster(1, new Catalog(new CounterApplication()), options, initialClusterVersion));
    }

    /** Returns the dedicated shard, which is on the reserved nodes. */
    int isolateOnReservedNodes() {
        test.cluster.waitUntilHealthy(TIMEOUT_MS);
        RESERVED_NODE_IDS.forEach(
                nodeId -> runCommand(new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId, true))));
        test.waitUntilSettled();
        int shardId = isolatePartition();
        ShardRecord shard = test.getState().getShard(shardId);
        requireState(shard.getDataNodeIds().containsAll(RESERVED_NODE_IDS), shard + " is not on the reserved nodes");
        return shardId;
    }

    int isolatePartition() {
        runCommand(new Command.Isolate(PARTITION));
        test.waitForState(state -> state.getOwner(HASH).dedicated(), TIMEOUT_MS);
        return test.getState().getOwner(HASH).shardId();
    }

    void endIsolation(int shardId) {
        runCommand(new Command.EndIsolation(PARTITION));
        test.waitForState(state -> state.getShard(shardId).isSpare(), TIMEOUT_MS);
        test.waitUntilSettled();
    }

    void removeStoppedNodes(List<Integer> nodeIds) {
        nodeIds.forEach(nodeId -> test.getNode(nodeId).destroyMachine());
        nodeIds.forEach(nodeId -> runCommand(new Command.RemoveNode(nodeId)));
        test.events.runFor(TIMEOUT_MS);
    }

    List<Integer> listRemovedNodeIds() {
        return RESERVED_NODE_IDS.stream()
                .filter(nodeId -> test.getState().getNode(nodeId).isRemoved())
                .toList();
    }

    void runCommand(Command command) {
        HotshardException error = test.runCommand(0, command);
        requireState(error == null, command + " failed: " + error);
    }
}
