package io.hotshard.bench.run;

import io.hotshard.bench.audit.Audit;
import io.hotshard.bench.audit.AuditScope;
import io.hotshard.bench.audit.RetryAudit;
import io.hotshard.bench.generator.Generator;
import io.hotshard.bench.generator.GeneratorShare;
import io.hotshard.bench.generator.LocalGenerator;
import io.hotshard.bench.generator.RunClock;
import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.history.TicketingCalls;
import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.measurement.Tally;
import io.hotshard.bench.measurement.Window;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.HistorySize;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.Workload;
import io.hotshard.cli.local.LocalCluster;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.protocol.Directory;
import io.hotshard.ticketing.PastSales;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The three steps of a benchmark against one cluster: load, run and audit. */
public final class Benchmark {
    static final ClientOptions BULK_OPTIONS = ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(60));
    private static final long START_DELAY_MS = 300;
    /** As the manual advises, clients connect some seconds before a sale. Hundreds of handshakes occupy a server. */
    private static final long REMOTE_START_DELAY_MS = 3_000;
    /** The coordinator sends the start time to one generator after another. */
    private static final long START_DELAY_PER_GENERATOR_MS = 20;

    private final ClusterFile cluster;
    private final @Nullable LocalCluster localCluster;
    private final @Nullable Coordinator coordinator;
    private final int requestedThreadCount;
    private final PrintStream log;
    private @Nullable Instant startTime;
    private final List<RunListener> listeners = new ArrayList<>();
    private boolean isWarm;

    /**
     * Creates a benchmark.
     *
     * @param localCluster the cluster's processes if they run on this machine, which restarts and faults need
     * @param coordinator the generator processes, or null to generate the load in this process
     * @param requestedThreadCount the threads of this process's generator, or 0 for the default
     */
    public Benchmark(
            ClusterFile cluster,
            @Nullable LocalCluster localCluster,
            @Nullable Coordinator coordinator,
            int requestedThreadCount,
            PrintStream log) {
        this.cluster = cluster;
        this.localCluster = localCluster;
        this.coordinator = coordinator;
        this.requestedThreadCount = requestedThreadCount;
        this.log = log;
    }

    /** Fixes when the run starts, so that a fault can be scheduled elsewhere. With null it starts when it is ready. */
    public void setStartTime(@Nullable Instant time) {
        startTime = time;
    }

    public void addListener(RunListener listener) {
        listeners.add(listener);
    }

    public Report executeAllSteps(RunPlan plan) throws IOException, InterruptedException {
        loadData(plan);
        try (RunResult result = runWorkload(plan)) {
            return auditRun(plan, result);
        }
    }

    public void loadData(RunPlan plan) throws IOException, InterruptedException {
        if (plan.workload().history().isEnabled()) {
            loadHistory(plan.workload().history());
        }
        Dataset dataset = new Dataset(plan);
        long startNs = System.nanoTime();
        log.printf(
                Locale.ROOT,
                "Loading %,d wallets and %,d events; the hot event is event:%d; seed=%d%n",
                dataset.getFanCount(),
                IntStream.range(0, dataset.getEventCount())
                        .filter(index -> !dataset.isAdded(index))
                        .count(),
                plan.hotEventId(),
                plan.seed());
        try (HotshardClient client = HotshardClient.connect(cluster, BULK_OPTIONS)) {
            new Loader(client, dataset).loadDataset();
        }
        logDuration("Loaded", startNs);
    }

    public RunResult runWorkload(RunPlan plan) throws IOException, InterruptedException {
        if (coordinator != null) {
            restartNodesIfRequired(plan.workload());
            List<Generator> generators = coordinator.sendPlan(plan);
            return collectRunWithExternalFault(plan, generators, startGenerators(generators));
        }
        try (RetryProcesses retries = new RetryProcesses()) {
            if (localCluster != null && plan.workload().fault().isLocal()) {
                retries.startProcesses(localCluster.getClusterFilePath(), plan);
            }
            return runLocalGenerator(plan, retries);
        }
    }

    public Report auditRun(RunPlan plan, RunResult result) throws IOException, InterruptedException {
        log.println("Auditing");
        Report.AuditCounts counts = coordinator != null && plan.workload().distributedAudit()
                ? auditOnGenerators(result)
                : auditTables(plan, result, auditAnswers(plan, result));
        try (HotshardClient client = HotshardClient.connect(cluster, BULK_OPTIONS)) {
            Directory directory = client.getDirectory();
            return result.buildReport(
                    plan,
                    result.violations.describeViolations(),
                    counts,
                    directory.getNodeCount(),
                    directory.getShardCount());
        }
    }

    /** Makes the whole audit of the latest run, whose workload has distributedAudit. */
    public Report.AuditCounts auditOnGenerators(RunResult result) throws IOException {
        long startNs = System.nanoTime();
        Report.AuditCounts counts = Objects.requireNonNull(coordinator).auditRun(result.violations);
        logDuration("The generators audited the run", startNs);
        return counts;
    }

    /** Makes the part of the audit that needs no cluster. */
    public Audit auditAnswers(RunPlan plan, RunResult result) {
        long startNs = System.nanoTime();
        Dataset dataset = new Dataset(plan);
        Audit audit = new Audit(dataset, AuditScope.createWholeScope(dataset), result.history, result.violations);
        logDuration("Audited the answers", startNs);
        return audit;
    }

    public Report.AuditCounts auditTables(RunPlan plan, RunResult result, Audit audit) throws InterruptedException {
        long startNs = System.nanoTime();
        try (HotshardClient client = HotshardClient.connect(cluster, BULK_OPTIONS)) {
            TicketingCalls calls = new TicketingCalls(new Dataset(plan), result.startWallMs, result.violations);
            Report.AuditCounts counts = RetryAudit.retryWrites(
                            client, calls, result.history, plan.workload().retrySampleSize(), result.violations)
                    .addCounts(audit.auditCluster(client, result.startWallMs));
            logDuration("Audited the tables", startNs);
            return counts;
        }
    }

    private RunResult runLocalGenerator(RunPlan plan, RetryProcesses retries) throws IOException, InterruptedException {
        GeneratorShare share = GeneratorShare.createShare(plan.workload(), 0, 1, requestedThreadCount);
        if (!isWarm) {
            log.println("Warming up the generator against a stub");
            LocalGenerator.warmUp(plan, share);
            isWarm = true;
        }
        retries.waitUntilReady();
        restartNodesIfRequired(plan.workload());
        try (LocalGenerator generator = new LocalGenerator(cluster, plan, share)) {
            RunClock clock = startGenerators(List.of(generator));
            return plan.workload().fault().isLocal()
                    ? collectRunWithFault(plan, generator, retries, clock)
                    : collectRunWithExternalFault(plan, List.of(generator), clock);
        }
    }

    private void loadHistory(HistorySize size) throws IOException, InterruptedException {
        if (cluster.adminToken() == null) {
            throw new IllegalArgumentException("loading a history needs adminToken in the cluster file");
        }
        PastSales sales = size.createSales();
        try (HotshardClient client = HotshardClient.connect(cluster.withPrivilegedToken(), BULK_OPTIONS)) {
            HistoryLoader loader = new HistoryLoader(client, sales, log);
            if (loader.isLoaded()) {
                return;
            }
            log.printf(
                    Locale.ROOT,
                    "Loading %,d past events, %,d orders and %,d fans: %.2f GB of encoded rows before replication%n",
                    sales.eventCount(),
                    (long) sales.eventCount() * PastSales.ORDERS_PER_EVENT,
                    sales.getFanCount(),
                    sales.eventCount() * (double) size.measureBytesPerEvent() / 1e9);
            long startNs = System.nanoTime();
            loader.loadHistory();
            logDuration("Loaded the history", startNs);
        }
    }

    private void restartNodesIfRequired(Workload workload) throws IOException {
        if (workload.restartAfterLoad() && localCluster == null) {
            log.println("This workload assumes that the remote nodes were restarted after loading");
        } else if (workload.restartAfterLoad() && localCluster != null) {
            long startNs = System.nanoTime();
            localCluster.restartAllNodes();
            logDuration("Restarted the nodes", startNs);
        }
    }

    private RunClock startGenerators(List<Generator> generators) throws IOException {
        for (Generator generator : generators) {
            generator.waitUntilReady();
        }
        for (RunListener listener : listeners) {
            listener.handleReady();
        }
        long delayMs = (coordinator == null ? START_DELAY_MS : REMOTE_START_DELAY_MS)
                + START_DELAY_PER_GENERATOR_MS * generators.size();
        if (startTime != null) {
            long remainingMs = Duration.between(Instant.now(), startTime).toMillis();
            if (remainingMs < delayMs) {
                throw new IOException("the generators were not ready " + delayMs + " ms before " + startTime);
            }
            delayMs = remainingMs;
        }
        RunClock clock = RunClock.startAfter(delayMs);
        for (Generator generator : generators) {
            generator.startRun(clock);
        }
        listeners.forEach(listener -> listener.handleStart(clock));
        return clock;
    }

    private RunResult collectRunWithFault(
            RunPlan plan, LocalGenerator generator, RetryProcesses retries, RunClock clock)
            throws IOException, InterruptedException {
        LocalCluster nodes = Objects.requireNonNull(localCluster, "a fault needs a local cluster");
        FutureTask<@Nullable Void> injection = new FutureTask<>(() -> {
            new FaultInjector(nodes, plan, generator, retries, log).injectFault(clock);
            return null;
        });
        Thread.ofPlatform().name("fault-injector").daemon().start(injection);
        RunResult result = collectRun(plan.workload(), List.of(generator), clock);
        try {
            injection.get();
        } catch (ExecutionException exception) {
            result.close();
            throw new IOException("fault injection failed: " + exception.getCause(), exception);
        }
        retries.compareResults(result.violations);
        log.println("Waiting until every node serves again");
        nodes.startAllNodes();
        return result;
    }

    /** A fault that does not arrive is reported in the log and not thrown, so that a long run keeps its audit. */
    private RunResult collectRunWithExternalFault(RunPlan plan, List<Generator> generators, RunClock clock)
            throws IOException, InterruptedException {
        if (plan.workload().fault().isEnabled()) {
            Thread.ofPlatform().name("fault-observer").daemon().start(() -> {
                try {
                    new ExternalFault(cluster, plan, generators, listeners, log).observeFault(clock);
                } catch (IOException | InterruptedException | RuntimeException exception) {
                    log.println("No fault was observed, so the fault's figures are void: " + exception);
                }
            });
        }
        return collectRun(plan.workload(), generators, clock);
    }

    private RunResult collectRun(Workload workload, List<Generator> generators, RunClock clock)
            throws IOException, InterruptedException {
        RunResult result = new RunResult(workload);
        log.printf(
                Locale.ROOT,
                "Running %s at %,.0f hot and %,.0f background calls/s for %d s, from %s%n%s%n",
                workload.name(),
                workload.hot().rate(),
                workload.background().rate(),
                workload.getDurationSeconds(),
                Instant.ofEpochMilli(clock.startWallMs()),
                Window.PROGRESS_HEADER);
        for (int second = 0; second < workload.getDurationSeconds(); second++) {
            Tally window = Tally.createPeriodTally();
            for (Generator generator : generators) {
                generator.collectWindow(second, window);
            }
            Window summary = Window.summarizeTally(second, window);
            log.println(summary.formatProgress());
            for (RunListener listener : listeners) {
                listener.handleWindow(summary);
            }
        }
        collectResults(generators, result);
        return result;
    }

    /** One connection carries a fraction of what the coordinator can receive, so several generators send at once. */
    private static void collectResults(List<Generator> generators, RunResult result) throws IOException {
        try {
            generators.parallelStream().forEach(generator -> {
                try {
                    generator.collectResult(result);
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            });
        } catch (UncheckedIOException exception) {
            throw new IOException("collecting a generator's result failed: " + exception.getCause(), exception);
        }
    }

    private void logDuration(String action, long startNs) {
        log.printf(Locale.ROOT, "%s in %.1f s%n", action, (System.nanoTime() - startNs) / 1e9);
    }
}
