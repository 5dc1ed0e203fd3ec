package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static io.hotshard.testkit.CounterApplication.READ;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.TransactionFunction;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.CounterApplication.Counts;
import java.util.List;

/** Reads and increments a counter on chosen machines of a cluster with one shard. No result may miss an acknowledged increment. */
final class SplitBrainProbe {
    static final int SHARD_ID = 0;

    private static final int REPLY_TIMEOUT_MS = 50;
    private static final Command COMMAND = new Command(0, List.of(new CounterId(0, 0)), "");

    private final SimulatedCluster cluster;
    private long acknowledgedCount;

    SplitBrainProbe(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    /** Returns whether one of machines acknowledged an increment. */
    boolean probeMachines(List<SimulatedNode> machines) {
        long previousCount = acknowledgedCount;
        for (SimulatedNode machine : machines) {
            checkCall(READ, machine, acknowledgedCount);
            checkCall(INCREMENT, machine, acknowledgedCount + 1);
        }
        return acknowledgedCount > previousCount;
    }

    void assertServing(List<SimulatedNode> machines) {
        assertTrue(probeMachines(machines), () -> "none of " + machines + " serves:" + cluster.describeShards());
    }

    /** Checks that the current machines become healthy, with equal rows and every acknowledged increment. */
    void checkConvergence() {
        cluster.waitUntilIdle(ControlledCluster.TIMEOUT_MS);
        cluster.getShards().forEach(SimulatedShard::checkEqualRows);
        assertServing(cluster.getNodes());
    }

    private void checkCall(TransactionFunction<Command, Counts> function, SimulatedNode machine, long minCount) {
        DirectCall call = new DirectCall(
                        cluster, function, COMMAND, cluster.getRequests().createRequestId(INCREMENT))
                .sendTo(machine.getHost(SHARD_ID));
        cluster.runFor(REPLY_TIMEOUT_MS);
        if (call.hasResult()) {
            long count = call.awaitCount();
            assertTrue(
                    count >= minCount,
                    function + " on " + machine + " returned count=" + count + " after acknowledgedCount="
                            + acknowledgedCount);
            acknowledgedCount = count;
        }
    }
}
