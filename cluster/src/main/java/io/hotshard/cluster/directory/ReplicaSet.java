package io.hotshard.cluster.directory;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a shard's replicas should be.
 *
 * @param version grows with each change; the shard logs it with its membership, and ignores lower ones
 * @param voterNodeIds the intended voters, with the preferred leader first; empty if the shard was abandoned
 * @param leavingNodeIds the nodes that may still vote, and so keep their replicas until the phase is STABLE
 * @param initialIncarnations the only processes that may initialize the shard, so a node that lost its files never does
 */
public record ReplicaSet(
        long version,
        Phase phase,
        List<Integer> voterNodeIds,

        List<Integer> leavingNodeIds,
        List<Long> initialIncarnations) {
    /** Whether the shard has reached the intended voters. */
    public enum Phase {
        /** No leader has been seen yet, so the shard holds nothing. */
        INITIAL,
        CHANGING,
        STABLE
    }

    /** No change of a shard's replica set goes down in this order. */
    static final Comparator<ReplicaSet> CHANGE_ORDER =
            Comparator.comparingLong(ReplicaSet::version).thenComparing(ReplicaSet::isInitialized);

    public static ReplicaSet createStable(List<Integer> voterNodeIds) {
        return new ReplicaSet(0, Phase.STABLE, voterNodeIds, List.of(), List.of());
    }

    public static ReplicaSet createInitial(List<Integer> voterNodeIds, List<Long> initialIncarnations) {
        return new ReplicaSet(0, Phase.INITIAL, voterNodeIds, List.of(), initialIncarnations);
    }

    public boolean isStable() {
        return phase == Phase.STABLE;
    }

    private boolean isInitialized() {
        return phase != Phase.INITIAL && !voterNodeIds.isEmpty();
    }

    /** Returns all nodes that host a replica. */
    public List<Integer> getNodeIds() {
        return leavingNodeIds.isEmpty()
                ? voterNodeIds
                : Stream.concat(voterNodeIds.stream(), leavingNodeIds.stream()).toList();
    }

    public ReplicaSet startChange(List<Integer> newVoterNodeIds) {

        List<Integer> newLeavingNodeIds = getNodeIds().stream()
                .filter(nodeId -> !newVoterNodeIds.contains(nodeId))
                .toList();
        return new ReplicaSet(version + 1, Phase.CHANGING, List.copyOf(newVoterNodeIds), newLeavingNodeIds, List.of());
    }

    public ReplicaSet finishChange() {
        return new ReplicaSet(version, Phase.STABLE, voterNodeIds, List.of(), List.of());
    }
}
