package io.hotshard.cluster.controller;

import io.hotshard.cluster.ControlOptions;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.tree.LeaderReport;
import io.hotshard.cluster.tree.LeaderReport.Load;
import io.hotshard.cluster.tree.NodeReport;
import io.hotshard.cluster.tree.Summary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the controller has observed of the running cluster. Reports are a few seconds old at most. */
public final class ClusterView {
    /** A live node is out of sight while the tree routes around its ancestors: this many child timeouts at most. */
    private static final int MAX_REROUTING_TIMEOUTS = 3;

    /** In repair delays. A change can try twelve nodes in that time. */
    private static final int UNREACHABLE_REPLICA_RETENTION_FACTOR = 180;

    /** In repair delays. */
    private static final int FAILED_CREATION_RETENTION_FACTOR = 15;

    private record FailedCreation(List<Integer> nodeIds, long timeMs) {}

    record ReplicaId(int shardId, int nodeId) {}

    private record ReportedSize(long rowBytes, long sinceMs) {}

    private ControlOptions options;
    private final SortedMap<Integer, NodeReport> reportsByNodeId = new TreeMap<>();
    private final Map<Integer, LeaderReport> leadersByShardId = new HashMap<>();
    private final Map<Integer, Long> lastLiveTimesMs = new HashMap<>();
    private final Map<Integer, Long> liveStartTimesMs = new HashMap<>();
    private final Map<Integer, Long> lastHotTimesMs = new HashMap<>();
    private final Map<Integer, ReportedSize> sizesByShardId = new HashMap<>();
    private final Map<ReplicaId, Long> lastUnreachableTimesMs = new HashMap<>();
    private final Set<ReplicaId> requestedRepairs = new LinkedHashSet<>();
    private final List<FailedCreation> failedCreations = new ArrayList<>();
    private final MoveBackoff moveBackoff;
    private Summary summary = new Summary(List.of(), 0, List.of());
    private boolean rerouting;
    private boolean recovering;
    private boolean possiblyRestored;
    private long liveSetChangeTimeMs;
    private long nowMs;

    ClusterView(ControlOptions options) {
        this.options = options;
        this.moveBackoff = new MoveBackoff(options);
    }

    /** Replaces the observations. reports are those of the live nodes. */
    void updateView(ClusterState state, Summary newSummary, List<NodeReport> reports, long timeMs) {
        nowMs = timeMs;
        summary = newSummary;
        Set<Integer> previousLiveNodeIds = Set.copyOf(reportsByNodeId.keySet());
        reportsByNodeId.clear();
        leadersByShardId.clear();
        for (NodeReport report : reports) {
            reportsByNodeId.put(report.nodeId(), report);
            lastLiveTimesMs.put(report.nodeId(), nowMs);
            report.leaders().forEach(this::addLeader);
        }
        liveStartTimesMs.keySet().retainAll(reportsByNodeId.keySet());
        reportsByNodeId.keySet().forEach(nodeId -> liveStartTimesMs.putIfAbsent(nodeId, nowMs));
        leadersByShardId.values().forEach(this::observeSize);
        failedCreations.removeIf(
                creation -> nowMs - creation.timeMs() > FAILED_CREATION_RETENTION_FACTOR * options.repairDelayMs());
        long retentionMs = UNREACHABLE_REPLICA_RETENTION_FACTOR * options.repairDelayMs();
        lastUnreachableTimesMs.values().removeIf(lastTimeMs -> nowMs - lastTimeMs > retentionMs);
        if (!previousLiveNodeIds.equals(reportsByNodeId.keySet())) {
            liveSetChangeTimeMs = nowMs;
        }
        state.getNodes().forEach(node -> lastLiveTimesMs.putIfAbsent(node.nodeId(), nowMs));
        rerouting = state.getNodes().stream()
                .anyMatch(node -> !node.isRemoved()
                        && !isLive(node.nodeId())
                        && getUnresponsiveDurationMs(node.nodeId())
                                < MAX_REROUTING_TIMEOUTS * options.getChildTimeoutMs());
    }

    void setOptions(ControlOptions newOptions) {
        options = newOptions;
        moveBackoff.setOptions(newOptions);
    }

    public ControlOptions getOptions() {
        return options;
    }

    /** Returns monotonic time. */
    public long getTimeMs() {
        return nowMs;
    }

    public boolean isLive(int nodeId) {
        return reportsByNodeId.containsKey(nodeId);
    }

    /** Returns null unless the node is live. */
    public @Nullable NodeReport findReport(int nodeId) {
        return reportsByNodeId.get(nodeId);
    }

    public NodeReport getReport(int nodeId) {
        return Objects.requireNonNull(findReport(nodeId));
    }

    public @Nullable LeaderReport findLeader(int shardId) {
        return leadersByShardId.get(shardId);
    }

    public boolean isHealthy(int shardId) {
        LeaderReport leader = findLeader(shardId);
        return leader != null && leader.healthy();
    }

    public Load getLoad(int shardId) {
        LeaderReport leader = findLeader(shardId);
        return leader == null ? Load.NONE : leader.load();
    }

