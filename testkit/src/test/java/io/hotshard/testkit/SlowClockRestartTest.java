package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.Preconditions.requireState;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica restarts with a clock that is an hour behind, and a minority of the others crashes. */
final class SlowClockRestartTest {
    private static final int SLOW_NODE_ID = 1;

    @AutoClose
    private SimulatedCluster cluster;

    @ParameterizedTest(name = "replicaCount={0}")
    @ValueSource(ints = {3, 5})
    void acceptsWritesIfRestartPrecedesCrashes(int replicaCount) {
        startCluster(replicaCount);
        restartWithSlowClock();
        for (int nodeId = replicaCount / 2 + 1; nodeId < replicaCount; nodeId++) {
            crashNode(nodeId);
        }

        assertNull(sendWriteAfterMaxIdLead().error());
    }

    @Test
    void acceptsWritesIfRestartIsBetweenTwoCrashes() {
        startCluster(5);
        crashNode(3);
        restartWithSlowClock();
        crashNode(4);

        assertNull(sendWriteAfterMaxIdLead().error());
    }

    @Test
    void acceptsWritesIfClockFallsBehindAfterRestartAndTwoCrashes() {
        startCluster(5);
        crashNode(3);
        restartWithOffset(0);
        crashNode(4);
        cluster.getNodes().get(SLOW_NODE_ID).setWallOffsetMs(-Scenario.HOUR_MS);

        assertNull(sendWriteAfterMaxIdLead().error());
    }

    @Test
    void acceptsWritesIfOtherClocksDifferAndLeaderCrashes() {
        startCluster(5);
        cluster.getNodes().get(2).setWallOffsetMs(-300);
        cluster.getNodes().get(4).setWallOffsetMs(Scenario.HOUR_MS);
        crashNode(3);
        restartWithSlowClock();
        crashNode(0);

        assertNull(sendWriteAfterMaxIdLead().error());
    }

    private void startCluster(int replicaCount) {
        cluster = new SimulatedCluster(
                1,
                new CounterApplication(),
                new ClusterOptions(
                        replicaCount,
                        1,
                        replicaCount,
                        1,
                        0.2,
                        0.2,
                        ClusterOptions.createUnreplicated(1).shardOptions()));
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        cluster.runFor(1_000);
    }

    private void crashNode(int nodeId) {
        cluster.getNodes().get(nodeId).crashProcess(false);
        cluster.runFor(1_000);
    }

    private void restartWithSlowClock() {
        restartWithOffset(-Scenario.HOUR_MS);
    }

    private void restartWithOffset(long offsetMs) {
        crashNode(SLOW_NODE_ID);
        SimulatedNode node = cluster.getNodes().get(SLOW_NODE_ID);
        node.setWallOffsetMs(offsetMs);
        node.startProcess();
        cluster.runFor(5_000);
    }

    private CallOutcome<?> sendWriteAfterMaxIdLead() {
        requireState(sendWrite().error() == null, "the shard has no quorum");
        cluster.runFor(ShardMetadata.MAX_ID_LEAD_MS + 5_000);
        return sendWrite();
    }

    private CallOutcome<?> sendWrite() {
        Requests requests = cluster.getRequests();
        var command = new CounterApplication.Command(1, List.of(new CounterId(1, 0)), "");
        return requests.submitCall(INCREMENT, command, requests.createRequestId(INCREMENT))
                .get();
    }
}
