package io.hotshard.cluster.backup;

import io.hotshard.cluster.controller.Command;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ReplicaSet;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Creates the shards of a {@link RestoreLayout} that an empty cluster lacks. They only help the rows to fit, so the restore
 * continues without one that the cluster cannot create.
 */
final class ShardProvisioner {
    /** The controller abandons a new shard if one of its nodes fails. The next attempt selects other nodes. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private static final long POLL_INTERVAL_NS = 200_000_000;

    private final BackupEnvironment environment;
    private final RestoreLayout layout;
    private final long backupBytes;
    private final long timeoutNs;
    private final Consumer<String> progress;

    ShardProvisioner(
            BackupEnvironment environment,
            RestoreLayout layout,
            long backupBytes,
            long timeoutNs,
            Consumer<String> progress) {
        this.environment = environment;
        this.layout = layout;
        this.backupBytes = backupBytes;
        this.timeoutNs = timeoutNs;
        this.progress = progress;
    }

    void createShards(IsolationList isolations) throws IOException {
        // The balancer adds shards to a cluster of constant size only until each node leads one.
        addShards(
                false,
                state -> layout.countMissingGeneralShards(state) > 0
                        && layout.getGeneralShardCount()
                                <= state.getNodes().stream()
                                        .filter(NodeRecord::acceptsGeneralShards)
                                        .count());
        if (layout.countMissingGeneralShards(environment.fetchState()) == 0) {
            if (!isolations.rates().isEmpty()) {
                progress.accept("Isolating " + isolations.rates().size() + " partitions on shared shards");
                runStep(
                        "the shared shards",
                        () -> isolatePartitions(
                                isolations.rates().stream()
                                        .map(PartitionRate::partition)
                                        .toList(),
                                _ -> new Command.IsolatePartitions(
                                        isolations.rates(), isolations.nodeCallsPerSecond(), false, true)));
            }
            // The largest shard comes first, and each gets the emptiest nodes.
            List<String> sortedPartitions = isolations.partitions().stream()
                    .sorted(Comparator.comparingLong(layout::getOwnerSizeBytes).reversed())
                    .toList();
            for (String partition : sortedPartitions) {
                addShards(true, state -> layout.lacksDedicatedShard(state, layout.getOwnerSizeBytes(partition) + 1));
                progress.accept("Isolating " + partition);
                runStep(
                        "the isolation of " + partition,
                        () -> isolatePartitions(
                                List.of(partition),
                                state -> new Command.IsolateOnNodes(partition, sortNodeIdsBySize(state))));
            }
            addShards(true, state -> layout.lacksDedicatedShard(state, 0));
        }
    }

    private void addShards(boolean dedicated, Predicate<ClusterState> lacksShard) {
        runStep(dedicated ? "the backup's other isolated shards" : "the shards that the old cluster had added", () -> {
            int failureCount = 0;
            ClusterState state = environment.fetchState();
            while (failureCount < MAX_ATTEMPT_COUNT && lacksShard.test(state)) {
                int shardId = state.getDataShards().size();
                state = runCommand(
                        new Command.AddShard(shardId, dedicated, sortNodeIdsBySize(state), backupBytes),
                        next -> next.findShard(shardId) == null
                                || next.getShard(shardId).replicas().phase() != ReplicaSet.Phase.INITIAL);
                if (state.findShard(shardId) == null) {
                    // The backup is too small to need it.
                    return true;
                }
                failureCount += state.getShard(shardId).getDataNodeIds().isEmpty() ? 1 : 0;
            }
            return failureCount < MAX_ATTEMPT_COUNT;
        });
    }

    private boolean isolatePartitions(List<String> partitions, Function<ClusterState, Command> commandFactory)
            throws IOException {
        List<Long> hashes = partitions.stream().map(Isolation::hashPartition).toList();
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            ClusterState finalState = runCommand(
                    commandFactory.apply(environment.fetchState()),
                    state -> hashes.stream().allMatch(state::isPartitionPlaced));
            if (hashes.stream().allMatch(hash -> finalState.getOwner(hash).dedicated())) {
                return true;
            }
        }
        return false;
    }

    /** step returns false if all its attempts were cancelled. */
    private void runStep(String subject, ShardClient.Attempt<Boolean> step) {
        try {
            if (!step.run()) {
                throw new IOException("node failures cancelled " + MAX_ATTEMPT_COUNT + " attempts");
            }
        } catch (IOException e) {
            progress.accept("Continuing without " + subject + ": " + e.getMessage());
        }
    }

    private List<Integer> sortNodeIdsBySize(ClusterState state) {
        Map<Integer, Long> bytesByNodeId = layout.computeBytesByNodeId(state);
        return state.getNodes().stream()
                .sorted(Comparator.comparingLong((NodeRecord node) -> bytesByNodeId.getOrDefault(node.nodeId(), 0L))
                        .thenComparing(node -> !node.reserved()))
                .map(NodeRecord::nodeId)
                .toList();
    }

    private ClusterState runCommand(Command command, Predicate<ClusterState> isDone) throws IOException {
        long version = environment.submitCommand(command);
        long startNs = environment.getMonotonicNs();
        while (environment.getMonotonicNs() - startNs < timeoutNs) {
            ClusterState state = environment.fetchState();
            if (state.getVersion() >= version && isDone.test(state)) {
                return state;
            }
            environment.sleepFor(POLL_INTERVAL_NS);
        }
        throw new IOException("it is incomplete after timeoutMs=" + timeoutNs / 1_000_000 + "; see 'hotshard status'");
    }
}
