package io.hotshard.testkit;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.engine.EngineStatistics;
import io.hotshard.engine.loan.EarlyGrantStatus;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.replication.ReplicaStatus.Role;
import io.hotshard.replication.Survivor;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An outside view of all replicas of one shard. */
final class SimulatedShard {

    private final Map<Long, Integer> leaderNodeIdsByTerm = new HashMap<>();
    private final Map<Long, EarlyGrantStatus> earlyGrantsByTerm = new HashMap<>();
    private final Map<ReplicaHost, Integer> openCountsAtDamage = new LinkedHashMap<>();
    private final Map<ReplicaHost, Integer> openCountsAtVerification = new HashMap<>();
    private List<ReplicaHost> hosts = List.of();
    private @Nullable ReplicaHost duplicatedHost;

    void setHosts(List<ReplicaHost> newHosts) {
        hosts = newHosts;
    }

    List<ReplicaHost> getHosts() {
        return hosts;
    }

    /** Returns a replica that regards itself as the leader, or null. */
    @Nullable
    ReplicaHost findLeader() {
        for (ReplicaHost host : hosts) {
            ShardStatus status = host.findStatus();
            if (status != null && status.replica().role() == Role.LEADER) {
                return host;
            }
        }
        return null;
    }

    /** Returns the highest term of the open replicas, or 0. */
    long getTerm() {
        return collectStatuses().stream()
                .mapToLong(status -> status.replica().term())
                .max()
                .orElse(0);
    }

    boolean isHealthy() {
        List<ShardStatus> statuses = collectStatuses();
        return statuses.size() == hosts.size()
                && statuses.stream().allMatch(status -> status.replica().verified())
                && statuses.stream().anyMatch(SimulatedShard::leadsHealthyFollowers);
    }

    boolean isIdle() {
        List<ShardStatus> statuses = collectStatuses();
        return isHealthy()
                && statuses.stream()
                        .allMatch(status -> status.replica().appliedIndex()
                                        == statuses.getFirst().replica().lastIndex()
                                && countUnfinishedWork(status.engine()) == 0
                                && !status.history().witnesses().suspended()
                                && !isMovingRange(status.ranges()));
    }

    /** Returns whether at most maxDamagedCount replicas lack synced data once host has lost some. */
    boolean canDamageDisk(ReplicaHost host, int maxDamagedCount) {
        return isRepaired()
                || openCountsAtDamage.keySet().stream()
                                .filter(other -> other != host)
                                .count()
                        < maxDamagedCount;
    }

    private boolean isRepaired() {
        return isHealthy()
                && openCountsAtDamage.entrySet().stream()
                        .allMatch(entry -> entry.getKey().getOpenCount() > entry.getValue());
    }

    void recordDuplicatedNode(int nodeId) {
        hosts.stream().filter(host -> host.getNode().getNodeId() == nodeId).forEach(host -> duplicatedHost = host);
    }

    /** Records that host is the only damaged replica. */
    void recordDiskDamage(ReplicaHost host) {
        openCountsAtDamage.clear();
        addDiskDamage(host);
    }

    /** Records that host is damaged, in addition to the replicas that are not repaired yet. */
    void addDiskDamage(ReplicaHost host) {
        if (isRepaired()) {
            openCountsAtDamage.clear();
        }
        openCountsAtDamage.put(host, host.getOpenCount());
    }

    void sampleVerifiedReplicas() {
        for (ReplicaHost host : hosts) {
            ShardStatus status = host.findStatus();
            if (status != null && status.replica().verified()) {
                openCountsAtVerification.put(host, host.getOpenCount());
            }
        }
    }

    /**
     * Does what an operator must do if a member was destroyed and others restarted: by design, such a shard waits. Only
     * a minority of disks is ever lost, so the others hold every acknowledged write.
     */
    void recoverIfMemberIsDestroyed() {
        if (findLeader() == null
                && !hasVerifiedMajority()
                && hosts.stream().anyMatch(host -> !host.getNode().isRunning())) {
            forceReplicas(_ -> true);
        }
    }

