package io.hotshard.bench.scenario;

import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.measurement.ReportBuilder;
import io.hotshard.bench.measurement.SalesTable;
import io.hotshard.bench.run.Benchmark;
import io.hotshard.bench.run.Coordinator;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.net.Addresses;
import io.hotshard.cluster.controller.Command.Isolate;
import io.hotshard.cluster.controller.Command.IsolatePartitions;
import io.hotshard.cluster.controller.SaleAssessment;
import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.cluster.directory.Isolation;
import io.hotshard.cluster.directory.PartitionRate;
import io.hotshard.cluster.directory.ShardRecord;
import io.hotshard.server.admin.AdminClient;
import io.hotshard.server.admin.ClusterStatus;
import io.hotshard.server.admin.ClusterStatus.ShardSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The coordinator's part of one run of a scenario, from loading its data to computing its figures. */
final class RunCoordinator {
    /** Covers the restart and warm-up of full nodes, or the repair of a lost one. */
    private static final Duration HEALTH_TIMEOUT = Duration.ofMinutes(5);

    private final ScenarioContext context;
    private final BarrierServer barriers;
    private final ScenarioOutput output;
    private final AdminClient admin;
    private final int runIndex;
    private final Scenario.Run run;
    private final RunPlan plan;
    private final List<Reference.Summary> references = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();
    private final List<ScenarioReport.Machine> machines = new ArrayList<>();
    private final Map<Figure, Double> consumerFigures = new EnumMap<>(Figure.class);

    RunCoordinator(
            ScenarioContext context, BarrierServer barriers, ScenarioOutput output, AdminClient admin, int runIndex) {
        this.context = context;
        this.barriers = barriers;
        this.output = output;
        this.admin = admin;
        this.runIndex = runIndex;
        run = context.scenario().runs().get(runIndex);
        plan = RunPlan.createWithFreshIds(
                context.createWorkload(run), RandomGenerator.getDefault().nextInt(Integer.MAX_VALUE));
    }

    /** Passes the run and its summary to deferredAudit, which closes the run, unless the generators have audited it. */
    void executeRun(BiConsumer<FinishedRun, ScenarioReport.Run> deferredAudit)
            throws IOException, InterruptedException {
        loadData();
        List<Integer> hotShardIds = placeHotEvents();
        ClusterStatus status = waitUntilReady();
        Layout layout = publishLayout(status, hotShardIds);
        runReference(Reference.Order.BEFORE, layout, status);
        FinishedRun finishedRun = sendTraffic(layout, status);
        try {
            collectMachines(layout, status, finishedRun.result);
            if (context.hasReference(run)) {
                waitForRecovery();
            }
            barriers.publishFact(Barrier.createFigures(run), true);
            runReference(Reference.Order.AFTER, layout, status);
        } finally {
            ScenarioReport.Run summary = buildSummary(finishedRun.result);
            finishedRun.saveSummary(summary);
            if (plan.workload().distributedAudit()) {
                finishedRun.close();
            } else {
                deferredAudit.accept(finishedRun, summary);
            }
        }
    }

    private void collectMachines(Layout layout, ClusterStatus status, RunResult result)
            throws IOException, InterruptedException {
        long endMs = result.startWallMs + plan.workload().getDurationSeconds() * 1_000L;
        barriers.publishFact(Barrier.createTrafficEnd(run), new Barrier.Period(result.startWallMs, endMs));
        Map<Integer, HostFigures> figuresByHost = barriers.awaitHosts(Barrier.createFigures(run));
        for (HostFigures figures : figuresByHost.values()) {
            figures.consumers().figures().forEach((figure, value) -> consumerFigures.merge(figure, value, Math::max));
            problems.addAll(figures.consumers().problems());
        }
        figuresByHost.forEach((index, figures) -> machines.add(new ScenarioReport.Machine(
                context.getHostName(index),
                layout.getRole(index),
                figures.rejoined(),
                figures.usage(),
                context.isServer(index) ? summarizeLedShards(index, status, result) : figures.latenciesMs())));
    }

