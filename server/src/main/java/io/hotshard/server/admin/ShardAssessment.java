package io.hotshard.server.admin;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.node.ReplicaLifecycle;
import io.hotshard.cluster.recovery.ReplicaSurvey;
import io.hotshard.cluster.tree.ControlMessage.HotPartitions;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.scheduling.FailingCalls;
import io.hotshard.replication.ReplicaStatus;
import io.hotshard.replication.ReplicaStatus.FollowerStatus;
import io.hotshard.server.admin.ClusterStatus.HotPartitionSummary;
import io.hotshard.server.admin.ClusterStatus.ReplicaState;
import io.hotshard.server.admin.ClusterStatus.ReplicaSummary;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges one shard by its replicas' reports. A shard needs a majority of verified replicas, or else all replicas. */
final class ShardAssessment {
    private final int shardId;
    private final boolean isBeingCreated;
    private final Map<Integer, NodeStatus> reportsByNodeId;
    private final @Nullable ShardStatus leader;
    private final List<ReplicaSummary> replicas;
    /** One set, or two during a joint change. Learners are in none. */
    private final List<List<Integer>> voterSets;

    /** The same sets, with the demoted replicas in place of the arbiters. */
    private final List<List<Integer>> dataSets;

    private final Set<Integer> arbiterNodeIds = new HashSet<>();

    ShardAssessment(ShardRecord shard, Map<Integer, NodeStatus> reportsByNodeId) {
        this.shardId = shard.shardId();
        this.isBeingCreated = shard.replicas().phase() == ReplicaSet.Phase.INITIAL
                && !shard.isDirectory()
                && shard.ranges().isEmpty();
        this.reportsByNodeId = reportsByNodeId;
        this.voterSets = ReplicaSurvey.findVoterSets(shard.replicas(), this::findReplicaReport);
        ReplicaSurvey survey = ReplicaSurvey.createSurvey(
                shardId, voterSets, shard.replicas().listMemberNodeIds(), this::findReplicaReport);
        this.dataSets = survey.listDataSets();
        arbiterNodeIds.addAll(shard.replicas().listArbiterHostIds());
        arbiterNodeIds.addAll(survey.listArbiterNodeIds());
        List<Integer> replicaNodeIds = Stream.concat(
                        shard.replicas().listMemberNodeIds().stream(),
                        Stream.concat(dataSets.stream(), voterSets.stream()).flatMap(List::stream))
                .distinct()
                .toList();
        this.leader = survey.leader();
        this.replicas = replicaNodeIds.stream().map(this::summarizeReplica).toList();
    }

    Optional<ShardStatus> findLeader() {
        return Optional.ofNullable(leader);
    }

    /** Returns the leader if it serves, and no later term can have had a leader before the reports. */
    Optional<ShardStatus> findConfirmedLeader() {
        return findLeader()
                .filter(status -> status.serving()
                        && isMajority(reportsByNodeId.keySet().stream()
                                .filter(nodeId -> findReplicaReport(nodeId)
                                        .filter(report -> report.replica().term()
                                                == status.replica().term())
                                        .isPresent())
                                .toList()));
    }

    /** Returns whether the shard keeps a quorum while nodeIds restart and are unverified. */
    boolean survivesRestart(List<Integer> nodeIds) {
        return hasConnectedMajority(
                selectNodeIds(replica -> !nodeIds.contains(replica.nodeId()) && canCarryQuorum(replica)));
    }

    /** Returns whether some subset of nodeIds has only members that are connected to a majority within that subset. */
    private boolean hasConnectedMajority(List<Integer> nodeIds) {
        List<Integer> electableNodeIds = nodeIds.stream()
                .filter(nodeId -> isMajority(selectConnectedNodeIds(nodeId, nodeIds)))
                .toList();
        return electableNodeIds.equals(nodeIds) ? isMajority(nodeIds) : hasConnectedMajority(electableNodeIds);
    }

    /** The result includes nodeId. */
    private List<Integer> selectConnectedNodeIds(int nodeId, List<Integer> nodeIds) {
        List<Integer> connectedNodeIds =
                Objects.requireNonNull(reportsByNodeId.get(nodeId)).connectedNodeIds();
        return nodeIds.stream()
                .filter(peerId -> peerId == nodeId || connectedNodeIds.contains(peerId))
                .toList();
    }

