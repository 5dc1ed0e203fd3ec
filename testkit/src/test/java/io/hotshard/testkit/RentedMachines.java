package io.hotshard.testkit;

import java.util.SplittableRandom;

/** The costs, speeds and steal of the two-core servers on which a tour failed. journal/design/cpu-model.md has the calibration. */
final class RentedMachines {
    /** The model's one core stands for the 1.5 busy cores at which such a machine is saturated. */
    private static final CpuCosts COSTS = new CpuCosts(3_000, 2, 4_000, 80_000, 150_000, 2_000);

    private static final long ACKNOWLEDGEMENT_NS = 30_000;
    private static final double MIN_SLOWDOWN = 0.7;
    private static final double MAX_SLOWDOWN = 1.3;

    /** The stolen part of a machine's demand, at each tenth of the machines. */
    private static final double[] STEAL_DECILES = {0.01, 0.02, 0.04, 0.06, 0.1, 0.14, 0.19, 0.26, 0.34, 0.45, 0.75};

    /** The standard deviation of the change of a machine's quantile in one second. */
    private static final double QUANTILE_STEP = 0.08;

    private RentedMachines() {}

    /** Limits cpu, with a speed and a steal that are drawn from random. */
    static void configureCpu(EventQueue events, SimulatedCpu cpu, SplittableRandom random) {
        cpu.setCosts(COSTS, random.split());
        cpu.setAcknowledgementCost(ACKNOWLEDGEMENT_NS);
        cpu.setSlowdown(random.nextDouble(MIN_SLOWDOWN, MAX_SLOWDOWN));
        cpu.startUtilizationMeter();
        varySteal(events, cpu, random.nextDouble(), random.split());
    }

    private static void varySteal(EventQueue events, SimulatedCpu cpu, double quantile, SplittableRandom random) {
        double position = quantile * (STEAL_DECILES.length - 1);
        int decile = Math.min((int) position, STEAL_DECILES.length - 2);
        cpu.setSteal(
                STEAL_DECILES[decile] + (position - decile) * (STEAL_DECILES[decile + 1] - STEAL_DECILES[decile]),
                random.split());
        // A random walk that is reflected at 0 and 1.
        double nextQuantile = 1 - Math.abs(1 - Math.abs(quantile + random.nextGaussian(0, QUANTILE_STEP)));
        events.schedule(1_000 * EventQueue.MS, () -> varySteal(events, cpu, nextQuantile, random));
    }
}
