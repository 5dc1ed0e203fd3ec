package io.hotshard.bench.measurement;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.workload.Operation;
import io.hotshard.bench.workload.RunPlan;
import io.hotshard.bench.workload.WorkloadFile;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportBuilderTest {
    private static final int DURATION_SECONDS = 6;

    private final Measurements measurements = new Measurements(DURATION_SECONDS);
    private FaultPeriod fault = FaultPeriod.NONE;

    @Test
    void separatesDecisionsStateChangesAndPaidOrders() {
        for (int second = 0; second < DURATION_SECONDS; second++) {
            long timeMs = second * 1_000L;
            recordCall(Operation.PURCHASE_SEATS, Status.OK, timeMs, timeMs + 8);
            recordCall(Operation.REFUND_ORDER, Status.OK, timeMs, timeMs + 4);
            recordCall(Operation.PURCHASE_SEATS, Status.SOLD_OUT, timeMs, timeMs + 1);
            recordCall(Operation.GET_AVAILABILITY, Status.OK, timeMs, timeMs + 2);
        }
        Report report = buildReport("churn");
        assertTrue(report.valid());
        assertEquals(3, report.hotEvent().decisionsPerSecond());
        assertEquals(2, report.hotEvent().stateChangesPerSecond());
        assertEquals(1, report.hotEvent().minWindowPaidOrdersPerSecond());
        assertEquals(8, report.hotEvent().paidLatencyMs().p99(), 0.1);
        assertEquals(1, report.hotEvent().rejectedLatencyMs().p99(), 0.1);
        assertEquals(1_000, report.hotEvent().maxSuccessGapMs());
    }

    @Test
    void showsEventAndWalletShardThatHaveStopped() {
        CallRecord order = new CallRecord(Operation.CHECKOUT_HOLD);
        for (long timeUs = 0; timeUs < DURATION_SECONDS * 1_000_000L; timeUs += 100_000) {
            for (int index = 0; index < 2; index++) {
                boolean isStopped = index == 1 && timeUs > 4_000_000;
                order.eventIndex = index;
                order.status = isStopped ? Status.REFUSED : Status.OK;
                measurements.recordSale(order, 7 + index, isStopped, timeUs - 10_000, timeUs);
            }
        }
        Report report = buildReport("tour");

        Report.Sales stopped = report.hotEvents().get(1).sales();
        assertEquals(new Report.Sales(41, 41, 19, 19, stopped.paidP99Ms(), stopped.paidP99Ms(), 2_000), stopped);
        assertEquals(10, stopped.paidP99Ms(), 0.6);
        assertEquals(
                new Report.WalletShardSales(8, stopped), report.walletShards().getLast());
        assertEquals(100, report.hotEvents().getFirst().sales().maxGapMs());
        assertEquals(5_000, report.hotEvents().get(2).sales().maxGapMs(), "an event that opens at 1 s and never sells");
    }

    @ParameterizedTest
    @CsvSource({"SOLD_OUT, 100", "REFUSED, 3000"})
    void countsTheTimeAfterTheLastOrderAsAnOutageUnlessCallsAreRejected(Status lastStatus, int expectedGapMs) {
        fault = new FaultPeriod(1_000_000, 1_500_000, 2);
        CallRecord order = new CallRecord(Operation.PURCHASE_SEATS);
        for (long timeUs = 0; timeUs < DURATION_SECONDS * 1_000_000L; timeUs += 100_000) {
            order.status = timeUs <= 3_000_000 ? Status.OK : lastStatus;
            measurements.recordCall(order, true, true, timeUs, timeUs, fault);
            measurements.recordSale(order, 7, false, timeUs, timeUs);
        }

        assertEquals(Map.of(7, expectedGapMs), buildReport("onsale").fault().paidOrderGapsMsByWalletShard());
    }

    @Test
    void assignsEachCallToPhaseOfItsAnswer() {
        recordCall(Operation.PURCHASE_SEATS, Status.OK, 100, 108);
        recordCall(Operation.PURCHASE_SEATS, Status.OK, 1_990, 2_010);
        recordCall(Operation.PURCHASE_SEATS, Status.OK, 3_000, 3_004);
        recordCall(Operation.PURCHASE_SEATS, Status.REFUSED, 5_000, 5_001);
        List<Report.Phase> phases = buildReport("overload").phases();
        assertEquals(
                List.of(8L, 20L, 0L),
                phases.stream()
                        .map(phase -> Math.round(phase.paidLatencyMs().p99()))
                        .toList());
        assertEquals(
                List.of(0L, 1L, 0L),
                phases.stream().map(Report.Phase::paidOrdersPerSecond).toList());
        assertEquals(
                List.of(0L, 0L, 1L),
                phases.stream().map(Report.Phase::errorCount).toList());
    }

    @Test
    void shedRequestInvalidatesRunUnlessRefusalsAreAllowed() {
        recordCall(Operation.PURCHASE_SEATS, Status.REFUSED, 0, 1);
        assertFalse(buildReport("churn").valid());
        assertTrue(buildReport("overload").valid());
    }

    @Test
    void lateGeneratorInvalidatesRun() {
        measurements.recordSendLag(0, 50_000);
        assertFalse(buildReport("churn").valid());
    }

    @Test
    void reportsFaultPeriodSeparately() {
        fault = new FaultPeriod(1_000_000, 1_500_000, 2);
        recordCall(Operation.PURCHASE_SEATS, Status.OK, 900, 903);
        recordCall(Operation.PURCHASE_SEATS, Status.OK, 1_000, 1_620);
        recordCall(Operation.PURCHASE_SEATS, Status.OK, 1_400, 1_700);
        Report report = buildReport("churn");
        assertEquals(3, report.hotEvent().paidLatencyMs().max(), 0.1);
        assertEquals(620, report.fault().paidLatencyMs().max(), 7);
        assertEquals(120, report.fault().paidOrderGapMs());
        assertEquals(200, report.fault().queueAnsweredAfterFaultMs());
        assertEquals(80, report.fault().queueAnsweredAfterRecoveryMs());
    }

    @Test
    void measuresRecoveryFromOverload() {
        long[] latenciesMs = {2, 2, 500, 500, 300, 3};
        for (int second = 0; second < DURATION_SECONDS; second++) {
            recordCall(Operation.PURCHASE_SEATS, Status.OK, second * 1_000L, second * 1_000L + latenciesMs[second]);
        }
        assertEquals(1, buildReport("overload").overload().recoverySeconds());
    }

    @Test
    void comparesOverloadWithBestOtherPhase() {
        int[] callCounts = {1, 1, 4, 2, 5, 5};
        for (int second = 0; second < DURATION_SECONDS; second++) {
            long timeMs = second * 1_000L;
            recordCall(Operation.REFUND_ORDER, Status.OK, timeMs, timeMs + 10L * second);
            for (int count = 1; count < callCounts[second]; count++) {
                recordCall(Operation.PURCHASE_SEATS, Status.OK, timeMs, timeMs + 500);
            }
        }
        Report.Overload overload = buildReport("overload").overload();
        assertEquals(5, overload.peakDecisionsPerSecond());
        assertEquals(3, overload.goodputDecisionsPerSecond());
        assertEquals(2, overload.minWindowDecisionsPerSecond());
        assertEquals(30, overload.highPriorityP99Ms(), 0.3);
    }

    @Test
    void reportsLongestGapOfOneClientInTheSecondOfItsEnd() {
        measurements.recordClientGap(100_000, 110_000);
        measurements.recordClientGap(900_000, 1_150_000);
        Report report = buildReport("churn");
        assertEquals(250, (double) report.hotEvent().maxClientGapMs(), 2.5);
        assertEquals(10, report.timeline().get(0).maxClientGapMs(), 0.1);
        assertEquals(250, report.timeline().get(1).maxClientGapMs(), 2.5);
    }

    private void recordCall(Operation operation, Status status, long scheduledMs, long replyMs) {
        CallRecord call = new CallRecord(operation);
        call.status = status;
        measurements.recordCall(call, true, true, scheduledMs * 1_000, replyMs * 1_000, fault);
    }

    private Report buildReport(String workloadName) {
        RunPlan plan = new RunPlan(
                WorkloadFile.readWorkload(workloadName)
                        .setDuration(DURATION_SECONDS)
                        .parseWorkload(),
                0,
                1,
                0);
        return new ReportBuilder(plan, measurements, fault)
                .buildReport(
                        List.of(),
                        new Report.AuditCounts(0, 0, 0, 0, 0),
                        new Report.Environment(3, 3, 1, 1, 1, "", ""));
    }
}
