package io.hotshard.bench.generator;

import io.hotshard.bench.workload.Traffic;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;

/** The fans of one thread's latest scheduled calls, which later calls repeat on independently drawn events. */
final class RecentFans {
    private static final int MAX_FAN_COUNT = 1 << 22;

    private final double repeatedFraction;
    private final RandomGenerator random;
    private final int[] fanIndexes;
    private long callCount;

    RecentFans(Traffic.RepeatedFans settings, double callsPerSecond, RandomGenerator random) {
        this.random = random;
        repeatedFraction = settings.fraction();
        long windowCallCount = repeatedFraction == 0 ? 0 : Math.round(callsPerSecond * settings.windowMs() / 1_000);
        fanIndexes = new int[Math.clamp(windowCallCount, 1, MAX_FAN_COUNT)];
    }

    int drawFanIndex(DiscreteSampler newFans) {
        if (repeatedFraction == 0) {
            return newFans.sample();
        }
        // While the window fills, its unused elements stand for fans that have made no call yet.
        int index = random.nextInt(fanIndexes.length);
        int fanIndex =
                index < callCount && random.nextDouble() < repeatedFraction ? fanIndexes[index] : newFans.sample();
        fanIndexes[(int) (callCount++ % fanIndexes.length)] = fanIndex;
        return fanIndex;
    }
}
