package io.hotshard.bench.scenario;

import static io.hotshard.bench.workload.Ranges.requireRange;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.bench.workload.Fault;
import io.hotshard.bench.workload.Json;
import io.hotshard.bench.workload.Workload;
import io.hotshard.bench.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A scenario file: the runs that one cluster executes in order. bench/cluster/README.md describes each key.
 *
 * @param shardCount the initial shard count for which the history size and the background rate are given
 * @param generatorThreadCount the threads of each generator, or 0 to derive them from the rate
 * @param set the workload keys that all runs share
 */
public record Scenario(
        int version,
        int shardCount,
        int generatorThreadCount,
        Limits limits,
        Map<String, JsonNode> set,
        List<Run> runs) {
    private static final int VERSION = 1;

    public Scenario {
        requireRange("version", version, VERSION, VERSION);
        requireRange("shardCount", shardCount, 1, Integer.MAX_VALUE);
        requireRange("generatorThreadCount", generatorThreadCount, 0, 1_024);
        if (runs.isEmpty() || runs.stream().map(Run::name).distinct().count() < runs.size()) {
            throw new IllegalArgumentException("runs must have at least one element, and no repeated name");
        }
    }

    /** The scenario stops when one of these is exceeded. */
    public record Limits(int maxLostHostCount, int minFreeDiskMib, double maxSendLagMs) {}

    /**
     * One workload with its faults.
     *
     * @param referenceSeconds the duration of the reference before and after the run, or 0 for none
     */
    public record Run(
            String name,
            String workload,
            Map<String, JsonNode> set,
            boolean isolate,
            int referenceSeconds,
            List<ScheduledFault> faults,
            List<Target> targets) {
        public Run {
            if (!name.matches("[a-z0-9-]+")) {
                throw new IllegalArgumentException("name=" + name + " must consist of a-z, 0-9 and hyphens");
            }
            requireRange("referenceSeconds", referenceSeconds, 0, 120);
            for (int index = 1; index < faults.size(); index++) {
                ScheduledFault fault = faults.get(index);
                if (fault.target() == FaultTarget.HOT_LEADER
                        || fault.atSeconds() <= faults.get(index - 1).atSeconds()) {
                    throw new IllegalArgumentException(
                            "faults must ascend by atSeconds, and only the first can have target="
                                    + FaultTarget.HOT_LEADER);
                }
            }
        }
    }

    /** Reads file, and validates the workload of each run. */
    public static Scenario readFile(Path file) throws IOException {
        Scenario scenario;
        try {
            scenario = Json.MAPPER.readValue(file.toFile(), Scenario.class);
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException("scenario " + file + ": " + Json.describeError(exception), exception);
        }
        for (Run run : scenario.runs) {
            var _ = scenario.createWorkload(run, scenario.shardCount);
        }
        return scenario;
    }

    /** Returns the workload of run, with the history and the background rate in proportion to actualShardCount. */
    Workload createWorkload(Run run, int actualShardCount) {
        WorkloadFile file = WorkloadFile.readWorkload(run.workload());
        set.forEach(file::setValue);
        run.set().forEach(file::setValue);
        Workload unscaled = file.parseWorkload();
        for (ScheduledFault fault : run.faults()) {
            requireRange(run.name() + ": faults[].atSeconds", fault.atSeconds(), 0, unscaled.getDurationSeconds() - 1);
            if (fault.target() == FaultTarget.HOT_LEADER) {
                file.setValue("fault.action", Fault.Action.EXTERNAL).setValue("fault.atSeconds", fault.atSeconds());
            }
        }
        double scale = (double) actualShardCount / shardCount;
        return file.setValue(
                        "history.encodedBytes",
                        Math.round((double) unscaled.history().encodedBytes() * scale))
                .setValue("background.rate", unscaled.background().rate() * scale)
                .parseWorkload();
    }
}
