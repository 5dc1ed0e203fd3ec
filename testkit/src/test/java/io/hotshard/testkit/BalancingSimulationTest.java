package io.hotshard.testkit;

import static io.hotshard.testkit.ControlledCluster.TIMEOUT_MS;
import static io.hotshard.testkit.PaddedListApplication.GET_PADDING_LENGTH;
import static io.hotshard.testkit.PaddedListApplication.PUT_PADDING;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.testkit.PaddedListApplication.Padding;
import io.hotshard.testkit.PaddedListApplication.Partition;
import io.hotshard.testkit.listappend.ListAppendWorkload;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives the controller a reason for each of its automatic decisions, while list-append requests run and faults
 * interrupt it. Afterwards the decision must be carried out, and the history must be strictly serializable.
 */
@ParameterizedClass(name = "seed={0}")
@MethodSource("generateSeeds")
class BalancingSimulationTest {
    private static final long NODE_MEMORY_BYTES = 24 << 20;
    private static final ControlOptions OPTIONS = new ControlOptions(200, 2500, 200, 1000, 1000, NODE_MEMORY_BYTES);
    private static final int FAULT_PERIOD_MS = 4000;
    private static final int PADDING_LENGTH = 16 * 1024;
    private static final long HOT_PARTITION_ID = 0;
    private static final String HOT_PARTITION = "group:" + HOT_PARTITION_ID;
    private static final long HOT_HASH = Isolation.hashPartition(HOT_PARTITION);

    private final SplittableRandom random;
    private boolean hotLoadEnabled = true;

    BalancingSimulationTest(long seed) {
        random = new SplittableRandom(seed);
    }

