package io.hotshard.testkit;

import io.hotshard.api.TransactionFunction;
import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.FinalizedVersion;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.SettingRecord;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes a cluster at random times while faults are injected, and afterwards checks where the controller left it. */
final class SimulatedOperator {
    private enum Action {
        ADD_NODE,
        REMOVE_NODE,
        ISOLATE,
        ISOLATE_WITH_RATES,
        END_ISOLATION,
        PUT_SETTING,
        DESTROY_NODE,
        LOSE_ZONE,
        EMPTY_DATA_DIRECTORY,
        DAMAGE_STATE_CACHE,
        CRASH_IN_AGENT_TASK
    }

    /** One node is removed and one destroyed at most, which leaves enough for the five replicas of the directory. */
    private static final int SPARE_NODE_COUNT = 4;

    private static final int MAX_ZONE_COUNT = 4;
    private static final int PARTITION_ID_COUNT = 3;
    private static final int MAX_SALE_PARTITION_COUNT = 8;
    private static final int NODE_CALLS_PER_SECOND = 4_000;
    private static final int SETTLE_TIMEOUT_MS = 60_000;
    private static final String SETTING_NAME = "example";

    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final RandomGenerator random;
    private final List<Action> enabledActions;
    private final int removableNodeId;
    private final int destroyableNodeId;
    private final List<Runnable> pendingRestarts = new ArrayList<>();
    private boolean diskDamageEnabled = true;
    private boolean stopped;

    SimulatedOperator(SimulatedCluster cluster, RandomGenerator random) {
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.random = random;
        enabledActions = Arrays.stream(Action.values())
                .filter(_ -> random.nextInt(3) > 0)
                .toList();
        removableNodeId = random.nextInt(cluster.getInitialState().getNodes().size() + 1);
        destroyableNodeId = random.nextInt(cluster.getInitialState().getNodes().size() + 1);
    }

    /** Draws delays so short that ordinary faults cause repairs, and most cause arbiters. */
    static ClusterOptions addControlPlane(ClusterOptions options, RandomGenerator random) {
        ControlOptions control =
                new ControlOptions(100 << random.nextInt(2), random.nextLong(1500, 3000), 200, 1000, 1000, 1L << 30);
        int zoneCount = random.nextInt(1, MAX_ZONE_COUNT + 1);
        long arbiterDelayMs = random.nextInt(8) == 0 ? Long.MAX_VALUE : Math.max(0, random.nextLong(-400, 400));
        return options.withControlPlane(control.withArbiterDelayMs(arbiterDelayMs), SPARE_NODE_COUNT, zoneCount);
    }

    void scheduleNextAction() {
        events.schedule(events.drawDurationNs(20, 1500), () -> {
            if (!stopped && !enabledActions.isEmpty()) {
                runAction(enabledActions.get(random.nextInt(enabledActions.size())));
                scheduleNextAction();
            }
        });
    }

    /** Destroys no machine and empties no data directory from now on. */
    void disableDiskDamage() {
        diskDamageEnabled = false;
    }

    /** Runs until all spare nodes have been added. */
    void addSpareNodes() {
        events.runUntil(
                () -> !addNextNode(),
                SETTLE_TIMEOUT_MS,
                () -> "a spare node is missing from " + cluster.getLatestState().getNodes());
    }

    void stopActions() {
        stopped = true;
        pendingRestarts.forEach(Runnable::run);
    }

    /** Adds the remaining spare nodes, and runs until the controller has nothing left to do. */
    void waitUntilSettled() {
        events.runUntil(
                () -> {
                    long version = cluster.getLatestState().getVersion();
                    boolean complete = !addNextNode();
                    events.runFor(complete ? 2000 : 500);
                    return complete && version == cluster.getLatestState().getVersion() && isSettled();
                },
                SETTLE_TIMEOUT_MS,
                () -> "the controller has not finished: "
                        + cluster.getLatestState().createDelta(0) + cluster.describeShards());
    }

