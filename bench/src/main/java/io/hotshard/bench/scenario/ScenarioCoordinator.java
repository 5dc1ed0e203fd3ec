package io.hotshard.bench.scenario;

import io.hotshard.bench.audit.Audit;
import io.hotshard.bench.run.Benchmark;
import io.hotshard.server.admin.AdminClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Leads the hosts through the runs of a scenario, and audits them. The answers of a run are checked during the next
 * runs. The tables are read at the end, when that disturbs no measurement and follows every fault. A run with
 * distributedAudit is audited by its generators as soon as it ends.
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
    private final ScenarioOutput output;
    private final CountDownLatch runsEnded = new CountDownLatch(1);

    private ScenarioCoordinator(ScenarioContext context, BarrierServer barriers) {
        this.context = context;
        this.barriers = barriers;
        output = new ScenarioOutput(context, barriers);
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
                .mapToObj(runIndex -> new RunCoordinator(context, barriers, output, admin, runIndex))
                .toList();
        ExecutorService auditExecutor = Executors.newCachedThreadPool();
        try {
            // Otherwise an automatic isolation could take the reserved servers of a later run, and would have to be
            // moved.
            for (RunCoordinator run : runs) {
                placeHotEventsEarly(run);
            }
            for (RunCoordinator coordinator : runs) {
                coordinator.executeRun((run, summary) -> auditExecutor.execute(() -> auditRun(run, summary)));
            }
        } catch (IOException | RuntimeException exception) {
            output.saveStopReason(exception.toString());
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

    /** The loss of a machine can cancel an isolation, which the run then repeats. */
    private void placeHotEventsEarly(RunCoordinator run) {
        try {
            run.placeHotEvents();
        } catch (IOException exception) {
            context.logEvent("An early isolation failed: " + exception);
        }
    }

    private void auditRun(FinishedRun run, ScenarioReport.Run summary) {
        try (run) {
            Benchmark benchmark = new Benchmark(context.cluster(), null, null, 0, context.log());
            run.executeAudit(() -> {
                Audit audit = benchmark.auditAnswers(run.plan, run.result);
                runsEnded.await();
                return benchmark.auditTables(run.plan, run.result, audit);
            });
            run.saveSummary(summary);
        }
    }

    private Outcome computeOutcome() {
        List<ScenarioReport.Run> runs = output.listSummaries();
        if (runs.stream().anyMatch(run -> run.audit() != ScenarioReport.AuditState.PASSED)) {
            return Outcome.AUDIT_FAILED;
        }
        boolean hasMiss = runs.stream()
                .anyMatch(run -> !run.problems().isEmpty()
                        || run.targets().stream().anyMatch(target -> target.verdict() == Target.Verdict.MISSED));
        return hasMiss ? Outcome.MISSED : Outcome.PASSED;
    }
}
