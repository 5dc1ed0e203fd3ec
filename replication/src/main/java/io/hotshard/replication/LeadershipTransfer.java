package io.hotshard.replication;

import io.hotshard.protocol.Frames;
import io.hotshard.replication.Message.TimeoutNow;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hands leadership to a follower, on request or because the leader's disk is far behind those of its followers. */
final class LeadershipTransfer {
    /** The leader's disk is too slow if an entry is not durable on it this many election timeouts after its commit. */
    private static final int DISK_LAG_FACTOR = 2;

    private static final Comparator<Replicator> PREFERENCE = Comparator.comparing(Replicator::isDiskSlow)
            .thenComparingLong(Replicator::getCompetingLoad)
            .reversed()
            .thenComparingLong(Replicator::getDurableIndex);

    /** An aborted transfer has paused the shard for an election timeout. Its target then waits at least this many. */
    private static final int MIN_BACKOFF_FACTOR = 4;

    private static final int MAX_BACKOFF_FACTOR = 128;

    /** In election timeouts, how long a handover can wait for the commit of the last entry. */
    private static final int MAX_HANDOVER_FACTOR = 50;

    private record Backoff(long durationNs, long endNs) {}

    private final Map<Integer, Backoff> backoffsByNodeId = new HashMap<>();
    private final ReplicaContext context;
    private final Replicators replicators;

    private @Nullable Replicator target;
    private boolean isHandover;
    private long startNs;
    private long abortDeadlineNs;
    private long resendDeadlineNs;
    private long watchedIndex;
    private long diskDeadlineNs;

    LeadershipTransfer(ReplicaContext context, Replicators replicators) {
        this.context = context;
        this.replicators = replicators;
    }

    boolean isInProgress() {
        return target != null;
    }

    /** Starts a transfer that a membership change cannot do without, and whose timeout therefore allows for slow disks. */
    boolean startHandover(int nodeId) {
        boolean isRunning = startTransfer(nodeId);
        isHandover |= isRunning;
        return isRunning;
    }

    /** Starts a transfer to nodeId, or to the best follower for Frames.NO_NODE. Returns whether one is running. */
    boolean startTransfer(int nodeId) {
        return startTransfer(nodeId, Long.MAX_VALUE);
    }

    /** Does the same, but only to a follower whose competing load is at most maxLoad. */
    boolean startTransfer(int nodeId, long maxLoad) {
        if (target != null) {
            return nodeId == Frames.NO_NODE || nodeId == target.getNodeId();
        }
        List<Integer> voterNodeIds = context.membership.getConfiguration().voterNodeIds();
        // A follower with a slow disk may lose the election, which only a leader that must leave can risk.
        boolean acceptsAnyTarget = nodeId == Frames.NO_NODE && maxLoad == Long.MAX_VALUE;
        target = Arrays.stream(replicators.getAll())
                .filter(replicator -> voterNodeIds.contains(replicator.getNodeId()))
                .filter(replicator -> nodeId == Frames.NO_NODE || nodeId == replicator.getNodeId())
                .filter(Replicator::canTakeOver)
                .filter(replicator -> acceptsAnyTarget || !replicator.isDiskSlow())
                .filter(replicator ->
                        context.getNowNs() >= getBackoff(replicator).endNs())
                .filter(replicator -> replicator.getCompetingLoad() <= maxLoad)
                .max(PREFERENCE)
                .orElse(null);
        isHandover = false;
        startNs = context.getNowNs();
        abortDeadlineNs = startNs + context.electionTimeoutNs;
        resendDeadlineNs = 0;
        return target != null;
    }

    /** Returns the time by which to call it again. */
    long poll() {
        watchDisk();
        if (target == null) {
            return Long.MAX_VALUE;
        }
        long lastIndex = context.log.getLastIndex();
        if (isHandover && context.applier.getCommitIndex() < lastIndex) {
            // No write could finish before this commit. The target's fsync can then take as long again.
            long elapsedNs = context.getNowNs() - startNs;
            abortDeadlineNs = startNs
                    + Math.min(
                            2 * elapsedNs + context.electionTimeoutNs, MAX_HANDOVER_FACTOR * context.electionTimeoutNs);
        }
        if (context.getNowNs() >= abortDeadlineNs) {
            extendBackoff(target);
            target = null;
            return context.getNowNs();
        }
        // Waiting for the commit lets the state machine answer every batch that it has executed.
        if (target.getDurableIndex() == lastIndex
                && context.applier.getCommitIndex() == lastIndex
                && context.getNowNs() >= resendDeadlineNs) {
            context.sendMessage(target.getNodeId(), new TimeoutNow(context.createHeader()));
            resendDeadlineNs = context.getNowNs() + context.heartbeatIntervalNs;
        }
        return abortDeadlineNs;
    }

    private Backoff getBackoff(Replicator replicator) {
        return backoffsByNodeId.getOrDefault(replicator.getNodeId(), new Backoff(0, Long.MIN_VALUE));
    }

    private void extendBackoff(Replicator replicator) {
        long durationNs = Math.clamp(
                2 * getBackoff(replicator).durationNs(),
                MIN_BACKOFF_FACTOR * context.electionTimeoutNs,
                MAX_BACKOFF_FACTOR * context.electionTimeoutNs);
        backoffsByNodeId.put(replicator.getNodeId(), new Backoff(durationNs, context.getNowNs() + durationNs));
    }

    private void watchDisk() {
        if (context.log.getDurableIndex() < watchedIndex) {
            if (context.getNowNs() < diskDeadlineNs) {
                return;
            }
            startTransfer(Frames.NO_NODE);
        }
        watchedIndex = context.applier.getCommitIndex();
        diskDeadlineNs = context.getNowNs() + DISK_LAG_FACTOR * context.electionTimeoutNs;
    }
}
