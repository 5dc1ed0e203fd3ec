package io.hotshard.bench.check;

import java.util.random.RandomGenerator;

/** A group owns the 16 partition IDs from its own ID on. IDs are random, so that runs can share a cluster. */
final class GroupIds {
    private static final int PARTITION_COUNT = 16;

    private GroupIds() {}

    /** The result is below 2^53, which any JSON reader represents exactly. */
    static long generateGroupId(RandomGenerator random) {
        return random.nextLong(1L << 48, 1L << 49) * PARTITION_COUNT;
    }
}
