package io.hotshard.cluster.agent;

import io.hotshard.cluster.ShardStatus;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.DirectoryShard;
import io.hotshard.cluster.directory.PartitionRate;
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
    /** A leader measures no hot partition at the start of its term, or just before an outage, although the calls continue. */
    static final long DELETION_DELAY_MS = 5_000;

    /** The local leader of term has measured no hot partition since startMs. */
    private record IdlePeriod(long term, long startMs) {}

    private final PeerNetwork network;
    private final Map<Integer, IdlePeriod> idlePeriodsByShardId = new TreeMap<>();
    private final Map<Integer, HotPartitions> copiesByShardId = new TreeMap<>();

    HotPartitionCopies(PeerNetwork network) {
        this.network = network;
    }

    List<HotPartitions> getCopies() {
        return List.copyOf(copiesByShardId.values());
    }

    void putCopy(HotPartitions copy) {
        idlePeriodsByShardId.remove(copy.shardId());
        if (copy.rates().isEmpty()) {
            copiesByShardId.remove(copy.shardId());
        } else {
            copiesByShardId.put(copy.shardId(), copy);
        }
    }

    /** Stores a local leader's measurement. Returns whether it changed the copy, which the other nodes then need. */
    boolean recordMeasurement(HotPartitions measurement, long nowMs) {
        int shardId = measurement.shardId();
        if (measurement.rates().isEmpty()) {
            if (!copiesByShardId.containsKey(shardId)) {
                return false;
            }
            IdlePeriod period = idlePeriodsByShardId.merge(
                    shardId,
                    new IdlePeriod(measurement.term(), nowMs),
                    (earlier, later) -> earlier.term() == later.term() ? earlier : later);
            if (nowMs - period.startMs() < DELETION_DELAY_MS) {
                return false;
            }
        }
        putCopy(measurement);
        return true;
    }

    void sendCopies(ShardStatus status, ClusterState state, long nowMs) {
        List<PartitionRate> rates = status.engine().hotPartitions().stream()
                .map(hot -> new PartitionRate(hot.partition(), hot.callsPerSecond()))
                .toList();
        HotPartitions copy =
                new HotPartitions(status.shardId(), status.replica().term(), rates);
        if (!status.serving() || !recordMeasurement(copy, nowMs)) {
            return;
        }
        byte[] frame = copy.encodeFrame();
        Stream.of(status.shardId(), DirectoryShard.SHARD_ID)
                .flatMap(shardId -> Stream.ofNullable(state.findShard(shardId)))
                .flatMap(shard -> shard.getDataNodeIds().stream())
                .distinct()
                .filter(nodeId -> nodeId != status.nodeId())
                .forEach(nodeId -> network.sendFrame(nodeId, frame));
    }
}
