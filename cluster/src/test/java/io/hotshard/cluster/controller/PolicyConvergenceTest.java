package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.PartitionRate;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After any history of faults and commands, the policies must not keep undoing each other's changes. */
final class PolicyConvergenceTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 100);
    private static final int PARTITION_COUNT = 8;

    /** Exceeds every delay of the policies. */
    private static final int SETTLE_SECONDS = 700;

    private static final int QUIET_SECONDS = 350;
    private static final int STEP_SECONDS = 7;

    static LongStream generateSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void stopsChangingTheDirectory(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int zoneCount = random.nextInt(1, 5);
        int generalNodeCount = random.nextInt(3, 9);
        PolicyModel model = new PolicyModel(
                IntStream.range(0, generalNodeCount + random.nextInt(2) * random.nextInt(7))
                        .mapToObj(nodeId -> PolicyModel.createNode(
                                nodeId, "z" + random.nextInt(zoneCount), nodeId >= generalNodeCount))
                        .toList(),
                random.nextInt(1, generalNodeCount + 1));
        model.awaitsNewMembers = true;
        model.backgroundCallsPerSecond = random.nextInt(10_000);
        model.runFor(1);
        for (int remaining = random.nextInt(1, 16); remaining > 0; remaining--) {
            model.completesChanges = random.nextInt(3) == 0;
            injectEvent(model, random);
            model.runFor(random.nextBoolean() ? random.nextInt(3) : random.nextInt(30));
        }

        model.completesChanges = true;
        model.runFor(SETTLE_SECONDS, STEP_SECONDS);
        ClusterState settledState = model.state;
        model.runFor(QUIET_SECONDS, STEP_SECONDS);

        assertEquals(
                settledState.getVersion(),
                model.state.getVersion(),
                () -> "deadNodeIds=" + model.deadNodeIds + " " + model.state.getNodes() + " "
                        + model.state.selectChanges(settledState.getVersion()));
    }

    private static void injectEvent(PolicyModel model, SplittableRandom random) {
        int nodeCount = model.state.getNodes().size();
        int nodeId = random.nextInt(nodeCount);
        String partition = "event:" + random.nextInt(PARTITION_COUNT);
        switch (random.nextInt(10)) {
            case 0 -> model.deadNodeIds.add(nodeId);
            case 1 ->
                model.state.getShards().stream()
                        .filter(shard -> !shard.replicas().isStable())
                        .findFirst()
                        .ifPresent(shard ->
                                model.deadNodeIds.add(shard.getDataNodeIds().getLast()));
            case 2 -> model.deadNodeIds.remove(nodeId);
            case 3, 4 ->
                tryCommand(
                        model,
                        new Command.AddNode(
                                PolicyModel.createNode(nodeCount, "z" + random.nextInt(4), random.nextInt(4) == 0)));
            case 5 -> tryCommand(model, new Command.RemoveNode(nodeId));
            case 6 ->
                tryCommand(
                        model,
                        random.nextBoolean() ? new Command.Isolate(partition) : new Command.EndIsolation(partition));
            case 7 ->
                tryCommand(
                        model,
                        new Command.IsolatePartitions(
                                IntStream.range(0, random.nextInt(1, PARTITION_COUNT))
                                        .mapToObj(id -> new PartitionRate("event:" + id, random.nextInt(1, 80_000)))
                                        .toList(),
                                0,
                                false,
                                true));
            default -> {
                model.callRatesByPartition.put(partition, random.nextLong(3_000, 150_000));
                model.busyPercents.put(
                        model.state
                                .getOwner(Isolation.hashPartition(partition))
                                .getDataNodeIds()
                                .getFirst(),
                        90);
            }
        }
    }

    private static void tryCommand(PolicyModel model, Command command) {
        ClusterState state = model.state;
        try {
            model.applyCommand(command);
        } catch (IllegalArgumentException _) {
            assertEquals(state, model.state);
        }
    }
}
