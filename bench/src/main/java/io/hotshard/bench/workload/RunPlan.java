package io.hotshard.bench.workload;

import java.util.random.RandomGenerator;

/**
 * Everything that determines a run's data and schedule. Every generator and the audit work from the same plan.
 *
 * @param firstId the first ID of the run's fans and background events
 * @param hotEventId the ID of the first hot event
 */
public record RunPlan(Workload workload, long seed, long firstId, long hotEventId) {
    private static final long ID_BLOCK_SIZE = 1_000_000_000;
    /** Keeps IDs below 2^53, so that any JSON reader keeps them exact. */
    private static final long ID_BLOCK_COUNT = 9_000_000;

    /** Draws a block of IDs that is independent of seed, so that a repeated run has its own rows. */
    public static RunPlan createWithFreshIds(Workload workload, long seed) {
        long blockStart = RandomGenerator.getDefault().nextLong(1, ID_BLOCK_COUNT) * ID_BLOCK_SIZE;
        return new RunPlan(workload, seed, blockStart + workload.hot().events().count(), blockStart);
    }

    public RunPlan withHotEventId(long newHotEventId) {
        return new RunPlan(workload, seed, firstId, newHotEventId);
    }
}