    /**
     * Does what an operator must do if the damaged replica counts in no quorum and others restarted. The others are
     * intact, so nothing is lost.
     */
    void recoverIfDamagedReplicaIsExcluded() {
        if (findLeader() == null && !hasVerifiedMajority()) {
            Stream.concat(openCountsAtDamage.keySet().stream(), Stream.ofNullable(duplicatedHost))
                    .filter(host -> isExcluded(host.getNode().getNodeId()))
                    .findFirst()
                    .ifPresent(excludedHost -> forceReplicas(host -> host != excludedHost));
        }
    }

    private boolean isExcluded(int nodeId) {
        return collectStatuses().stream()
                .anyMatch(status -> status.replica().outdatedNodeIds().contains(nodeId)
                        || (status.nodeId() == nodeId && status.replica().role() == Role.REJOINING));
    }

    private void forceReplicas(Predicate<ReplicaHost> filter) {
        checkRecoveryIsNeeded();
        for (ReplicaHost host : hosts) {
            ShardStatus status = host.findStatus();
            // A second damaged replica could complete a majority that lacks an acknowledged write.
            boolean isSuspect = openCountsAtDamage.size() > 1 && openCountsAtDamage.containsKey(host);
            if (status != null && status.replica().role() != Role.REJOINING && !isSuspect && filter.test(host)) {
                host.deliverInput(ShardReplica::forceVerification);
            }
        }
    }

    /** Checks against the simulator's own record of restarts, so that the operator hides no lost verification. */
    private void checkRecoveryIsNeeded() {
        List<Integer> uninterruptedNodeIds = hosts.stream()
                .filter(host -> host.findStatus() != null && host != duplicatedHost)
                .filter(host -> Objects.equals(openCountsAtVerification.get(host), host.getOpenCount()))
                .map(host -> host.getNode().getNodeId())
                .toList();
        if (isMajority(uninterruptedNodeIds)) {
            throw new AssertionError("the shard needs a forced verification, although nodeIds=" + uninterruptedNodeIds
                    + " have not restarted since they were verified:" + describeReplicas());
        }
    }

    /** Does what 'recover --accept-data-loss' does. */
    void forceRecovery() {
        forceRecovery(false);
    }

    /** If replacesVoters, the hosts replace the logged voters. */
    void forceRecovery(boolean replacesVoters) {
        Map<Integer, ReplicaStatus> statusesByNodeId =
                collectStatuses().stream().collect(Collectors.toMap(ShardStatus::nodeId, ShardStatus::replica));
        List<Integer> unusableNodeIds = Survivor.selectUnusableNodeIds(statusesByNodeId);
        hosts.stream()
                .filter(host -> unusableNodeIds.contains(host.getNode().getNodeId()))
                .forEach(ReplicaHost::abandonReplica);
        List<ShardStatus> statuses = collectStatuses();
        boolean isEmpty = statuses.size() == hosts.size()
                && statuses.stream().allMatch(status -> status.replica().lastIndex() == 0);
        List<Survivor> survivors = statuses.stream()
                .map(status -> new Survivor(
                        status.nodeId(),
                        status.replica().verified(),
                        isExcluded(status.nodeId()),
                        status.replica().lastTerm(),
                        status.replica().lastIndex()))
                .toList();
        List<Integer> nodeIds =
                hosts.stream().map(host -> host.getNode().getNodeId()).toList();
        for (int nodeId : Survivor.selectForcedNodeIds(List.of(nodeIds), survivors)) {
            hosts.get(nodeIds.indexOf(nodeId)).deliverInput(replica -> {
                if (isEmpty || (replacesVoters && replica.getStatus().replica().lastIndex() > 0)) {
                    replica.adoptInitialVoters(nodeIds);
                } else {
                    replica.forceVerification();
                }
            });
        }
    }

    /** Returns whether the shard must elect a leader by itself. */
    private boolean hasVerifiedMajority() {
        return isMajority(collectStatuses().stream()
                .filter(status -> status.replica().verified())
                .map(ShardStatus::nodeId)
                .filter(nodeId -> !isExcluded(nodeId))
                .toList());
    }

    /** Returns whether nodeIds are a majority under every configuration that a replica holds. */
    private boolean isMajority(List<Integer> nodeIds) {
        return collectStatuses().stream()
                .map(status -> status.replica().membership())
                .flatMap(membership -> Stream.of(membership.voterNodeIds(), membership.outgoingVoterNodeIds()))
                .allMatch(voters -> voters.isEmpty()
                        || voters.stream().filter(nodeIds::contains).count() > voters.size() / 2);
    }

