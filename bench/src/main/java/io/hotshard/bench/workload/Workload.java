package io.hotshard.bench.workload;

import static io.hotshard.bench.workload.Ranges.requireRange;

import io.hotshard.api.Table;
import io.hotshard.ticketing.TicketingApplication;
import java.util.List;

/** A validated workload file with its defaults filled in. bench/README.md describes each key. */
public record Workload(
        int version,
        String name,
        Fans fans,
        HistorySize history,
        Traffic hot,
        Traffic background,
        List<Watchers> watchers,
        List<Phase> phases,
        Client client,
        Search search,
        Fault fault,
        boolean restartAfterLoad,
        boolean expectSellOut,
        boolean allowRefusals,
        double maxRefusedFraction,
        double announcedRateFactor,
        List<String> changeFeedTables,
        boolean archived,
        boolean distributedAudit,
        int retrySampleSize,
        int recordedReadInterval,
        int warmUpSeconds,
        double maxSendLagMs) {
    private static final int VERSION = 1;
    /** The audit sorts times as 32-bit microseconds, which also have to cover the last replies. */
    private static final int MAX_DURATION_SECONDS = 3_600;

    public Workload {
        requireRange("version", version, VERSION, VERSION);
        int durationSeconds = sumDurations(phases);
        requireRange("sum of phases[].durationSeconds", durationSeconds, 1, MAX_DURATION_SECONDS);
        requireRange("hot.events.count", hot.events().count(), 1, Integer.MAX_VALUE);
        requireRange("maxRefusedFraction", maxRefusedFraction, 0, 1);
        requireRange("announcedRateFactor", announcedRateFactor, 0.01, 100);
        for (String tableName : changeFeedTables) {
            var _ = findTable(tableName);
        }
        if (!watchers.isEmpty() && (hot.rate() == 0 || client.hotCallsUseHttp())) {
            throw new IllegalArgumentException(
                    "watchers share the hot traffic's Java clients, so they need a positive hot.rate and no client.hotCallsUseHttp");
        }
        requireRange("retrySampleSize", retrySampleSize, 0, Integer.MAX_VALUE);
        requireRange("recordedReadInterval", recordedReadInterval, 1, Integer.MAX_VALUE);
        requireRange("warmUpSeconds", warmUpSeconds, 0, 60);
        requireRange("maxSendLagMs", maxSendLagMs, 0, 1e9);
        if (fault.isEnabled()) {
            requireRange("fault.atSeconds", fault.atSeconds(), 0, durationSeconds);
        }
    }

    public int getDurationSeconds() {
        return sumDurations(phases);
    }

    /** Returns whether a search varies the hot rate. Without hot traffic it varies the background rate. */
    public boolean hasHotTraffic() {
        return hot.rate() > 0;
    }

    public Traffic getTraffic(boolean isHot) {
        return isHot ? hot : background;
    }

    /** Returns the expected number of scheduled calls, without follow-ups and duplicates. */
    public double countScheduledCalls(boolean isHot) {
        return getTraffic(isHot).rate()
                * phases.stream()
                        .mapToDouble(phase -> phase.durationSeconds() * phase.getRateFactor(isHot))
                        .sum();
    }

    public List<Table<?>> listChangeFeedTables() {
        return changeFeedTables.stream().<Table<?>>map(Workload::findTable).toList();
    }

    private static Table<?> findTable(String name) {
        return new TicketingApplication()
                .getTables().stream()
                        .filter(table -> table.getName().equals(name))
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException(
                                "changeFeedTables[]=" + name + " is not a ticketing table"));
    }

    private static int sumDurations(List<Phase> phases) {
        return phases.stream().mapToInt(Phase::durationSeconds).sum();
    }

    /** The wallets. The last insolventFraction of them hold one cent. */
    public record Fans(int count, long balanceCents, double insolventFraction) {
        public Fans {
            requireRange("count", count, 2, 500_000_000);
            requireRange("balanceCents", (double) balanceCents, 1, 1e15);
            requireRange("insolventFraction", insolventFraction, 0, 1);
        }
    }

    /** Watchers of the hot events, divided by popularity. Each watcher of a seat map has one of the first sectionCount sections. */
    public record Watchers(Operation function, int count, int intervalMs, int sectionCount) {
        public Watchers {
            if (function != Operation.GET_AVAILABILITY && function != Operation.GET_SEAT_MAP) {
                throw new IllegalArgumentException(
                        "function=" + function.getFunctionName() + " is neither getAvailability nor getSeatMap");
            }
            requireRange("count", count, 1, 100_000_000);
            requireRange("intervalMs", intervalMs, 100, 60_000);
            requireRange("sectionCount", sectionCount, 1, 1_000);
        }
    }

    /** A period in which the rates are constant. */
    public record Phase(int durationSeconds, double hotRateFactor, double backgroundRateFactor) {
        public Phase {
            requireRange("durationSeconds", durationSeconds, 1, MAX_DURATION_SECONDS);
            requireRange("hotRateFactor", hotRateFactor, 0, 1_000);
            requireRange("backgroundRateFactor", backgroundRateFactor, 0, 1_000);
        }

        public double getRateFactor(boolean isHot) {
            return isHot ? hotRateFactor : backgroundRateFactor;
        }
    }

    /** The ClientOptions of each connection. */
    public record Client(
            int timeoutMs, int maxPendingCalls, int maxCallsPerFrame, int batchIntervalUs, boolean hotCallsUseHttp) {
        public Client {
            requireRange("timeoutMs", timeoutMs, 1, 60_000);
            requireRange("maxPendingCalls", maxPendingCalls, 1, Integer.MAX_VALUE);
            requireRange("maxCallsPerFrame", maxCallsPerFrame, 1, 1_000_000);
            requireRange("batchIntervalUs", batchIntervalUs, 0, 1_000_000);
        }
    }

    /** With more than one step, the run is repeated to find the highest hot rate whose p99 is at most maxP99Ms. */
    public record Search(int maxStepCount, double maxP99Ms, double growthFactor) {
        public Search {
            requireRange("maxStepCount", maxStepCount, 1, 100);
            requireRange("maxP99Ms", maxP99Ms, 0.001, 1e6);
            requireRange("growthFactor", growthFactor, 1.01, 10);
        }
    }
}
