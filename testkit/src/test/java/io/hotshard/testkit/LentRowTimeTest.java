package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT_WITH_TIME;
import static io.hotshard.testkit.CounterApplication.PARTITION;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.engine.loan.LoanMessage;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each of two shards has one replica, so one clock sets its time. */
final class LentRowTimeTest {
    private static final int BORROWER = 0;
    private static final int OWNER = 1;
    private static final int SKEW_MS = 800;
    private static final int STALL_MS = 350;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CounterApplication(),
            new ClusterOptions(
                            2,
                            2,
                            1,
                            1,
                            0.2,
                            0.2,
                            ClusterOptions.createUnreplicated(1).shardOptions())
                    .withScripted(true));

    @Test
    void keepsTimeOfBorrowerWhoseReturnArrivesDuringAStallOfTheOwner() {
        ScriptedNetwork network = new ScriptedNetwork(cluster);
        cluster.getNetwork().setFrameFilter(network);
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        SimulatedNode owner = cluster.getShard(OWNER).findLeader().getNode();
        // The owner's last reading of its clocks precedes the stall, during which the borrower executes.
        cluster.getShard(BORROWER).findLeader().getNode().setWallOffsetMs(SKEW_MS + STALL_MS);
        HeldFrames returns = network.holdMessages(LoanMessage.Return.class);
        long borrowerTimeMs = incrementCounter(BORROWER);
        cluster.runFor(1);

        owner.skipMonotonicTime(STALL_MS * EventQueue.MS);
        owner.setWallOffsetMs(STALL_MS);
        returns.releaseFrames();

        long ownerTimeMs = incrementCounter(OWNER);
        assertTrue(ownerTimeMs >= borrowerTimeMs, "ownerTimeMs=" + ownerTimeMs + ", borrowerTimeMs=" + borrowerTimeMs);
    }

    /** Returns the call's time. */
    private long incrementCounter(int homeShardId) {
        Command command =
                new Command(findPartitionId(homeShardId), List.of(new CounterId(findPartitionId(OWNER), 0)), "");
        return cluster.getRequests()
                .executeRequest(INCREMENT_WITH_TIME, command)
                .requireResult()
                .getValue()
                .values()
                .getFirst();
    }

    private long findPartitionId(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(PARTITION.hashPartition(id)) == shardId)
                .findFirst()
                .orElseThrow();
    }
}
