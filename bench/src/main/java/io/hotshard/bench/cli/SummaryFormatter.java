package io.hotshard.bench.cli;

import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.measurement.SalesTable;
import io.hotshard.bench.measurement.Window;
import java.util.Formatter;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** The main figures of a report, as text. */
final class SummaryFormatter {
    private SummaryFormatter() {}

    static String formatReport(Report report) {
        Formatter text = new Formatter(Locale.ROOT);
        Report.HotEvent hot = report.hotEvent();
        text.format("%n%s, event:%d%n", report.workload(), hot.eventId());
        if (report.search() != null) {
            for (Report.SearchStep step : report.search()) {
                text.format(
                        "  search step   %,d calls/s: p99 %.2f ms, %s%n",
                        step.rate(), step.p99Ms(), step.passed() ? "passed" : "failed");
            }
        }
        text.format(
                "  decisions     %,d/s (lowest second %,d); %,d state changes/s%n",
                hot.decisionsPerSecond(), hot.minWindowDecisionsPerSecond(), hot.stateChangesPerSecond());
        text.format(
                "  paid orders   %,d/s (lowest second %,d); %,d in all, %.0f%% cross-shard%n",
                hot.paidOrdersPerSecond(),
                hot.minWindowPaidOrdersPerSecond(),
                hot.paidOrderCount(),
                100 * hot.crossShardFraction());
        text.format("  paid          %s%n  rejected      %s%n", hot.paidLatencyMs(), hot.rejectedLatencyMs());
        if (hot.paidOrderCount() > 0) {
            text.format(
                    "  longest gap   %,d ms between paid orders; %,d ms for one client%n",
                    hot.maxSuccessGapMs(), hot.maxClientGapMs());
        }
        text.format("%s", SalesTable.formatSales(report.hotEvents(), report.walletShards()));
        Report.Background background = report.background();
        if (background.transactionsPerSecond() > 0) {
            text.format("  background    %,d/s; %s%n", background.transactionsPerSecond(), background.latencyMs());
        }
        report.watchAgesMs().forEach((function, age) -> text.format("  watchers      age of %s: %s%n", function, age));
        text.format("  send lag      %s%n", report.sendLagMs());
        LongSummaryStatistics stealMs =
                report.timeline().stream().mapToLong(Window::stealMs).summaryStatistics();
        if (stealMs.getSum() > 0) {
            text.format(
                    "  steal time    %,d ms of all CPUs (highest second %,d)%n", stealMs.getSum(), stealMs.getMax());
        }
        formatDisturbances(report, text);
        Report.AuditCounts audit = report.audit();
        text.format(
                "  audit         %s: %,d answers, %,d orders, %,d wallets, %,d retries; %,d hot seats sold%n",
                report.violations().isEmpty() ? "passed" : "FAILED",
                audit.callCount(),
                audit.orderCount(),
                audit.walletCount(),
                audit.retryCount(),
                audit.hotSoldSeatCount());
        report.violations().forEach(violation -> text.format("  VIOLATION     %s%n", violation));
        report.invalidReasons().forEach(reason -> text.format("  INVALID RUN   %s%n", reason));
        return text.toString();
    }

    private static void formatDisturbances(Report report, Formatter text) {
        Report.Fault fault = report.fault();
        if (fault != null && fault.paidOrderGapMs() < 0) {
            text.format("  fault         no order was paid after it%n");
        } else if (fault != null) {
            text.format(
                    "  fault         no paid order for %,d ms; %,d queued requests answered %,d ms after that%n",
                    fault.paidOrderGapMs(), fault.queuedRequestCount(), fault.queueAnsweredAfterRecoveryMs());
            fault.paidOrderGapsMsByWalletShard().entrySet().stream()
                    .max(Map.Entry.comparingByValue())
                    .ifPresent(gap -> text.format(
                            "  wallet shards no paid order for up to %,d ms, from shard %d%n",
                            gap.getValue(), gap.getKey()));
            text.format("  paid in fault %s (excluded above)%n", fault.paidLatencyMs());
        }
        if (fault != null && fault.retriedRequestCount() > 0) {
            text.format(
                    "  retries       %,d of the queued requests were also sent by other processes%n",
                    fault.retriedRequestCount());
        }
        if (fault != null && fault.pausedWallets() != null) {
            text.format("  paused fans   %s%n  other fans    %s%n", fault.pausedWallets(), fault.otherWallets());
        }
        Report.Overload overload = report.overload();
        if (overload != null) {
            text.format(
                    "  overload      goodput %,d decisions/s (lowest second %,d; best other phase %,d)%n"
                            + "                HIGH p99 %.2f ms; latency normal %s%n",
                    overload.goodputDecisionsPerSecond(),
                    overload.minWindowDecisionsPerSecond(),
                    overload.peakDecisionsPerSecond(),
                    overload.highPriorityP99Ms(),
                    overload.recoverySeconds() < 0
                            ? "not within the run"
                            : "after " + overload.recoverySeconds() + " s");
        }
    }
}
