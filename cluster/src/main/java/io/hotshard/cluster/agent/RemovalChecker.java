package io.hotshard.cluster.agent;

import io.hotshard.cluster.ShardEnvironment;
import io.hotshard.cluster.node.UnreadableReplicaPolicy;
import io.hotshard.cluster.tree.ControlMessage.RemovalQuery;
import io.hotshard.protocol.ClusterVersions;
import io.hotshard.replication.CommitPoint;
import io.hotshard.storage.disk.FileSystem;
import io.hotshard.storage.disk.UnreadableFileException;
import java.io.IOException;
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

    /**
     * Makes one attempt. nodeIds are the nodes that the directory lists for the shard. If canBeLastCopy, the replica must
     * show that it has no range.
     */
    void checkRemoval(List<Integer> nodeIds, boolean canBeLastCopy) {
        successorNodeIds = nodeIds;
        host.submitToReplica(shardId, replica -> {
            boolean removed = !(canBeLastCopy && replica.lacksCheckpoint()) && replica.checkRemoval(nodeIds);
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
        // A leader of release 0.4.0 also confirms a point after which it can have lost commits.
        boolean acceptsLowerBound = host.getClusterVersion() >= ClusterVersions.V3
                && environment.clock().getMonotonicNs() - lastResponseNs
                        >= UnreadableReplicaPolicy.MIN_FAILURE_DURATION_NS;
        tasks.submitWork(
                "read the commit point of shardId=" + shardId,
                () -> result.set(readStoredPoint(acceptsLowerBound)),
                _ -> {
                    readInProgress = false;
                    CommitPoint point = result.get();
                    if (point != null) {
                        onRead.accept(point);
                    }
                });
    }

    /**
     * Blocks. A lower bound suffices for unreadable files: all entries that the replica has acknowledged precede its committed
     * removal, and a leader confirms a point only if its shard cannot have lost a later commit.
     */
    private CommitPoint readStoredPoint(boolean acceptsLowerBound) throws IOException {
        FileSystem files = host.getReplicaFiles(shardId);
        try {
            return CommitPoint.readStoredPoint(files);
        } catch (UnreadableFileException e) {
            if (!acceptsLowerBound) {
                throw e;
            }
            return CommitPoint.readVerifiedPoint(files);
        }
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
