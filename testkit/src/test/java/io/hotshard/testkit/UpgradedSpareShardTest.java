package io.hotshard.testkit;

import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.controller.Command;
import io.hotshard.protocol.ClusterVersions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A controller of release 0.4.0 can have reused a replica from before cluster version 3 without a new membership version. */
final class UpgradedSpareShardTest extends SpareShardFixture {
    private static final int DELETION_TIMEOUT_MS = 15_000;

    UpgradedSpareShardTest() {
        super(ClusterVersions.V2);
    }

    @ParameterizedTest(name = "ownsRange={0}")
    @ValueSource(booleans = {true, false})
    void keepsAbandonedReplicaOnlyIfItOwnsARange(boolean ownsRange) {
        int shardId = isolateOnReservedNodes();
        test.waitUntilSettled();
        SimulatedNode returningNode = test.getNode(5);
        if (ownsRange) {
            returningNode.crashProcess(false);
            runCommand(new Command.EndIsolation(PARTITION));
            test.waitForState(state -> state.getShard(shardId).isSpare(), ControlledCluster.TIMEOUT_MS);
        } else {
            endIsolation(shardId);
            returningNode.crashProcess(false);
        }
        test.cluster.getNodes().forEach(node -> node.raiseClusterVersion(ClusterVersions.V3));
        removeStoppedNodes(List.of(4));
        requireState(test.getState().getShard(shardId).replicas().isAbandonedAsUnused(), "the abandonment is unproven");
        ReplicaHost host = returningNode.getHost(shardId);

        returningNode.startProcess();
        test.events.runFor(DELETION_TIMEOUT_MS);

        assertEquals(ownsRange, host.getFiles().getUsedBytes() > 0);
    }
}
