package io.hotshard.bench.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.order.FullOrderBenchmark;
import io.hotshard.bench.run.Benchmark;
import io.hotshard.bench.run.Coordinator;
import io.hotshard.bench.run.FeedProbe;
import io.hotshard.bench.run.RateSearch;
import io.hotshard.bench.run.StateDirectory;
import io.hotshard.bench.workload.Json;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.Workload;
import io.hotshard.bench.workload.WorkloadFile;
import io.hotshard.cli.Subcommand;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.net.Addresses;
import io.hotshard.protocol.Slice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Loads, runs and audits a workload. */
@Command(
        name = "bench",
        description = "Runs a workload and audits the result.",
        sortOptions = false,
        footer = "%nExits with 1 if an invariant fails, and with 3 if the run is invalid for another reason.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BenchCommand implements Subcommand {
    static final int INVALID_RUN_EXIT_CODE = 3;

    private static final List<String> FULL_ORDER_OPTIONS = List.of("--cluster", "--fans", "--threads", "--output");
    private static final int FULL_ORDER_THREAD_COUNT = 2;

    enum Step {
        LOAD,
        RUN,
        AUDIT
    }

    @Spec
    private CommandSpec spec;

    @Parameters(
            paramLabel = "WORKLOAD",
            description = "onsale, churn, double-churn, tour, sellout, sales, overload, long-overload, background,"
                    + " transfers, full-order, or a workload file.")
    private String workloadName;

    @Option(names = "--output", paramLabel = "FILE", description = "Writes the JSON report.")
    private @Nullable Path outputFile;

    @Mixin
    private GeneratorOptions generatorOptions;

    @Mixin
    private WorkloadOptions workloadOptions;

    @Option(names = "--generators", paramLabel = "N", description = "Leaves the load to N bench-generator processes.")
    private int generatorCount;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Where they connect. Default: ${DEFAULT-VALUE}.")
    private String listenAddress = "127.0.0.1:7399";

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "Starts the run at a time such as 2030-01-31T09:00:00Z.")
    private @Nullable Instant startTime;

    @Option(names = "--step", description = "Executes only one step: load, run or audit. load fixes the workload.")
    private @Nullable Step step;

    @Option(
            names = "--state-directory",
            paramLabel = "DIR",
            description = "Where the steps keep the plan and the result.")
    private @Nullable Path stateDirectory;

    private FeedProbe.@Nullable Lag feedLag;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if ((step == null) != (stateDirectory == null)) {
            throw new IllegalArgumentException("--step and --state-directory need each other");
        }
        if (outputFile != null && !Files.isDirectory(outputFile.resolveSibling("."))) {
            throw new IllegalArgumentException("the directory of --output=" + outputFile + " does not exist");
        }
        if (workloadName.equals(FullOrderBenchmark.WORKLOAD_NAME)) {
            return measureFullOrder();
        }
        Report report = step == null || stateDirectory == null
                ? executeAllSteps()
                : executeStep(step, new StateDirectory(stateDirectory));
        if (report == null) {
            return ExitCode.OK;
        }
        System.out.print(SummaryFormatter.formatReport(report));
        if (feedLag == null) {
            writeOutput(report);
        } else {
            System.out.println("Change feed: " + feedLag);
            writeOutput(Json.MAPPER.<ObjectNode>valueToTree(report).putPOJO("changeFeedLag", feedLag));
        }
        if (!report.violations().isEmpty()) {
            return ExitCode.SOFTWARE;
        }
        return report.valid() ? ExitCode.OK : INVALID_RUN_EXIT_CODE;
    }

    private void writeOutput(Object report) throws IOException {
        if (outputFile != null) {
            Files.writeString(outputFile, Json.MAPPER.writeValueAsString(report) + "\n");
        }
    }

    private int measureFullOrder() throws IOException, InterruptedException {
        for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
            if (!FULL_ORDER_OPTIONS.contains(option.longestName())) {
                throw new IllegalArgumentException(
                        workloadName + " takes only " + FULL_ORDER_OPTIONS + ", and not " + option.longestName());
            }
        }
        int threadCount = generatorOptions.getThreadCount();
        FullOrderBenchmark.Rates rates = FullOrderBenchmark.measureRates(
                generatorOptions.readClusterFile(),
                workloadOptions.createWorkload("sales").fans().count(),
                threadCount == 0 ? FULL_ORDER_THREAD_COUNT : threadCount,
                System.err);
        System.out.println("Audit passed. " + rates);
        writeOutput(rates);
        return ExitCode.OK;
    }

    private Workload createWorkload() {
        Workload workload = workloadOptions.createWorkload(workloadName);
        if (!workload.changeFeedTables().isEmpty()
                && (step != null || workload.search().maxStepCount() > 1)) {
            throw new IllegalArgumentException("--changes needs a single run: give --rate, and no --step");
        }
        if (workload.archived()) {
            throw new IllegalArgumentException(
                    "archived=true needs bench-scenario; with bench, start 'archive run' yourself");
        }
        return workload;
    }

    private Report executeAllSteps() throws IOException, InterruptedException {
        Workload workload = createWorkload();
        try (Coordinator coordinator = prepareGenerators(workload)) {
            Benchmark benchmark = createBenchmark(coordinator);
            if (!workload.changeFeedTables().isEmpty()) {
                try (FeedProbe probe = new FeedProbe(generatorOptions.readClusterFile(), workload, Slice.ALL)) {
                    benchmark.addListener(probe);
                    Report report = benchmark.executeAllSteps(workloadOptions.createPlan(workload));
                    feedLag = probe.finishMeasurement();
                    return report;
                }
            }
            if (workload.search().maxStepCount() == 1) {
                return benchmark.executeAllSteps(workloadOptions.createPlan(workload));
            }
            return RateSearch.findHighestRate(
                    workload,
                    rate -> benchmark.executeAllSteps(workloadOptions.createPlan(WorkloadFile.copyOf(workload)
                            .setValue(workload.hasHotTraffic() ? "hot.rate" : "background.rate", rate)
                            .parseWorkload())));
        }
    }

    private @Nullable Report executeStep(Step selectedStep, StateDirectory state)
            throws IOException, InterruptedException {
        if (selectedStep == Step.LOAD) {
            // The generators end with the run step, so they return their calls.
            RunPlan plan = workloadOptions.createPlan(WorkloadFile.copyOf(createWorkload())
                    .setValue("distributedAudit", false)
                    .parseWorkload());
            if (plan.workload().search().maxStepCount() > 1) {
                throw new IllegalArgumentException("--step needs --rate, since a search repeats all the steps");
            }
            createBenchmark(null).loadData(plan);
            state.writePlan(plan);
            return null;
        }
        RunPlan plan = state.readPlan();
        if (selectedStep == Step.RUN) {
            try (Coordinator coordinator = prepareGenerators(plan.workload())) {
                state.markRunStarted();
                try (RunResult result = createBenchmark(coordinator).runWorkload(plan)) {
                    state.writeResult(result);
                }
            }
            return null;
        }
        try (RunResult result = new RunResult(plan.workload())) {
            state.readResult(result);
            return createBenchmark(null).auditRun(plan, result);
        }
    }

    /** Waits for the generator processes, or returns null if this process generates the load. */
    private @Nullable Coordinator prepareGenerators(Workload workload) throws IOException {
        if (generatorCount < 0) {
            throw new IllegalArgumentException("--generators=" + generatorCount + " is negative");
        }
        if (workload.fault().isLocal() && (generatorCount > 0 || generatorOptions.findLocalCluster() == null)) {
            throw new IllegalArgumentException("a fault needs a cluster of 'local start', and no --generators");
        }
        String token = generatorOptions.readClusterFile().token();
        return generatorCount == 0
                ? null
                : new Coordinator(Addresses.parseAddress(listenAddress), generatorCount, token, System.err);
    }

    private Benchmark createBenchmark(@Nullable Coordinator coordinator) throws IOException {
        ClusterFile cluster = generatorOptions.readClusterFile();
        Benchmark benchmark = new Benchmark(
                cluster,
                generatorOptions.findLocalCluster(),
                coordinator,
                generatorOptions.getThreadCount(),
                System.err);
        benchmark.setStartTime(startTime);
        return benchmark;
    }
}
