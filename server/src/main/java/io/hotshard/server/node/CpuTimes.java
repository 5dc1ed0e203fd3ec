package io.hotshard.server.node;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The kernel's CPU accounting, as totals or for an interval.
 *
 * @param processNs the CPU time of all threads of this process
 * @param machineBusyNs the time that the machine's CPUs ran anything, summed over the CPUs
 * @param stolenNs the time that a hypervisor did not schedule runnable CPUs, summed likewise
 * @param machineIdleNs the remaining time of the CPUs
 */
record CpuTimes(
        long elapsedNs, long processNs, long machineBusyNs, long stolenNs, long machineIdleNs, List<LoopTimes> loops) {
    /** waitNs is the time that an event loop's thread was runnable without a CPU, also because of a cgroup quota. */
    record LoopTimes(long runNs, long waitNs) {}

    CpuTimes subtractTimes(CpuTimes earlier) {
        return new CpuTimes(
                elapsedNs - earlier.elapsedNs,
                processNs - earlier.processNs,
                machineBusyNs - earlier.machineBusyNs,
                stolenNs - earlier.stolenNs,
                machineIdleNs - earlier.machineIdleNs,
                IntStream.range(0, loops.size())
                        .mapToObj(index -> new LoopTimes(
                                loops.get(index).runNs - earlier.loops.get(index).runNs,
                                loops.get(index).waitNs - earlier.loops.get(index).waitNs))
                        .toList());
    }

    /** Counts at least half a core as demanded, as the few ticks of an idle machine give an arbitrary ratio. */
    int computeStolenPercent() {
        return computePercent(stolenNs, Math.max(machineBusyNs + stolenNs, elapsedNs / 2));
    }

    /** Returns the part of the time in which the machine's CPUs were running or stolen. */
    int computeUtilizationPercent() {
        return computePercent(machineBusyNs + stolenNs, machineBusyNs + stolenNs + machineIdleNs);
    }

    /**
     * Returns the greatest part of the interval that other processes or a quota kept a loop waiting. This process
     * delays a loop only while its other threads occupy all coreCount cores. That time is deducted, so that overload
     * does not count.
     */
    int computeContendedPercent(int coreCount) {
        long contendedNs = 0;
        for (LoopTimes loop : loops) {
            contendedNs = Math.max(contendedNs, loop.waitNs - Math.max(0, processNs - loop.runNs) / coreCount);
        }
        return computePercent(contendedNs, elapsedNs);
    }

    private static int computePercent(long partNs, long totalNs) {
        return Math.clamp(100 * partNs / Math.max(1, totalNs), 0, 99);
    }
}
