package io.hotshard.testkit;

import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs many simulations in parallel. */
public final class SeedRunner {
    /** How one seed ended: with a summary or else a failure. */
    public record SeedResult(
            long seed,
            Simulation.@Nullable Summary summary,
            @Nullable Throwable failure) {}

    private SeedRunner() {}

    /** Returns the results of seedCount seeds from firstSeed on, in order. */
    public static List<SeedResult> runSeeds(
            long firstSeed, int seedCount, int threadCount, Function<RandomGenerator, Workload> workloadFactory) {
        return runSeeds(firstSeed, seedCount, threadCount, workloadFactory, false);
    }

    public static List<SeedResult> runSeeds(
            long firstSeed,
            int seedCount,
            int threadCount,
            Function<RandomGenerator, Workload> workloadFactory,
            boolean controlPlane) {
        try (ForkJoinPool pool = new ForkJoinPool(threadCount)) {
            return LongStream.range(firstSeed, firstSeed + seedCount)
                    .mapToObj(seed -> pool.submit(() -> runSeed(seed, workloadFactory, controlPlane)))
                    .toList()
                    .stream()
                    .map(task -> task.join())
                    .toList();
        }
    }

    private static SeedResult runSeed(
            long seed, Function<RandomGenerator, Workload> workloadFactory, boolean controlPlane) {
        try {
            return new SeedResult(seed, Simulation.runSeed(seed, workloadFactory, controlPlane), null);
        } catch (RuntimeException | AssertionError failure) {
            return new SeedResult(seed, null, failure);
        }
    }
}