    /** Returns once the hosts have also restarted their nodes, if the workload requires that. */
    private void loadData() throws IOException, InterruptedException {
        context.logEvent("Preparing run=" + run.name());
        barriers.publishFact(Barrier.JOIN, new Barrier.Position(runIndex, false));
        admin.waitForStatus(RunCoordinator::hasOnlyHealthyShards, HEALTH_TIMEOUT);
        context.logEvent("All shards are healthy");
        new Benchmark(context.cluster(), null, null, 0, context.log()).loadData(plan);
        barriers.passBarrier(Barrier.createDataLoaded(run), true);
        context.logEvent(plan.workload().restartAfterLoad() ? "Loaded; restarting all nodes" : "Loaded");
        barriers.awaitHosts(Barrier.createLayout(run));
    }

    /** Isolates the hot events that are not added later if the run requires that, and returns their shard IDs. Idempotent. */
    List<Integer> placeHotEvents() throws IOException {
        admin.waitForStatus(RunCoordinator::hasOnlyHealthyShards, HEALTH_TIMEOUT);
        Dataset dataset = new Dataset(plan);

        List<PartitionRate> rates = IntStream.range(0, dataset.getHotEventCount())
                .filter(index -> !dataset.isAdded(index))
                .mapToObj(index -> new PartitionRate("event:" + dataset.getEventId(index), (long) Math.ceil(
                        dataset.getScheduledRate(index) * plan.workload().announcedRateFactor())))
                .toList();
        ClusterState state = !run.isolate()
                ? admin.waitForState(_ -> true, HEALTH_TIMEOUT)
                : rates.size() == 1 ? isolateEvent(rates.getFirst().partition()) : isolateEvents(rates);
        return rates.stream()
                .map(rate -> state.getOwner(Isolation.hashPartition(rate.partition()))
                        .shardId())
                .distinct()
                .toList();
    }

    private ClusterState isolateEvent(String partition) throws IOException {
        context.logEvent("All shards are healthy; isolating " + partition);
        long hash = Isolation.hashPartition(partition);
        ClusterState state =
                admin.runCommand(new Isolate(partition), next -> next.isPartitionPlaced(hash), HEALTH_TIMEOUT);
        ShardRecord shard = state.getOwner(hash);
        if (!shard.dedicated()) {
            throw new IOException(partition + " is not isolated: shardId=" + shard.shardId() + " has other partitions");
        }
        return state;
    }

    /** Accepts overloaded nodes, so that the run shows whether the controller's warning is right. */
    private ClusterState isolateEvents(List<PartitionRate> rates) throws IOException {
        context.logEvent("All shards are healthy; isolating " + rates.size() + " events");
        ClusterState state = admin.isolatePartitions(
                new IsolatePartitions(rates, 0, /* dryRun= */ false, /* force= */ true), HEALTH_TIMEOUT);
        new SaleAssessment(state)
                .listProblems()
                .forEach(problem -> context.logEvent("The controller warns: " + problem));
        return state;
    }

    private ClusterStatus waitUntilReady() throws IOException {
        admin.waitUntilWarm(HEALTH_TIMEOUT);
        ClusterStatus status = admin.waitForStatus(RunCoordinator::hasOnlyHealthyShards, HEALTH_TIMEOUT);
        context.logEvent("All nodes are warm and all shards healthy; operations in progress: " + status.operations());
        return status;
    }

    /** A repair would slow the reference. One that does not end stops the next run, and not this run's report. */
    private void waitForRecovery() {
        try {
            waitUntilReady();
        } catch (IOException exception) {
            problems.add("the cluster did not recover before the second reference: " + exception.getMessage());
        }
    }

    private Layout publishLayout(ClusterStatus status, List<Integer> hotShardIds) throws IOException {
        try (HotshardClient client = HotshardClient.connect(context.cluster(), ClientOptions.DEFAULT)) {
            Layout layout = Layout.createLayout(
                    barriers.listLiveHosts(),
                    context.getFirstConsumerIndex(),
                    status,
                    client.getDirectory(),
                    hotShardIds,
                    run.faults());
            for (Role role : List.of(Role.HOT_LEADER, Role.HOT_FOLLOWER, Role.RELAY)) {
                context.logEvent(role + ": "
                        + layout.listHosts(role).stream()
                                .map(context::getHostName)
                                .toList());
            }
            barriers.publishFact(Barrier.createLayout(run), layout);
            return layout;
        }
    }

