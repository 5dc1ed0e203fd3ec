package io.hotshard.bench.generator;

import io.hotshard.bench.workload.Zipf;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.SharedStateDiscreteSampler;

/** Creates constant-time samplers of ranks. Samplers of one distribution share their table. */
final class Distributions {
    private record Parameters(int count, double skew) {}

    private final Map<Parameters, SharedStateDiscreteSampler> prototypes = new HashMap<>();

    DiscreteSampler createZipfSampler(int count, double skew, RandomGenerator random) {
        if (skew == 0 || count <= 1) {
            return () -> random.nextInt(count);
        }
        return prototypes
                .computeIfAbsent(
                        new Parameters(count, skew),
                        _ -> AliasMethodDiscreteSampler.of(random::nextLong, Zipf.computeProbabilities(count, skew)))
                .withUniformRandomProvider(random::nextLong);
    }

    static DiscreteSampler createWeightedSampler(double[] weights, RandomGenerator random) {
        return weights.length <= 1 ? () -> 0 : AliasMethodDiscreteSampler.of(random::nextLong, weights);
    }
}
