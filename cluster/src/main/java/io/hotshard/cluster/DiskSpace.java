package io.hotshard.cluster;

import java.util.Collection;

/** A measurement of a disk, with the combined {@link DiskClaim}s of its replicas at that time. */
record DiskSpace(long usableBytes, long checkpointBytes, long pendingBytes, long transientBytes, long retainedBytes) {
    /** Replicas take their checkpoints in turn, and each frees about what it took, so only the largest counts. */
    static DiskSpace combineClaims(long usableBytes, Collection<DiskClaim> claims) {
        return new DiskSpace(
                // The bound keeps the sums below from overflowing.
                Math.min(usableBytes, Long.MAX_VALUE / 2),
                claims.stream().mapToLong(DiskClaim::checkpointBytes).max().orElse(0),
                claims.stream().mapToLong(DiskClaim::pendingBytes).sum(),
                claims.stream().mapToLong(DiskClaim::transientBytes).sum(),
                claims.stream().mapToLong(DiskClaim::retainedBytes).sum());
    }

    /** Returns the usable bytes that no running checkpoint or transfer needs. */
    long getFreeBytes() {
        return usableBytes - pendingBytes;
    }

    /** Returns what is left beside the next checkpoint, once the running tasks have ended. It can be negative. */
    long getSpareBytes() {
        return getFreeBytes() + transientBytes - checkpointBytes;
    }

    /** Returns the same if the replicas also give up their optional retention. */
    long getMaxSpareBytes() {
        return getSpareBytes() + retainedBytes;
    }
}
