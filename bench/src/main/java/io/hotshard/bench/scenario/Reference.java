package io.hotshard.bench.scenario;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.hotshard.bench.measurement.Tally;
import io.hotshard.bench.measurement.Tally.Latency;
import io.hotshard.bench.workload.Json;
import io.hotshard.bench.workload.Workload;
import io.hotshard.server.admin.ClusterStatus;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * An external program that sends a run's load between the same machines without a database. Its latency shows what the
 * machines allow at that time. bench/cluster/README.md has its variables and its output.
 */
final class Reference {
    enum Order {
        BEFORE,
        AFTER
    }

    /** hostIndexes are in the order of {@link Role}. variables are those of the environment that all hosts share. */
    record Plan(List<Integer> hostIndexes, Map<String, Long> variables) {}

    /** What the program prints on one host. The maps give the number of calls by their latency in microseconds. */
    record Output(Map<Long, Long> paid, Map<Long, Long> background, long lostCallCount) {
        static final Output EMPTY = new Output(Map.of(), Map.of(), 0);
        static final Output FAILED = new Output(Map.of(), Map.of(), -1);
    }

    record Summary(
            double paidP50Ms, double paidP99Ms, double backgroundP99Ms, long lostCallCount, int failedHostCount) {
        boolean isComplete() {
            return lostCallCount == 0 && failedHostCount == 0;
        }
    }

    /** Covers the delivery of the plan, and the start of the program. */
    private static final Duration START_DELAY = Duration.ofSeconds(4);
    /** The time that the program can take besides its measurement, mostly to connect. */
    private static final Duration MAX_OVERHEAD = Duration.ofSeconds(50);

    private Reference() {}

    static Plan createPlan(
            Scenario.Run run, Workload workload, Layout layout, ClusterStatus status, List<Integer> liveHosts) {
        List<Integer> hostIndexes = liveHosts.stream()
                .filter(index -> layout.getRole(index) != Role.CONSUMER)
                .filter(index -> layout.getRole(index) != Role.SPARE
                        || !status.nodes().get(index).reserved())
                .sorted(Comparator.comparing(layout::getRole))
                .toList();
        return new Plan(
                hostIndexes,
                Map.of(
                        "GENERATOR_COUNT",
                                layout.listHosts(Role.GENERATOR).stream()
                                        .filter(liveHosts::contains)
                                        .count(),
                        "RELAY_COUNT",
                                layout.listHosts(Role.RELAY).stream()
                                        .filter(liveHosts::contains)
                                        .count(),
                        "RESERVED_COUNT",
                                status.nodes().stream()
                                        .filter(node -> node.reserved() && hostIndexes.contains(node.nodeId()))
                                        .count(),
                        "HOT_CLIENT_COUNT", (long) workload.hot().connections(),
                        "BACKGROUND_RATE", Math.round(workload.background().rate()),
                        "DURATION_SECONDS", (long) run.referenceSeconds(),
                        "START_TIME", Instant.now().plus(START_DELAY).getEpochSecond()));
    }

    /** Runs one host's part of plan. A failure voids the ratios, and does not stop the scenario. */
    static Output runProgram(ScenarioContext context, Scenario.Run run, Plan plan, int hostIndex)
            throws IOException, InterruptedException {
        if (!plan.hostIndexes().contains(hostIndex)) {
            return Output.EMPTY;
        }
        Path directory = Files.createDirectories(context.dataDirectory().resolve("reference"));
        Path hostsFile = Files.write(
                directory.resolve("hosts.txt"),
                plan.hostIndexes().stream().map(context::getHostName).toList());
        File outputFile = directory.resolve("output.json").toFile();
        ProcessBuilder builder = new ProcessBuilder(String.valueOf(context.referenceCommand()))
                .redirectOutput(outputFile)
                .redirectError(Redirect.appendTo(
                        context.outputDirectory().resolve("reference.log").toFile()));
        Map<String, String> environment = builder.environment();
        plan.variables().forEach((name, value) -> environment.put(name, value.toString()));
        environment.put("HOSTS_FILE", hostsFile.toString());
        environment.put("HOST_INDEX", Integer.toString(plan.hostIndexes().indexOf(hostIndex)));
        environment.put("DATA_DIRECTORY", directory.toString());
        Process process = builder.start();
        try {
            if (process.waitFor(MAX_OVERHEAD.plusSeconds(run.referenceSeconds())) && process.exitValue() == 0) {
                return Json.MAPPER.readValue(outputFile, Output.class);
            }
            context.logEvent("The reference failed or timed out: " + process);
        } catch (JsonProcessingException exception) {
            context.logEvent("The reference's output is invalid: " + Json.describeError(exception));
        } finally {
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
        }
        return Output.FAILED;
    }

    static Summary summarizeOutputs(Plan plan, Map<Integer, Output> outputsByHost) {
        List<Output> outputs = plan.hostIndexes().stream()
                .map(index -> outputsByHost.getOrDefault(index, Output.FAILED))
                .filter(output -> !output.equals(Output.FAILED))
                .toList();
        Tally tally = Tally.createPeriodTally();
        for (Output output : outputs) {
            output.paid().forEach(tally.getHistogram(Latency.PAID)::recordValueWithCount);
            output.background().forEach(tally.getHistogram(Latency.BACKGROUND)::recordValueWithCount);
        }
        return new Summary(
                tally.getPercentileMs(Latency.PAID, 50),
                tally.getPercentileMs(Latency.PAID, 99),
                tally.getPercentileMs(Latency.BACKGROUND, 99),
                outputs.stream().mapToLong(Output::lostCallCount).sum(),
                plan.hostIndexes().size() - outputs.size());
    }
}
