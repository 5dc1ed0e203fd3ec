package io.hotshard.bench.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.hotshard.api.Table;
import io.hotshard.bench.workload.Fault;
import io.hotshard.bench.workload.Json;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.Workload;
import io.hotshard.bench.workload.WorkloadFile;
import io.hotshard.ticketing.TicketingApplication;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that change a workload. Most of them set one key of its file. */
final class WorkloadOptions {
    private static final int FANS_PER_SERVER = 6_667;
    private static final int EVENTS_PER_SERVER = 20;
    private static final int BACKGROUND_RATE_PER_SERVER = 667;

    private final Map<String, Object> valuesByKey = new LinkedHashMap<>();

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Scales the phases to this total.")
    private @Nullable Integer durationSeconds;

    @Option(names = "--seed", description = "The seed of the schedule and the arguments. Default: random.")
    private long seed = RandomGenerator.getDefault().nextInt(Integer.MAX_VALUE);

    @Option(names = "--hot-event-id", paramLabel = "ID", description = "The hot event's ID. Default: a fresh one.")
    private @Nullable Long hotEventId;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Sets any key, such as hot.calls.0.weight=2.")
    private Map<String, String> assignments = new LinkedHashMap<>();

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Hot calls/s. Ends a search, unless --search-steps is given.")
    void setRate(long rate) {
        valuesByKey.put("hot.rate", rate);
        valuesByKey.putIfAbsent("search.maxStepCount", 1);
    }

    @Option(
            names = "--search-steps",
            paramLabel = "N",
            description = "The most steps of a search for the highest rate.")
    void setSearchSteps(int stepCount) {
        valuesByKey.put("search.maxStepCount", stepCount);
    }

    @Option(names = "--background-rate", paramLabel = "N", description = "Background calls/s.")
    void setBackgroundRate(long rate) {
        valuesByKey.put("background.rate", rate);
    }

    @Option(names = "--fans", paramLabel = "N", description = "The number of wallets.")
    void setFanCount(int fanCount) {
        valuesByKey.put("fans.count", fanCount);
    }

    @Option(
            names = "--servers",
            paramLabel = "N",
            description = "Scales the fans, events and background rate by N/300.")
    void setServerCount(int serverCount) {
        valuesByKey.putIfAbsent("fans.count", (long) FANS_PER_SERVER * serverCount);
        valuesByKey.putIfAbsent("background.events.count", (long) EVENTS_PER_SERVER * serverCount);
        valuesByKey.putIfAbsent("background.rate", (long) BACKGROUND_RATE_PER_SERVER * serverCount);
    }

    @Option(names = "--history-size", paramLabel = "SIZE", description = "Past sales to hold, such as 500MB or 400GB.")
    void setHistorySize(String size) {
        if (!size.matches("[0-9]{1,7}[MG]B")) {
            throw new IllegalArgumentException("--history-size=" + size + " is not a whole number of MB or GB");
        }
        long unitBytes = size.endsWith("GB") ? 1_000_000_000 : 1_000_000;
        valuesByKey.put("history.encodedBytes", Long.parseLong(size, 0, size.length() - 2, 10) * unitBytes);
    }

    @Option(names = "--seats", paramLabel = "N", description = "The seats of a hot event.")
    void setSeatCount(int seatCount) {
        valuesByKey.put("hot.events.seatCount", seatCount);
    }

    @Option(names = "--dates", paramLabel = "N", description = "The number of hot events, which share --rate.")
    void setHotEventCount(int eventCount) {
        valuesByKey.put("hot.events.count", eventCount);
    }

    @Option(names = "--changes", description = "Also reads the change feed of all tables, and reports its lag.")
    void setChangeFeed(boolean readsChanges) {
        valuesByKey.put(
                "changeFeedTables",
                readsChanges
                        ? new TicketingApplication()
                                .getTables().stream().map(Table::getName).toList()
                        : List.of());
    }

    @Option(names = "--events", paramLabel = "N", description = "The number of background events.")
    void setEventCount(int eventCount) {
        valuesByKey.put("background.events.count", eventCount);
    }

    @Option(names = "--connections", paramLabel = "N", description = "Clients of the hot traffic, over all generators.")
    void setConnectionCount(int connectionCount) {
        valuesByKey.put("hot.connections", connectionCount);
    }

    @Option(
            names = "--fault",
            paramLabel = "ACTION",
            description = "kill, pause, partition or slow_disk on a local cluster, or external to time one.")
    void setFaultAction(Fault.Action action) {
        valuesByKey.put("fault.action", action);
    }

    @Option(
            names = "--fault-target",
            paramLabel = "TARGET",
            description =
                    "hot_leader (default), hot_follower, relay, wallet_leader, wallet_shard, hot_zone or all_nodes.")
    void setFaultTarget(Fault.Target target) {
        valuesByKey.put("fault.target", target);
    }

    @Option(names = "--fault-at", paramLabel = "SECONDS", description = "The time of the fault. Default: 10.")
    void setFaultTime(double seconds) {
        valuesByKey.put("fault.atSeconds", seconds);
    }

    @Option(
            names = "--queue",
            paramLabel = "N",
            description = "First stalls the hot leader until N requests are queued.")
    void setQueuedRequestCount(int requestCount) {
        valuesByKey.put("fault.queuedRequestCount", requestCount);
    }

    @Option(
            names = "--retry-processes",
            paramLabel = "N",
            description = "Other processes that retry the queued requests at the fault.")
    void setRetryProcessCount(int processCount) {
        valuesByKey.put("fault.retryProcessCount", processCount);
    }

    Workload createWorkload(String nameOrPath) {
        WorkloadFile file = WorkloadFile.readWorkload(nameOrPath);
        assignments.forEach((key, text) -> file.setValue(key, parseValue(text)));
        valuesByKey.forEach(file::setValue);
        if (durationSeconds != null) {
            file.setDuration(durationSeconds);
        }
        Workload workload = file.parseWorkload();
        if (hotEventId != null && workload.search().maxStepCount() > 1) {
            throw new IllegalArgumentException("--hot-event-id needs --rate, since each search step has a new event");
        }
        return workload;
    }

    RunPlan createPlan(Workload workload) {
        RunPlan plan = RunPlan.createWithFreshIds(workload, seed);
        return hotEventId == null ? plan : plan.withHotEventId(hotEventId);
    }

    /** Text that is not JSON is a string, so that names need no quotes. */
    private static Object parseValue(String text) {
        try {
            return Json.MAPPER.readTree(text);
        } catch (JsonProcessingException _) {
            return text;
        }
    }
}
