package io.hotshard.testkit;

import io.hotshard.api.Application;
import io.hotshard.api.HotshardException;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with agents, and one shard per node, for scripted scenarios. */
final class ControlledCluster implements AutoCloseable {
    static final int TIMEOUT_MS = 60_000;

    final SimulatedCluster cluster;
    final EventQueue events;

    /** Uses the default timing, and a zone per node. */
    ControlledCluster(int nodeCount, int spareNodeCount) {
        this(new PaddedListApplication(), nodeCount, spareNodeCount);
    }

    ControlledCluster(Application application, int nodeCount, int spareNodeCount) {
        this(createCluster(
                1, application, nodeCount, spareNodeCount, nodeCount, ControlOptions.createDefault(1L << 32)));
    }

    ControlledCluster(long seed, int nodeCount, int spareNodeCount, int zoneCount, ControlOptions controlOptions) {
        this(createCluster(seed, new PaddedListApplication(), nodeCount, spareNodeCount, zoneCount, controlOptions));
    }

    ControlledCluster(SimulatedCluster cluster) {
        this.cluster = cluster;
        events = cluster.getEvents();
    }

    static SimulatedCluster createCluster(
            long seed,
            Application application,
            int nodeCount,
            int spareNodeCount,
            int zoneCount,
            ControlOptions controlOptions) {
        return new SimulatedCluster(
                seed, application, createOptions(nodeCount, spareNodeCount, zoneCount, controlOptions));
    }

    static ClusterOptions createOptions(
            int nodeCount, int spareNodeCount, int zoneCount, ControlOptions controlOptions) {
        int kib = 1024;
        ShardOptions shardOptions = new ShardOptions(
                EventQueue.START_WALL_TIME_MS,
                3_600_000,
                1L << 30,
                64L * kib,
                1024L * kib,
                0,
                16 * kib,
                256L * kib,
                200,
                1_000);
        return new ClusterOptions(nodeCount, nodeCount, 3, 2, 1, 1, shardOptions)
                .withControlPlane(controlOptions, spareNodeCount, zoneCount);
    }

    /** Returns the nodes of each shard, arbiters included. */
    static List<List<Integer>> listMembers(ClusterState state) {
        return state.getShards().stream()
                .map(shard -> shard.replicas().listMemberNodeIds())
                .toList();
    }

    ClusterState getState() {
        return cluster.getLatestState();
    }

    SimulatedNode getNode(int nodeId) {
        return cluster.getNodes().get(nodeId);
    }

    void waitForState(Predicate<ClusterState> condition, long timeoutMs) {
        events.runUntil(
                () -> condition.test(getState()),
                timeoutMs,
                () -> "the state is " + getState().createDelta(1));
    }

    /** Runs until the shards are healthy and the controller has changed nothing for longer than its balance delay. */
    void waitUntilSettled() {
        events.runUntil(
                () -> {
                    long version = getState().getVersion();
                    events.runFor(8_000);
                    return version == getState().getVersion();
                },
                TIMEOUT_MS,
                () -> "the state keeps changing: " + getState().createDelta(1));
        cluster.waitUntilHealthy(TIMEOUT_MS);
    }

    /** Submits command through nodeId, and returns its error or null. */
    @Nullable
    HotshardException runCommand(int nodeId, Command command) {
        List<@Nullable HotshardException> outcomes = new ArrayList<>();
        getNode(nodeId)
                .getAgent()
                .deliverInput(agent -> agent.submitCommand(command, (_, error) -> outcomes.add(error)));
        events.runUntil(() -> !outcomes.isEmpty(), TIMEOUT_MS, () -> command + " has no reply");
        return outcomes.getFirst();
    }

    @Override
    public void close() {
        cluster.close();
    }
}
