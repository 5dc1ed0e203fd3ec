package io.hotshard.storage.results;

/** The seeded hash of a result's key. Clients choose the key, so without the seed they could choose collisions. */
final class KeyHash {
    private KeyHash() {}

    /** Part of the result file format: a change needs a new format version. */
    static long compute(long seed, long partitionHash, long requestIdHigh, long requestIdLow) {
        long requestIdHash =
                multiplyAndFold(requestIdLow ^ seed ^ 0x9E3779B97F4A7C15L, requestIdHigh ^ seed ^ 0xC2B2AE3D27D4EB4FL);
        return multiplyAndFold(requestIdHash ^ 0x165667B19E3779F9L, partitionHash ^ seed ^ 0xD6E8FEB86659FD93L);
    }

    private static long multiplyAndFold(long left, long right) {
        return Math.unsignedMultiplyHigh(left, right) ^ (left * right);
    }
}