    /** Returns 0 for a live node. A new controller counts from its start. */
    public long getUnresponsiveDurationMs(int nodeId) {
        return nowMs - lastLiveTimesMs.getOrDefault(nodeId, nowMs);
    }

    /** Returns how long a node has been live without interruption, or 0. A new controller counts from its start. */
    long getLiveDurationMs(int nodeId) {
        return nowMs - liveStartTimesMs.getOrDefault(nodeId, nowMs);
    }

    /** Returns whether a node is missing so briefly that the tree may only be routing around its ancestors. */
    boolean isRerouting() {
        return rerouting;
    }

    /** Returns how long no node has appeared or disappeared. */
    long getLiveSetAgeMs() {
        return nowMs - liveSetChangeTimeMs;
    }

    /** Returns whether the directory may have lost a shard that only a node's cache has, so no ID is known to be unused. */
    boolean isRecovering() {
        return recovering;
    }

    void setRecovering(boolean value) {
        recovering = value;
    }

    /** Returns whether all voters of the directory have restarted, and some node's cache has not been read since. */
    boolean isPossiblyRestored() {
        return possiblyRestored;
    }

    void setPossiblyRestored(boolean value) {
        possiblyRestored = value;
    }

    /** Includes leaving nodes, whose replicas can still return with the effects of lost records. */
    List<Integer> findUnresponsiveNodeIds(ClusterState state) {
        return state.getNodes().stream()
                .filter(node -> !node.isRemoved() && !isLive(node.nodeId()))
                .map(NodeRecord::nodeId)
                .toList();
    }

    /** Records that the replica of a live node counts as lost, because it does not answer the leader of shardId. */
    void recordUnreachableReplica(int shardId, int nodeId) {
        lastUnreachableTimesMs.put(new ReplicaId(shardId, nodeId), nowMs);
    }

    /** Returns the time of a recent {@link #recordUnreachableReplica}, or Long.MIN_VALUE. */
    long getLastUnreachableTimeMs(int shardId, int nodeId) {
        return lastUnreachableTimesMs.getOrDefault(new ReplicaId(shardId, nodeId), Long.MIN_VALUE);
    }

    /** Records that the live nodes nodeIds have elected no leader for a new shard. */
    void recordFailedCreation(List<Integer> nodeIds) {
        failedCreations.add(new FailedCreation(nodeIds, nowMs));
    }

    /**
     * Counts the recent failed creations of nodeId together with any of peerNodeIds, and adds all its repeated ones,
     * which suggest that it reaches no peer.
     */
    int countFailedCreations(int nodeId, List<Integer> peerNodeIds) {
        int ownCount = 0;
        int sharedCount = 0;
        for (FailedCreation creation : failedCreations) {
            if (creation.nodeIds().contains(nodeId)) {
                ownCount++;
                sharedCount += Collections.disjoint(creation.nodeIds(), peerNodeIds) ? 0 : 1;
            }
        }
        return sharedCount + Math.max(0, ownCount - 1);
    }

    /** Has the next plan replace a lost replica, without a repair delay and even during an outage. */
    void requestRepair(ReplicaId replica) {
        requestedRepairs.add(replica);
    }

    /** Returns and forgets the arguments of {@link #requestRepair}. */
    List<ReplicaId> takeRequestedRepairs() {
        List<ReplicaId> replicas = List.copyOf(requestedRepairs);
        requestedRepairs.clear();
        return replicas;
    }

    MoveBackoff getMoveBackoff() {
        return moveBackoff;
    }

    /** Returns false for some time after a move from the shard was refused. */
    boolean canStartMove(int sourceShardId) {
        return moveBackoff.canStartMove(sourceShardId, nowMs);
    }

    boolean wasRecentlyHot(int shardId) {
        Long lastHotTimeMs = lastHotTimesMs.get(shardId);
        return lastHotTimeMs != null && nowMs - lastHotTimeMs < options.isolationDelayMs();
    }

    /** Leaders report a size again when it has changed by an eighth, so a slow growth counts as stable. */
    boolean hasStableSize(int shardId) {
        ReportedSize size = sizesByShardId.get(shardId);
        return size != null && nowMs - size.sinceMs() >= options.getStableSizeDelayMs();
    }

    /** Returns whether all nodes that report have version or a later one. */
    boolean isVersionKnown(long version) {
        return summary.minVersion() >= version;
    }

    /** Returns whether all live nodes have applied the value that setting name has at version. */
    boolean isSettingApplied(String name, long version) {
        return !rerouting
                && isVersionKnown(version)
                && !summary.pendingSettings().contains(name);
    }

    private void observeSize(LeaderReport leader) {
        sizesByShardId.merge(
                leader.shardId(),
                new ReportedSize(leader.load().rowBytes(), nowMs),
                (earlier, latest) -> earlier.rowBytes() == latest.rowBytes() ? earlier : latest);
    }

    private void addLeader(LeaderReport leader) {
        leadersByShardId.merge(
                leader.shardId(), leader, (first, second) -> first.term() > second.term() ? first : second);
        if (!leader.load().hotPartitions().isEmpty()) {
            lastHotTimesMs.put(leader.shardId(), nowMs);
        }
    }
}
