package io.hotshard.cluster;

import io.hotshard.protocol.Directory;
import io.hotshard.protocol.RangeMap;
import java.util.List;
import java.util.stream.IntStream;

/** Computes the initial placement of a cluster. */
public final class Placement {
    private Placement() {}

    /** Divides the hashes equally among shardCount shards, and places shard s on the nodes from s on. */
    public static Directory createDirectory(List<String> nodeAddresses, int shardCount, int replicaCount) {
        int nodeCount = nodeAddresses.size();
        if (shardCount < 1 || replicaCount < 1 || replicaCount > nodeCount) {
            throw new IllegalArgumentException("cannot place shardCount=" + shardCount + " shards of replicaCount="
                    + replicaCount + " on nodeCount=" + nodeCount + " nodes");
        }
        List<List<Integer>> replicaNodeIds = IntStream.range(0, shardCount)
                .mapToObj(shardId -> IntStream.range(shardId, shardId + replicaCount)
                        .mapToObj(index -> index % nodeCount)
                        .toList())
                .toList();
        return new Directory(1, nodeAddresses, replicaNodeIds, RangeMap.divideEqually(shardCount));
    }
}
