package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The cluster of a random seed has the server's wiring, also with a fixed placement. */
final class DrawnClusterTest {
    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1, new CounterApplication(), ClusterOptions.drawOptions(new SplittableRandom(1), false));

    @Test
    void suspendsShardWhoseCommitOnlyItsWitnessesKnow() {
        cluster.waitUntilIdle(Scenario.TIMEOUT_MS);
        SimulatedShard shard =
                cluster.getShard(cluster.getDirectory().findShardId(CounterApplication.PARTITION.hashPartition(0)));
        Map<ReplicaHost, DiskImage.ReplicaImage> images = new LinkedHashMap<>();
        shard.getHosts().forEach(host -> images.put(host, host.copyFiles()));
        cluster.getRequests()
                .executeRequest(CounterApplication.INCREMENT, new Command(0, List.of(new CounterId(0, 0)), ""));
        cluster.runFor(Scenario.TIMEOUT_MS);

        shard.getHosts().forEach(ReplicaHost::closeReplica);
        images.forEach(ReplicaHost::restoreFiles);
        shard.getHosts().forEach(ReplicaHost::openReplica);
        cluster.runFor(Scenario.TIMEOUT_MS);

        assertTrue(shard.findLeader().findStatus().history().witnesses().suspended(), cluster::describeShards);
        assertEquals(
                cluster.getInitialState().getVersion(), cluster.getLatestState().getVersion());
    }
}
