package io.hotshard.bench.measurement;

import java.util.Comparator;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Formats the sales of each hot event, and of the wallet shards with the worst figures. */
public final class SalesTable {
    private SalesTable() {}

    /** Returns an empty string for a single hot event, whose figures are the run's. */
    public static String formatSales(List<Report.EventSales> events, List<Report.WalletShardSales> shards) {
        if (events.size() == 1) {
            return "";
        }
        Formatter text = new Formatter(Locale.ROOT);
        text.format(
                "  %-26s %11s %8s %8s %8s %9s %16s%n",
                "", "paid orders", "p50 ms", "p99 ms", "gap ms", "errors", "failed checkouts");
        for (int rank = 0; rank < events.size(); rank++) {
            Report.EventSales event = events.get(rank);
            formatRow(
                    text,
                    "event " + rank + (event.added() ? ", added at " : ", from ") + event.openingSecond() + " s",
                    event.sales());
        }
        Stream.<ToDoubleFunction<Report.Sales>>of(Report.Sales::paidP99Ms, Report.Sales::maxGapMs)
                .flatMap(
                        figure -> shards.stream()
                                .max(Comparator.comparingDouble(shard -> figure.applyAsDouble(shard.sales())))
                                .stream())
                .distinct()
                .forEach(shard -> formatRow(text, "worst wallet shard, " + shard.shardId(), shard.sales()));
        return text.toString();
    }

    private static void formatRow(Formatter text, String label, Report.Sales sales) {
        text.format(
                "  %-26s %,11d %8.1f %8.1f %,8d %,9d %,16d%n",
                label,
                sales.paidOrderCount(),
                sales.paidP50Ms(),
                sales.paidP99Ms(),
                sales.maxGapMs(),
                sales.errorCount(),
                sales.failedCheckoutCount());
    }
}
