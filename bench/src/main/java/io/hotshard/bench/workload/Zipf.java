package io.hotshard.bench.workload;

import java.util.Arrays;

/** The Zipf distribution over ranks 0 to count - 1. */
public final class Zipf {
    private Zipf() {}

    public static double[] computeProbabilities(int count, double skew) {
        double[] probabilities = new double[count];
        Arrays.setAll(probabilities, rank -> Math.pow(rank + 1, -skew));
        double sum = Arrays.stream(probabilities).sum();
        Arrays.setAll(probabilities, rank -> probabilities[rank] / sum);
        return probabilities;
    }
}