    /** Any member of the remaining quorum can have the longest log, so each must be able to lead, and to commit. */
    private boolean canCarryQuorum(ReplicaSummary replica) {
        NodeStatus report = reportsByNodeId.get(replica.nodeId());
        return replica.verified()
                && report != null
                && !report.lacksApplication()
                && !hasStalledDisk(replica)
                && report.findShard(shardId)
                        .filter(status -> !status.progress().diskFull())
                        .isPresent()
                && (leader == null || (replica.caughtUp() && !leader.progress().commitStalled()));
    }

    /** wallTimeMs is the surveyor's clock, which stands in for those of the clients. */
    ShardSummary createSummary(long wallTimeMs) {
        if (replicas.isEmpty()) {
            return summarizeAbandonedShard();
        }
        if (leader == null && isBeingCreated) {
            String problem = "being created; it holds no data, and is abandoned if it elects no leader";
            return new ShardSummary(shardId, Health.DEGRADED, null, 0, 0, 0, replicas, voterSets, List.of(), problem);
        }
        ShardSummary summary = leader == null ? summarizeOutage() : summarizeServingShard(leader, wallTimeMs);
        return isCatalogStale()
                ? summary.withProblem(
                        Health.UNAVAILABLE,
                        "its rows need a version of the application that its nodes lack;"
                                + " if this lasts, the directory has lost a deploy, so run 'hotshard deploy',"
                                + " or a pause or resume, so repeat that 'hotshard function' command")
                : summary;
    }

    private ShardSummary summarizeAbandonedShard() {
        ShardSummary summary =
                new ShardSummary(shardId, Health.HEALTHY, null, 0, 0, 0, replicas, voterSets, List.of(), null);
        List<Integer> nodeIds = reportsByNodeId.values().stream()
                .filter(report -> report.findShard(shardId).isPresent()
                        || report.findClosedReason(shardId).isPresent())
                .map(NodeStatus::nodeId)
                .sorted()
                .toList();
        return nodeIds.isEmpty()
                ? summary
                : summary.withProblem(
                        Health.WARNING,
                        "abandoned, but nodes " + nodeIds
                                + " keep replicas that may hold rows which no other shard has;"
                                + " if this lasts, stop each node, and move or delete its directory shard-" + shardId);
    }

    /** Returns whether a majority of the replicas is open, and none of the open ones may execute its application. */
    private boolean isCatalogStale() {
        List<Integer> nodeIds = selectNodeIds(ReplicaSummary::hasOpenState);
        return isMajority(nodeIds)
                && nodeIds.stream()
                        .flatMap(nodeId -> findReplicaReport(nodeId).stream())
                        .allMatch(status -> status.engine().catalogStale());
    }

    Stream<HotPartitionSummary> listHotPartitions() {
        if (leader == null) {
            return listLastHotPartitions(
                    reportsByNodeId.values().stream().flatMap(report -> report.lastHotPartitions().stream()), null);
        }
        int leaderNodeId = leader.nodeId();
        if (leader.engine().hotPartitions().isEmpty()) {
            // Only the leader's own copy is certain to be deleted. Another node can have missed the deletion.
            long term = leader.replica().term();
            return listLastHotPartitions(
                    Objects.requireNonNull(reportsByNodeId.get(leaderNodeId)).lastHotPartitions().stream()
                            .filter(copy -> copy.term() < term),
                    leaderNodeId);
        }
        return leader.engine().hotPartitions().stream()
                .map(hot -> new HotPartitionSummary(
                        hot.partition(),
                        hot.callsPerSecond(),
                        shardId,
                        leaderNodeId,
                        hot.replies(),
                        hot.shardRefusalsPerSecond()));
    }

    private Stream<HotPartitionSummary> listLastHotPartitions(
            Stream<HotPartitions> copies, @Nullable Integer leaderNodeId) {
        return copies
                .filter(copy -> copy.shardId() == shardId)
                .max(Comparator.comparingLong(HotPartitions::term))
                .stream()
                .flatMap(copy -> copy.rates().stream())
                .map(rate -> new HotPartitionSummary(
                        rate.partition(), rate.callsPerSecond(), shardId, leaderNodeId, null, null));
    }

