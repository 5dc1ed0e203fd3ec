package io.hotshard.cluster.agent;

import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.tree.ControlMessage.RemovalQuery;
import io.hotshard.replication.CommitPoint;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one replica that the directory omits may be deleted. An open replica compares its history with its
 * successors' by itself. For one that is loading or cannot open, this class sends them the commit point of its files.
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
    private boolean readInProgress;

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
        if (pendingQuery != null) {
            sendQuery(pendingQuery);
        } else if (isReplicaClosed()) {
            readCommitPoint(this::startQuery);
        }
    }

    /** Reads the files again, because the replica can have opened, committed and failed between two attempts. */
    void handleConfirmation(int senderNodeId, RemovalQuery query) {
        if (query.equals(pendingQuery) && successorNodeIds.contains(senderNodeId)) {
            readCommitPoint(point -> {
                if (query.equals(pendingQuery) && point.equals(query.commitPoint())) {
                    onConfirmed.run();
                } else {
                    startQuery(point);
                }
            });
        }
    }

    /** Does nothing while a read is in progress, since a read of the whole log can outlast many attempts. */
    private void readCommitPoint(Consumer<CommitPoint> onRead) {
        if (readInProgress) {
            return;
        }
        readInProgress = true;
        AtomicReference<@Nullable CommitPoint> result = new AtomicReference<>();
        tasks.submitWork(
                "read the commit point of shardId=" + shardId,
                () -> result.set(CommitPoint.readStoredPoint(host.getReplicaFiles(shardId))),
                _ -> {
                    readInProgress = false;
                    CommitPoint point = result.get();
                    if (point != null) {
                        onRead.accept(point);
                    }
                });
    }

    private void handleReplicaResponse(boolean removed) {
        lastResponseNs = environment.clock().getMonotonicNs();
        pendingQuery = null;
        if (removed) {
            onConfirmed.run();
        }
    }

    private void startQuery(CommitPoint point) {
        if (isReplicaClosed()) {
            pendingQuery = new RemovalQuery(shardId, point);
            sendQuery(pendingQuery);
        }
    }

    private void sendQuery(RemovalQuery query) {
        byte[] frame = query.encodeFrame();
        successorNodeIds.forEach(nodeId -> environment.network().sendFrame(nodeId, frame));
    }

    private boolean isReplicaClosed() {
        return environment.clock().getMonotonicNs() - lastResponseNs >= responseTimeoutNs;
    }
}
