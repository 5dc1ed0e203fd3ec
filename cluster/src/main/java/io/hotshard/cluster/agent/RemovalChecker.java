package io.hotshard.cluster.agent;

import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.tree.ControlMessage.RemovalQuery;
import io.hotshard.replication.CommitPoint;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one replica that the directory omits may be deleted. An open replica compares its history with its
 * successors' by itself. For one that cannot open, this class sends them the commit point of its files.
 */
final class RemovalChecker {
    private final int shardId;
    private final NodeHost host;
    private final ShardEnvironment environment;
    private final FileTasks tasks;
    private final long responseTimeoutNs;
    private final Runnable onConfirmed;

    private long lastResponseNs;
    private List<Integer> successorNodeIds = List.of();
    private @Nullable RemovalQuery pendingQuery;

    /** responseTimeoutMs is how long the replica may take to respond before it counts as closed. */
    RemovalChecker(
            int shardId,
            NodeHost host,
            ShardEnvironment environment,
            FileTasks tasks,
            long responseTimeoutMs,
            Runnable onConfirmed) {
        this.shardId = shardId;
        this.host = host;
        this.environment = environment;
        this.tasks = tasks;
        this.responseTimeoutNs = TimeUnit.MILLISECONDS.toNanos(responseTimeoutMs);
        this.onConfirmed = onConfirmed;
        lastResponseNs = environment.clock().getMonotonicNs();
    }

    /** Makes one attempt. nodeIds are the nodes that the directory lists for the shard. */
    void checkRemoval(List<Integer> nodeIds) {
        successorNodeIds = nodeIds;
        host.submitToReplica(shardId, replica -> {
            boolean removed = replica.checkRemoval(nodeIds);
            host.executeTask(() -> handleReplicaResponse(removed));
        });
        if (isReplicaClosed()) {
            AtomicReference<@Nullable CommitPoint> point = new AtomicReference<>();
            tasks.submitWork(
                    "read the commit point of shardId=" + shardId,
                    () -> point.set(ShardReplica.readCommitPoint(host.getReplicaFiles(shardId))),
                    _ -> sendQuery(point.get()));
        }
    }

    void handleConfirmation(int senderNodeId, RemovalQuery query) {
        if (query.equals(pendingQuery) && successorNodeIds.contains(senderNodeId)) {
            onConfirmed.run();
        }
    }

    private void handleReplicaResponse(boolean removed) {
        lastResponseNs = environment.clock().getMonotonicNs();
        pendingQuery = null;
        if (removed) {
            onConfirmed.run();
        }
    }

    private void sendQuery(@Nullable CommitPoint point) {
        if (point != null && isReplicaClosed()) {
            pendingQuery = new RemovalQuery(shardId, point);
            byte[] frame = pendingQuery.encodeFrame();
            successorNodeIds.forEach(nodeId -> environment.network().sendFrame(nodeId, frame));
        }
    }

    private boolean isReplicaClosed() {
        return environment.clock().getMonotonicNs() - lastResponseNs >= responseTimeoutNs;
    }
}
