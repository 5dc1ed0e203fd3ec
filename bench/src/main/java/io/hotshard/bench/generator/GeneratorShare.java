package io.hotshard.bench.generator;

import io.hotshard.bench.workload.Traffic;
import io.hotshard.bench.workload.Workload;

/** One generator process's equal share of a workload's rates and connections. */
public record GeneratorShare(int generatorIndex, int generatorCount, int threadCount) {
    /** With many connections, nearly every call costs a write and a read. A low load keeps that out of the tail. */
    private static final int CALLS_PER_SECOND_PER_THREAD = 35_000;

    private static final int MAX_DEFAULT_THREAD_COUNT = 16;

    /** Creates a share. A requestedThreadCount of 0 derives it from the peak rate and the processors. */
    public static GeneratorShare createShare(
            Workload workload, int generatorIndex, int generatorCount, int requestedThreadCount) {
        double peakRate = workload.phases().stream()
                .mapToDouble(phase -> workload.hot().rate() * phase.hotRateFactor()
                        + workload.background().rate() * phase.backgroundRateFactor())
                .max()
                .orElseThrow();
        int processorLimit =
                Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, MAX_DEFAULT_THREAD_COUNT);
        int threadCount = requestedThreadCount > 0
                ? requestedThreadCount
                : Math.clamp(
                        (long) Math.ceil(peakRate / generatorCount / CALLS_PER_SECOND_PER_THREAD), 1, processorLimit);
        int connectionLimit = Math.ceilDiv(workload.hot().connections(), generatorCount);
        return new GeneratorShare(generatorIndex, generatorCount, Math.min(threadCount, connectionLimit));
    }

    double getRateSharePerThread() {
        return 1.0 / generatorCount / threadCount;
    }

    /** Returns the number of clients of one thread. Every thread needs at least one for traffic that it sends. */
    int countClients(Traffic traffic, int threadIndex) {
        int processCount = divideEvenly(traffic.connections(), generatorCount, generatorIndex);
        return traffic.rate() == 0 ? 0 : Math.max(1, divideEvenly(processCount, threadCount, threadIndex));
    }

    private static int divideEvenly(int total, int partCount, int partIndex) {
        return total / partCount + (partIndex < total % partCount ? 1 : 0);
    }
}
