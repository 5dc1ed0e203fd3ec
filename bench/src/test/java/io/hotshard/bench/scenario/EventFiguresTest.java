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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventFiguresTest {
    private static final int DURATION_SECONDS = 30;
    private static final int FAULT_SECOND = 5;

    /** The second of two events stops for 1 s at the fault, and its orders then take 900 ms until slowEndSecond. */
    @ParameterizedTest(name = "slow until {0} s")
    @CsvSource({"9, 4, 40", "20, 15, 900", "30, Infinity, 900"})
    void recoveryEndsWithSlowestEvent(int slowEndSecond, double expectedRecoverySeconds, double expectedP99Ms) {
        Workload workload = WorkloadFile.readWorkload("churn")
                .setValue("hot.events.count", 2)
                .setDuration(DURATION_SECONDS)
                .parseWorkload();
        try (RunResult result = new RunResult(workload)) {
            CallRecord order = new CallRecord(Operation.PURCHASE_SEATS);
            order.status = Status.OK;
            for (long timeUs = 0; timeUs < DURATION_SECONDS * 1_000_000L; timeUs += 100_000) {
                long second = timeUs / 1_000_000;
                order.eventIndex = 0;
                result.measurements.recordSale(order, 0, false, timeUs - 40_000, timeUs);
                order.eventIndex = 1;
                if (second != FAULT_SECOND) {
                    long latencyUs = second > FAULT_SECOND && second < slowEndSecond ? 900_000 : 40_000;
                    result.measurements.recordSale(order, 1, false, timeUs - latencyUs, timeUs);
                }
            }

            Map<Figure, Double> figures = RunFigures.computeFigures(
                    new ReportBuilder(RunPlan.createWithFreshIds(workload, 1), result.measurements, FaultPeriod.NONE),
                    result,
                    List.of(new ScheduledFault(
                            ScheduledFault.Action.POWER_LOSS, FaultTarget.HOT_ZONE, FAULT_SECOND, 1)),
                    List.of());

            assertEquals(expectedRecoverySeconds, figures.get(Figure.EVENT_RECOVERY_SECONDS));
            assertEquals(expectedP99Ms, figures.getOrDefault(Figure.MAX_EVENT_PAID_P99_MS, 0.0), 0.06 * expectedP99Ms);
            assertEquals(1_100, figures.get(Figure.MAX_EVENT_GAP_MS));
            assertEquals(1_100, figures.get(Figure.MAX_WALLET_SHARD_GAP_MS));
        }
    }
}
