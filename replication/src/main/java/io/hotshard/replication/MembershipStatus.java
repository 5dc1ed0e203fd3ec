package io.hotshard.replication;

import java.util.List;
import java.util.stream.Stream;

/**
 * The latest configuration that a replica holds. Of two committed ones, that with the higher index is the later.
 *
 * @param voterNodeIds empty if the replica has no configuration yet
 * @param outgoingVoterNodeIds the previous voters during a joint change, and otherwise empty
 * @param dataNodeIds see {@link Members}
 * @param outgoingDataNodeIds the same for outgoingVoterNodeIds
 * @param learnerNodeIds the nodes that are catching up in order to become voters; empty unless the replica leads
 * @param index the log index of the configuration entry; 0 until the first leader has logged the initial voters
 * @param committed whether the replica knows that this entry is committed
 * @param committedVersion the version of the latest change that the replica knows to be complete, or -1
 * @param removed whether a peer has reported that the change of committedVersion excludes this replica. A voter of a
 *     later version can report this until its leader reaches it. A replica that cannot stand for election never asks.
 */
public record MembershipStatus(
        List<Integer> voterNodeIds,
        List<Integer> outgoingVoterNodeIds,
        List<Integer> dataNodeIds,
        List<Integer> outgoingDataNodeIds,
        List<Integer> learnerNodeIds,
        long index,
        boolean committed,
        long committedVersion,
        boolean removed) {
    /** Returns one set, two during a joint change, or none if the replica has no configuration. */
    public List<List<Integer>> listVoterSets() {
        return listHalves(voterNodeIds, outgoingVoterNodeIds);
    }

    /** Returns the data replicas that belong to each of {@link #listVoterSets}. */
    public List<List<Integer>> listDataSets() {
        return listHalves(dataNodeIds, outgoingDataNodeIds);
    }

    public boolean hasArbiter() {
        return !dataNodeIds.containsAll(voterNodeIds) || !outgoingDataNodeIds.containsAll(outgoingVoterNodeIds);
    }

    private static List<List<Integer>> listHalves(List<Integer> incomingNodeIds, List<Integer> outgoingNodeIds) {
        return Stream.of(incomingNodeIds, outgoingNodeIds)
                .filter(nodeIds -> !nodeIds.isEmpty())
                .toList();
    }
}
