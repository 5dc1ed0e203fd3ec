package io.hotshard.cluster.agent;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.tree.ControlMessage.HotPartitions;
import io.hotshard.protocol.PeerNetwork;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Copies a leader's hot partitions to the other nodes of its shard and of the directory, so that an operator still sees
 * them while the shard is down.
 */
final class HotPartitionCopies {
    private final PeerNetwork network;
    private final Map<Integer, HotPartitions> copiesByShardId = new TreeMap<>();

    HotPartitionCopies(PeerNetwork network) {
        this.network = network;
    }

    List<HotPartitions> getCopies() {
        return List.copyOf(copiesByShardId.values());
    }

    void putCopy(HotPartitions copy) {
        if (copy.rates().isEmpty()) {
            copiesByShardId.remove(copy.shardId());
        } else {
            copiesByShardId.put(copy.shardId(), copy);
        }
    }

    void sendCopies(ShardStatus status, ClusterState state) {
        List<HotPartitions.Rate> rates = status.engine().hotPartitions().stream()
                .map(hot -> new HotPartitions.Rate(hot.partition(), hot.callsPerSecond()))
                .toList();
        if (!status.serving() || (rates.isEmpty() && !copiesByShardId.containsKey(status.shardId()))) {
            return;
        }
        HotPartitions copy =
                new HotPartitions(status.shardId(), status.replica().term(), rates);
        putCopy(copy);
        byte[] frame = copy.encodeFrame();
        Stream.of(status.shardId(), DirectoryShard.SHARD_ID)
                .flatMap(shardId -> Stream.ofNullable(state.findShard(shardId)))
                .flatMap(shard -> shard.getVoterNodeIds().stream())
                .distinct()
                .filter(nodeId -> nodeId != status.nodeId())
                .forEach(nodeId -> network.sendFrame(nodeId, frame));
    }
}
