package io.hotshard.cluster;

import io.hotshard.engine.EngineStatistics;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Finds a leader's stalls by comparing the statuses that the node's agent takes about twice a second. The lag in entries
 * cannot show them, because a leader stops appending once a few batches are uncommitted.
 */
final class ProgressMonitor {
    static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private static final int COMMIT_KEY = -1;

    /** index has been below the leader's last index since startNs. */
    private record Lag(long term, long index, long startNs) {}

    /** Keyed by a follower's node ID, or by COMMIT_KEY. */
    private Map<Integer, Lag> lags = Map.of();

    private long sampleTimeNs;
    private long lastReplyCount;
    private boolean hadQueuedCalls;
    /** The first sample since which calls have been queued, and none has been answered. */
    private long executionTimeNs;

    void addSample(ReplicaStatus status, EngineStatistics statistics, long nowNs) {
        if (!hadQueuedCalls || statistics.replyCount() != lastReplyCount) {
            executionTimeNs = nowNs;
        }
        hadQueuedCalls = status.role() == ReplicaStatus.Role.LEADER && statistics.queuedCallCount() > 0;
        lastReplyCount = statistics.replyCount();
        Map<Integer, Lag> newLags = new HashMap<>();
        if (status.role() == ReplicaStatus.Role.LEADER) {
            recordIndex(newLags, COMMIT_KEY, status.commitIndex(), status, nowNs);
            for (FollowerStatus follower : status.followers()) {
                recordIndex(newLags, follower.nodeId(), status.lastIndex() - follower.lagEntries(), status, nowNs);
            }
        }
        lags = newLags;
        sampleTimeNs = nowNs;
    }

    boolean isExecutorStalled() {
        return hadQueuedCalls && sampleTimeNs - executionTimeNs >= STALL_TIMEOUT_NS;
    }

    boolean isCommitStalled() {
        return isStalled(COMMIT_KEY);
    }

    List<Integer> listStalledNodeIds() {
        return lags.keySet().stream()
                .filter(key -> key != COMMIT_KEY && isStalled(key))
                .sorted()
                .toList();
    }

    private void recordIndex(Map<Integer, Lag> newLags, int key, long index, ReplicaStatus status, long nowNs) {
        if (index < status.lastIndex()) {
            Lag lag = lags.get(key);
            boolean isUnchanged = lag != null && lag.term() == status.term() && lag.index() == index;
            newLags.put(key, isUnchanged ? lag : new Lag(status.term(), index, nowNs));
        }
    }

    private boolean isStalled(int key) {
        Lag lag = lags.get(key);
        return lag != null && sampleTimeNs - lag.startNs() >= STALL_TIMEOUT_NS;
    }
}
