package io.hotshard.cluster;

import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ZoneSpread;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Assigns the initial replicas to the ring of unreserved node IDs. A cluster's configuration stores the offsets, so the
 * way in which they are selected can change between releases. See journal/design/placement.md.
 *
 * @param shardOffsets the replicas of shard s are on the nodes s + offset, with the preferred leader first
 * @param directoryOffsets the same for the directory shard, counted backward from the last node
 */
public record ReplicaLayout(List<Integer> shardOffsets, List<Integer> directoryOffsets) {
    /** Returns the layout of the first release, whose configuration stores none. */
    public static ReplicaLayout createConsecutive(int nodeCount, int replicaCount) {
        return new ReplicaLayout(
                OffsetSelector.listConsecutiveOffsets(replicaCount),
                OffsetSelector.listConsecutiveOffsets(Placement.countDirectoryReplicas(nodeCount)));
    }

    /** Returns the layout of a new cluster. */
    public static ReplicaLayout createScattered(List<NodeRecord> nodes, int replicaCount) {
        List<NodeRecord> ring =
                nodes.stream().filter(NodeRecord::acceptsGeneralShards).toList();
        OffsetSelector selector = new OffsetSelector(ring);
        int directoryReplicaCount =
                Placement.limitDirectoryReplicas(Placement.countDirectoryReplicas(ring.size()), ring, replicaCount);
        return new ReplicaLayout(
                selector.selectOffsets(replicaCount),
                spreadOverZones(ring.reversed(), selector.selectOffsets(directoryReplicaCount)));
    }

    /** The directory has one rotation, so each of its offsets can advance to a node of an unused machine and a least used zone. */
    private static List<Integer> spreadOverZones(List<NodeRecord> ring, List<Integer> idealOffsets) {
        if (new ZoneSpread(idealOffsets.stream().map(ring::get).toList())
                .findCriticalZone()
                .isEmpty()) {
            return idealOffsets;
        }
        List<Integer> offsets = new ArrayList<>();
        for (int idealOffset : idealOffsets) {
            List<NodeRecord> selectedNodes = offsets.stream().map(ring::get).toList();
            ZoneSpread spread = new ZoneSpread(selectedNodes);
            offsets.add(IntStream.range(0, ring.size())
                    .mapToObj(distance -> (idealOffset + distance) % ring.size())
                    .filter(offset -> !offsets.contains(offset))
                    .min(Comparator.<Integer>comparingLong(offset -> selectedNodes.stream()
                                    .filter(node -> node.machine()
                                            .equals(ring.get(offset).machine()))
                                    .count())
                            .thenComparingInt(offset ->
                                    spread.getNodeCount(ring.get(offset).zone())))
                    .orElseThrow());
        }
        return offsets;
    }

    /** Returns whether this gives every shard replicaCount distinct nodes of nodeCount, and the directory at least one. */
    public boolean isValidFor(int nodeCount, int replicaCount) {
        return areDistinctOffsets(shardOffsets, nodeCount)
                && areDistinctOffsets(directoryOffsets, nodeCount)
                && shardOffsets.size() == replicaCount;
    }

    List<Integer> placeShard(int shardId, int nodeCount) {
        return shardOffsets.stream()
                .map(offset -> (shardId + offset) % nodeCount)
                .toList();
    }

    /** The highest IDs are leaves of the control tree, so the controller's node has no other children. */
    List<Integer> placeDirectory(int nodeCount) {
        return directoryOffsets.stream().map(offset -> nodeCount - 1 - offset).toList();
    }

    private static boolean areDistinctOffsets(List<Integer> offsets, int nodeCount) {
        return offsets != null
                && !offsets.isEmpty()
                && IntStream.range(0, nodeCount).filter(offsets::contains).count() == offsets.size();
    }
}
