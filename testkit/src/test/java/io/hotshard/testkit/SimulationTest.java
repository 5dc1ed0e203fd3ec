package io.hotshard.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.cluster.directory.ClusterState;
import io.hotshard.testkit.SeedRunner.SeedResult;
import io.hotshard.testkit.Simulation.Summary;
import io.hotshard.testkit.listappend.ListAppendWorkload;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Runs a fixed quick set of seeds, or those that scripts/simulate selects. */
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
    private static final int THREAD_COUNT = Integer.getInteger("simulation.threadCount", 2);

    @Test
    void keepsListAppendHistoriesStrictlySerializable() {
        runSeeds("list-append", ListAppendWorkload::new, SimulationMode.FIXED_PLACEMENT);
    }

    @Test
    void keepsTicketingInvariants() {
        runSeeds("ticketing", TicketingWorkload::new, SimulationMode.FIXED_PLACEMENT);
    }

    @Test
    void keepsListAppendHistoriesWhileThePlacementChanges() {
        runSeeds("list-append-control", ListAppendWorkload::new, SimulationMode.CONTROL_PLANE);
    }

    @Test
    void keepsTicketingInvariantsWhileThePlacementChanges() {
        runSeeds("ticketing-control", TicketingWorkload::new, SimulationMode.CONTROL_PLANE);
    }

    @Test
    void keepsLedgersWhoseKeysChange() {
        runSeeds("ledger", LedgerWorkload::new, SimulationMode.FIXED_PLACEMENT);
    }

    @Test
    void keepsLedgersWhileThePlacementChanges() {
        runSeeds("ledger-control", LedgerWorkload::new, SimulationMode.CONTROL_PLANE);
    }

    @Test
    void keepsBulkLoadedRowsWhileThePlacementChanges() {
        runSeeds("bulk-load", BulkLoadWorkload::new, SimulationMode.CONTROL_PLANE);
    }

    @Test
    void keepsListAppendHistoriesThroughRelays() {
        runSeeds("list-append-relays", ListAppendWorkload::new, SimulationMode.RELAYS);
    }

    @Test
    void keepsTicketingInvariantsThroughRelays() {
        runSeeds("ticketing-relays", TicketingWorkload::new, SimulationMode.RELAYS);
    }

    @Test
    void keepsListAppendHistoriesWhenErrorsInterruptReplicas() {
        runSeeds("list-append-errors", ListAppendWorkload::new, SimulationMode.INJECTED_ERRORS);
    }

    @Test
    void keepsTicketingInvariantsWhenErrorsInterruptReplicas() {
        runSeeds("ticketing-errors", TicketingWorkload::new, SimulationMode.INJECTED_ERRORS);
    }

    @Test
    void keepsListAppendHistoriesDuringDeploys() {
        runSeeds("list-append-deploys", ListAppendWorkload::new, SimulationMode.DEPLOYS);
    }

    @Test
    void keepsTicketingInvariantsDuringDeploys() {
        runSeeds("ticketing-deploys", TicketingWorkload::new, SimulationMode.DEPLOYS);
    }

    @Test
    void executesRequestsOnceWhileDeploysChangeTheirHomes() {
        runSeeds("computed-homes", ComputedHomeWorkload::new, SimulationMode.DEPLOYS);
    }

    @Test
    void deploysVersionsAndReplaysThemIdentically() {
        List<SeedResult> results =
                SeedRunner.runSeeds(0, 4, THREAD_COUNT, ListAppendWorkload::new, SimulationMode.DEPLOYS);
        assertEquals(results, SeedRunner.runSeeds(0, 4, THREAD_COUNT, ListAppendWorkload::new, SimulationMode.DEPLOYS));
        assertNotEquals(0, sumSummaries(results, Summary::deployCount));
    }

    @Test
    void relaysCallsAndLoansAndReplaysThemIdentically() {
        List<SeedResult> results =
                SeedRunner.runSeeds(0, 4, THREAD_COUNT, ListAppendWorkload::new, SimulationMode.RELAYS);
        assertEquals(results, SeedRunner.runSeeds(0, 4, THREAD_COUNT, ListAppendWorkload::new, SimulationMode.RELAYS));
        assertNotEquals(0, sumSummaries(results, Summary::relayedCallFrameCount));
        assertNotEquals(0, sumSummaries(results, Summary::relayedLinkFrameCount));
    }

    @Test
    void replaysASeedWithTheControlPlaneIdentically() {
        assertEquals(
                SeedRunner.runSeeds(0, 4, THREAD_COUNT, ListAppendWorkload::new, SimulationMode.CONTROL_PLANE),
                SeedRunner.runSeeds(0, 4, THREAD_COUNT, ListAppendWorkload::new, SimulationMode.CONTROL_PLANE));
    }

    @Test
    void replaysASeedIdentically() {
        for (Function<RandomGenerator, Workload> workload :
                List.<Function<RandomGenerator, Workload>>of(ListAppendWorkload::new, TicketingWorkload::new)) {
            List<SeedResult> results = SeedRunner.runSeeds(0, 15, THREAD_COUNT, workload);
            assertEquals(results, SeedRunner.runSeeds(0, 15, THREAD_COUNT, workload));
            assertNotEquals(
                    results.get(0).summary().digest(), results.get(1).summary().digest());
        }
    }

    @Test
    void losesRecordsOfEarlyGrants() {
        List<SeedResult> results = SeedRunner.runSeeds(0, 20, THREAD_COUNT, ListAppendWorkload::new);

        assertNotEquals(0, sumSummaries(results, Summary::restoredLoanCount));
    }

    @Test
    void namesASeedThatNeverEnds() {
        Semaphore blocker = new Semaphore(0);
        AssertionError error = assertThrows(
                AssertionError.class,
                () -> SeedRunner.runTasks(7, 1, 1, Duration.ofMillis(100), seed -> {
                    blocker.acquireUninterruptibly();
                    return new SeedResult(seed, null, null);
                }));
        blocker.release();
        assertTrue(error.getMessage().startsWith("seed=7 did not end"), error.getMessage());
    }

    private static void runSeeds(
            String workloadName, Function<RandomGenerator, Workload> workloadFactory, SimulationMode mode) {
        List<SeedResult> results = SeedRunner.runSeeds(
                FIRST_SEED,
                Integer.getInteger("simulation.seedCount", getDefaultSeedCount(mode)),
                THREAD_COUNT,
                workloadFactory,
                mode);
        List<SeedResult> failures =
                results.stream().filter(result -> result.failure() != null).toList();
        if (!failures.isEmpty()) {
            throw new AssertionError(
                    "seeds %s failed; replay the first with: scripts/simulate %s %d"
                            .formatted(
                                    failures.stream()
                                            .map(SeedResult::seed)
                                            .limit(50)
                                            .toList(),
                                    workloadName,
                                    failures.getFirst().seed()),
                    failures.getFirst().failure());
        }
        System.out.printf(
                "%s: %d seeds passed, with %d results, %d faults, %d early grants, %d restored loans,"
                        + " %d backups, %d deploys, %d changed directories, %d with arbiters and %d relayed frames%n",
                workloadName,
                results.size(),
                sumSummaries(results, Summary::resultCount),
                sumSummaries(results, Summary::faultCount),
                sumSummaries(results, Summary::earlyGrantCount),
                sumSummaries(results, Summary::restoredLoanCount),
                sumSummaries(results, Summary::backupCount),
                sumSummaries(results, Summary::deployCount),
                sumSummaries(results, summary -> summary.directoryVersion() > ClusterState.INITIAL_VERSION ? 1 : 0),
                sumSummaries(results, summary -> summary.usedArbiters() ? 1 : 0),
                sumSummaries(results, Summary::relayedCallFrameCount)
                        + sumSummaries(results, Summary::relayedLinkFrameCount));
    }

    private static int getDefaultSeedCount(SimulationMode mode) {
        return switch (mode) {
            case FIXED_PLACEMENT -> 250;
            case CONTROL_PLANE, INJECTED_ERRORS -> 30;
            case RELAYS, DEPLOYS -> 15;
        };
    }

    private static long sumSummaries(List<SeedResult> results, ToLongFunction<Summary> figure) {
        return results.stream()
                .map(SeedResult::summary)
                .map(Objects::requireNonNull)
                .mapToLong(figure)
                .sum();
    }
}
