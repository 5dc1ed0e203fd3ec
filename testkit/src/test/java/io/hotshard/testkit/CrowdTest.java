package io.hotshard.testkit;

import static io.hotshard.testkit.TicketingScenario.assertAtMost;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.testkit.CrowdScenario.Placement;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * Takes each crowd through rising load, overload and recovery once, and prints and checks what it saw. The event does not
 * move, since the slowed node would then no longer be its leader.
 */
final class CrowdTest {
    private static final long SEED = Long.getLong("simulation.firstSeed", 1);
    private static final List<Crowd> CROWDS = List.of(Crowd.values());

    private enum Step {
        NORMAL(1, 1, 1),
        PEAK(3, 1, 2),
        OVERLOAD(10, 1, 2),
        RECOVERY(1, 1, 2),
        RECOVERED(1, 1, 1),
        SLOWED_PEAK(1.5, 2, 2),
        SLOWED_OVERLOAD(10, 2, 2),
        SLOWED_RECOVERY(1, 2, 2),
        SLOWED_RECOVERED(1, 2, 1);

        final double loadFactor;
        final int leaderSlowdown;
        final int secondCount;

        Step(double loadFactor, int leaderSlowdown, int secondCount) {
            this.loadFactor = loadFactor;
            this.leaderSlowdown = leaderSlowdown;
            this.secondCount = secondCount;
        }
    }

    private static Map<Crowd, Map<Step, CrowdReport>> reports = Map.of();

    @BeforeAll
    static void runCrowds() {
        reports = CROWDS.parallelStream()
                .collect(Collectors.toMap(crowd -> crowd, crowd -> runSteps(crowd, Placement.GENERAL)));
        for (Crowd crowd : CROWDS) {
            System.out.printf("%-22s%s%n", crowd, CrowdReport.HEADER);
            reports.get(crowd)
                    .forEach((step, report) ->
                            System.out.printf("%4.1fx %-16s%s%n", step.loadFactor, step, report.formatRow()));
        }
    }

    @ParameterizedTest
    @MethodSource("selectLargeCrowds")
    void keepsPeakGoodputAsClientsAreAdded(Crowd crowd) {
        assertAtLeast(0.9 * getPeakGoodput(Crowd.FEW_CLIENTS), getPeakGoodput(crowd), crowd + " peakGoodput");
    }

    @ParameterizedTest
    @FieldSource("CROWDS")
    void keepsGoodputUnderOverload(Crowd crowd) {
        assertGoodputHolds(crowd, Step.OVERLOAD, getPeakGoodput(crowd));
    }

    @ParameterizedTest
    @FieldSource("CROWDS")
    void keepsGoodputOfSlowedLeaderUnderOverload(Crowd crowd) {
        int slowedPeakGoodput = getPurchases(crowd, Step.SLOWED_PEAK).getGoodput();
        // Heartbeats and fsyncs do not fall with the goodput, so half the CPU yields less than half.
        assertAtLeast(0.3 * getPeakGoodput(crowd), slowedPeakGoodput, crowd + " slowedPeakGoodput");
        assertGoodputHolds(crowd, Step.SLOWED_OVERLOAD, slowedPeakGoodput);
    }

    @ParameterizedTest
    @FieldSource("CROWDS")
    void answersHighPriorityCallsPromptly(Crowd crowd) {
        assertInEachStep(crowd, CrowdTest::assertPromptRefunds);
    }

    @Test
    void answersHighPriorityCallsPromptlyWithAutomaticIsolation() {
        runSteps(Crowd.FEW_CLIENTS, Placement.AUTOMATIC)
                .forEach((step, report) -> assertPromptRefunds(step.name(), report));
    }

    @Test
    @ExpectedToFail(
            value = "calls that have waited for borrowed rows resume regardless of their priority",
            withExceptions = AssertionFailedError.class)
    void answersHighPriorityCallsOfIsolatedEventPromptly() {
        runSteps(Crowd.FEW_CLIENTS, Placement.ISOLATED)
                .forEach((step, report) -> assertPromptRefunds(step.name(), report));
    }

    @ParameterizedTest
    @FieldSource("CROWDS")
    void keepsLeaderUnderAnyLoad(Crowd crowd) {
        assertInEachStep(crowd, (label, report) -> assertEquals(0, report.electionCount(), label + " electionCount"));
    }

    @ParameterizedTest
    @FieldSource("CROWDS")
    void recoversWithinTwoSeconds(Crowd crowd) {
        for (Step step : List.of(Step.RECOVERED, Step.SLOWED_RECOVERED)) {
            CallRecorder purchases = getPurchases(crowd, step);
            assertEquals(0, purchases.getErrorCount(), crowd + " " + step + " errorCount");
            assertAtMost(250, purchases.computeLatencyMs(99), crowd + " " + step + " p99Ms");
        }
    }

    static List<Crowd> selectLargeCrowds() {
        return CROWDS.subList(1, CROWDS.size());
    }

    private static Map<Step, CrowdReport> runSteps(Crowd crowd, Placement placement) {
        Map<Step, CrowdReport> reportsByStep = new EnumMap<>(Step.class);
        try (CrowdScenario scenario = new CrowdScenario(SEED, crowd, placement)) {
            for (Step step : Step.values()) {
                scenario.getHotNode().getCpu().setCostFactor(step.leaderSlowdown);
                reportsByStep.put(step, scenario.runLoad(step.loadFactor, step.secondCount));
            }
            scenario.auditOrders();
        }
        return reportsByStep;
    }

    private static CallRecorder getPurchases(Crowd crowd, Step step) {
        return reports.get(crowd).get(step).purchases();
    }

    private static int getPeakGoodput(Crowd crowd) {
        return Stream.of(Step.NORMAL, Step.PEAK, Step.OVERLOAD)
                .mapToInt(step -> getPurchases(crowd, step).getGoodput())
                .max()
                .orElseThrow();
    }

    private static void assertGoodputHolds(Crowd crowd, Step step, int peakGoodput) {
        CallRecorder purchases = getPurchases(crowd, step);
        assertAtLeast(0.9 * peakGoodput, purchases.getGoodput(), crowd + " goodput");
        assertAtLeast(0.5 * peakGoodput, purchases.getMinGoodput(), crowd + " minGoodput");
    }

    private static void assertPromptRefunds(String label, CrowdReport report) {
        assertAtMost(250, report.refunds().computeLatencyMs(99), label + " refundP99Ms");
        assertEquals(0, report.refunds().getErrorCount(), label + " refundErrorCount");
    }

    private static void assertInEachStep(Crowd crowd, BiConsumer<String, CrowdReport> assertion) {
        assertAll(Stream.of(Step.values())
                .map(step -> () ->
                        assertion.accept(crowd + " " + step, reports.get(crowd).get(step))));
    }

    private static void assertAtLeast(double limit, double value, String name) {
        assertTrue(value >= limit, name + "=" + value + " is below " + limit);
    }
}
