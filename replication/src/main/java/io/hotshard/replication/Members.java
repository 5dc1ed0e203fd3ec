package io.hotshard.replication;

import java.util.List;
import java.util.stream.Stream;

/**
 * The roles of a shard's replicas. A voter outside dataNodeIds is an arbiter, which stores positions and configurations but
 * no batch. It votes in place of a demoted replica, which has the data and can lead, but counts in no quorum of voters. See
 * journal/design/arbiters.md.
 *
 * @param dataNodeIds the preferred leader first
 */
public record Members(List<Integer> voterNodeIds, List<Integer> dataNodeIds) {
    public Members {
        voterNodeIds = Configuration.copyValidVoters(voterNodeIds);
        dataNodeIds = Configuration.copyValidVoters(dataNodeIds);
        if (!areRolesValid(voterNodeIds, dataNodeIds)) {
            throw new IllegalArgumentException("voterNodeIds=" + voterNodeIds + " must be as many as dataNodeIds="
                    + dataNodeIds + ", and include a majority of them");
        }
    }

    public static Members createWithoutArbiters(List<Integer> nodeIds) {
        return new Members(nodeIds, nodeIds);
    }

    /** With equal counts, a majority of the voters that has no arbiter is also a majority of the copies. */
    private static boolean areRolesValid(List<Integer> voterNodeIds, List<Integer> dataNodeIds) {
        return voterNodeIds.size() == dataNodeIds.size()
                && voterNodeIds.stream().filter(dataNodeIds::contains).count() > dataNodeIds.size() / 2;
    }

    List<Integer> listNodeIds() {
        return Stream.concat(voterNodeIds.stream(), dataNodeIds.stream())
                .distinct()
                .toList();
    }

    boolean isArbiter(int nodeId) {
        return voterNodeIds.contains(nodeId) && !dataNodeIds.contains(nodeId);
    }
}
