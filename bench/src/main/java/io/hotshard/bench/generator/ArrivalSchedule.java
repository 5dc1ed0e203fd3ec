package io.hotshard.bench.generator;

import io.hotshard.bench.workload.Workload.Phase;
import java.util.List;
import java.util.random.RandomGenerator;

/** The send times of a Poisson process whose rate changes with the phases. They never depend on replies. */
final class ArrivalSchedule {
    static final long FINISHED = Long.MAX_VALUE;

    private final List<Phase> phases;
    private final boolean isHot;
    private final double baseRate;
    private final RandomGenerator random;
    private int nextPhaseIndex;
    private double phaseEndUs;
    private double meanIntervalUs;
    private double nextArrivalUs;

    ArrivalSchedule(List<Phase> phases, boolean isHot, double baseRate, RandomGenerator random) {
        this.phases = phases;
        this.isHot = isHot;
        this.baseRate = baseRate;
        this.random = random;
        advanceArrival();
    }

    /** Returns the next send time, or FINISHED. */
    long getNextArrivalUs() {
        return (long) nextArrivalUs;
    }

    void advanceArrival() {
        nextArrivalUs += random.nextExponential() * meanIntervalUs;
        while (nextArrivalUs >= phaseEndUs) {
            if (nextPhaseIndex == phases.size()) {
                nextArrivalUs = Double.POSITIVE_INFINITY;
                return;
            }
            // The process has no memory, so a phase can draw its first interval from its own start.
            Phase phase = phases.get(nextPhaseIndex++);
            meanIntervalUs = 1e6 / (baseRate * phase.getRateFactor(isHot));
            nextArrivalUs = phaseEndUs + random.nextExponential() * meanIntervalUs;
            phaseEndUs += phase.durationSeconds() * 1e6;
        }
    }
}
