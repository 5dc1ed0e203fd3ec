package io.hotshard.cluster;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.NodeRecord;
import io.hotshard.cluster.directory.ReplicaSet;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.cluster.directory.StateDelta;
import io.hotshard.cluster.directory.ZoneSpread;
import io.hotshard.protocol.RangeMap;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.List;

/** Computes the initial placement of a cluster. */
public final class Placement {
    private static final int MAX_DIRECTORY_REPLICA_COUNT = 5;

    private Placement() {}

    /** Returns the first version of the directory. Reserved nodes come last in nodes, and get no replicas. */
    public static ClusterState createInitialState(List<NodeRecord> nodes, int shardCount, ReplicaLayout layout) {
        int nodeCount =
                (int) nodes.stream().filter(NodeRecord::acceptsGeneralShards).count();
        if (shardCount < 1
                || !layout.isValidFor(nodeCount, layout.shardOffsets().size())) {
            throw new IllegalArgumentException("cannot place shardCount=" + shardCount + " shards with " + layout
                    + " on nodeCount=" + nodeCount + " nodes");
        }
        List<ShardRecord> shards = new ArrayList<>();
        for (ShardRange range : RangeMap.divideEqually(shardCount).getRanges()) {
            shards.add(ShardRecord.createGeneral(
                    range.shardId(),
                    ReplicaSet.createStable(layout.placeShard(range.shardId(), nodeCount)),
                    List.of(range)));
        }
        shards.add(ShardRecord.createGeneral(
                DirectoryShard.SHARD_ID, ReplicaSet.createStable(layout.placeDirectory(nodeCount)), List.of()));
        return ClusterState.EMPTY.applyDelta(new StateDelta(0, ClusterState.INITIAL_VERSION, nodes, shards, List.of()));
    }

    /**
     * Returns three if only that count lets the directory survive the loss of any zone of nodes, and otherwise maxCount.
     * The directory never tolerates fewer failed nodes than a shard of shardReplicaCount replicas does.
     */
    public static int limitDirectoryReplicas(int maxCount, List<NodeRecord> nodes, int shardReplicaCount) {
        return shardReplicaCount < MAX_DIRECTORY_REPLICA_COUNT
                        && !ZoneSpread.canSurviveZoneLoss(maxCount, nodes)
                        && ZoneSpread.canSurviveZoneLoss(ZoneSpread.MIN_ZONE_COUNT, nodes)
                ? Math.min(maxCount, ZoneSpread.MIN_ZONE_COUNT)
                : maxCount;
    }

    /** Returns the greatest odd number, up to 5, of replicas that fit on nodeCount nodes. */
    public static int countDirectoryReplicas(int nodeCount) {
        return Math.min(MAX_DIRECTORY_REPLICA_COUNT, nodeCount % 2 == 0 ? nodeCount - 1 : nodeCount);
    }
}
