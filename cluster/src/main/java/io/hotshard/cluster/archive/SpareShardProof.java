package io.hotshard.cluster.archive;

import io.hotshard.cluster.archive.StreamCatalog.SpareVersion;
import io.hotshard.cluster.backup.BackupMessage.Barrier;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.ShardRecord;
import java.util.Optional;

/**
 * Shows that an unreachable shard has run no transaction: it owned no range at its last archived barrier, and the directory
 * has shown it as spare ever since. The directory assigns a shard before any range moves there.
 */
final class SpareShardProof {
    /** A shard that the worker cannot reach is not assigned, used and released within this time. */
    static final long MAX_OBSERVATION_GAP_NS = 5_000_000_000L;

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

    /** Returns whether state shows the shard as spare, and it has been so since an observation of knownVersion elapsedNs ago. */
    static boolean isStillSpare(ClusterState state, int shardId, long knownVersion, long elapsedNs) {
        return isSpare(state, shardId)
                && (elapsedNs < MAX_OBSERVATION_GAP_NS || state.getShardVersion(shardId) == knownVersion);
    }

    /** The destination of a move can own the range before the directory shows that. */
    static boolean isSpare(ClusterState state, int shardId) {
        ShardRecord shard = state.findShard(shardId);
        return shard != null
                && shard.isSpare()
                && state.getDataShards().stream()
                        .map(ShardRecord::outgoingMove)
                        .noneMatch(move -> move != null && move.shardId() == shardId);
    }

    /** Returns what a later worker needs to continue the proof. */
    Optional<SpareVersion> findSpareVersion() {
        return isValid && shardVersion != NO_VERSION
                ? Optional.of(new SpareVersion(shardId, shardVersion))
                : Optional.empty();
    }

    /** Continues the proof of an earlier worker, which can have stopped long ago. */
    void resumeProof(SpareVersion stored, long nowNs) {
        isValid = true;
        shardVersion = stored.shardVersion();
        barrierNs = nowNs - MAX_OBSERVATION_GAP_NS;
        observationNs = barrierNs;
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
        if (!isValid) {
            return false;
        }
        if (fetchedNs - barrierNs < MIN_BARRIER_AGE_NS) {
            boolean isProven = isSpare(state, shardId) && barrierNs - fetchedNs < MAX_OBSERVATION_GAP_NS;
            shardVersion = isProven ? state.getShardVersion(shardId) : NO_VERSION;
            return false;
        }
        isValid = isStillSpare(state, shardId, shardVersion, fetchedNs - observationNs);
        shardVersion = isValid ? state.getShardVersion(shardId) : NO_VERSION;
        observationNs = fetchedNs;
        return isValid;
    }
}
