package io.hotshard.bench.generator;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.TicketingCalls;
import io.hotshard.bench.history.Violations;
import io.hotshard.bench.measurement.FaultPeriod;
import io.hotshard.bench.measurement.Tally;
import io.hotshard.bench.workload.Dataset;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.Workload;
import io.hotshard.bench.workload.WorkloadFile;
import io.hotshard.client.ClusterFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The generator of this process, for one run. */
public final class LocalGenerator implements Generator, AutoCloseable {
    private final ClusterFile cluster;
    private final Dataset dataset;
    private final EventOpenings openings;
    private final ClientGroup clients;
    private final List<Worker> workers = new ArrayList<>();
    private final Violations violations = new Violations();
    private final StealMeter stealMeter = new StealMeter(StealMeter.KERNEL_STATISTICS_FILE);
    private volatile FaultPeriod faultPeriod = FaultPeriod.NONE;
    private @Nullable RunClock clock;
    private CompletableFuture<Void> eventCreation = CompletableFuture.completedFuture(null);

    public LocalGenerator(ClusterFile cluster, RunPlan plan, GeneratorShare share) {
        this.cluster = cluster;
        dataset = new Dataset(plan);
        openings = new EventOpenings(dataset);
        clients = new ClientGroup(cluster, dataset, share);
        SplittableRandom seeds = new SplittableRandom(plan.seed());
        for (int index = 0; index < share.generatorIndex(); index++) {
            seeds.split();
        }
        SplittableRandom random = seeds.split();
        Distributions distributions = new Distributions();
        for (ClientGroup.Loop loop : clients.getLoops()) {
            workers.add(new Worker(dataset, loop, share.getRateSharePerThread(), distributions, random.split()));
        }
        workers.parallelStream().forEach(Worker::reserveHistory);
    }

    /** Runs the workload against a stub, so that this process's code is compiled and the servers' is not. */
    public static void warmUp(RunPlan plan, GeneratorShare share) throws IOException {
        if (plan.workload().warmUpSeconds() == 0) {
            return;
        }
        // At the full rate, an HTTP stub in this process would leave the compiler no CPU time.
        double hotRateFactor = plan.workload().client().hotCallsUseHttp() ? 0.2 : 1;
        Workload workload = WorkloadFile.copyOf(plan.workload())
                .setValue("fault.action", "NONE")
                .setValue("hot.events.addedEvents", List.of())
                .setValue("background.events.addedEvents", List.of())
                .setValue("phases", List.of(new Workload.Phase(plan.workload().warmUpSeconds(), hotRateFactor, 1)))
                .parseWorkload();
        RunPlan stubPlan = RunPlan.createWithFreshIds(workload, plan.seed());
        try (StubNode stub = new StubNode(new Dataset(stubPlan));
                RunResult result = new RunResult(workload);
                LocalGenerator generator = new LocalGenerator(stub.getClusterFile(), stubPlan, share)) {
            generator.startRun(RunClock.startAfter(0));
            generator.collectResult(result);
        }
    }

    @Override
    public void waitUntilReady() {}

    @Override
    public void startRun(RunClock runClock) {
        clock = runClock;
        TicketingCalls calls = new TicketingCalls(dataset, runClock.startWallMs(), violations);
        RunContext context = new RunContext(dataset, runClock, openings, calls, violations, () -> faultPeriod);
        eventCreation = openings.createAddedEvents(cluster, context);
        workers.forEach(worker -> worker.startSending(context));
    }

    @Override
    public void collectWindow(int second, Tally tally) throws InterruptedException {
        RunClock runClock = Objects.requireNonNull(clock);
        if (second == 0) {
            runClock.sleepUntil(0);
            long _ = stealMeter.measureStealMs();
        }
        runClock.sleepUntil((second + 1) * 1_000_000L);
        // Steal time belongs to the machine, so only one worker's measurements include it.
        workers.getFirst().measurements.recordSteal(second, stealMeter.measureStealMs());
        for (Worker worker : workers) {
            // After this round trip, the worker records nothing more in the window.
            worker.countOutstandingHotCalls();
            tally.mergeFrom(worker.measurements.getWindow(second));
        }
    }

    @Override
    public void collectResult(RunResult result) {
        workers.forEach(worker -> worker.completion.join());
        eventCreation.join();
        clients.close();
        for (Worker worker : workers) {
            result.measurements.mergeFrom(worker.measurements);
            result.history.transferFrom(worker.history);
        }
        result.violations.mergeFrom(violations);
        result.startWallMs = Objects.requireNonNull(clock).startWallMs();
        result.faultPeriod = faultPeriod;
        result.generatorCount++;
        result.threadCount += workers.size();
    }

    public long countOutstandingHotCalls() {
        return workers.stream().mapToLong(Worker::countOutstandingHotCalls).sum();
    }

    /** Returns the unanswered hot writes of the stall. Each has its final result after {@link #collectResult}. */
    public List<CallRecord> shareStalledWrites() {
        return workers.stream().map(Worker::shareStalledWrites).toList().stream()
                .<CallRecord>flatMap(calls -> calls.join().stream())
                .toList();
    }

    @Override
    public void setFaultPeriod(FaultPeriod period) {
        faultPeriod = period;
    }

    @Override
    public void close() {
        clients.close();
        workers.forEach(worker -> worker.history.close());
    }
}
