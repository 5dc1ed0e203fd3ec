package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.testkit.DataLossCluster.Backup;
import io.hotshard.testkit.DataLossCluster.Conflict;
import io.hotshard.testkit.ScriptedNetwork.HeldFrames;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores and recovers random shards under load. The system property dataLossSeedCount runs more seeds. */
class DataLossSimulationTest {
    private static final int ROUND_COUNT = 4;
    private static final int PAYERS_PER_SHARD = 12;
    private static final int DETECTION_TIMEOUT_MS = 3000;

    private SplittableRandom random;
    private int shardCount;

    @AutoClose
    private DataLossCluster simulation;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("dataLossSeedCount", 20));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void detectsAndSettlesEveryLossWithWitnesses(long seed) {
        runSeed(seed, true);
    }

    /** The shards' comparisons with each other must suffice, since witnesses can lose their records too. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void detectsAndSettlesEveryLoss(long seed) {
        runSeed(seed, false);
    }

    private void runSeed(long seed, boolean hasWitnesses) {
        random = new SplittableRandom(seed);
        shardCount = random.nextInt(2, 5);
        ClusterOptions drawn = ClusterOptions.drawOptions(random, false);
        simulation = new DataLossCluster(
                seed,
                new ClusterOptions(
                                drawn.nodeCount(),
                                shardCount,
                                drawn.replicaCount(),
                                drawn.clientCount(),
                                drawn.maxLatencyMs(),
                                drawn.maxDiskDelayMs(),
                                drawn.shardOptions())
                        .withScripted(!hasWitnesses));
        FeedChecker feeds = new FeedChecker(simulation.cluster, new SplittableRandom(~seed), true);
        for (int round = 0; round < ROUND_COUNT; round++) {
            runRound();
        }
        simulation
                .streamShardIds()
                .forEach(merchantShardId -> simulation
                        .streamShardIds()
                        .forEach(payerShardId -> simulation.completePayment(merchantShardId, payerShardId, 0)));
        simulation.checkInvariants();
        feeds.checkFeeds();
    }

    private void runRound() {
        long initialImbalance = simulation.computeImbalance();
        boolean losesAllShards = random.nextInt(3) == 0;
        List<Integer> lostShardIds = simulation
                .streamShardIds()
                .filter(_ -> losesAllShards || random.nextBoolean())
                .boxed()
                .toList();
        boolean forced = random.nextBoolean();

        HeldFrames delayedFrames =
                simulation.network.holdFrames(frame -> !frame.messages().isEmpty() && random.nextInt(20) == 0);
        loseHistory(lostShardIds, forced);
        runLoad(600);
        delayedFrames.releaseFrames();
        simulation.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
        simulation.cluster.runFor(DETECTION_TIMEOUT_MS);

        List<Conflict> conflicts = simulation.collectConflicts();
        Stream<Integer> suspendedShardIds = simulation
                .streamShardIds()
                .boxed()
                .filter(shardId -> !simulation
                        .getHistoryStatus(shardId)
                        .witnesses()
                        .conflictingNodeIds()
                        .isEmpty());
        for (int shardId : Stream.concat(conflicts.stream().map(Conflict::shardId), suspendedShardIds)
                .distinct()
                .toList()) {
            assertTrue(!forced && lostShardIds.contains(shardId), "shardId=" + shardId + " reports " + conflicts);
            simulation.acceptDataLoss(shardId);
            runLoad(300);
        }
        simulation.checkInvariants();
        assertEquals(List.of(), simulation.collectConflicts());
        if (!forced && conflicts.isEmpty()) {
            assertEquals(initialImbalance, simulation.computeImbalance(), "the imbalance without a reported conflict");
        }
    }

    /** Copies the shards' replicas at different times, and later restores all copies or recovers from one. */
    private void loseHistory(List<Integer> shardIds, boolean forced) {
        runLoad(200);
        int maxCopyIntervalMs = 1 << random.nextInt(7);
        List<Backup> backups = new ArrayList<>();
        for (int shardId : shardIds) {
            List<ReplicaHost> hosts = simulation.getHosts(shardId);
            for (ReplicaHost host : forced ? List.of(hosts.get(random.nextInt(hosts.size()))) : hosts) {
                backups.add(Backup.copyReplica(host));
                runLoad(maxCopyIntervalMs);
            }
        }
        while (random.nextBoolean()) {
            simulation.restartLeader(random.nextInt(shardCount));
            runLoad(100);
        }
        if (forced) {
            backups.forEach(simulation::recoverFromSurvivor);
        } else {
            simulation.restoreReplicas(backups);
        }
    }

    private void runLoad(int maxDurationMs) {
        for (int remainingMs = random.nextInt(maxDurationMs); remainingMs > 0; remainingMs--) {
            if (random.nextInt(3) == 0) {
                simulation.submitPayment(
                        random.nextInt(shardCount), random.nextInt(shardCount), random.nextInt(PAYERS_PER_SHARD));
            }
            simulation.cluster.runFor(1);
        }
    }
}