    static LongStream generateSeeds() {
        long firstSeed = Long.getLong("simulation.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Integer.getInteger("simulation.seedCount", 2));
    }

    @Test
    void isolatesPartitionThatStaysHotAndReturnsItWhenItHasCooled() {
        try (ControlledCluster test = createCluster(7, 0, 7)) {
            Simulation simulation = startSimulation(test);
            ShardRecord source = test.getState().getOwner(HOT_HASH);
            scheduleHotLoad(test, findPartitionIds(test, source.shardId(), 50));

            runFaults(simulation);
            test.waitForState(state -> state.getOwner(HOT_HASH).hasIsolation(), TIMEOUT_MS);
            ShardRecord owner = test.getState().getOwner(HOT_HASH);
            assertEquals(List.of(new Isolation(HOT_PARTITION, true)), owner.isolations());

            hotLoadEnabled = false;
            runFaults(simulation);
            test.waitForState(state -> state.getOwner(HOT_HASH).isGeneral(), TIMEOUT_MS);
            simulation.runLivenessPhase();
        }
    }

    @Test
    void separatesAnnouncedPartitionsThatExceedTheirRates() {
        try (ControlledCluster test = createCluster(9, 0, 3)) {
            Simulation simulation = startSimulation(test);
            List<PartitionRate> rates = LongStream.range(0, 5)
                    .mapToObj(id -> new PartitionRate("group:" + id, 10))
                    .toList();
            assertNull(test.runCommand(0, new Command.IsolatePartitions(rates, 2_500, false, false)));
            long otherHash = Isolation.hashPartition("group:1");
            test.waitForState(state -> state.getOwner(HOT_HASH).ranges().size() == rates.size(), TIMEOUT_MS);
            scheduleHotWrites(test);
            runFaults(simulation);

            test.waitForState(
                    state -> state.getOwner(HOT_HASH).isShared()
                            && state.getOwner(otherHash).isShared()
                            && !state.getOwner(HOT_HASH).equals(state.getOwner(otherHash)),
                    TIMEOUT_MS);
            hotLoadEnabled = false;
            simulation.runLivenessPhase();
        }
    }

    @Test
    void spreadsReplicasOverAZoneThatIsAdded() {
        try (ControlledCluster test = createCluster(6, 3, 2)) {
            Simulation simulation = startSimulation(test);
            for (int nodeId = 6; nodeId < 9; nodeId++) {
                test.runCommand(0, new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, 2, false)));
            }

            runFaults(simulation);
            simulation.runLivenessPhase();

            ClusterState state = test.getState();
            for (ShardRecord shard : findGeneralShards(state)) {
                List<String> zones = shard.getDataNodeIds().stream()
                        .map(nodeId -> state.getNode(nodeId).zone())
                        .sorted()
                        .toList();
                assertEquals(List.of("zone0", "zone1", "zone2"), zones, shard.toString());
            }
        }
    }

    @Test
    void relievesShardThatUsesMostOfItsMemory() {
        try (ControlledCluster test = createCluster(5, 0, 5)) {
            Simulation simulation = startSimulation(test);
            Requests requests = test.cluster.getRequests();
            // A replica's part of the node's memory is 8 MiB, and these rows take 5 MiB.
            List<Long> partitionIds = findPartitionIds(test, 0, 320);
            for (long partitionId : partitionIds) {
                requests.executeRequest(PUT_PADDING, new Padding(partitionId, "x".repeat(PADDING_LENGTH)));
            }

            runFaults(simulation);
            test.waitUntilSettled();
            simulation.runLivenessPhase();

            for (SimulatedShard shard : test.cluster.getShards()) {
                long rowBytes = Objects.requireNonNull(
                                shard.getHosts().getFirst().findStatus())
                        .rowMemoryBytes();
                assertTrue(rowBytes <= NODE_MEMORY_BYTES / 3 * 0.6, "rowBytes=" + rowBytes + shard.describeReplicas());
            }
            for (long partitionId : partitionIds) {
                int length = requests.executeRequest(GET_PADDING_LENGTH, new Partition(partitionId))
                        .requireResult()
                        .getValue()
                        .characterCount();
                assertEquals(PADDING_LENGTH, length, "partitionId=" + partitionId);
            }
        }
    }

    @Test
    void balancesLeadersAfterNodesAreReplaced() {
        try (ControlledCluster test = createCluster(6, 2, 6)) {
            Simulation simulation = startSimulation(test);
            for (int index = 0; index < 2; index++) {
                test.runCommand(5, new Command.RemoveNode(index));
                test.runCommand(5, new Command.AddNode(SimulatedCluster.createNodeRecord(6 + index, 6 + index, false)));
            }

            runFaults(simulation);
            simulation.runLivenessPhase();
            // A restarted shard returns to its preferred leader once it is quiet.
            test.events.runFor(2000);

            List<Integer> leaderNodeIds = test.cluster.getShards().stream()
                    .map(shard -> Objects.requireNonNull(shard.findLeader()))
                    .filter(leader ->
                            !test.getState().getShard(leader.getShardId()).isDirectory())
                    .map(leader -> leader.getNode().getNodeId())
                    .sorted()
                    .toList();
            assertEquals(List.of(2, 3, 4, 5, 6, 7), leaderNodeIds, test.cluster.describeShards());
        }
    }

    private ControlledCluster createCluster(int nodeCount, int spareNodeCount, int zoneCount) {
        return new ControlledCluster(random.nextLong(), nodeCount, spareNodeCount, zoneCount, OPTIONS);
    }

    private Simulation startSimulation(ControlledCluster test) {
        Simulation simulation = new Simulation(random.split(), new ListAppendWorkload(random.split()), test.cluster);
        simulation.startTraffic();
        return simulation;
    }

    /** Random range moves would do the controller's work, and a lost disk can stop a shard until it is recovered. */
    private static void runFaults(Simulation simulation) {
        simulation.runWithFaults(fault -> fault != Fault.RANGE_MOVE && !fault.damagesDisk(), FAULT_PERIOD_MS);
    }

    /** Reads the hot partition 2,000 times a second, and the others 1,000 times together. */
    private void scheduleHotLoad(ControlledCluster test, List<Long> otherPartitionIds) {
        test.events.schedule(EventQueue.MS / 3, () -> {
            if (hotLoadEnabled) {
                long partitionId = random.nextInt(3) > 0
                        ? HOT_PARTITION_ID
                        : otherPartitionIds.get(random.nextInt(otherPartitionIds.size()));
                test.cluster.getRequests().submitCall(GET_PADDING_LENGTH, new Partition(partitionId), null);
                scheduleHotLoad(test, otherPartitionIds);
            }
        });
    }

    /** Writes each of the partitions 0 and 1 about 1,500 times a second. */
    private void scheduleHotWrites(ControlledCluster test) {
        test.events.schedule(EventQueue.MS / 3, () -> {
            if (hotLoadEnabled) {
                test.cluster.getRequests().submitCall(PUT_PADDING, new Padding(random.nextInt(2), ""), null);
                scheduleHotWrites(test);
            }
        });
    }

    private static List<Long> findPartitionIds(ControlledCluster test, int shardId, int count) {
        return LongStream.iterate(HOT_PARTITION_ID + 1, partitionId -> partitionId + 1)
                .filter(partitionId -> test.getState()
                                .getOwner(GET_PADDING_LENGTH.hashHomePartition(new Partition(partitionId)))
                                .shardId()
                        == shardId)
                .limit(count)
                .boxed()
                .toList();
    }

    private static List<ShardRecord> findGeneralShards(ClusterState state) {
        return state.getDataShards().stream().filter(ShardRecord::isGeneral).toList();
    }
}
