package io.hotshard.server.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.hotshard.cluster.recovery.ReplicaSurvey;
import io.hotshard.engine.statistics.HotPartition;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster, combined from the reports of its nodes.
 *
 * @param zones the zones that the operator has named
 * @param shards indexed by shard ID; empty if no node is reachable
 * @param directory the shard that stores the placement; null if no node is reachable
 * @param historyConflicts the shards that have a leader, but need a recovery
 * @param isolations the partitions that have a dedicated shard
 * @param operations the deploy and the changes of placement that are in progress
 * @param hotPartitions the busiest partitions of the cluster, in descending order
 * @param quarantines describes each function that is refused because it blocked a node
 * @param pausedFunctions the names of the functions that an operator has paused, in alphabetical order
 * @param settingDifferences the settings that are not equal on all reachable nodes
 */
public record ClusterStatus(
        Verdict verdict,
        List<NodeSummary> nodes,
        List<ZoneSummary> zones,
        List<ShardSummary> shards,
        @Nullable ShardSummary directory,
        List<HistoryConflict> historyConflicts,
        List<IsolationSummary> isolations,
        List<String> operations,
        List<HotPartitionSummary> hotPartitions,
        List<String> quarantines,
        List<String> pausedFunctions,
        List<SettingValues> settingDifferences) {
    /** Returns whether every shard serves, has its history, and has only verified replicas that have caught up. */
    @JsonProperty
    public boolean healthy() {
        return verdict.health().isFullyReplicated();
    }

    /** Any caller can claim a missing commit, so an operator can choose to ignore that warning. */
    public boolean hasProblemBesidesClientClaims() {
        return !healthy()
                || !quarantines.isEmpty()
                || listAllShards().stream()
                        .anyMatch(shard -> shard.health() != Health.HEALTHY
                                && !HistoryAssessment.describeClientClaim(shard.shardId())
                                        .equals(shard.problem()));
    }

    public boolean hasWarmingNode() {
        return nodes.stream().anyMatch(NodeSummary::warmingUp);
    }

    public boolean hasHistoryConflict(int shardId) {
        return historyConflicts.stream().anyMatch(conflict -> conflict.shardId() == shardId);
    }

    /** Returns the data shards, followed by the directory shard. */
    public List<ShardSummary> listAllShards() {
        return Stream.concat(shards.stream(), Stream.ofNullable(directory)).toList();
    }

    /**
     * One node.
     *
     * @param warmingUp whether the JIT is still compiling the request path, so that the node would be a slow leader
     * @param slowCpu whether the node has at most half of the nodes' median CPU speed
     * @param applicationVersion 0 until the first deploy; null if the node gave no report
     * @param release null if the node did not report it
     * @param error why the node gave no report, or null
     * @param restartSafe whether every shard of the node has a majority of replicas on other nodes that are verified and
     *     caught up, reach each other, and have disk space and the application
     * @param dependentShardIds the shards that have no such majority
     */
    public record NodeSummary(
            int nodeId,
            String address,
            String httpUrl,
            boolean reserved,
            boolean reachable,
            boolean warmingUp,
            boolean slowCpu,
            @Nullable Long applicationVersion,
            @Nullable String release,
            @Nullable String error,
            boolean restartSafe,
            List<Integer> dependentShardIds) {
        static final String OLDER_RELEASE = "runs an older release";

        public boolean runsOlderRelease() {
            return error != null && error.contains(OLDER_RELEASE);
        }
    }

    /**
     * One shard.
     *
     * @param leaderNodeId null while no replica serves
     * @param voterSets the voters that the replicas have logged: one set, or two during a joint change
     * @param neededNodeIds the nodes that must return before the shard can elect a leader, if they have all restarted
     * @param problem what is wrong and what to do, or null
     */
    public record ShardSummary(
            int shardId,
            Health health,
            @Nullable Integer leaderNodeId,
            long term,
            long rowCount,
            int queuedCallCount,
            List<ReplicaSummary> replicas,
            List<List<Integer>> voterSets,
            List<Integer> neededNodeIds,
            @Nullable String problem) {
        @JsonProperty
        public boolean healthy() {
            return health.isFullyReplicated();
        }

        /** Returns this shard with newProblem, of the given severity, ahead of any other. */
        ShardSummary withProblem(Health severity, String newProblem) {
            return replaceProblem(
                    health.selectWorse(severity), problem == null ? newProblem : newProblem + "; " + problem);
        }

        /** Returns the summary for the application token. */
        public ShardSummary omitApplicationError() {
            return problem == null ? this : replaceProblem(health, Verdict.omitApplicationError(problem));
        }

        private ShardSummary replaceProblem(Health newHealth, String newProblem) {
            return new ShardSummary(
                    shardId,
                    newHealth,
                    leaderNodeId,
                    term,
                    rowCount,
                    queuedCallCount,
                    replicas,
                    voterSets,
                    neededNodeIds,
                    newProblem);
        }

        /** Returns the node IDs of the replicas that meet condition. */
        public List<Integer> selectNodeIds(Predicate<ReplicaSummary> condition) {
            return replicas.stream()
                    .filter(condition)
                    .map(ReplicaSummary::nodeId)
                    .toList();
        }

        /** Returns whether the replicas that meet condition are a majority of the voters or, with arbiters, of the data replicas. */
        public boolean hasMajority(Predicate<ReplicaSummary> condition) {
            List<Integer> arbiterNodeIds = selectNodeIds(ReplicaSummary::arbiter);
            boolean hasArbiter = voterSets.stream().flatMap(List::stream).anyMatch(arbiterNodeIds::contains);
            List<Integer> dataNodeIds = selectNodeIds(replica -> replica.demoted()
                    || (!replica.arbiter()
                            && voterSets.stream().anyMatch(voters -> voters.contains(replica.nodeId()))));
            return ReplicaSurvey.isMajority(hasArbiter ? List.of(dataNodeIds) : voterSets, selectNodeIds(condition));
        }

        /** An election needs a majority of both the voters and the data replicas. A demoted replica counts only among the latter. */
        public boolean hasVerifiedQuorum() {
            return hasMajority(ReplicaSummary::verified)
                    && ReplicaSurvey.isMajority(voterSets, selectNodeIds(ReplicaSummary::verified));
        }
    }

    /**
     * A hot partition.
     *
     * @param leaderNodeId null while the shard has no leader
     * @param replies null until the present leader has measured the partition; callsPerSecond is then the last known rate
     * @param shardRefusalsPerSecond the refused calls of all the shard's partitions; null if replies is
     */
    public record HotPartitionSummary(
            String partition,
            long callsPerSecond,
            int shardId,
            @Nullable Integer leaderNodeId,
            HotPartition.@Nullable Replies replies,
            @Nullable Long shardRefusalsPerSecond) {}

    /** One zone. dependentShardIds would have no working majority if all of nodeIds stopped. */
    public record ZoneSummary(String name, List<Integer> nodeIds, List<Integer> dependentShardIds) {
        @JsonProperty
        public boolean restartSafe() {
            return dependentShardIds.isEmpty();
        }
    }

    /** shardId has lost committed history on which dependentShardIds depend, or that a witness has recorded. */
    public record HistoryConflict(int shardId, List<Integer> dependentShardIds) {}

    /**
     * An isolated partition. The figures are null unless its shard is shared.
     *
     * @param automatic whether the controller, and not an operator, isolated it
     * @param peakLoadPercent the expected load of the shard's busiest node after the loss of any zone
     */
    public record IsolationSummary(
            String partition,
            int shardId,
            boolean automatic,
            @Nullable Long expectedCallsPerSecond,
            @Nullable Long peakLoadPercent) {}

    /** One replica. caughtUp and lagEntries are the leader's view; lagEntries is null without one. */
    public record ReplicaSummary(
            int nodeId,
            ReplicaState state,
            boolean arbiter,
            boolean demoted,
            boolean verified,
            boolean caughtUp,
            @Nullable Long lagEntries,
            long commitIndex,
            long lastTerm,
            long lastIndex) {
        /** Returns whether the replica runs, whatever its role. */
        public boolean hasOpenState() {
            return state != ReplicaState.UNREACHABLE && state != ReplicaState.CLOSED;
        }
    }

    /** A replica's role, or the reason that it has none. */
    public enum ReplicaState {
        UNREACHABLE,
        CLOSED,
        REJOINING,
        FOLLOWER,
        CANDIDATE,
        LEADER
    }
}
