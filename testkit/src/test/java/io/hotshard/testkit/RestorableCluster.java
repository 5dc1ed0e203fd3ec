package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.INCREMENT;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.ShardOptions;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.CounterId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** A simulated cluster with agents, whose operator restores data directories and recovers shards. */
final class RestorableCluster implements AutoCloseable {
    private static final int TIMEOUT_MS = 60_000;

    /** Exceeds an election, and the interval of the shards' claim reports. */
    private static final int OPERATOR_DELAY_MS = 2000;

    final SimulatedCluster cluster;
    private final Map<Long, byte[]> statesByVersion = new HashMap<>();

    RestorableCluster(long seed, int nodeCount, int spareNodeCount, int shardCount, boolean grantsEarly) {
        ShardOptions defaults = ClusterOptions.createUnreplicated(1).shardOptions();
        ClusterOptions options = new ClusterOptions(
                        nodeCount, shardCount, 3, 2, 2, 2, grantsEarly ? defaults.withHotBorrowerRate(0) : defaults)
                .withControlPlane(
                        new ControlOptions(100, 10 * TIMEOUT_MS, 10 * TIMEOUT_MS, 10_000, TIMEOUT_MS, 1L << 32),
                        spareNodeCount,
                        nodeCount);
        cluster = new SimulatedCluster(seed, new CounterApplication(), options);
        cluster.getRequests().ignorePositions();
        cluster.waitUntilIdle(TIMEOUT_MS);
    }

    static String getPartition(long partitionId) {
        return CounterApplication.PARTITION.getName() + ":" + partitionId;
    }

    /** Returns the newest state that a node still has. */
    ClusterState getState() {
        return getRunningNodes().stream()
                .map(SimulatedNode::getState)
                .max(Comparator.comparingLong(ClusterState::getVersion))
                .orElseThrow();
    }

    /** Returns a list to which the command's error message is added, or an empty string once it has succeeded. */
    List<String> submitCommand(Command command) {
        List<String> outcome = new ArrayList<>();
        getRunningNodes()
                .getFirst()
                .getAgent()
                .deliverInput(agent -> agent.submitCommand(
                        command, (_, error) -> outcome.add(error == null ? "" : error.getMessage())));
        return outcome;
    }

    String runCommand(Command command) {
        List<String> outcome = submitCommand(command);
        waitUntil(() -> !outcome.isEmpty());
        cluster.runFor(OPERATOR_DELAY_MS);
        return outcome.getFirst();
    }

    /** Increments a counter of partitionId through a client, in a call whose home is homeId. */
    long incrementCounter(long homeId, long partitionId) {
        Requests requests = cluster.getRequests();
        var command = new CounterApplication.Command(homeId, List.of(new CounterId(partitionId, 0)), "");
        var outcome = requests.submitCall(INCREMENT, command, requests.createRequestId(INCREMENT))
                .get();
        assertNull(outcome.error(), () -> command + cluster.describeShards());
        return outcome.requireResult().getValue().values().getFirst();
    }

    List<DiskImage> copyDisks() {
        return cluster.getNodes().stream().map(SimulatedNode::copyDisk).toList();
    }

    void restoreNode(int nodeId, DiskImage image) {
        SimulatedNode node = cluster.getNodes().get(nodeId);
        node.crashProcess(false);
        node.restoreDisk(image);
        node.startProcess();
    }

    /** Does what the recover command does, to every shard that has no leader or reports lost history. */
    void recoverShards() {
        Map<Integer, ReplicaHost> leadersByShardId = findLeaders();
        for (ShardRecord shard : getState().getShards()) {
            ReplicaHost leader = leadersByShardId.get(shard.shardId());
            if (!shard.isDirectory() && !isStateSpread()) {
                continue;
            }
            if (leader == null) {
                createView(shard).forceRecovery();
            } else if (needsRecovery(leader.findStatus())) {
                leader.deliverInput(ShardReplica::acceptDataLoss);
            } else {
                getHosts(shard.shardId(), leader.findStatus().replica().conflictingNodeIds())
                        .forEach(RestorableCluster::emptyReplica);
            }
        }
    }

