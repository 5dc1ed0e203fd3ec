package io.hotshard.cluster.directory;

import io.hotshard.replication.Members;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a shard's replicas should be.
 *
 * @param version grows with each change; the shard logs it with its membership, and ignores lower ones
 * @param dataNodeIds the intended replicas with data, the preferred leader first; empty if the shard was abandoned
 * @param leavingNodeIds the former dataNodeIds that may still count, and so keep their replicas until the phase is STABLE
 * @param initialIncarnations the only processes that may initialize the shard, so a node that lost its files never does;
 *     for an abandoned shard, see {@link #abandonSpareShard}
 * @param demotedNodeIds those of dataNodeIds that do not vote
 * @param arbiterNodeIds the nodes that vote in their place, and store no data
 * @param leavingArbiterNodeIds like leavingNodeIds, for arbiters
 */
public record ReplicaSet(
        long version,
        Phase phase,
        List<Integer> dataNodeIds,
        List<Integer> leavingNodeIds,
        List<Long> initialIncarnations,
        List<Integer> demotedNodeIds,
        List<Integer> arbiterNodeIds,
        List<Integer> leavingArbiterNodeIds) {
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

    /** These take the place of initialIncarnations, because release 0.4.0 must be able to read the record. */
    private static final long UNPROVEN_ABANDONMENT = 0;

    private static final long PROVEN_ABANDONMENT = 1;

    public static ReplicaSet createStable(List<Integer> dataNodeIds) {
        return new ReplicaSet(0, Phase.STABLE, dataNodeIds, List.of(), List.of(), List.of(), List.of(), List.of());
    }

    public static ReplicaSet createInitial(List<Integer> dataNodeIds, List<Long> initialIncarnations) {
        return new ReplicaSet(
                0, Phase.INITIAL, dataNodeIds, List.of(), initialIncarnations, List.of(), List.of(), List.of());
    }

    public boolean isStable() {
        return phase == Phase.STABLE;
    }

    /**
     * Returns whether the shard was abandoned after the other shards had proved to own all hashes. An abandonment of a
     * creation, or by release 0.4.0, has no such proof.
     */
    public boolean isAbandonedAsUnused() {
        return dataNodeIds.isEmpty() && initialIncarnations.equals(List.of(PROVEN_ABANDONMENT));
    }

    /** Returns whether the shard was abandoned as a spare whose record descends from that of directoryVersion. */
    public boolean isAbandonedAsUnusedAfter(long directoryVersion) {
        if (!dataNodeIds.isEmpty() || initialIncarnations.size() != 2) {
            return false;
        }
        long spareVersion = initialIncarnations.getLast();
        return spareVersion > directoryVersion && Versions.areInSameEpoch(spareVersion, directoryVersion);
    }

    /**
     * Returns the next set, which has no replicas. Unless isProvenUnused, a replica that has a range keeps its files.
     * spareVersion is the directory version of the shard's last record.
     */
    public ReplicaSet abandonSpareShard(boolean isProvenUnused, long spareVersion) {
        List<Long> evidence =
                isProvenUnused ? List.of(PROVEN_ABANDONMENT) : List.of(UNPROVEN_ABANDONMENT, spareVersion);
        return new ReplicaSet(
                version + 1, Phase.STABLE, List.of(), List.of(), evidence, List.of(), List.of(), List.of());
    }

    private boolean isInitialized() {
        return phase != Phase.INITIAL && !dataNodeIds.isEmpty();
    }

    /** Returns the intended voters, the arbiters last. */
    public List<Integer> listVoterNodeIds() {
        return concatenateLists(subtractList(dataNodeIds, demotedNodeIds), arbiterNodeIds);
    }

    /** Returns all nodes that host a replica with data, the demoted ones last. */
    public List<Integer> getNodeIds() {
        return concatenateLists(
                subtractList(concatenateLists(dataNodeIds, leavingNodeIds), demotedNodeIds), demotedNodeIds);
    }

    /** Returns all nodes that host an arbiter. */
    public List<Integer> listArbiterHostIds() {
        return concatenateLists(arbiterNodeIds, leavingArbiterNodeIds);
    }

    /** Returns all nodes that host a replica with data or an arbiter. */
    public List<Integer> listMemberNodeIds() {
        return concatenateLists(getNodeIds(), listArbiterHostIds());
    }

    /**
     * Returns the members that the shard's leader is ordered to reach. It is null if the shard was abandoned, or if replication
     * rejects this set, which only release 0.4.0 can have stored.
     */
    public @Nullable Members findMembers() {
        try {
            return new Members(listVoterNodeIds(), dataNodeIds);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    /** Returns whether the shard is abandoned, or replication accepts its members. */
    public boolean hasValidMembers() {
        return dataNodeIds.isEmpty() || findMembers() != null;
    }

    /** Returns how many of dataReplicaCount replicas can be demoted, so that a majority of them still votes. */
    public static int getMaxDemotedCount(int dataReplicaCount) {
        return (dataReplicaCount - 1) / 2;
    }

    /**
     * Keeps an arbiter for each demoted node among newDataNodeIds, up to {@link #getMaxDemotedCount}. newDataNodeIds must
     * exclude the hosts of arbiters.
     */
    public ReplicaSet startChange(List<Integer> newDataNodeIds) {
        List<Integer> keptNodeIds = demotedNodeIds.stream()
                .filter(newDataNodeIds::contains)
                .limit(getMaxDemotedCount(newDataNodeIds.size()))
                .toList();
        return startChange(newDataNodeIds, keptNodeIds, arbiterNodeIds.subList(0, keptNodeIds.size()));
    }

    ReplicaSet startChange(
            List<Integer> newDataNodeIds, List<Integer> newDemotedNodeIds, List<Integer> newArbiterNodeIds) {
        return new ReplicaSet(
                version + 1,
                Phase.CHANGING,
                List.copyOf(newDataNodeIds),
                subtractList(getNodeIds(), newDataNodeIds),
                List.of(),
                List.copyOf(newDemotedNodeIds),
                List.copyOf(newArbiterNodeIds),
                subtractList(listArbiterHostIds(), newArbiterNodeIds));
    }

    public ReplicaSet finishChange() {
        return new ReplicaSet(
                version, Phase.STABLE, dataNodeIds, List.of(), List.of(), demotedNodeIds, arbiterNodeIds, List.of());
    }

    /** Returns whether each demoted replica has one arbiter, and no node has both roles. */
    boolean hasValidArbiters() {
        return demotedNodeIds.size() == arbiterNodeIds.size()
                && dataNodeIds.containsAll(demotedNodeIds)
                && Collections.disjoint(getNodeIds(), listArbiterHostIds());
    }

    private static List<Integer> concatenateLists(List<Integer> first, List<Integer> second) {
        return second.isEmpty()
                ? first
                : Stream.concat(first.stream(), second.stream()).toList();
    }

    private static List<Integer> subtractList(List<Integer> nodeIds, List<Integer> excludedNodeIds) {
        return excludedNodeIds.isEmpty()
                ? nodeIds
                : nodeIds.stream()
                        .filter(nodeId -> !excludedNodeIds.contains(nodeId))
                        .toList();
    }
}
