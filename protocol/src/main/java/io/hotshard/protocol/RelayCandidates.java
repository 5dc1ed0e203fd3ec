package io.hotshard.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The nodes from which clients and nodes derive each shard's relays. See journal/design/relays.md.
 *
 * @param spareNodeIds the reserved nodes that hold no rows. They relay only for sales: they have no load of their own
 *     by which to decline, so a uniformly busy cluster would saturate them.
 * @param generalNodeIds the nodes that are not reserved
 * @param saleShardIds the shards that an operator has isolated, or if there are none, those isolated automatically
 * @param saleRelayNodeIds for each of saleShardIds, its part of spareNodeIds
 * @param activeNodeCount includes the reserved nodes that hold rows, so that an isolation changes no shard's relay count
 */
public record RelayCandidates(
        List<Integer> spareNodeIds,
        List<Integer> generalNodeIds,
        List<Integer> saleShardIds,
        List<List<Integer>> saleRelayNodeIds,
        int activeNodeCount) {
    private static final int SMALL_CLUSTER_RELAY_COUNT = 8;
    /** A single relay would get all the packets that it saves the leader. */
    private static final int MIN_RELAY_COUNT = 2;

    public RelayCandidates {
        spareNodeIds = List.copyOf(spareNodeIds);
        generalNodeIds = List.copyOf(generalNodeIds);
        saleShardIds = List.copyOf(saleShardIds);
        saleRelayNodeIds = List.copyOf(saleRelayNodeIds);
    }

    /** Describes a cluster in which every active node is a candidate, and all sales share the spare nodes. */
    public RelayCandidates(List<Integer> spareNodeIds, List<Integer> generalNodeIds, List<Integer> saleShardIds) {
        this(
                spareNodeIds,
                generalNodeIds,
                saleShardIds,
                Collections.nCopies(saleShardIds.size(), spareNodeIds),
                spareNodeIds.size() + generalNodeIds.size());
    }

    /** Returns the most relays of a shard. At the square root, a relay has as many peers as the leader has relays. */
    public static int countRelays(int nodeCount) {
        return Math.max(SMALL_CLUSTER_RELAY_COUNT, (int) Math.sqrt(nodeCount));
    }

    public int getMaxRelayCount() {
        return countRelays(activeNodeCount);
    }

    /** Relaying slows a follower's acknowledgements, so replicas are included only if there are too few other nodes. */
    List<Integer> selectRelays(int shardId, List<Integer> replicaNodeIds) {
        List<Integer> relayNodeIds = new ArrayList<>();
        int saleIndex = saleShardIds.indexOf(shardId);
        // Most other shards with high fan-in have a tenth of a sale's calls, and each further relay adds packets at
        // their leader.
        int maxRelayCount =
                saleIndex >= 0 ? getMaxRelayCount() : Math.max(SMALL_CLUSTER_RELAY_COUNT, getMaxRelayCount() / 2);
        if (saleIndex >= 0) {
            List<Integer> groupNodeIds = saleRelayNodeIds.get(saleIndex);
            addRelays(groupNodeIds, 0, maxRelayCount, replicaNodeIds, relayNodeIds);
            // With several groups, the spare nodes suffice, and each further relay adds packets.
            if (relayNodeIds.size() >= MIN_RELAY_COUNT
                    && !saleRelayNodeIds.stream().allMatch(groupNodeIds::equals)) {
                return relayNodeIds;
            }
        }
        addRelays(generalNodeIds, shardId, maxRelayCount, replicaNodeIds, relayNodeIds);
        if (relayNodeIds.size() < MIN_RELAY_COUNT && relayNodeIds.size() + replicaNodeIds.size() > MIN_RELAY_COUNT) {
            relayNodeIds.addAll(replicaNodeIds);
        }
        return relayNodeIds.size() < MIN_RELAY_COUNT ? List.of() : relayNodeIds;
    }

    /** Fills relayNodeIds from candidateIds. Each groupIndex starts where the previous one would end. */
    private static void addRelays(
            List<Integer> candidateIds,
            int groupIndex,
            int maxRelayCount,
            List<Integer> replicaNodeIds,
            List<Integer> relayNodeIds) {
        for (int index = 0; index < candidateIds.size() && relayNodeIds.size() < maxRelayCount; index++) {
            Integer nodeId = candidateIds.get((groupIndex * maxRelayCount + index) % candidateIds.size());
            if (!replicaNodeIds.contains(nodeId)) {
                relayNodeIds.add(nodeId);
            }
        }
    }
}
