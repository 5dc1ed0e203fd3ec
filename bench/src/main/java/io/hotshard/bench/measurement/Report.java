package io.hotshard.bench.measurement;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.workload.RunPlan;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON report of a run. bench/README.md describes each key. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Report(
        int version,
        String workload,
        boolean valid,
        List<String> violations,
        List<String> invalidReasons,
        HotEvent hotEvent,
        List<EventSales> hotEvents,
        List<WalletShardSales> walletShards,
        Map<String, LatencyMs> watchAgesMs,
        Background background,
        LatencyMs sendLagMs,
        AuditCounts audit,
        @Nullable Fault fault,
        @Nullable Overload overload,
        @Nullable List<SearchStep> search,
        List<Phase> phases,
        List<Function> functions,
        List<Window> timeline,
        Configuration configuration) {
    public static final int VERSION = 1;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record LatencyMs(
            double p50,
            double p99,
            double p999,
            double max,
            @Nullable Double worstWindowP99) {
        @Override
        public String toString() {
            return String.format(Locale.ROOT, "p50 %.2f, p99 %.2f, p99.9 %.2f, max %.2f ms", p50, p99, p999, max);
        }
    }

    public record HotEvent(
            long eventId,
            long decisionsPerSecond,
            long stateChangesPerSecond,
            long paidOrdersPerSecond,
            long minWindowDecisionsPerSecond,
            long minWindowPaidOrdersPerSecond,
            long paidOrderCount,
            double crossShardFraction,
            double refusedFraction,
            long maxSuccessGapMs,
            long maxClientGapMs,
            LatencyMs latencyMs,
            LatencyMs paidLatencyMs,
            LatencyMs rejectedLatencyMs) {}

    /**
     * The hot calls of one event or wallet shard.
     *
     * @param errorCount the calls that were shed or unanswered
     * @param failedCheckoutCount the checkouts of live holds that were shed, unanswered or executed after the expiry
     * @param maxGapMs the longest time without a paid order, from the opening to the end of the run
     */
    public record Sales(
            long resultCount,
            long paidOrderCount,
            long errorCount,
            long failedCheckoutCount,
            double paidP50Ms,
            double paidP99Ms,
            int maxGapMs) {}

    public record EventSales(
            long eventId, int openingSecond, boolean added, Sales sales, List<Long> paidP99MsBySecond) {}

    public record WalletShardSales(int shardId, Sales sales) {}

    public record Background(
            long transactionsPerSecond, double writeSuccessFraction, double refusedFraction, LatencyMs latencyMs) {}

    public record AuditCounts(
            long callCount, long orderCount, long walletCount, long retryCount, long hotSoldSeatCount) {
        public static final AuditCounts NONE = new AuditCounts(0, 0, 0, 0, 0);

        public AuditCounts addCounts(AuditCounts other) {
            return new AuditCounts(
                    callCount + other.callCount,
                    orderCount + other.orderCount,
                    walletCount + other.walletCount,
                    retryCount + other.retryCount,
                    hotSoldSeatCount + other.hotSoldSeatCount);
        }
    }

    /** paidOrderGapMs is -1 if no order was paid after the fault. The wallet shards' gaps cover the rest of the run. The groups need a paused wallet shard. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Fault(
            long startMs,
            long faultAtMs,
            long queuedRequestCount,
            long retriedRequestCount,
            long paidOrderGapMs,
            Map<Integer, Integer> paidOrderGapsMsByWalletShard,
            long queueAnsweredAfterFaultMs,
            long queueAnsweredAfterRecoveryMs,
            long lastPaidOrderAtMs,
            double crossShardFractionBeforeFault,
            long crossShardOrderCountAfterFault,
            LatencyMs paidLatencyMs,
            LatencyMs backgroundLatencyMs,
            @Nullable FanGroup pausedWallets,
            @Nullable FanGroup otherWallets) {}

    /** The hot purchases that some fans started during the pause of a wallet shard. */
    public record FanGroup(long resultCount, long errorCount, long paidOrderCount, LatencyMs paidLatencyMs) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "%,d results, %,d errors, %,d paid; %s",
                    resultCount,
                    errorCount,
                    paidOrderCount,
                    paidLatencyMs);
        }
    }

    /** recoverySeconds is -1 if latency did not return to normal. */
    public record Overload(
            long baselineDecisionsPerSecond,
            long peakDecisionsPerSecond,
            long goodputDecisionsPerSecond,
            long minWindowDecisionsPerSecond,
            long goodputPaidOrdersPerSecond,
            double highPriorityP99Ms,
            double normalP99Ms,
            int recoverySeconds) {}

    public record SearchStep(long rate, long decisionsPerSecond, double p99Ms, boolean passed) {}

    /** The calls that ended during one phase of the workload, those of a fault period included. */
    public record Phase(
            long decisionsPerSecond,
            long paidOrdersPerSecond,
            long backgroundTransactionsPerSecond,
            long errorCount,
            LatencyMs paidLatencyMs,
            LatencyMs highPriorityLatencyMs,
            LatencyMs backgroundLatencyMs,
            LatencyMs sendLagMs) {}

    public record Function(String traffic, String function, Map<Status, Long> counts, LatencyMs latencyMs) {}

    public record Configuration(RunPlan plan, Environment environment) {}

    /** processorCount, operatingSystem and javaVersion describe the machine of the process that wrote the report. */
    public record Environment(
            int nodeCount,
            int shardCount,
            int generatorCount,
            int threadCount,
            int processorCount,
            String operatingSystem,
            String javaVersion) {}

    public Report withSearch(List<SearchStep> steps, List<String> searchViolations, List<String> searchReasons) {
        return new Report(
                version,
                workload,
                searchViolations.isEmpty() && searchReasons.isEmpty(),
                searchViolations,
                searchReasons,
                hotEvent,
                hotEvents,
                walletShards,
                watchAgesMs,
                background,
                sendLagMs,
                audit,
                fault,
                overload,
                steps,
                phases,
                functions,
                timeline,
                configuration);
    }
}
