package io.hotshard.bench.scenario;

import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.measurement.ReportBuilder;
import io.hotshard.bench.measurement.Tally;
import io.hotshard.bench.measurement.Tally.Latency;
import io.hotshard.bench.measurement.Window;
import io.hotshard.bench.workload.Operation;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Computes the figures of a run. One that was not measured is absent, and a recovery that never came is infinite. */
final class RunFigures {
    private final Map<Figure, Double> figures = new EnumMap<>(Figure.class);
    private final ReportBuilder report;
    private final List<Window> timeline;

    private RunFigures(ReportBuilder report) {
        this.report = report;
        timeline = report.buildTimeline();
    }

    static Map<Figure, Double> computeFigures(
            ReportBuilder report, RunResult result, List<ScheduledFault> faults, List<Reference.Summary> references) {
        RunFigures run = new RunFigures(report);
        IntPredicate isSteadySecond = second -> !result.faultPeriod.overlapsSecond(second)
                && faults.stream().noneMatch(fault -> fault.isInRecovery(second));
        run.addSteadyFigures(result, isSteadySecond);
        run.figures.putAll(
                new EventFigures(report, result.measurements.getSalesByEvent()).computeFigures(faults, isSteadySecond));
        run.addRatios(references);
        run.addFaultFigures(faults);
        run.addOverloadFigures();
        run.addWatchAge(Figure.AVAILABILITY_AGE_P99_MS, Operation.GET_AVAILABILITY);
        run.addWatchAge(Figure.SEAT_MAP_AGE_P99_MS, Operation.GET_SEAT_MAP);
        return run.figures;
    }

    private void addSteadyFigures(RunResult result, IntPredicate isSteadySecond) {
        figures.put(
                Figure.ERROR_COUNT,
                timeline.stream().mapToDouble(Window::errors).sum());
        figures.put(Figure.SEND_LAG_P99_MS, result.measurements.mergeWindows().getPercentileMs(Latency.SEND_LAG, 99));
        List<Window> windows = timeline.stream()
                .filter(window -> isSteadySecond.test(window.second()))
                .toList();
        Tally tally = Tally.createPeriodTally();
        windows.forEach(window -> tally.mergeFrom(result.measurements.getWindow(window.second())));
        addLatency(Figure.PAID_P50_MS, tally, Latency.PAID, 50);
        addLatency(Figure.PAID_P99_MS, tally, Latency.PAID, 99);
        addLatency(Figure.REJECTED_P99_MS, tally, Latency.REJECTED, 99);
        addLatency(Figure.BACKGROUND_P50_MS, tally, Latency.BACKGROUND, 50);
        addLatency(Figure.BACKGROUND_P99_MS, tally, Latency.BACKGROUND, 99);
        // The last window holds the answers after the end, and has no rate.
        List<Window> seconds = windows.stream()
                .filter(window -> window.second() < timeline.size() - 1)
                .toList();
        addRate(Figure.MIN_DECISIONS_PER_SECOND, seconds, Window::decisions, 0);
        addRate(Figure.MIN_STATE_CHANGES_PER_SECOND, seconds, Window::stateChanges, 0);
        addRate(Figure.P5_PAID_ORDERS_PER_SECOND, seconds, Window::paidOrders, 5);
    }

    private void addLatency(Figure figure, Tally tally, Latency latency, int percentile) {
        if (tally.getHistogram(latency).getTotalCount() > 0) {
            figures.put(figure, tally.getPercentileMs(latency, percentile));
        }
    }

    private void addRate(Figure figure, List<Window> windows, ToDoubleFunction<Window> counter, int percentile) {
        windows.stream()
                .mapToDouble(counter)
                .sorted()
                .skip((long) windows.size() * percentile / 100)
                .findFirst()
                .ifPresent(rate -> figures.put(figure, rate));
    }

    private void addRatios(List<Reference.Summary> references) {
        if (references.stream().allMatch(Reference.Summary::isComplete)) {
            double paidMs = references.stream().collect(Collectors.averagingDouble(Reference.Summary::paidP99Ms));
            double backgroundMs =
                    references.stream().collect(Collectors.averagingDouble(Reference.Summary::backgroundP99Ms));
            addRatio(Figure.PAID_P99_RATIO, figures.get(Figure.PAID_P99_MS), paidMs);
            addRatio(Figure.REJECTED_P99_RATIO, figures.get(Figure.REJECTED_P99_MS), paidMs);
            addRatio(Figure.BACKGROUND_P99_RATIO, figures.get(Figure.BACKGROUND_P99_MS), backgroundMs);
        }
    }

    private void addRatio(Figure figure, @Nullable Double numerator, double denominator) {
        if (numerator != null && denominator > 0) {
            figures.put(figure, numerator / denominator);
        }
    }

    private void addFaultFigures(List<ScheduledFault> faults) {
        Report.Fault leaderFault = report.summarizeFault();
        if (leaderFault != null) {
            addRecoveryTime(Figure.LEADER_FAULT_GAP_MS, leaderFault.paidOrderGapMs());
            figures.put(Figure.QUEUED_REQUEST_COUNT, (double) leaderFault.queuedRequestCount());
            figures.put(Figure.QUEUE_ANSWERED_MS, (double) leaderFault.queueAnsweredAfterRecoveryMs());
        }
        for (ScheduledFault fault : faults) {
            Figure figure = fault.action() == ScheduledFault.Action.KILL
                    ? Figure.KILL_CLIENT_GAP_MS
                    : Figure.PAUSE_CLIENT_GAP_MS;
            // A gap is recorded in the window in which it ends, however long after the fault that is.
            timeline.stream()
                    .filter(window -> fault.target() != FaultTarget.HOT_LEADER && window.second() >= fault.atSeconds())
                    .filter(window -> window.second() - window.maxClientGapMs() / 1_000
                            < fault.atSeconds() + ScheduledFault.RECOVERY_SECONDS)
                    .forEach(window -> figures.merge(figure, window.maxClientGapMs(), Math::max));
        }
    }

    private void addOverloadFigures() {
        Report.Overload overload = report.summarizeOverload();
        if (overload != null) {
            double goodput = (double) overload.goodputDecisionsPerSecond();
            double peak = (double) overload.peakDecisionsPerSecond();
            figures.put(Figure.OVERLOAD_DECISIONS_PER_SECOND, goodput);
            addRatio(Figure.OVERLOAD_GOODPUT_RATIO, goodput, peak);
            addRatio(Figure.OVERLOAD_MIN_GOODPUT_RATIO, (double) overload.minWindowDecisionsPerSecond(), peak);
            figures.put(Figure.OVERLOAD_HIGH_PRIORITY_P99_MS, overload.highPriorityP99Ms());
            addRecoveryTime(Figure.OVERLOAD_RECOVERY_SECONDS, overload.recoverySeconds());
        }
    }

    private void addWatchAge(Figure figure, Operation operation) {
        Report.LatencyMs age = report.summarizeWatchAges().get(operation.getFunctionName());
        if (age != null) {
            figures.put(figure, age.p99());
        }
    }

    private void addRecoveryTime(Figure figure, long time) {
        figures.put(figure, time < 0 ? Double.POSITIVE_INFINITY : (double) time);
    }
}
