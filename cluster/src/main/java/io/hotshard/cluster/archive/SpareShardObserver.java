package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.SparePeriod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the periods in which the directory has shown a shard as spare. Unlike a {@link SpareShardProof}, it needs no reply
 * of that shard, and says nothing about earlier times. One thread at a time.
 */
final class SpareShardObserver {
    /** period is null after the first observation, whose time precedes its state. */
    private record Observation(
            long shardVersion, long fetchedNs, @Nullable SparePeriod period) {}

    private final Map<Integer, Observation> observationsByShardId = new HashMap<>();

    /** Continues each shard's last period of storedPeriods, whose worker can have stopped long ago. */
    void resumePeriods(List<SparePeriod> storedPeriods, long nowNs) {
        long fetchedNs = nowNs - SpareShardProof.MAX_OBSERVATION_GAP_NS;
        storedPeriods.forEach(period ->
                observationsByShardId.put(period.shardId(), new Observation(period.shardVersion(), fetchedNs, period)));
    }

    void recordState(int shardId, DatedState dated) {
        Observation last = observationsByShardId.get(shardId);
        if (last != null && last.fetchedNs() == dated.fetchedNs()) {
            return;
        }
        if (!SpareShardProof.isSpare(dated.state(), shardId)) {
            forgetShard(shardId);
            return;
        }
        long shardVersion = dated.state().getShardVersion(shardId);
        SparePeriod period = null;
        if (last != null
                && SpareShardProof.isStillSpare(
                        dated.state(), shardId, last.shardVersion(), dated.fetchedNs() - last.fetchedNs())) {
            period = last.period() == null
                    ? new SparePeriod(shardId, dated.timeMs(), dated.timeMs(), shardVersion)
                    : new SparePeriod(
                            shardId,
                            last.period().startMs(),
                            Math.max(last.period().endMs(), dated.timeMs()),
                            shardVersion);
        }
        observationsByShardId.put(shardId, new Observation(shardVersion, dated.fetchedNs(), period));
    }

    void forgetShard(int shardId) {
        observationsByShardId.remove(shardId);
    }

    /** Returns null unless the shard can have stayed spare until nowNs. */
    @Nullable
    SparePeriod findCurrentPeriod(int shardId, long nowNs) {
        Observation last = observationsByShardId.get(shardId);
        return last != null && nowNs - last.fetchedNs() < SpareShardProof.MAX_OBSERVATION_GAP_NS ? last.period() : null;
    }
}