    private ShardSummary summarizeOutage() {
        List<Integer> neededNodeIds = isMajority(selectNodeIds(ReplicaSummary::verified))
                ? List.of()
                : selectNodeIds(replica -> !replica.hasOpenState()
                        && isVoter(replica.nodeId())
                        && !(replica.arbiter() && hasVerifiedVoterMajority()));
        String problem = describeConflict().orElseGet(() -> describeOutage(neededNodeIds) + describeRefusals());
        return new ShardSummary(
                shardId, Health.UNAVAILABLE, null, 0, 0, 0, replicas, voterSets, neededNodeIds, problem);
    }

    /** Adds the problems in ascending order of urgency. */
    private ShardSummary summarizeServingShard(ShardStatus status, long wallTimeMs) {
        ShardSummary summary = new ShardSummary(
                shardId,
                Health.HEALTHY,
                status.nodeId(),
                status.replica().term(),
                status.rowCount(),
                status.engine().queuedCallCount(),
                replicas,
                voterSets,
                List.of(),
                null);
        FailingCalls calls = status.engine().failingScheduledCalls();
        if (calls.callCount() > 0) {
            summary = summary.withProblem(
                    Health.WARNING, Verdict.FAILING_CALLS + calls.callCount() + " (" + calls.lastError() + ")");
        }
        for (NodeStatus report : reportsByNodeId.values()) {
            Optional<String> reason = report.findClosedReason(shardId)
                    .filter(text -> text.startsWith(ReplicaLifecycle.OPEN_FAILURE_PREFIX));
            if (reason.isPresent() && replicas.stream().noneMatch(replica -> replica.nodeId() == report.nodeId())) {
                summary = summary.withProblem(
                        Health.WARNING,
                        "node " + report.nodeId()
                                + " keeps a removed replica that may hold commits which the shard lacks ("
                                + reason.get()
                                + "); if this lasts, repair its disk, or move or delete its directory shard-"
                                + shardId);
            }
        }
        for (ReplicaSummary replica : replicas.reversed()) {
            List<String> fileNames = findReplicaReport(replica.nodeId())
                    .map(ShardStatus::abandonedLogFiles)
                    .orElse(List.of());
            if (!fileNames.isEmpty()) {
                summary = summary.withProblem(
                        Health.WARNING,
                        "node " + replica.nodeId()
                                + " has kept possibly committed log entries that the shard may lack,"
                                + " as " + fileNames + " in its directory shard-" + shardId
                                + "; move or delete those files to end this warning");
            }
            if (!replica.verified() || !replica.caughtUp()) {
                summary = summary.withProblem(Health.DEGRADED, describeDegradedReplica(replica));
            }
        }
        List<Integer> demotedNodeIds = selectNodeIds(ReplicaSummary::demoted);
        if (!demotedNodeIds.isEmpty()) {
            summary = summary.withProblem(
                    Health.DEGRADED,
                    "arbiters on nodes " + selectNodeIds(replica -> replica.arbiter() && isVoter(replica.nodeId()))
                            + " vote in place of nodes " + demotedNodeIds);
        }
        List<Integer> borrowerShardIds = status.engine().earlyGrants().awaitedShardIds();
        if (!borrowerShardIds.isEmpty()) {
            summary = summary.withProblem(
                    Health.DEGRADED,
                    "its lendable rows are unavailable until shards " + borrowerShardIds
                            + " have reported their loans");
        }
        if (status.writeRefusal() != null) {
            summary = summary.withProblem(Health.WARNING, "refuses writes: " + status.writeRefusal());
        }
        if (status.engine().futureFloorMs() != 0) {
            summary = summary.withProblem(
                    Health.WARNING,
                    "refuses writes: its expiry floor is at "
                            + Instant.ofEpochMilli(status.engine().futureFloorMs())
                            + "; correct its clocks, or see 'hotshard reset-expiry-floor'");
        }
        List<Integer> lateNodeIds = selectNodeIds(replica -> hasLateClock(replica.nodeId(), wallTimeMs));
        List<Integer> timelyNodeIds =
                selectNodeIds(replica -> replica.hasOpenState() && !lateNodeIds.contains(replica.nodeId()));
        if (shardId != DirectoryShard.SHARD_ID
                && !lateNodeIds.isEmpty()
                && !ReplicaSurvey.isMajority(voterSets, timelyNodeIds)) {
            summary = summary.withProblem(
                    Health.WARNING,
                    "refuses writes: the clocks of nodes " + lateNodeIds + " are more than "
                            + ShardMetadata.MAX_ID_LEAD_MS + " ms behind this machine's");
        }
        List<Integer> stalledNodeIds = selectNodeIds(this::hasStalledDisk);
        if (!stalledNodeIds.isEmpty()) {
            summary =
                    summary.withProblem(Health.DEGRADED, "the disks of nodes " + stalledNodeIds + " complete no write");
        }
        if (status.progress().commitStalled()
                || (!stalledNodeIds.isEmpty()
                        && !isMajority(selectNodeIds(replica -> replica.hasOpenState() && !hasStalledDisk(replica))))) {
            summary = summary.withProblem(Health.UNAVAILABLE, "commits nothing; check the disks of its nodes");
        } else if (status.progress().executorStalled()) {
            summary = summary.withProblem(
                    Health.UNAVAILABLE,
                    "executes none of its " + status.engine().queuedCallCount()
                            + " queued calls; if this lasts, restart node " + status.nodeId());
        }
        Optional<String> conflict = describeConflict();
        return conflict.isPresent() ? summary.withProblem(Health.DEGRADED, conflict.get()) : summary;
    }

