package io.hotshard.cluster.archive;

import io.hotshard.cluster.backup.BackupMessage.Barrier;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;

/**
 * Shows that an unreachable shard has run no transaction: it owned no range at its last archived barrier, and the directory
 * has shown it as spare ever since. The directory assigns a shard before any range moves there.
 */
final class SpareShardProof {
    /** A shard that the worker cannot reach is not assigned, used and released within this time. */
    private static final long MAX_OBSERVATION_GAP_NS = 5_000_000_000L;

    /** An available shard has a newer barrier. */
    private static final long MIN_BARRIER_AGE_NS = 1_000_000_000;

    private static final long NO_VERSION = -1;

    private final int shardId;
    private boolean isValid;
    private long barrierNs;
    private long observationNs;
    private long shardVersion = NO_VERSION;

    SpareShardProof(int shardId) {
        this.shardId = shardId;
    }

    /** Returns whether the shard may have been unused since its last archived barrier. */
    boolean isPending() {
        return isValid;
    }

    boolean holdsAt(long nowNs) {
        return isValid && shardVersion != NO_VERSION && nowNs - observationNs < MAX_OBSERVATION_GAP_NS;
    }

    /** The chain must end at barrier. */
    void recordBarrier(Barrier barrier, long nowNs) {
        isValid = barrier.claims().stream().noneMatch(claim -> claim.range().shardId() == shardId);
        barrierNs = nowNs;
        observationNs = nowNs;
    }

    void recordBatch() {
        isValid = false;
        shardVersion = NO_VERSION;
    }

    /** Returns whether the shard is unreachable, and was unused until state was fetched at fetchedNs. */
    boolean recordState(ClusterState state, long fetchedNs) {
        if (!isValid || fetchedNs - barrierNs < MIN_BARRIER_AGE_NS) {
            return false;
        }
        ShardRecord shard = state.findShard(shardId);
        isValid = shard != null
                && shard.isSpare()
                && (fetchedNs - observationNs < MAX_OBSERVATION_GAP_NS
                        || state.getShardVersion(shardId) == shardVersion);
        shardVersion = isValid ? state.getShardVersion(shardId) : NO_VERSION;
        observationNs = fetchedNs;
        return isValid;
    }
}
