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
    private static final double[] STEAL_DECILES = {0.01, 0.02, 0.04, 0.06, 0.1, 0.14, 0.19, 0.26, 0.34, 0.45, 0.66};

    private RentedMachines() {}

    /** Limits cpu, with a speed and a steal that are drawn from random. */
    static void configureCpu(SimulatedCpu cpu, SplittableRandom random) {
        cpu.setCosts(COSTS, random.split());
        cpu.setAcknowledgementCost(ACKNOWLEDGEMENT_NS);
        cpu.setSlowdown(random.nextDouble(MIN_SLOWDOWN, MAX_SLOWDOWN));
        cpu.startUtilizationMeter();
        int decile = random.nextInt(STEAL_DECILES.length - 1);
        cpu.setSteal(random.nextDouble(STEAL_DECILES[decile], STEAL_DECILES[decile + 1]), random.split());
    }
}
