package io.hotshard.bench.measurement;

import io.hotshard.bench.history.Status;
import io.hotshard.bench.measurement.Report.LatencyMs;
import io.hotshard.bench.measurement.Tally.Counter;
import io.hotshard.bench.measurement.Tally.Latency;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.Fault;
import io.hotshard.bench.workload.Operation;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Computes a run's report. Rates and latencies exclude the fault period, which has its own figures. */
public final class ReportBuilder {
    private final RunPlan plan;
    private final Workload workload;
    private final Measurements measurements;
    private final FaultPeriod fault;
    private final int durationSeconds;
    /** The seconds of the run's duration that do not overlap the fault period. */
    private final int[] steadySeconds;

    private final Tally total;

    public ReportBuilder(RunPlan plan, Measurements measurements, FaultPeriod fault) {
        this.plan = plan;
        this.workload = plan.workload();
        this.measurements = measurements;
        this.fault = fault;
        durationSeconds = workload.getDurationSeconds();
        steadySeconds = IntStream.range(0, durationSeconds)
                .filter(second -> !fault.overlapsSecond(second))
                .toArray();
        total = measurements.mergeWindows();
    }

    public Report buildReport(List<String> violations, Report.AuditCounts audit, Report.Environment environment) {
        List<String> invalidReasons = findInvalidReasons();

        return new Report(
                Report.VERSION,
                workload.name(),
                violations.isEmpty() && invalidReasons.isEmpty(),
                violations,
                invalidReasons,
                summarizeHotEvent(),
                summarizeHotEvents(),
                summarizeWalletShards(),
                summarizeWatchAges(),
                summarizeBackground(),
                summarizeLatency(total, Latency.SEND_LAG, findWorstP99(Latency.SEND_LAG, false)),
                audit,
                summarizeFault(),
                summarizeOverload(),
                null,
                summarizePhases(),
                summarizeFunctions(),
                buildTimeline(),
                new Report.Configuration(plan, environment));
    }

    public List<Window> buildTimeline() {
        return IntStream.rangeClosed(0, durationSeconds)
                .mapToObj(second -> Window.summarizeTally(second, measurements.getWindow(second)))
                .toList();
    }

    public Report.@Nullable Overload summarizeOverload() {
        return workload.allowRefusals()
                ? OverloadAnalysis.summarizeOverload(workload.phases(), summarizePhases(), buildTimeline())
                : null;
    }

    public List<String> findInvalidReasons() {
        List<String> reasons = new ArrayList<>();
        long errorCount = total.getCount(Counter.HOT_ERRORS) + total.getCount(Counter.BACKGROUND_ERRORS);
        long resultCount = total.getCount(Counter.HOT_RESULTS) + total.getCount(Counter.BACKGROUND_RESULTS);
        if (divideCounts(errorCount, errorCount + resultCount) > workload.maxRefusedFraction()
                && !workload.allowRefusals()) {
            reasons.add(
                    errorCount + " requests were shed or unanswered, for example with " + measurements.getFirstError());
        }
        double sendLagMs = total.getPercentileMs(Latency.SEND_LAG, 99);
        if (sendLagMs > workload.maxSendLagMs()) {
            reasons.add("the generator fell behind: p99 send lag of " + sendLagMs + " ms exceeds maxSendLagMs="
                    + workload.maxSendLagMs());
        }
        return reasons;
    }

    private Report.HotEvent summarizeHotEvent() {
        return new Report.HotEvent(
                plan.hotEventId(),
                computeRate(Counter.DECISIONS),
                computeRate(Counter.STATE_CHANGES),
                computeRate(Counter.PAID_ORDERS),
                findMinRate(Counter.DECISIONS),
                findMinRate(Counter.PAID_ORDERS),
                total.getCount(Counter.PAID_ORDERS),
                divideCounts(total.getCount(Counter.CROSS_SHARD_ORDERS), total.getCount(Counter.PAID_ORDERS)),
                computeErrorFraction(Counter.HOT_ERRORS, Counter.HOT_RESULTS),
                findLongestGap(measurements.getPaidMilliseconds().nextSetBit(0), Integer.MAX_VALUE)
                        .getLengthMs(),
                Math.round(total.getPercentileMs(Latency.CLIENT_GAP, 100)),
                summarizePeriod(Latency.RESULT, false),
                summarizePeriod(Latency.PAID, false),
                summarizePeriod(Latency.REJECTED, false));
    }

    public List<Report.EventSales> summarizeHotEvents() {
        Dataset dataset = new Dataset(plan);
        GroupedSales events = measurements.getSalesByEvent();
        return IntStream.range(0, Math.min(dataset.getHotEventCount(), Measurements.MAX_MEASURED_EVENT_COUNT))
                .mapToObj(index -> new Report.EventSales(
                        dataset.getEventId(index),
                        dataset.getOpeningSecond(index),
                        dataset.isAdded(index),
                        summarizeSales(
                                events,
                                index,
                                dataset.getOpeningSecond(index),
                                second -> !fault.overlapsSecond(second)),
                        IntStream.range(0, durationSeconds)
                                .mapToObj(second -> Math.round(events.mergeWindows(index, other -> other == second)
                                        .getPaidPercentileMs(99)))
                                .toList()))
                .toList();
    }

