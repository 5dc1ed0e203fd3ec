package io.hotshard.cluster.controller;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Limits;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.replication.Members;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller plans only states that nodes and replicas accept, also while several arbiters of one shard vote. */
final class DirectoryValidityTest {
    private static final int SEED_COUNT = Integer.getInteger("simulation.seedCount", 200);
    private static final List<Integer> FIRST_ZONE = List.of(0, 3);

    @Test
    void removesRunningNodeOnlyAfterDemotedReplicasReturn() {
        PolicyModel model = createClusterWithTwoArbiters();

        model.applyCommand(new Command.RemoveNode(4));
        runAndValidate(model, 60);
        assertEquals(5, getDirectoryReplicas(model).dataNodeIds().size());
        assertEquals(2, getDirectoryReplicas(model).arbiterNodeIds().size());

        model.deadNodeIds.clear();
        runAndValidate(model, 60);
        assertTrue(model.state.getNode(4).isRemoved());
    }

    @ParameterizedTest(name = "demotedNodeId={0}")
    @ValueSource(ints = {0, 3})
    void shrinksDirectoryByDemotedReplicaFirst(int demotedNodeId) {
        PolicyModel model = createClusterWithTwoArbiters();

        model.applyCommand(new Command.RemoveNode(4));
        model.applyCommand(new Command.RemoveNode(demotedNodeId));
        runAndValidate(model, 60);

        assertEquals(3, getDirectoryReplicas(model).dataNodeIds().size());
    }

    @Test
    void replacesStoredSetWithTooManyArbiters() {
        PolicyModel model = createClusterWithTwoArbiters();
        Plan plan = new Plan(model.state);
        plan.putNode(model.state.getNode(4).withState(NodeRecord.State.LEAVING));
        plan.putShard(createInvalidRecord(model));
        model.state = plan.getState();
        model.completesChanges = false;

        runAndValidate(model, 1);

        ReplicaSet replicas = getDirectoryReplicas(model);
        assertEquals(List.of(4), replicas.leavingNodeIds());
        assertEquals(1, replicas.leavingArbiterNodeIds().size());
    }

    @Test
    void discardsStepWhoseResultAReaderRejects() {
        PolicyModel model = createClusterWithTwoArbiters();
        Plan plan = new Plan(model.state);
        ShardRecord shardOnUnknownNode = model.state.getShard(0).withDataNodes(List.of(1, 2, 99));

        for (ShardRecord shard : List.of(createInvalidRecord(model), shardOnUnknownNode)) {
            assertThrows(IllegalArgumentException.class, () -> plan.applyValidated(() -> plan.putShard(shard)));
            assertSame(model.state, plan.getState());
        }
    }

    @Test
    void refusesNodeWithWhichTheNextControllerCouldNotReadTheDirectory() {
        PolicyModel model = PolicyModel.createCluster(3, 1);
        String machine = "m".repeat(60_000);
        Runnable addition = () -> {
            int nodeId = model.state.getNodes().size();
            model.applyCommand(new Command.AddNode(
                    new NodeRecord(nodeId, "m" + nodeId + ":1", "", machine, "z0", true, NodeRecord.State.ACTIVE)));
        };
        for (int count = 0; count < Limits.MAX_RESULT_BYTES / machine.length(); count++) {
            addition.run();
        }

        assertThrows(IllegalArgumentException.class, addition::run);
    }

    @ParameterizedTest(name = "isRecovering={0}")
    @ValueSource(booleans = {true, false})
    void abandonsInitialShardOfOutdatedDirectoryOnlyIfOtherShardsOwnAllHashes(boolean isRecovering) {
        PolicyModel model = PolicyModel.createCluster(6, 2);
        List<Integer> nodeIds = model.state.getShard(1).getDataNodeIds();
        Plan plan = new Plan(model.state);
        plan.putShard(model.state.getShard(1).withReplicas(ReplicaSet.createInitial(nodeIds, List.of())));
        plan.putShard(ShardRecord.createSpare(2, ReplicaSet.createInitial(nodeIds, List.of())));
        model.state = plan.getState();
        model.deadNodeIds.addAll(nodeIds.subList(0, 2));
        model.view.setRecovering(isRecovering);
        model.view.setPossiblyRestored(!isRecovering);

        runAndValidate(model, 60);
        assertEquals(nodeIds, model.state.getShard(1).getDataNodeIds());

        model.deadNodeIds.clear();
        plan = new Plan(model.state);
        plan.putShard(ShardRecord.createSpare(3, ReplicaSet.createInitial(List.of(6, 7, 8), List.of())));
        for (int nodeId = 6; nodeId <= 8; nodeId++) {
            plan.putNode(PolicyModel.createNode(nodeId, true));
            model.deadNodeIds.add(nodeId);
        }
        model.state = plan.getState();
        runAndValidate(model, 60);
        assertFalse(model.state.getShard(1).getDataNodeIds().isEmpty());
        assertEquals(List.of(), model.state.getShard(3).getDataNodeIds());
    }

