package io.hotshard.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The space of one disk, and the permit to write a checkpoint to it, for all replicas that use it. Thread-safe. */
public final class DiskBudget {
    private final Map<Integer, DiskClaim> claimsByShardId = new HashMap<>();
    private volatile DiskSpace space = DiskSpace.combineClaims(0, List.of());
    private final RetentionBudget retention = new RetentionBudget();
    private boolean permitTaken;
    private boolean permitContended;

    /** Returns the latest measurement of any replica. Each takes one when it opens. */
    DiskSpace getSpace() {
        return space;
    }

    RetentionBudget getRetention() {
        return retention;
    }

    synchronized DiskSpace recordUsableBytes(long usableBytes) {
        DiskSpace measured = DiskSpace.combineClaims(usableBytes, claimsByShardId.values());
        space = measured;
        return measured;
    }

    synchronized void setClaim(int shardId, DiskClaim claim) {
        claimsByShardId.put(shardId, claim);
    }

    synchronized void removeClaim(int shardId) {
        claimsByShardId.remove(shardId);
        retention.removeUsage(shardId);
    }

    /** Sets the claim if the space that results from it is acceptable, and returns whether it did. */
    synchronized boolean trySetClaim(int shardId, DiskClaim claim, Predicate<DiskSpace> isAcceptable) {
        Map<Integer, DiskClaim> claims = new HashMap<>(claimsByShardId);
        claims.put(shardId, claim);
        DiskSpace resulting = DiskSpace.combineClaims(space.usableBytes(), claims.values());
        if (!isAcceptable.test(resulting)) {
            return false;
        }
        claimsByShardId.put(shardId, claim);
        return true;
    }

    synchronized boolean tryAcquirePermit() {
        permitContended = permitTaken;
        permitTaken = true;
        return !permitContended;
    }

    /** Returns whether another replica has asked for the permit meanwhile. */
    synchronized boolean releasePermit() {
        permitTaken = false;
        return permitContended;
    }
}