    public List<Report.WalletShardSales> summarizeWalletShards() {
        GroupedSales shards = measurements.getSalesByWalletShard();
        return shards.listKeys().stream()
                .map(shardId -> new Report.WalletShardSales(shardId, summarizeSales(shards, shardId, 0, _ -> true)))
                .toList();
    }

    /** Returns the ages over the whole run, by the name of the watched function. */
    public Map<String, LatencyMs> summarizeWatchAges() {
        Map<String, LatencyMs> ages = new TreeMap<>();
        for (Workload.Watchers watchers : workload.watchers()) {
            Histogram agesUs = measurements
                    .getWatchAges()
                    .mergeGroups(List.of(watchers.function().ordinal()));
            if (agesUs.getTotalCount() > 0) {
                ages.put(
                        watchers.function().getFunctionName(),
                        new LatencyMs(
                                agesUs.getValueAtPercentile(50) / 1e3,
                                agesUs.getValueAtPercentile(99) / 1e3,
                                agesUs.getValueAtPercentile(99.9) / 1e3,
                                agesUs.getMaxValue() / 1e3,
                                null));
            }
        }
        return ages;
    }

    private Report.Sales summarizeSales(GroupedSales groups, int key, int openingSecond, IntPredicate isSteadyWindow) {
        SalesTally sum = groups.mergeWindows(key, _ -> true);
        SalesTally steadySum = groups.mergeWindows(key, isSteadyWindow);
        return new Report.Sales(
                sum.getResultCount(),
                sum.getPaidOrderCount(),
                sum.getErrorCount(),
                sum.getFailedCheckoutCount(),
                steadySum.getPaidPercentileMs(50),
                steadySum.getPaidPercentileMs(99),
                groups.findLongestGapMs(key, openingSecond * 1_000, durationSeconds * 1_000));
    }

    private Map<Integer, Integer> findWalletShardGapsMs(int fromMs) {
        GroupedSales shards = measurements.getSalesByWalletShard();
        Map<Integer, Integer> gapsMs = new TreeMap<>();
        int toMs = findEndOfSalesMs();
        shards.listKeys().forEach(shardId -> gapsMs.put(shardId, shards.findLongestGapMs(shardId, fromMs, toMs)));
        return gapsMs;
    }

    /** Returns the time of the last paid order if all later seconds have only results, as after a sellout, or else the end. */
    private int findEndOfSalesMs() {
        int lastPaidMs = measurements.getPaidMilliseconds().length() - 1;
        boolean isSoldOut = lastPaidMs >= 0
                && IntStream.range(lastPaidMs / 1_000 + 1, durationSeconds)
                        .mapToObj(measurements::getWindow)
                        .allMatch(window -> window.getCount(Counter.HOT_RESULTS) > 0)
                && IntStream.rangeClosed(lastPaidMs / 1_000, durationSeconds)
                        .allMatch(second -> measurements.getWindow(second).getCount(Counter.HOT_ERRORS) == 0);
        return isSoldOut && lastPaidMs / 1_000 + 1 < durationSeconds ? lastPaidMs : durationSeconds * 1_000;
    }

    private Report.Background summarizeBackground() {
        return new Report.Background(
                computeRate(Counter.BACKGROUND_RESULTS),
                divideCounts(total.getCount(Counter.BACKGROUND_OK_WRITES), total.getCount(Counter.BACKGROUND_WRITES)),
                computeErrorFraction(Counter.BACKGROUND_ERRORS, Counter.BACKGROUND_RESULTS),
                summarizePeriod(Latency.BACKGROUND, false));
    }

    public Report.@Nullable Fault summarizeFault() {
        if (!fault.hasOccurred()) {
            return null;
        }
        int faultMs = (int) (fault.faultUs() / 1_000);
        int lastBacklogMs =
                Math.max(faultMs, measurements.getBacklogMilliseconds().length() - 1);
        // Replies that were in flight can arrive after the fault, so the outage is the longest gap and not the first.
        Gap outage = findLongestGap(faultMs, faultMs + (int) (FaultPeriod.RECOVERY_US / 1_000));
        long earlyCrossShardCount = total.getCount(Counter.PRE_FAULT_CROSS_SHARD_ORDERS);
        return new Report.Fault(
                fault.startUs() / 1_000,
                faultMs,
                fault.queuedRequestCount(),
                fault.retriedRequestCount(),
                measurements.getPaidMilliseconds().nextSetBit(faultMs + 1) < 0 ? -1 : outage.getLengthMs(),
                findWalletShardGapsMs(faultMs),
                lastBacklogMs - faultMs,
                Math.max(0, lastBacklogMs - outage.endMs()),
                measurements.getPaidMilliseconds().length() - 1,
                divideCounts(earlyCrossShardCount, total.getCount(Counter.PRE_FAULT_ORDERS)),
                total.getCount(Counter.CROSS_SHARD_ORDERS) - earlyCrossShardCount,
                summarizePeriod(Latency.PAID, true),
                summarizePeriod(Latency.BACKGROUND, true),
                summarizeFanGroup(true),
                summarizeFanGroup(false));
    }