    private boolean hasStalledDisk(ReplicaSummary replica) {
        NodeStatus report = reportsByNodeId.get(replica.nodeId());
        return report != null && Boolean.TRUE.equals(report.diskStalled());
    }

    /** A shard's time follows a majority of its clocks, and it refuses a request ID that is too far ahead of that. */
    private boolean hasLateClock(int nodeId, long wallTimeMs) {
        return findReplicaReport(nodeId)
                .filter(status -> status.progress().wallTimeMs() < wallTimeMs - ShardMetadata.MAX_ID_LEAD_MS)
                .isPresent();
    }

    /** Also reads the reports of nodes that the directory no longer lists for this shard. */
    private Optional<String> describeConflict() {
        String conflicts = reportsByNodeId.keySet().stream()
                .sorted()
                .flatMap(nodeId -> findReplicaReport(nodeId).stream())
                .filter(status -> !status.replica().conflictingNodeIds().isEmpty())
                .map(status -> "node " + status.nodeId() + " differs from nodes "
                        + status.replica().conflictingNodeIds())
                .collect(Collectors.joining(", "));
        return conflicts.isEmpty()
                ? Optional.empty()
                : Optional.of("has two committed histories: " + conflicts + "; stop the nodes whose history you give"
                        + " up, move their data directories away, and start them empty");
    }

    private boolean hasVerifiedVoterMajority() {
        return ReplicaSurvey.isMajority(voterSets, selectNodeIds(ReplicaSummary::verified));
    }

    private String describeOutage(List<Integer> neededNodeIds) {
        List<Integer> stoppedNodeIds = selectNodeIds(replica -> !replica.hasOpenState() && !replica.arbiter());
        if (hasVerifiedVoterMajority()
                && !ReplicaSurvey.isMajority(dataSets, selectNodeIds(ReplicaSummary::hasOpenState))) {
            return "unavailable until more of nodes "
                    + stoppedNodeIds
                    + " are back: a majority of its replicas must store each commit, and an arbiter stores no data";
        }
        if (!neededNodeIds.isEmpty()) {
            return "unavailable until it has " + formatNodes(neededNodeIds) + " back"
                    + describeSufficientSubset(neededNodeIds)
                    + ": it needs a majority of verified replicas, or else all replicas"
                    + replicas.stream()
                            .filter(replica -> replica.state() == ReplicaState.CLOSED)
                            .map(replica -> "; " + describeDegradedReplica(replica))
                            .collect(Collectors.joining());
        }
        if (!stoppedNodeIds.isEmpty() && hasArbiterWithLatestLog()) {
            return "unavailable: an arbiter knows entries that no running replica has; start "
                    + formatNodes(stoppedNodeIds) + ", or see 'hotshard recover'";
        }
        List<Integer> rejoiningNodeIds =
                selectNodeIds(replica -> replica.state() == ReplicaState.REJOINING && isVoter(replica.nodeId()));
        if (!rejoiningNodeIds.isEmpty() && !isMajority(selectNodeIds(ReplicaSummary::verified))) {
            return "unavailable: the replicas on nodes " + rejoiningNodeIds + " are empty, damaged or outdated, and the"
                    + " others are no verified majority; bring back their latest directories, or see 'hotshard recover'";
        }
        return selectNodeIds(replica -> replica.state() == ReplicaState.UNREACHABLE).stream()
                .filter(this::isReportedAsLeader)
                .map(nodeId -> "its leader, node " + nodeId + ", gave no status; if this lasts, the shard may be"
                        + " serving, so check the route to that node's httpUrl")
                .findFirst()
                .orElse("electing a leader; if this lasts, check that its nodes can reach each other");
    }

