package io.hotshard.bench.scenario;

import io.hotshard.bench.measurement.GroupedSales;
import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.measurement.ReportBuilder;
import io.hotshard.bench.measurement.SalesTally;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Computes the figures of the worst hot event and wallet shard. */
final class EventFigures {
    private static final double MAX_RECOVERED_P99_MS = 250;
    private static final double MAX_RECOVERED_REFUSED_FRACTION = 0.001;
    private static final int RECOVERED_PERIOD_SECONDS = 5;

    private final ReportBuilder report;
    private final List<Report.EventSales> events;
    private final GroupedSales salesByEvent;

    EventFigures(ReportBuilder report, GroupedSales salesByEvent) {
        this.report = report;
        this.salesByEvent = salesByEvent;
        events = report.summarizeHotEvents();
    }

    Map<Figure, Double> computeFigures(List<ScheduledFault> faults, IntPredicate isSteadySecond) {
        Map<Figure, Double> figures = new EnumMap<>(Figure.class);
        if (events.size() == 1) {
            return figures;
        }
        for (int index = 0; index < events.size(); index++) {
            SalesTally total = salesByEvent.mergeWindows(index, _ -> true);
            figures.merge(
                    Figure.MAX_EVENT_PAID_P99_MS,
                    salesByEvent.mergeWindows(index, isSteadySecond).getPaidPercentileMs(99),
                    Math::max);
            figures.merge(Figure.MAX_EVENT_REFUSED_FRACTION, total.getRefusedFraction(), Math::max);
            figures.merge(Figure.FAILED_CHECKOUT_COUNT, (double) total.getFailedCheckoutCount(), Double::sum);
            figures.merge(
                    Figure.MAX_EVENT_GAP_MS, (double) events.get(index).sales().maxGapMs(), Math::max);
        }
        for (Report.WalletShardSales shard : report.summarizeWalletShards()) {
            figures.merge(Figure.MAX_WALLET_SHARD_GAP_MS, (double) shard.sales().maxGapMs(), Math::max);
        }
        faults.forEach(fault ->
                figures.merge(Figure.EVENT_RECOVERY_SECONDS, findRecoverySeconds(fault.atSeconds()), Math::max));
        return figures;
    }

    private double findRecoverySeconds(int faultSecond) {
        int durationSeconds = events.getFirst().paidP99MsBySecond().size();
        return IntStream.rangeClosed(faultSecond, durationSeconds - RECOVERED_PERIOD_SECONDS)
                .filter(second -> IntStream.range(0, events.size())
                        .allMatch(index -> events.get(index).openingSecond() > second || isRecovered(index, second)))
                .mapToDouble(second -> second - faultSecond)
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }

    private boolean isRecovered(int eventIndex, int firstSecond) {
        SalesTally period = salesByEvent.mergeWindows(
                eventIndex, second -> second >= firstSecond && second < firstSecond + RECOVERED_PERIOD_SECONDS);
        return IntStream.range(firstSecond, firstSecond + RECOVERED_PERIOD_SECONDS)
                        .allMatch(second -> salesByEvent
                                        .mergeWindows(eventIndex, other -> other == second)
                                        .getPaidOrderCount()
                                > 0)
                && period.getPaidPercentileMs(99) <= MAX_RECOVERED_P99_MS
                && period.getRefusedFraction() < MAX_RECOVERED_REFUSED_FRACTION
                && period.getFailedCheckoutCount() == 0;
    }
}