    void checkSingleTimeline() {
        if (collectStatuses().stream()
                .anyMatch(status -> !status.replica().conflictingNodeIds().isEmpty())) {
            throw new AssertionError("a replica reports a second committed history:" + describeReplicas());
        }
    }

    void sampleEarlyGrants() {
        collectStatuses().stream()
                .filter(ShardStatus::serving)
                .forEach(status -> earlyGrantsByTerm.put(
                        status.replica().term(), status.engine().earlyGrants()));
    }

    /** Sums counter over the last sample of each term, which gives a lower bound. */
    long sumEarlyGrants(ToLongFunction<EarlyGrantStatus> counter) {
        return earlyGrantsByTerm.values().stream().mapToLong(counter).sum();
    }

    void checkSingleLeaderPerTerm() {
        for (ShardStatus status : collectStatuses()) {
            if (status.serving()
                    && leaderNodeIdsByTerm.computeIfAbsent(status.replica().term(), _ -> status.nodeId())
                            != status.nodeId()) {
                throw new AssertionError("term=" + status.replica().term() + " has two leaders:" + describeReplicas());
            }
        }
    }

    /**
     * Compares the rows of the followers that have applied a leader's whole log, and so have passed any fuzzy state.
     */
    void checkCaughtUpFollowers() {
        ReplicaHost leader = findLeader();
        if (leader == null) {
            return;
        }
        ReplicaStatus leaderStatus = Objects.requireNonNull(leader.findStatus()).replica();
        checkEqualRows(hosts.stream()
                .filter(host -> host != leader && hasAppliedLog(host.findStatus(), leaderStatus))
                .toList());
    }

    /** Compares the replicas' rows. The shard must be idle. */
    void checkEqualRows() {
        checkEqualRows(hosts);
    }

    private void checkEqualRows(List<ReplicaHost> comparedHosts) {
        List<Long> digests = comparedHosts.stream()
                .map(host -> Objects.requireNonNull(host.findReplica()).computeRowDigest())
                .toList();
        if (digests.stream().distinct().count() > 1) {
            throw new AssertionError("the replicas have different rowDigests=" + digests + describeReplicas());
        }
    }

    String describeReplicas() {
        StringBuilder description = new StringBuilder();
        for (ReplicaHost host : hosts) {
            ShardStatus status = host.findStatus();
            description
                    .append("\n  ")
                    .append(host)
                    .append(": ")
                    .append(status == null ? "closed" : describeStatus(status));
        }
        return description.toString();
    }

    private List<ShardStatus> collectStatuses() {
        return hosts.stream()
                .map(ReplicaHost::findStatus)
                .filter(Objects::nonNull)
                .toList();
    }

    private static boolean hasAppliedLog(@Nullable ShardStatus status, ReplicaStatus leader) {
        return status != null
                && status.replica().term() == leader.term()
                && status.replica().appliedIndex() == leader.lastIndex();
    }

    private static boolean leadsHealthyFollowers(ShardStatus status) {
        return status.serving()
                && status.replica().followers().stream()
                        .allMatch(follower -> follower.reachable() && follower.verified() && follower.caughtUp());
    }

    private static boolean isMovingRange(@Nullable RangeStatus ranges) {
        return ranges != null && (ranges.outgoing() != null || ranges.incoming() != null || ranges.cleaning());
    }

    private static int countUnfinishedWork(EngineStatistics engine) {
        return engine.queuedCallCount()
                + engine.parkedCallCount()
                + engine.lentRowCount()
                + engine.borrowedRowCount()
                + engine.unacknowledgedReturnCount()
                + engine.earlyGrants().awaitedShardIds().size()
                + engine.earlyGrants().epochCount();
    }

    private static String describeStatus(ShardStatus status) {
        EngineStatistics engine = status.engine();
        return "%s serving=%s writeRefusal=%s queued=%d parked=%d lent=%d borrowed=%d unacknowledgedReturns=%d %s %s"
                .formatted(
                        status.replica(),
                        status.serving(),
                        status.writeRefusal(),
                        engine.queuedCallCount(),
                        engine.parkedCallCount(),
                        engine.lentRowCount(),
                        engine.borrowedRowCount(),
                        engine.unacknowledgedReturnCount(),
                        engine.earlyGrants(),
                        status.ranges());
    }
}