    /** Such an arbiter refuses every candidate. A leader that only gave no status can still be serving. */
    private boolean hasArbiterWithLatestLog() {
        return replicas.stream().noneMatch(replica -> isReportedAsLeader(replica.nodeId()))
                && replicas.stream()
                        .filter(ReplicaSummary::hasOpenState)
                        .max(Comparator.comparingLong(ReplicaSummary::lastTerm)
                                .thenComparingLong(ReplicaSummary::lastIndex)
                                .thenComparing(replica -> !replica.arbiter()))
                        .filter(replica -> replica.arbiter() && isVoter(replica.nodeId()))
                        .isPresent();
    }

    /** After a full restart, a shard waits for a replica that cannot store its leader's data. */
    private String describeRefusals() {
        return replicas.stream()
                .filter(replica -> findReplicaReport(replica.nodeId())
                        .map(ShardStatus::writeRefusal)
                        .isPresent())
                .map(replica -> "; " + describeDegradedReplica(replica))
                .collect(Collectors.joining());
    }

    /** A node that was only paused or cut off is still verified, so fewer than neededNodeIds can complete a majority. */
    private String describeSufficientSubset(List<Integer> neededNodeIds) {
        List<Integer> verifiedNodeIds = selectNodeIds(ReplicaSummary::verified);
        List<Integer> unreachableNodeIds =
                selectNodeIds(replica -> replica.state() == ReplicaState.UNREACHABLE && isVoter(replica.nodeId()));
        long sufficientCount = 0;
        for (List<Integer> voters : voterSets) {
            long missingCount = voters.size() / 2
                    + 1
                    - voters.stream().filter(verifiedNodeIds::contains).count();
            if (missingCount > 0) {
                long nonVoterCount = unreachableNodeIds.stream()
                        .filter(nodeId -> !voters.contains(nodeId))
                        .count();
                sufficientCount = Math.max(sufficientCount, missingCount + nonVoterCount);
            }
        }
        if (sufficientCount > unreachableNodeIds.size() || sufficientCount == neededNodeIds.size()) {
            return "";
        }
        return ", or just " + (sufficientCount < unreachableNodeIds.size() ? sufficientCount + " of " : "")
                + (unreachableNodeIds.equals(neededNodeIds) ? "them" : formatNodes(unreachableNodeIds))
                + " if not restarted";
    }

    private static String formatNodes(List<Integer> nodeIds) {
        return (nodeIds.size() == 1 ? "node " : "nodes ")
                + nodeIds.stream().map(String::valueOf).collect(Collectors.joining(" and "));
    }

    private boolean isReportedAsLeader(int nodeId) {
        return replicas.stream()
                .flatMap(replica -> findReplicaReport(replica.nodeId()).stream())
                .anyMatch(status -> status.replica().leaderNodeId() == nodeId);
    }

    private String describeDegradedReplica(ReplicaSummary replica) {
        String condition = switch (replica.state()) {
            case UNREACHABLE -> "unreachable";
            case CLOSED -> findClosedReason(replica.nodeId());
            case REJOINING -> "rejoining";
            case FOLLOWER, CANDIDATE, LEADER -> describeRunningReplica(replica);
        };
        String refusal = findReplicaReport(replica.nodeId())
                .map(ShardStatus::writeRefusal)
                .map(reason -> " (" + reason + ")")
                .orElse("");
        return "node " + replica.nodeId() + ": " + condition + refusal;
    }

