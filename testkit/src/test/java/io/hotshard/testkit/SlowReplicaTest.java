package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ShardOptions;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of a shard's three replicas has a slow link or a slow disk. */
final class SlowReplicaTest {
    private static final int MIB = 1024 * 1024;
    private static final int PREFERRED_NODE_ID = 0;
    private static final int FOLLOWER_NODE_ID = 2;
    private static final int ROW_COUNT = 100;
    private static final int ROW_BYTES = 65_000;
    private static final int OVERWRITE_COUNT = 8;
    /** A checkpoint chunk of 1 MiB takes 280 ms, and the election timeout is 200 ms. */
    private static final int MEGABITS_PER_SECOND = 30;
    /** Delays each disk task and each callback by 20 to 1,000 ms. */
    private static final int DISK_SLOWDOWN = 5_000;
    /** Allows a handover and a few transfers with backoff. */
    private static final int MAX_ELECTION_COUNT = 10;

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1, new CounterApplication(), new ClusterOptions(3, 1, 3, 1, 0.2, 0.2, createOptions()));

    private final SimulatedShard shard = cluster.getShard(0);
    private final ReplicaHost follower =
            cluster.getNodes().get(FOLLOWER_NODE_ID).getHost(0);

    @BeforeEach
    void waitForPreferredLeader() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        cluster.runFor(Scenario.TIMEOUT_MS);
        Preconditions.requireState(
                shard.findLeader().getNode().getNodeId() == PREFERRED_NODE_ID, "the preferred replica does not lead");
    }

    @Test
    void restartedFollowerReceivesCheckpointOverSlowLink() {
        compactLogWithoutFollower();

        assertFollowerCatchesUpOverSlowLink();
    }

    @Test
    void emptiedFollowerReceivesCheckpointOverSlowLink() {
        compactLogWithoutFollower();
        follower.getFiles().restoreFiles(Map.of());

        assertFollowerCatchesUpOverSlowLink();
    }

    @Test
    void limitsElectionsWithSlowDiskOnPreferredReplica() {
        assertFewElectionsWithSlowDisk(PREFERRED_NODE_ID);
    }

    @Test
    void limitsElectionsWithSlowDiskOnOtherReplica() {
        assertFewElectionsWithSlowDisk(FOLLOWER_NODE_ID);
    }

    private void compactLogWithoutFollower() {
        follower.closeReplica();
        for (int callIndex = 0; callIndex < OVERWRITE_COUNT * ROW_COUNT; callIndex++) {
            writeRow(callIndex % ROW_COUNT, ROW_BYTES);
        }
        cluster.runFor(30_000);
        long logBytes = shard.findLeader().findStatus().logBytes();
        Preconditions.requireState(
                logBytes < OVERWRITE_COUNT * ROW_COUNT * ROW_BYTES / 2,
                "the leader has not compacted its log: logBytes=" + logBytes);
    }

    private void assertFollowerCatchesUpOverSlowLink() {
        SlowNetwork slowNetwork = new SlowNetwork(cluster, 1, MEGABITS_PER_SECOND);
        cluster.getNetwork()
                .setFrameFilter((senderNodeId, receiverNodeId, frame) -> receiverNodeId != FOLLOWER_NODE_ID
                        || slowNetwork.admitFrame(senderNodeId, receiverNodeId, frame));
        follower.openReplica();
        cluster.runFor(60_000);

        assertTrue(cluster.isHealthy(), cluster::describeShards);
    }

    private void assertFewElectionsWithSlowDisk(int nodeId) {
        long initialTerm = shard.getTerm();
        cluster.getNodes().get(nodeId).getHost(0).setDiskSlowdown(DISK_SLOWDOWN);
        for (int callIndex = 0; callIndex < 24; callIndex++) {
            writeRow(0, 0);
            cluster.runFor(5_000);
        }

        long electionCount = shard.getTerm() - initialTerm;
        assertTrue(electionCount <= MAX_ELECTION_COUNT, "electionCount=" + electionCount);
    }

    private void writeRow(long key, int rowBytes) {
        Command command = new Command(0, List.of(new CounterId(0, key)), "x".repeat(rowBytes));
        Preconditions.runSetup(() -> cluster.getRequests().executeRequest(INCREMENT, command));
    }

    /** Returns the defaults, except for a log segment size and a checkpoint interval of 1 MiB. */
    private static ShardOptions createOptions() {
        ShardOptions defaults = ShardOptions.createDefault(EventQueue.START_WALL_TIME_MS, 1L << 30);
        return new ShardOptions(
                defaults.clusterCreationTimeMs(),
                defaults.resultRetentionMs(),
                defaults.maxRowMemoryBytes(),
                defaults.resultMemoryBytes(),
                defaults.maxQueuedBytes(),
                defaults.minUsableDiskBytes(),
                MIB,
                MIB,
                defaults.electionTimeoutMs(),
                defaults.batchIntervalUs());
    }
}