    private void runReference(Reference.Order order, Layout layout, ClusterStatus status)
            throws IOException, InterruptedException {
        if (context.hasReference(run)) {
            Barrier<Boolean, Reference.Plan> start = Barrier.createReferenceStart(run, order);
            barriers.awaitHosts(start);
            Reference.Plan referencePlan =
                    Reference.createPlan(run, plan.workload(), layout, status, barriers.listLiveHosts());
            barriers.publishFact(start, referencePlan);
            references.add(Reference.summarizeOutputs(
                    referencePlan, barriers.passBarrier(Barrier.createReferenceEnd(run, order), true)));
            context.logEvent("Reference " + order + ": " + references.getLast());
        }
    }

    private FinishedRun sendTraffic(Layout layout, ClusterStatus status) throws IOException, InterruptedException {
        Set<Integer> hostIndexes =
                barriers.passBarrier(Barrier.createTrafficStart(run), true).keySet();
        barriers.publishFact(Barrier.JOIN, new Barrier.Position(runIndex, true));
        int generatorCount =
                (int) hostIndexes.stream().filter(context::isGenerator).count();
        if (generatorCount == 0) {
            throw new IOException("all generators are lost");
        }
        RunSupervisor supervisor = new RunSupervisor(context, barriers, run, layout);
        try (Coordinator generators = new Coordinator(
                Addresses.parseAddress(context.getGeneratorAddress()),
                generatorCount,
                context.cluster().token(),
                context.log())) {
            Benchmark benchmark = new Benchmark(context.cluster(), null, generators, 0, context.log());
            benchmark.addListener(supervisor);
            FinishedRun finishedRun;
            try {
                finishedRun = new FinishedRun(output, run.name(), plan, benchmark.runWorkload(plan), status);
            } finally {
                output.saveTimeline(run.name(), supervisor.getTimeline());
            }
            supervisor.releaseRemainingFaults().forEach(fault -> problems.add(fault + " came after the run"));
            context.logEvent("Collected the results of run=" + run.name());
            Report report = finishedRun.saveReport(List.of("the audit has not finished"), Report.AuditCounts.NONE);
            context.log().print(SalesTable.formatSales(report.hotEvents(), report.walletShards()));
            if (plan.workload().distributedAudit()) {
                finishedRun.saveSummary(buildSummary(finishedRun.result));
                finishedRun.executeAudit(() -> benchmark.auditOnGenerators(finishedRun.result));
            }
            return finishedRun;
        }
    }

    private ScenarioReport.Run buildSummary(RunResult result) {
        ReportBuilder builder = new ReportBuilder(plan, result.measurements, result.faultPeriod);
        Map<Figure, Double> figures = RunFigures.computeFigures(builder, result, run.faults(), references);
        figures.putAll(consumerFigures);
        List<ScenarioReport.TargetResult> targets = run.targets().stream()
                .map(target -> new ScenarioReport.TargetResult(target, target.evaluateFigures(figures)))
                .toList();
        List<String> allProblems = Stream.concat(problems.stream(), builder.findInvalidReasons().stream())
                .toList();
        return new ScenarioReport.Run(
                run.name(),
                ScenarioReport.AuditState.PENDING,
                allProblems,
                figures,
                targets,
                List.copyOf(references),
                List.copyOf(machines));
    }

    private static Map<String, Double> summarizeLedShards(int nodeId, ClusterStatus status, RunResult result) {
        List<Integer> shardIds = status.shards().stream()
                .filter(shard -> Objects.equals(shard.leaderNodeId(), nodeId))
                .map(ShardSummary::shardId)
                .toList();
        Histogram histogram = result.measurements.getShardLatencies().mergeGroups(shardIds);
        return histogram.getTotalCount() == 0
                ? Map.of()
                : Map.of(
                        "backgroundP50",
                        histogram.getValueAtPercentile(50) / 1e3,
                        "backgroundP99",
                        histogram.getValueAtPercentile(99) / 1e3);
    }

    /** Unlike {@link ClusterStatus#healthy}, this accepts a lost node whose replicas have been replaced. */
    private static boolean hasOnlyHealthyShards(ClusterStatus status) {
        return !status.shards().isEmpty() && status.listAllShards().stream().allMatch(ShardSummary::healthy);
    }
}