    private Report.@Nullable FanGroup summarizeFanGroup(boolean isWalletPaused) {
        if (workload.fault().target() != Fault.Target.WALLET_SHARD) {
            return null;
        }
        Tally group = measurements.getWalletTally(isWalletPaused);
        return new Report.FanGroup(
                group.getCount(Counter.HOT_RESULTS),
                group.getCount(Counter.HOT_ERRORS),
                group.getCount(Counter.PAID_ORDERS),
                summarizeLatency(group, Latency.PAID, null));
    }

    private List<Report.Phase> summarizePhases() {
        List<Report.Phase> phases = new ArrayList<>();
        int second = 0;
        for (Workload.Phase phase : workload.phases()) {
            Tally tally = Tally.createPeriodTally();
            for (int endSecond = second + phase.durationSeconds(); second < endSecond; second++) {
                tally.mergeFrom(measurements.getWindow(second));
            }
            phases.add(new Report.Phase(
                    tally.getCount(Counter.DECISIONS) / phase.durationSeconds(),
                    tally.getCount(Counter.PAID_ORDERS) / phase.durationSeconds(),
                    tally.getCount(Counter.BACKGROUND_RESULTS) / phase.durationSeconds(),
                    tally.getCount(Counter.HOT_ERRORS) + tally.getCount(Counter.BACKGROUND_ERRORS),
                    summarizeLatency(tally, Latency.PAID, null),
                    summarizeLatency(tally, Latency.HIGH_PRIORITY, null),
                    summarizeLatency(tally, Latency.BACKGROUND, null),
                    summarizeLatency(tally, Latency.SEND_LAG, null)));
        }
        return phases;
    }

    private List<Report.Function> summarizeFunctions() {
        List<Report.Function> functions = new ArrayList<>();
        for (boolean isHot : new boolean[] {true, false}) {
            for (Operation operation : Operation.values()) {
                Tally tally = measurements.getFunctionTally(isHot, operation);
                Map<Status, Long> counts = new EnumMap<>(Status.class);
                for (Status status : Status.values()) {
                    counts.put(status, tally.getCount(status));
                }
                counts.values().removeIf(count -> count == 0);
                if (!counts.isEmpty()) {
                    functions.add(new Report.Function(
                            isHot ? "hot" : "background",
                            operation.getFunctionName(),
                            counts,
                            summarizeLatency(tally, Latency.RESULT, null)));
                }
            }
        }
        return functions;
    }

    private record Gap(int startMs, int endMs) {
        int getLengthMs() {
            return endMs - startMs;
        }
    }

    /** Returns the longest time without a paid order that starts in fromMs..toMs and ends with a paid order. */
    private Gap findLongestGap(int fromMs, int toMs) {
        BitSet paid = measurements.getPaidMilliseconds();
        Gap longest = new Gap(fromMs, fromMs);
        for (int startMs = fromMs; startMs >= 0 && startMs <= toMs; ) {
            Gap gap = new Gap(startMs, paid.nextSetBit(startMs + 1));
            longest = gap.getLengthMs() > longest.getLengthMs() ? gap : longest;
            startMs = gap.endMs();
        }
        return longest;
    }

    private LatencyMs summarizePeriod(Latency latency, boolean isDuringFault) {
        return summarizeLatency(
                measurements.getPeriodTally(isDuringFault), latency, findWorstP99(latency, isDuringFault));
    }

    private static LatencyMs summarizeLatency(Tally tally, Latency latency, @Nullable Double worstWindowP99) {
        return new LatencyMs(
                tally.getPercentileMs(latency, 50),
                tally.getPercentileMs(latency, 99),
                tally.getPercentileMs(latency, 99.9),
                tally.getPercentileMs(latency, 100),
                worstWindowP99);
    }

    private double findWorstP99(Latency latency, boolean isDuringFault) {
        return IntStream.rangeClosed(0, durationSeconds)
                .filter(second -> fault.overlapsSecond(second) == isDuringFault)
                .mapToDouble(second -> measurements.getWindow(second).getPercentileMs(latency, 99))
                .max()
                .orElse(0);
    }

    /** Results that arrived after the run's duration do not count, so a backlog lowers the rate. */
    private long computeRate(Counter counter) {
        return Math.round(IntStream.of(steadySeconds)
                .mapToLong(second -> measurements.getWindow(second).getCount(counter))
                .average()
                .orElse(0));
    }

    private long findMinRate(Counter counter) {
        return IntStream.of(steadySeconds)
                .mapToLong(second -> measurements.getWindow(second).getCount(counter))
                .min()
                .orElse(0);
    }

    private double computeErrorFraction(Counter errors, Counter results) {
        return divideCounts(total.getCount(errors), total.getCount(errors) + total.getCount(results));
    }

    private static double divideCounts(long numerator, long denominator) {
        return denominator == 0 ? 0 : (double) numerator / denominator;
    }
}