    static LongStream generateSeeds() {
        return LongStream.range(0, SEED_COUNT);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void plansValidStatesForRandomCommandsDuringOutage(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int generalNodeCount = random.nextInt(5, 8);
        PolicyModel model = createCluster(generalNodeCount, random.nextInt(2, 6));
        model.awaitsNewMembers = random.nextBoolean();
        model.runFor(1);
        model.deadNodeIds.addAll(getDirectoryReplicas(model).dataNodeIds().subList(1, 3));
        runAndValidate(model, 8);
        assertEquals(2, getDirectoryReplicas(model).arbiterNodeIds().size());

        for (int remainingCount = random.nextInt(1, 20); remainingCount > 0; remainingCount--) {
            model.completesChanges = random.nextInt(3) != 0;
            injectEvent(model, random);
            runAndValidate(model, random.nextBoolean() ? random.nextInt(3) : random.nextInt(30));
        }

        model.completesChanges = true;
        model.deadNodeIds.clear();
        runAndValidate(model, 90);
        ReplicaSet replicas = getDirectoryReplicas(model);
        assertEquals(List.of(), replicas.arbiterNodeIds());
        assertTrue(
                replicas.dataNodeIds().stream()
                        .allMatch(nodeId -> model.state.getNode(nodeId).isActive()),
                replicas::toString);
    }

    private static void injectEvent(PolicyModel model, SplittableRandom random) {
        int nodeCount = model.state.getNodes().size();
        int nodeId = random.nextInt(nodeCount);
        String partition = "event:" + random.nextInt(3);
        switch (random.nextInt(10)) {
            case 0 -> model.deadNodeIds.add(nodeId);
            case 1 -> model.deadNodeIds.remove(nodeId);
            case 2 ->
                tryCommand(
                        model,
                        new Command.AddNode(
                                PolicyModel.createNode(nodeCount, "z" + random.nextInt(3), random.nextBoolean())));
            case 3 -> tryCommand(model, new Command.CancelRemoval(nodeId));
            case 4 -> tryCommand(model, new Command.PrepareStop(nodeId));
            case 5 -> tryCommand(model, new Command.Isolate(partition));
            case 6 -> tryCommand(model, new Command.EndIsolation(partition));
            default -> tryCommand(model, new Command.RemoveNode(nodeId));
        }
    }

    /** Bypasses {@link Plan#applyValidated}, which would turn an invalid result into a refusal. */
    private static void tryCommand(PolicyModel model, Command command) {
        Plan plan = new Plan(model.state);
        try {
            Commands.applyCommand(command, model.view, plan);
        } catch (IllegalArgumentException _) {
            assertSame(model.state, plan.getState());
        }
        model.state = plan.getState();
        validateState(model.state);
    }

    private static void runAndValidate(PolicyModel model, int seconds) {
        for (int second = 0; second < seconds; second++) {
            model.runFor(1);
            validateState(model.state);
        }
    }

    private static void validateState(ClusterState state) {
        state.validateRecords();
        for (ShardRecord shard : state.getShards()) {
            if (!shard.getDataNodeIds().isEmpty()) {
                var _ = new Members(shard.replicas().listVoterNodeIds(), shard.getDataNodeIds());
            }
        }
    }

    /** Returns the record that release 0.4.0 stored for the removal of node 4. */
    private static ShardRecord createInvalidRecord(PolicyModel model) {
        ReplicaSet replicas = getDirectoryReplicas(model);
        return model.state
                .getShard(DirectoryShard.SHARD_ID)
                .withReplicas(new ReplicaSet(
                        replicas.version() + 1,
                        ReplicaSet.Phase.CHANGING,
                        List.of(3, 2, 1, 0),
                        List.of(4),
                        List.of(),
                        replicas.demotedNodeIds(),
                        replicas.arbiterNodeIds(),
                        List.of()));
    }

    private static PolicyModel createClusterWithTwoArbiters() {
        PolicyModel model = createCluster(5, 2);
        model.deadNodeIds.addAll(FIRST_ZONE);
        model.runFor(8);
        assertEquals(2, getDirectoryReplicas(model).arbiterNodeIds().size());
        return model;
    }

    private static PolicyModel createCluster(int generalNodeCount, int reservedNodeCount) {
        return new PolicyModel(
                IntStream.range(0, generalNodeCount + reservedNodeCount)
                        .mapToObj(nodeId -> nodeId < generalNodeCount
                                ? PolicyModel.createNode(nodeId, "z" + nodeId % 3, false)
                                : PolicyModel.createNode(nodeId, "z" + (1 + nodeId % 2), true))
                        .toList(),
                2);
    }

    private static ReplicaSet getDirectoryReplicas(PolicyModel model) {
        return model.state.getShard(DirectoryShard.SHARD_ID).replicas();
    }
}
