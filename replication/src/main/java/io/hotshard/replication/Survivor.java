package io.hotshard.replication;

import io.hotshard.storage.log.LogPosition;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A running replica of a shard that needs a forced verification, with the last position of its log. */
public record Survivor(int nodeId, boolean verified, boolean rejoining, long lastTerm, long lastIndex) {
    private static final Comparator<Survivor> RECENCY =
            Comparator.comparingLong(Survivor::lastTerm).thenComparingLong(Survivor::lastIndex);

    /** Verified replicas come first, because they count whether or not they are forced. */
    private static final Comparator<Survivor> PREFERENCE = Comparator.comparing(Survivor::verified)
            .thenComparing(survivor -> !survivor.rejoining())
            .thenComparing(RECENCY)
            .reversed();

    /**
     * Returns the nodes to force, in order: a bare majority of each voter set, which includes its most recent log, even a
     * damaged one. Any more could elect a leader without that log. It comes first, in case the forcing is interrupted.
     */
    public static List<Integer> selectForcedNodeIds(List<List<Integer>> voterSets, List<Survivor> survivors) {
        Set<Integer> forcedNodeIds = new LinkedHashSet<>();
        for (List<Integer> voterNodeIds : voterSets) {
            List<Survivor> voters = survivors.stream()
                    .filter(survivor -> voterNodeIds.contains(survivor.nodeId()))
                    .sorted(PREFERENCE)
                    .toList();
            voters.stream()
                    .sorted(RECENCY.reversed())
                    .findFirst()
                    .ifPresent(voter -> forcedNodeIds.add(voter.nodeId()));
            long forcedCount =
                    voterNodeIds.stream().filter(forcedNodeIds::contains).count();
            forcedNodeIds.addAll(voters.stream()
                    .map(Survivor::nodeId)
                    .filter(nodeId -> !forcedNodeIds.contains(nodeId))
                    .limit(Math.max(0, Quorum.getMajoritySize(voterNodeIds.size()) - forcedCount))
                    .toList());
        }
        return List.copyOf(forcedNodeIds);
    }

    /**
     * Returns the nodes whose checkpoints or commits need an entry that no running replica can supply. Their rows can never become
     * consistent, so they can neither lead nor follow.
     */
    public static List<Integer> selectUnusableNodeIds(Map<Integer, ReplicaStatus> statusesByNodeId) {
        LogPosition suppliedPosition = statusesByNodeId.values().stream()
                .filter(status -> status.missingPosition() == null)
                .map(status -> new LogPosition(status.lastTerm(), status.lastIndex()))
                .max(RaftLog.RECENCY)
                .orElse(LogPosition.ORIGIN);
        return statusesByNodeId.entrySet().stream()
                .filter(entry -> {
                    LogPosition missingPosition = entry.getValue().missingPosition();
                    return missingPosition != null && RaftLog.RECENCY.compare(missingPosition, suppliedPosition) > 0;
                })
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
