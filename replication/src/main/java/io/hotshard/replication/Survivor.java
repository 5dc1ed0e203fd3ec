package io.hotshard.replication;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** A running replica of a shard that needs a forced verification, with the last position of its log. */
public record Survivor(int nodeId, boolean verified, boolean rejoining, long lastTerm, long lastIndex) {
    /** Verified replicas come first, because they count whether or not they are forced. */
    private static final Comparator<Survivor> PREFERENCE = Comparator.comparing(Survivor::verified)
            .thenComparing(survivor -> !survivor.rejoining())
            .thenComparingLong(Survivor::lastTerm)
            .thenComparingLong(Survivor::lastIndex)
            .reversed();

    /**
     * Returns the nodes to force: a bare majority of each voter set, which includes its most recent intact log. Any
     * more could elect a leader without that log.
     */
    public static List<Integer> selectForcedNodeIds(List<List<Integer>> voterSets, List<Survivor> survivors) {
        Set<Integer> forcedNodeIds = new TreeSet<>();
        for (List<Integer> voterNodeIds : voterSets) {
            long forcedCount =
                    voterNodeIds.stream().filter(forcedNodeIds::contains).count();
            forcedNodeIds.addAll(survivors.stream()
                    .sorted(PREFERENCE)
                    .map(Survivor::nodeId)
                    .filter(nodeId -> voterNodeIds.contains(nodeId) && !forcedNodeIds.contains(nodeId))
                    .limit(Math.max(0, Quorum.getMajoritySize(voterNodeIds.size()) - forcedCount))
                    .toList());
        }
        return List.copyOf(forcedNodeIds);
    }
}