    /** Then checks that the directory, which assigns every hash once, agrees with the shards. */
    void recoverUntilSettled() {
        waitUntil(() -> {
            long version = getState().getVersion();
            cluster.runFor(OPERATOR_DELAY_MS);
            boolean settled = version == getState().getVersion() && isSettled();
            recoverShards();
            return settled;
        });
        for (ShardStatus leader : getDataLeaders()) {
            assertEquals(
                    getState().getShard(leader.shardId()).ranges(),
                    leader.ranges().owned(),
                    cluster::describeShards);
        }
    }

    void checkDisjointRanges() {
        List<ShardRange> ownedRanges = new ArrayList<>();
        for (ShardStatus leader : getDataLeaders()) {
            for (ShardRange range : leader.ranges().owned()) {
                assertFalse(
                        range.overlapsAny(ownedRanges), () -> range + " has two owners:" + cluster.describeShards());
                ownedRanges.add(range);
            }
        }
    }

    /** Checks that no node has a version which had other records at an earlier check or on another node. */
    void checkUniqueVersions() {
        for (SimulatedNode node : getRunningNodes()) {
            StateDelta state = node.getState().createDelta(0);
            byte[] records = state.encodeBytes();
            assertArrayEquals(statesByVersion.computeIfAbsent(state.version(), _ -> records), records, state::toString);
        }
    }

    void waitUntil(BooleanSupplier condition) {
        cluster.getEvents().runUntil(condition, TIMEOUT_MS, () -> getState().createDelta(1) + cluster.describeShards());
    }

    @Override
    public void close() {
        cluster.close();
    }

    private List<ReplicaHost> getHosts(int shardId, List<Integer> nodeIds) {
        return nodeIds.stream()
                .map(nodeId -> cluster.getNodes().get(nodeId).getHost(shardId))
                .toList();
    }

    private SimulatedShard createView(ShardRecord shard) {
        return new SimulatedShard(shard, cluster.getNodes());
    }

    private static void emptyReplica(ReplicaHost host) {
        host.closeReplica();
        host.restoreFiles(DiskImage.ReplicaImage.EMPTY);
        host.openReplica();
    }

    private boolean isSettled() {
        return isStateSpread()
                && getState().getShards().stream().noneMatch(ShardRecord::hasOperation)
                && getState().getShards().stream().map(this::createView).allMatch(SimulatedShard::isIdle)
                && getDataLeaders().stream()
                        .noneMatch(leader -> needsRecovery(leader)
                                || leader.ranges().recovering()
                                || leader.history().witnesses().suspended());
    }

    private boolean isStateSpread() {
        return getRunningNodes().stream()
                .allMatch(node -> node.getState().getVersion() == getState().getVersion());
    }

    private static boolean needsRecovery(ShardStatus leader) {
        return !leader.ranges().conflictingShardIds().isEmpty()
                || !leader.history().conflictingShardIds().isEmpty()
                || !leader.history().witnesses().conflictingNodeIds().isEmpty();
    }

    private List<SimulatedNode> getRunningNodes() {
        return cluster.getNodes().stream().filter(SimulatedNode::isRunning).toList();
    }

    private Collection<ShardStatus> getDataLeaders() {
        return findLeaders().values().stream()
                .filter(host -> host.getShardId() != DirectoryShard.SHARD_ID)
                .map(ReplicaHost::findStatus)
                .toList();
    }

    /** Returns each shard's serving replica with the highest term. A deposed leader can acknowledge nothing. */
    private Map<Integer, ReplicaHost> findLeaders() {
        Map<Integer, ReplicaHost> leadersByShardId = new TreeMap<>();
        cluster.getNodes().stream()
                .flatMap(node -> node.getHosts().stream())
                .filter(host -> host.findReplica() != null && host.findReplica().isServing())
                .forEach(host -> leadersByShardId.merge(
                        host.getShardId(), host, (first, second) -> getTerm(first) > getTerm(second) ? first : second));
        return leadersByShardId;
    }

    private static long getTerm(ReplicaHost host) {
        return host.findStatus().replica().term();
    }
}