    private String describeRunningReplica(ReplicaSummary replica) {
        if (!replica.verified()) {
            return "not yet verified";
        }
        if (findLeaderView(replica.nodeId()).filter(view -> !view.reachable()).isPresent()) {
            return "unreachable from its leader";
        }
        return isStalled(replica.nodeId()) ? "stores no entries" : "catching up";
    }

    private boolean isStalled(int nodeId) {
        return leader != null && leader.progress().stalledNodeIds().contains(nodeId);
    }

    private Optional<FollowerStatus> findLeaderView(int nodeId) {
        return findLeader().stream()
                .flatMap(status -> status.replica().followers().stream())
                .filter(follower -> follower.nodeId() == nodeId)
                .findFirst();
    }

    private String findClosedReason(int nodeId) {
        return Optional.ofNullable(reportsByNodeId.get(nodeId))
                .flatMap(report -> report.findClosedReason(shardId))
                .orElse("does not host the shard");
    }

    private ReplicaSummary summarizeReplica(int nodeId) {
        Optional<FollowerStatus> leaderView = findLeaderView(nodeId);
        boolean isLeader = leader != null && leader.nodeId() == nodeId;
        Long lagEntries = isLeader
                ? Long.valueOf(0)
                : leaderView.map(FollowerStatus::lagEntries).orElse(null);
        ReplicaStatus replica =
                findReplicaReport(nodeId).map(ShardStatus::replica).orElse(null);
        boolean isArbiter = arbiterNodeIds.contains(nodeId);
        boolean isDemoted = !isVoter(nodeId) && dataSets.stream().anyMatch(nodeIds -> nodeIds.contains(nodeId));
        if (replica == null) {
            ReplicaState state = reportsByNodeId.containsKey(nodeId) ? ReplicaState.CLOSED : ReplicaState.UNREACHABLE;
            return new ReplicaSummary(nodeId, state, isArbiter, isDemoted, false, false, lagEntries, 0, 0, 0);
        }
        boolean outdated = leader == null && isOutdated(nodeId);
        boolean caughtUp = isLeader
                || leaderView
                        .filter(view -> view.reachable() && view.caughtUp() && !isStalled(nodeId))
                        .isPresent();
        boolean verified = !outdated
                && replica.verified()
                && leaderView.map(FollowerStatus::verified).orElse(true);
        ReplicaState state = outdated ? ReplicaState.REJOINING : getOpenState(replica);
        return new ReplicaSummary(
                nodeId,
                state,
                isArbiter,
                isDemoted,
                verified,
                caughtUp,
                lagEntries,
                replica.commitIndex(),
                replica.lastTerm(),
                replica.lastIndex());
    }

    private static ReplicaState getOpenState(ReplicaStatus replica) {
        if (replica.role() == ReplicaStatus.Role.ARBITER) {
            return replica.directoryLost() ? ReplicaState.REJOINING : ReplicaState.FOLLOWER;
        }
        return ReplicaState.valueOf(replica.role().name());
    }

    /** A replica cannot tell that its directory is an old copy, but a candidate with a later log can. */
    private boolean isOutdated(int nodeId) {
        return voterSets.stream()
                .flatMap(List::stream)
                .flatMap(voterNodeId -> findReplicaReport(voterNodeId).stream())
                .anyMatch(status -> status.replica().outdatedNodeIds().contains(nodeId));
    }

    private Optional<ShardStatus> findReplicaReport(int nodeId) {
        return Optional.ofNullable(reportsByNodeId.get(nodeId)).flatMap(report -> report.findShard(shardId));
    }

    private List<Integer> selectNodeIds(Predicate<ReplicaSummary> condition) {
        return replicas.stream().filter(condition).map(ReplicaSummary::nodeId).toList();
    }

    /** Returns whether nodeIds have both the votes and the copies that a commit needs. */
    private boolean isMajority(List<Integer> nodeIds) {
        return ReplicaSurvey.isMajority(voterSets, nodeIds) && ReplicaSurvey.isMajority(dataSets, nodeIds);
    }

    private boolean isVoter(int nodeId) {
        return voterSets.stream().anyMatch(voters -> voters.contains(nodeId));
    }
}
