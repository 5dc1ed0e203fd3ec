package io.hotshard.cluster.directory;

/**
 * Groups the versions of the cluster state into epochs. Each controller starts a new one, numbered by the directory
 * shard's time. So a directory that has lost versions does not issue them again, and of two versions in one epoch, the
 * later descends from the earlier. Across epochs it need not.
 */
public final class Versions {
    /** Keeps versions below 2^53, so that they are exact in JSON. */
    private static final long VERSIONS_PER_EPOCH = 1000;

    private Versions() {}

    public static long getNextEpochVersion(long version, long timeMs) {
        return Math.max(version / VERSIONS_PER_EPOCH + 1, timeMs) * VERSIONS_PER_EPOCH;
    }

    public static long getEpochStart(long version) {
        return version - version % VERSIONS_PER_EPOCH;
    }

    static boolean areInSameEpoch(long version, long otherVersion) {
        return version / VERSIONS_PER_EPOCH == otherVersion / VERSIONS_PER_EPOCH;
    }
}
