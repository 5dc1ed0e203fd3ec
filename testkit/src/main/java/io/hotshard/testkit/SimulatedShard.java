package io.hotshard.testkit;

import io.hotshard.cluster.ShardReplica;
import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.recovery.DestroyedNodesPlan;
import io.hotshard.cluster.recovery.ForcedElectionPlan;
import io.hotshard.cluster.recovery.RecoveryStep;
import io.hotshard.cluster.recovery.ReplicaSurvey;
import io.hotshard.engine.EngineStatistics;
import io.hotshard.engine.loan.EarlyGrantStatus;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.replication.ReplicaStatus.Role;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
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
    /** The same for the replicas that were verified in the term of a leader that had passed its witness check. */
    private final Map<ReplicaHost, Integer> openCountsAtService = new HashMap<>();

    private final List<SimulatedNode> nodes;
    private ShardRecord record;
    private List<ReplicaHost> hosts;
    private @Nullable ReplicaHost duplicatedHost;
    private List<List<Integer>> sampledVoterSets = List.of();

    /** Whether, at some sample since the shard last served, the voters of that time lacked an uninterrupted majority. */
    private boolean hasLostMajoritySinceService;

    /** nodes is a view of the current machine of each node ID. */
    SimulatedShard(ShardRecord record, List<SimulatedNode> nodes) {
        this.nodes = nodes;
        this.record = record;
        this.hosts = listHosts(record, nodes);
    }

    void setRecord(ShardRecord newRecord) {
        record = newRecord;
        hosts = listHosts(record, nodes);
    }

    private static List<ReplicaHost> listHosts(ShardRecord record, List<SimulatedNode> nodes) {
        return record.replicas().listMemberNodeIds().stream()
                .map(nodeId -> nodes.get(nodeId).getHost(record.shardId()))
                .toList();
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
                && record.replicas().listArbiterHostIds().isEmpty()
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
        List<Long> servingTerms = collectStatuses().stream()
                .filter(status ->
                        status.serving() && !status.history().witnesses().suspended())
                .map(status -> status.replica().term())
                .toList();
        for (ReplicaHost host : hosts) {
            ShardStatus status = host.findStatus();
            if (status != null && status.replica().verified()) {
                openCountsAtVerification.put(host, host.getOpenCount());
                if (servingTerms.contains(status.replica().term())) {
                    openCountsAtService.put(host, host.getOpenCount());
                }
            }
        }
        hasLostMajoritySinceService = servingTerms.isEmpty() && needsWitnesses();
        sampledVoterSets = listVoterSets();
    }

    /** The voters can change during a wait for witnesses that an earlier set of voters has caused. */
    private boolean needsWitnesses() {
        List<Integer> nodeIds = listUninterruptedNodeIds(openCountsAtService);
        return hasLostMajoritySinceService
                || !isMajority(nodeIds, sampledVoterSets)
                || !isMajority(nodeIds, listVoterSets());
    }

    private List<Integer> listUninterruptedNodeIds(Map<ReplicaHost, Integer> openCounts) {
        return hosts.stream()
                .filter(host -> host.findStatus() != null && host != duplicatedHost)
                .filter(host -> Objects.equals(openCounts.get(host), host.getOpenCount()))
                .map(host -> host.getNode().getNodeId())
                .toList();
    }

    /**
     * Does what an operator must do if the shard waits for a destroyed machine, or for a damaged replica that counts in no
     * quorum. Only a minority of disks is ever lost, so the others hold every acknowledged write.
     */
    void declareLostDisks() {
        List<Integer> nodeIds = createDestroyedNodesPlan().getMissingNodeIds().stream()
                .filter(this::hasLostDisk)
                .toList();
        List<RecoveryStep> steps = createDestroyedNodesPlan().listSteps(nodeIds);
        steps.forEach(this::checkStepIsNeeded);
        steps.forEach(this::runRecoveryStep);
    }

    private boolean hasLostDisk(int nodeId) {
        SimulatedNode node = nodes.get(nodeId);
        ReplicaHost host = node.getHost(record.shardId());
        return node.isRunning()
                ? openCountsAtDamage.containsKey(host) || host == duplicatedHost
                : !node.allowsRestarts();
    }

    /** Runs one round of 'recover --destroyed-nodes'. A shard without a leader needs another one after its election. */
    void declareDestroyedNodes(List<Integer> nodeIds) {
        createDestroyedNodesPlan().listSteps(nodeIds).forEach(this::runRecoveryStep);
    }

    DestroyedNodesPlan createDestroyedNodesPlan() {
        Set<Integer> runningNodeIds = nodes.stream()
                .filter(SimulatedNode::isRunning)
                .map(SimulatedNode::getNodeId)
                .collect(Collectors.toSet());
        return new DestroyedNodesPlan(surveyReplicas(), runningNodeIds);
    }

    /** Checks against the simulator's own record of restarts, so that the operator hides no lost verification. */
    private void checkStepIsNeeded(RecoveryStep step) {
        boolean waivesWitnesses = step.action() == RecoveryStep.Action.WAIVE_WITNESSES;
        List<Integer> uninterruptedNodeIds =
                listUninterruptedNodeIds(waivesWitnesses ? openCountsAtService : openCountsAtVerification);
        if (waivesWitnesses ? !needsWitnesses() : isMajority(uninterruptedNodeIds, listVoterSets())) {
            throw new AssertionError("the shard needs an operator for " + step + ", although nodeIds="
                    + uninterruptedNodeIds + " have not restarted since they were verified:" + describeReplicas());
        }
    }

    /** Does what 'recover --accept-data-loss' does. */
    void forceRecovery() {
        ForcedElectionPlan plan = new ForcedElectionPlan(surveyReplicas());
        if (plan.hasRunningMajority()) {
            plan.listAbandonmentSteps().forEach(this::runRecoveryStep);
            new ForcedElectionPlan(surveyReplicas()).listElectionSteps().forEach(this::runRecoveryStep);
        }
    }

    private ReplicaSurvey surveyReplicas() {
        IntFunction<Optional<ShardStatus>> statusFinder = nodeId ->
                Optional.ofNullable(nodes.get(nodeId).getHost(record.shardId()).findStatus());
        return ReplicaSurvey.createSurvey(
                record.shardId(),
                ReplicaSurvey.findVoterSets(record.replicas(), statusFinder),
                record.replicas().listMemberNodeIds(),
                statusFinder);
    }

    private void runRecoveryStep(RecoveryStep step) {
        ReplicaHost host = nodes.get(step.nodeId()).getHost(step.shardId());
        switch (step.action()) {
            case ABANDON_REPLICA -> host.abandonReplica();
            case CANCEL_FORCED_VERIFICATION -> host.deliverInput(ShardReplica::cancelForcedVerification);
            case FORCE_VERIFICATION -> host.deliverInput(ShardReplica::forceVerification);
            case ADOPT_VOTERS ->
                host.deliverInput(replica -> replica.adoptInitialVoters(
                        step.nodeIds().isEmpty() ? record.getDataNodeIds() : step.nodeIds()));
            case WAIVE_VOTERS -> host.deliverInput(replica -> replica.waiveVoters(step.nodeIds()));
            case WAIVE_WITNESSES -> host.deliverInput(replica -> replica.waiveWitnesses(step.nodeIds()));
        }
    }

    /** Returns both halves of every configuration that a replica holds. */
    private List<List<Integer>> listVoterSets() {
        return collectStatuses().stream()
                .map(status -> status.replica().membership())
                .flatMap(membership -> Stream.of(membership.voterNodeIds(), membership.outgoingVoterNodeIds()))
                .filter(voters -> !voters.isEmpty())
                .toList();
    }

    private static boolean isMajority(List<Integer> nodeIds, List<List<Integer>> voterSets) {
        return voterSets.stream()
                .allMatch(voters -> voters.stream().filter(nodeIds::contains).count() > voters.size() / 2);
    }

    void checkSingleTimeline() {
        if (collectStatuses().stream()
                .anyMatch(status -> !status.replica().conflictingNodeIds().isEmpty())) {
            throw new AssertionError("a replica reports a second committed history:" + describeReplicas());
        }
    }

    /** With a fixed placement and intact disks, no voter misses a timeline that needs all voters. */
    void checkNoSuffixIsKeptWithoutDamage() {
        if (openCountsAtDamage.isEmpty()
                && collectStatuses().stream()
                        .anyMatch(status -> !status.abandonedLogFiles().isEmpty())) {
            throw new AssertionError(
                    "a replica reports possibly committed entries, although no disk was damaged:" + describeReplicas());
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

    boolean hasOpenBatch() {
        return hosts.stream()
                .map(ReplicaHost::findReplica)
                .filter(Objects::nonNull)
                .anyMatch(ShardReplica::hasOpenBatch);
    }

    /** Compares the replicas' rows. The shard must be idle, with no open batch. */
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
                && status.replica().role() != Role.ARBITER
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
        return "%s serving=%s writeRefusal=%s queued=%d parked=%d lent=%d borrowed=%d unacknowledgedReturns=%d %s %s %s"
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
                        status.ranges(),
                        status.history().witnesses());
    }
}
