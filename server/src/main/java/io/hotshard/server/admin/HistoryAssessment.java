package io.hotshard.server.admin;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.engine.history.WitnessStatus;
import io.hotshard.engine.move.RangeStatus;
import io.hotshard.server.admin.ClusterStatus.HistoryConflict;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges whether each shard has the history on which the others depend, by the reports of their leaders. */
final class HistoryAssessment {
    private final NavigableMap<Integer, ShardStatus> leadersByShardId = new TreeMap<>();

    HistoryAssessment(List<ShardStatus> leaders) {
        leaders.forEach(leader -> leadersByShardId.put(leader.shardId(), leader));
    }

    List<HistoryConflict> listConflicts() {
        return leadersByShardId.values().stream()
                .filter(leader -> !listDependentShardIds(leader).isEmpty()
                        || !leader.history().witnesses().conflictingNodeIds().isEmpty())
                .map(leader -> new HistoryConflict(leader.shardId(), listDependentShardIds(leader)))
                .toList();
    }

    /** Returns shard, marked as unhealthy if it has a conflict or may still find one. */
    ShardSummary addProblem(ShardSummary shard) {
        ShardStatus leader = leadersByShardId.get(shard.shardId());
        if (leader == null) {
            return shard;
        }
        ShardSummary summary = leader.history().lacksClientPosition()
                ? shard.withProblem(Health.WARNING, describeClientClaim(shard.shardId()))
                : shard;
        return addPeerProblem(addWitnessProblem(summary, leader.history().witnesses()), leader);
    }

    static String describeClientClaim(int shardId) {
        return "missing a commit that a client claims to have seen, so that client's calls fail; if disks were lost or restored, restore later copies, or see 'hotshard recover --shard "
                + shardId
                + "'; otherwise the claim is false, and 'hotshard status --check --ignore-client-claims' ignores it";
    }

    private static ShardSummary addWitnessProblem(ShardSummary shard, WitnessStatus witnesses) {
        if (!witnesses.conflictingNodeIds().isEmpty() && !witnesses.suspended()) {
            return shard.withProblem(
                    Health.DEGRADED,
                    "missing the commits of a second history that nodes " + witnesses.conflictingNodeIds()
                            + " have witnessed; to discard it, see 'hotshard recover --shard "
                            + shard.shardId() + "'");
        }
        if (!witnesses.conflictingNodeIds().isEmpty()) {
            return shard.withProblem(
                    Health.UNAVAILABLE,
                    "missing commits that nodes " + witnesses.conflictingNodeIds()
                            + " have witnessed, so it serves nothing; restore later copies, or see 'hotshard recover --shard "
                            + shard.shardId() + "'");
        }
        if (!witnesses.suspended()) {
            return shard;
        }
        String problem = "waiting for the check for lost commits after a restart";
        if (!witnesses.awaitedNodeIds().isEmpty()) {
            problem += ", which needs an answer from nodes " + witnesses.awaitedNodeIds();
        } else if (!witnesses.awaitedShardIds().isEmpty()) {
            problem += ", which needs an answer from " + formatShardIds(witnesses.awaitedShardIds());
        }
        return shard.withProblem(Health.UNAVAILABLE, problem);
    }

    private ShardSummary addPeerProblem(ShardSummary shard, ShardStatus leader) {
        List<Integer> dependentShardIds = listDependentShardIds(leader);
        if (!dependentShardIds.isEmpty()) {
            return shard.withProblem(
                    Health.DEGRADED,
                    "missing history that is required by " + formatShardIds(dependentShardIds)
                            + ", so they exchange no loans; see 'hotshard recover --shard " + shard.shardId() + "'");
        }
        RangeStatus ranges = leader.ranges();
        if (ranges != null && ranges.restoring()) {
            return shard.withProblem(Health.UNAVAILABLE, Verdict.UNFINISHED_RESTORE);
        }
        if (ranges != null && ranges.recovering()) {
            return shard.withProblem(
                    Health.UNAVAILABLE,
                    "recovering: it serves once it has compared its ranges with all shards"
                            + (ranges.awaitedShardIds().isEmpty()
                                    ? ""
                                    : ", and waits for " + formatShardIds(ranges.awaitedShardIds())));
        }
        // A shard without a leader is reported as that, and not again by each of its peers.
        List<Integer> unresponsiveShardIds = leader.progress().unresponsiveShardIds().stream()
                .filter(leadersByShardId::containsKey)
                .filter(shardId -> !dependsOnLostHistory(shard.shardId(), shardId))
                .toList();
        if (!unresponsiveShardIds.isEmpty()) {
            return shard.withProblem(
                    Health.DEGRADED,
                    "gets no answer from " + formatShardIds(unresponsiveShardIds)
                            + ", so they exchange no loans; check that their nodes can reach each other");
        }
        List<Integer> uncheckedShardIds = leader.history().uncheckedShardIds().stream()
                .filter(leadersByShardId::containsKey)
                .filter(shardId -> !dependsOnLostHistory(shard.shardId(), shardId))
                .toList();
        return uncheckedShardIds.isEmpty()
                ? shard
                : shard.withProblem(Health.DEGRADED, "comparing its history with " + formatShardIds(uncheckedShardIds));
    }

    private boolean dependsOnLostHistory(int shardId, int peerShardId) {
        ShardStatus peer = leadersByShardId.get(peerShardId);
        return peer != null && listDependentShardIds(peer).contains(shardId);
    }

    private static List<Integer> listDependentShardIds(ShardStatus leader) {
        return Stream.concat(
                        leader.history().conflictingShardIds().stream(),
                        Stream.ofNullable(leader.ranges()).flatMap(ranges -> ranges.conflictingShardIds().stream()))
                .distinct()
                .toList();
    }

    private static String formatShardIds(List<Integer> shardIds) {
        return shardIds.stream().map(StatusReport::formatShardName).collect(Collectors.joining(", "));
    }
}
