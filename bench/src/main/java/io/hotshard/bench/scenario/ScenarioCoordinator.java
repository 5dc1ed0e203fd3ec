package io.hotshard.bench.scenario;

import io.hotshard.bench.audit.Audit;
import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.measurement.Report;
import io.hotshard.bench.run.Benchmark;
import io.hotshard.bench.workload.Json;
import io.hotshard.server.admin.AdminClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Leads the hosts through the runs of a scenario, and audits them. The answers of a run are checked during the next
 * runs. The tables are read at the end, when that disturbs no measurement and follows every fault.
 */
public final class ScenarioCoordinator {
    /** The result of a scenario that reached its end. */
    public enum Outcome {
        PASSED,
        /** All audits passed, but a run is invalid or missed a target. */
        MISSED,
        AUDIT_FAILED
    }

    private final ScenarioContext context;
    private final BarrierServer barriers;
    private final Map<String, ScenarioReport.Run> reportsByRun = new LinkedHashMap<>();
    private final CountDownLatch runsEnded = new CountDownLatch(1);

    private ScenarioCoordinator(ScenarioContext context, BarrierServer barriers) {
        this.context = context;
        this.barriers = barriers;
    }

    /** Executes the runs from firstRunIndex on. A failed precondition throws IOException, and stops all hosts. */
    public static Outcome runScenario(ScenarioContext context, int firstRunIndex)
            throws IOException, InterruptedException {
        try (BarrierServer barriers = new BarrierServer(context, BarrierServer.Timeouts.DEFAULT)) {

            try {
                return new ScenarioCoordinator(context, barriers).executeRuns(firstRunIndex);
            } catch (IOException | RuntimeException exception) {
                barriers.stopHosts(exception.toString());
                throw exception;
            }
        }
    }

    private Outcome executeRuns(int firstRunIndex) throws IOException, InterruptedException {
        context.logEvent("Waiting for " + context.getHostCount() + " hosts");
        barriers.passBarrier(Barrier.JOIN, new Barrier.Position(firstRunIndex, false));
        AdminClient admin = new AdminClient(context.cluster());
        List<RunCoordinator> runs = IntStream.range(
                        firstRunIndex, context.scenario().runs().size())
                .mapToObj(runIndex -> new RunCoordinator(context, barriers, admin, runIndex))
                .toList();
        // Otherwise an automatic isolation could take the reserved servers of a later run, and would have to be moved.
        for (RunCoordinator run : runs) {
            run.placeHotEvent();
        }
        ExecutorService auditExecutor = Executors.newCachedThreadPool();
        try {
            for (RunCoordinator coordinator : runs) {
                RunCoordinator.FinishedRun run = coordinator.executeRun();
                saveReport(run.report());
                auditExecutor.execute(() -> saveReport(run.report().withAudit(auditRun(run))));
            }
        } catch (IOException | RuntimeException exception) {
            context.logEvent("Stopping: " + exception);
            throw exception;
        } finally {
            context.logEvent("Auditing the finished runs");
            runsEnded.countDown();
            auditExecutor.close();
        }
        context.logEvent("The scenario has ended");
        barriers.passBarrier(Barrier.EXIT, true);
        return computeOutcome();
    }

    /** Returns the violations, or the reason for which the audit could not finish. */
    private List<String> auditRun(RunCoordinator.FinishedRun run) {
        String name = run.report().name();
        try (RunResult result = run.result()) {
            Benchmark benchmark = new Benchmark(context.cluster(), null, null, 0, context.log());
            Audit audit = benchmark.auditAnswers(run.plan(), result);
            runsEnded.await();
            Report report = result.buildReport(
                    run.plan(), List.of(), benchmark.auditTables(run.plan(), result, audit), 0, 0); // TEMPORARY
            Json.MAPPER.writeValue(
                    context.outputDirectory().resolve(name + "-report.json").toFile(), report);
            return report.violations();
        } catch (IOException | InterruptedException | RuntimeException exception) {
            return List.of("the audit did not finish: " + exception);
        }
    }

    private synchronized void saveReport(ScenarioReport.Run run) {
        reportsByRun.put(run.name(), run);
        context.log().println(run.formatSummary());
        try {
            Json.MAPPER.writeValue(
                    context.outputDirectory().resolve("scenario.json").toFile(),
                    new ScenarioReport(
                            ScenarioReport.VERSION, barriers.listLostHostNames(), List.copyOf(reportsByRun.values())));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private synchronized Outcome computeOutcome() {
        Collection<ScenarioReport.Run> runs = reportsByRun.values();
        if (runs.stream().anyMatch(run -> run.audit() != ScenarioReport.AuditState.PASSED)) {
            return Outcome.AUDIT_FAILED;
        }
        boolean hasMiss = runs.stream()
                .anyMatch(run -> !run.problems().isEmpty()
                        || run.targets().stream().anyMatch(target -> target.verdict() == Target.Verdict.MISSED));
        return hasMiss ? Outcome.MISSED : Outcome.PASSED;
    }
}
