package io.hotshard.server.node;

import io.hotshard.protocol.MachineLoad;
import io.hotshard.server.admin.CpuStatus;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/** Measures a node's {@link CpuStatus} on a thread of its own (journal/design/slow-leaders.md). Thread-safe. */
final class CpuSpeedMeter implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MS = 250;
    /** The median follows a change after four samples, and ignores a shorter stall. */
    private static final int SAMPLE_COUNT = 7;

    /** The {@link MachineLoad} follows a change sooner, since steal can saturate a machine within a second. */
    private static final int RECENT_SAMPLE_COUNT = 3;

    /** On shared cores a busy node waits up to 30% of the time, and an idle one hardly at all, although neither is faster. */
    private static final int MIN_CONTENDED_PERCENT = 40;

    private static final int PROBE_STEP_COUNT = 100_000;
    /** A shift, an exclusive or and a multiplication. */
    private static final int CYCLES_PER_STEP = 5;

    private record Sample(int speed, int stolenPercent, int contendedPercent, int utilizationPercent) {}

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final int coreCount = Runtime.getRuntime().availableProcessors();
    private final Queue<Sample> samples = new ArrayDeque<>();
    private final CpuTimesReader reader;
    private final ScheduledExecutorService executor;
    private CpuTimes previousTimes;
    /** Keeps the compiler from removing the probe. */
    private long probeState = 1;

    private volatile CpuStatus status = CpuStatus.UNKNOWN;
    private volatile MachineLoad machineLoad = MachineLoad.UNKNOWN;

    CpuSpeedMeter(String threadName, List<? extends Executor> loops) {
        reader = new CpuTimesReader(loops);
        previousTimes = reader.readTimes();
        executor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
        var _ = executor.scheduleWithFixedDelay(
                () -> FatalFailures.runGuarded(this::addSample),
                SAMPLE_INTERVAL_MS,
                SAMPLE_INTERVAL_MS,
                TimeUnit.MILLISECONDS);
    }

    CpuStatus getStatus() {
        return status;
    }

    MachineLoad getMachineLoad() {
        return machineLoad;
    }

    @Override
    public void close() {
        executor.close();
    }

    private void addSample() {
        CpuTimes times = reader.readTimes();
        CpuTimes interval = times.subtractTimes(previousTimes);
        previousTimes = times;
        int stolenPercent = interval.computeStolenPercent();
        int contendedPercent = interval.computeContendedPercent(coreCount);
        long speed = measureClockRateMhz()
                * (100 - stolenPercent)
                * (100 - (contendedPercent >= MIN_CONTENDED_PERCENT ? contendedPercent : 0))
                / 10_000;
        samples.add(new Sample(
                Math.clamp(speed, 1, Short.MAX_VALUE),
                stolenPercent,
                contendedPercent,
                interval.computeUtilizationPercent()));
        if (samples.size() == SAMPLE_COUNT) {
            status = new CpuStatus(
                    computeMedian(Sample::speed),
                    computeMedian(Sample::stolenPercent),
                    computeMedian(Sample::contendedPercent));
            machineLoad = new MachineLoad(
                    computeRecentMean(Sample::speed),
                    computeRecentMean(Sample::utilizationPercent),
                    computeRecentMean(Sample::stolenPercent));
            samples.remove();
        }
    }

    /** Each step depends on the previous one, so the node's own work on a sibling hyperthread hardly delays it. */
    private long measureClockRateMhz() {
        long startNs = threads.getCurrentThreadCpuTime();
        probeState = runProbe(probeState);
        return 1_000L * PROBE_STEP_COUNT * CYCLES_PER_STEP / Math.max(1, threads.getCurrentThreadCpuTime() - startNs);
    }

    private static long runProbe(long seed) {
        long state = seed;
        for (int step = 0; step < PROBE_STEP_COUNT; step++) {
            state = (state ^ (state >>> 29)) * 0x9E3779B97F4A7C15L;
        }
        return state;
    }

    private int computeRecentMean(ToIntFunction<Sample> getValue) {
        return samples.stream()
                        .skip(SAMPLE_COUNT - RECENT_SAMPLE_COUNT)
                        .mapToInt(getValue)
                        .sum()
                / RECENT_SAMPLE_COUNT;
    }

    private int computeMedian(ToIntFunction<Sample> getValue) {
        return samples.stream().mapToInt(getValue).sorted().toArray()[SAMPLE_COUNT / 2];
    }
}
