package io.hotshard.bench.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.hotshard.bench.generator.RunResult;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.measurement.FaultPeriod;
import io.hotshard.bench.measurement.ReportBuilder;
import io.hotshard.bench.workload.Operation;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.Workload;
import io.hotshard.bench.workload.WorkloadFile;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunFiguresTest {
    private static final int DURATION_SECONDS = 10;
    private static final int FAULT_SECOND = 3;

    @Test
    void ratioUsesMeanOfReferencesAndExcludesRecovery() {
        Map<Figure, Double> figures = computeFigures(new Reference.Summary(1, 30, 1, 0, 0));

        assertEquals(40, figures.getOrDefault(Figure.PAID_P99_MS, 0.0), 0.4);
        assertEquals(2, figures.getOrDefault(Figure.PAID_P99_RATIO, 0.0), 0.02);
    }

    @Test
    void lostCallOfReferenceVoidsRatio() {
        Map<Figure, Double> figures = computeFigures(new Reference.Summary(1, 30, 1, 1, 0));

        assertEquals(
                Target.Verdict.NOT_MEASURED,
                new Target(Figure.PAID_P99_RATIO, Target.Bound.AT_MOST, 100).evaluateFigures(figures));
    }

    @Test
    void clientGapThatOutlastsRecoveryCounts() {
        Map<Figure, Double> figures = computeFigures(new Reference.Summary(1, 30, 1, 0, 0));

        assertEquals(4_000, figures.getOrDefault(Figure.KILL_CLIENT_GAP_MS, 0.0), 40);
    }

    /** Each second has one paid order, which takes 900 ms in the 2 s after the fault and otherwise 40 ms. */
    private static Map<Figure, Double> computeFigures(Reference.Summary secondReference) {
        Workload workload =
                WorkloadFile.readWorkload("churn").setDuration(DURATION_SECONDS).parseWorkload();
        try (RunResult result = new RunResult(workload)) {
            CallRecord order = new CallRecord(Operation.PURCHASE_SEATS);
            order.status = Status.OK;
            for (long second = 0; second < DURATION_SECONDS; second++) {
                long latencyUs = second == FAULT_SECOND || second == FAULT_SECOND + 1 ? 900_000 : 40_000;
                long scheduledUs = second * 1_000_000;
                result.measurements.recordCall(
                        order, true, true, scheduledUs, scheduledUs + latencyUs, FaultPeriod.NONE);
            }
            result.measurements.recordClientGap(FAULT_SECOND * 1_000_000L, (FAULT_SECOND + 4) * 1_000_000L);
            return RunFigures.computeFigures(
                    new ReportBuilder(RunPlan.createWithFreshIds(workload, 1), result.measurements, FaultPeriod.NONE),
                    result,
                    List.of(new ScheduledFault(ScheduledFault.Action.KILL, FaultTarget.RELAY, FAULT_SECOND, 1)),
                    List.of(new Reference.Summary(1, 10, 1, 0, 0), secondReference));
        }
    }
}