    /** Compares the directory with what the shards and the nodes really hold. */
    void checkPlacement() {
        if (cluster.getLatestState().getShards().stream().anyMatch(ShardRecord::hasOperation)) {
            // Some of the controller's delays exceed the quiet period of waitUntilSettled, and the directory lags a
            // move.
            waitUntilSettled();
        }
        ClusterState state = cluster.getLatestState();
        for (ShardRecord shard : state.getDataShards()) {
            if (shard.dedicated()) {
                requireEqual(
                        shard.isolations().stream()
                                .map(Isolation::getHash)
                                .sorted()
                                .map(hash -> new ShardRange(hash, hash, shard.shardId()))
                                .toList(),
                        shard.ranges(),
                        shard);
            }
        }
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.isRunning()) {
                node.getHosts().forEach(host -> checkReplica(state, host));
            }
        }
    }

    private boolean isSettled() {
        ClusterState state = cluster.getLatestState();
        return state.getShards().stream().noneMatch(ShardRecord::hasOperation)
                && state.getNodes().stream().noneMatch(node -> node.state() == NodeRecord.State.LEAVING)
                && state.getSettings().stream().allMatch(SettingRecord::applied)
                && cluster.getShards().stream().allMatch(SimulatedShard::isIdle);
    }

    private static void checkReplica(ClusterState state, ReplicaHost host) {
        ShardRecord shard = state.getShard(host.getShardId());
        if (!shard.getDataNodeIds().contains(host.getNode().getNodeId())) {
            requireEqual(null, host.findStatus(), host);
            return;
        }
        ShardStatus status = Objects.requireNonNull(host.findStatus());
        requireEqual(shard.getDataNodeIds(), status.replica().membership().voterNodeIds(), host);
        if (status.ranges() != null && !shard.isDirectory()) {
            requireEqual(shard.ranges(), status.ranges().owned(), host);
        }
    }

    private static void requireEqual(@Nullable Object expected, @Nullable Object actual, Object subject) {
        if (!Objects.equals(expected, actual)) {
            throw new AssertionError(subject + " has " + actual + ", but expected=" + expected);
        }
    }

    private void runAction(Action action) {
        SimulatedNode node = pickNode();
        events.trace("the operator runs {}, perhaps on {}", action, node);
        switch (action) {
            case ADD_NODE -> addNextNode();
            case REMOVE_NODE ->
                submitCommand(
                        node.getNodeId() % 4 == 0
                                ? new Command.CancelRemoval(removableNodeId)
                                : new Command.RemoveNode(removableNodeId));
            case ISOLATE -> submitCommand(new Command.Isolate(drawPartition()));
            case ISOLATE_WITH_RATES -> submitCommand(drawSale());
            case END_ISOLATION -> submitCommand(new Command.EndIsolation(drawPartition()));
            case PUT_SETTING -> submitCommand(drawSetting());
            case DESTROY_NODE -> {
                SimulatedNode destroyedNode = cluster.getNodes().get(destroyableNodeId);
                if (reserveDiskDamage(destroyedNode)) {
                    destroyedNode.destroyMachine();
                }
            }
            case LOSE_ZONE -> loseZone(node);
            case EMPTY_DATA_DIRECTORY -> {
                if (reserveDiskDamage(node)) {
                    restartNode(node);
                    node.restoreDisk(DiskImage.EMPTY);
                }
            }
            case DAMAGE_STATE_CACHE -> {
                restartNode(node);
                node.getAgent().getFileSystem().flipRandomBit();
            }
            case CRASH_IN_AGENT_TASK -> {
                node.getAgent().getFileSystem().crashAfterOperations(random.nextInt(12));
                scheduleRestart(() -> {
                    node.crashProcess(true);
                    node.startProcess();
                });
            }
        }
    }

    /** Returns whether node may lose its disk, and if so records that. */
    private boolean reserveDiskDamage(SimulatedNode node) {
        boolean allowed = diskDamageEnabled
                && cluster.getShards().stream()
                        .allMatch(shard -> shard.getHosts().stream()
                                .filter(host -> host.getNode() == node)
                                .allMatch(host -> shard.canDamageDisk(host, 1)));
        if (allowed) {
            cluster.recordDiskDamage(node);
        }
        return allowed;
    }

    private void restartNode(SimulatedNode node) {
        node.crashProcess(random.nextBoolean());
        scheduleRestart(node::startProcess);
    }

    /** Every fourth change finalizes an upgrade. */
    private Command drawSetting() {
        byte value = (byte) random.nextInt();
        return value % 4 == 0
                ? new Command.PutSetting(
                        FinalizedVersion.SETTING_NAME,
                        FinalizedVersion.encodeVersion(ClusterVersions.SUPPORTED.latest()),
                        Command.PutSetting.ANY_VERSION)
                : new Command.PutSetting(SETTING_NAME, new byte[] {value}, Command.PutSetting.ANY_VERSION);
    }

    /** Cuts the power of all nodes in the zone of node. Some outages outlast the repair delay. */
    private void loseZone(SimulatedNode node) {
        ClusterState state = cluster.getLatestState();
        List<SimulatedNode> lostNodes = state.getNodes().stream()
                .filter(other ->
                        other.zone().equals(state.getNode(node.getNodeId()).zone()))
                .map(other -> cluster.getNodes().get(other.nodeId()))
                .toList();
        lostNodes.forEach(lostNode -> lostNode.crashProcess(true));
        events.schedule(events.drawDurationNs(200, 5000), () -> {
            if (!stopped) {
                submitCommand(new Command.PrepareStop(pickNode().getNodeId()));
            }
        });
        scheduleRestart(() -> lostNodes.forEach(SimulatedNode::startProcess), events.drawDurationNs(200, 5000));
    }

    private void scheduleRestart(Runnable restart) {
        scheduleRestart(restart, events.drawDurationNs(10, 2000));
    }

    private void scheduleRestart(Runnable restart, long delayNs) {
        pendingRestarts.add(restart);
        events.schedule(delayNs, () -> {
            if (!stopped && pendingRestarts.remove(restart)) {
                restart.run();
            }
        });
    }

    /** Returns false if all nodes have been added. */
    private boolean addNextNode() {
        int nodeId = cluster.getLatestState().getNodes().size();
        if (nodeId == cluster.getNodes().size()) {
            return false;
        }
        submitCommand(new Command.AddNode(SimulatedCluster.createNodeRecord(nodeId, nodeId % MAX_ZONE_COUNT, false)));
        return true;
    }

    private void submitCommand(Command command) {
        pickNode()
                .getAgent()
                .deliverInput(agent -> agent.submitCommand(
                        command,
                        (version, error) -> events.trace(
                                "{} ends with version={} error={}", command, version, String.valueOf(error))));
    }

    private SimulatedNode pickNode() {
        return cluster.getNodes()
                .get(random.nextInt(cluster.getLatestState().getNodes().size()));
    }

    /** Changed rates and a halved capacity move partitions between shared shards. */
    private Command drawSale() {
        List<PartitionRate> rates = Stream.generate(this::drawPartition)
                .limit(random.nextInt(1, MAX_SALE_PARTITION_COUNT + 1))
                .distinct()
                .map(partition -> new PartitionRate(partition, random.nextInt(1, NODE_CALLS_PER_SECOND / 2)))
                .toList();
        return new Command.IsolatePartitions(
                rates, NODE_CALLS_PER_SECOND >> random.nextInt(2), false, random.nextInt(4) > 0);
    }

    private String drawPartition() {
        List<TransactionFunction<?, ?>> functions = cluster.getCatalog().getFunctions();
        return functions.get(random.nextInt(functions.size())).getHomeKind() + ":" + random.nextInt(PARTITION_ID_COUNT);
    }
}
