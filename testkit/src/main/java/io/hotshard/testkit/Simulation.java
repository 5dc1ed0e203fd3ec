package io.hotshard.testkit;

import io.hotshard.api.Catalog;
import io.hotshard.engine.loan.EarlyGrantStatus;
import io.hotshard.protocol.ClusterVersions;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of a workload on a cluster whose shape, settings and faults are drawn from a seed. In the safety phase
 * faults overlap with requests. In the liveness phase the faults have ended, and the cluster must recover.
 */
public final class Simulation {
    /** How far ahead a workload may schedule calls that it expects to have run. */
    public static final int SCHEDULED_CALL_HORIZON_MS = 500;

    static final int SETTLE_TIME_MS = 2500;

    private static final int RECOVERY_TIMEOUT_MS = 30_000;
    private static final int CHECK_INTERVAL_MS = 100;
    private static final int RELAY_SWITCH_OFF_DELAY_MS = 10_000;
    private static final int MAX_PENDING_CALLS = 200;

    /**
     * What a successful run did.
     *
     * @param digest a hash of all event times and frames, which is equal for all runs of one seed
     * @param directoryVersion grows with each step of the controller
     * @param restoredLoanCount the early grants whose record was lost, and that a fence recovered
     */
    public record Summary(
            long digest,
            long eventCount,
            int resultCount,
            int faultCount,
            int backupCount,
            long directoryVersion,
            boolean usedArbiters,
            int relayedCallFrameCount,
            int relayedLinkFrameCount,
            long earlyGrantCount,
            long restoredLoanCount,
            int deployCount) {}

    private final SplittableRandom random;
    private final Workload workload;
    private final SimulatedCluster cluster;
    private final EventQueue events;
    private final Requests requests;
    private final @Nullable SimulatedOperator operator;
    private @Nullable BackupChecker backups;
    private @Nullable SimulatedDeploys deploys;
    private @Nullable FeedChecker feeds;
    private boolean trafficEnabled = true;
    private int faultCount;

    Simulation(SplittableRandom random, Workload workload, SimulatedCluster cluster) {
        this.random = random;
        this.workload = workload;
        this.cluster = cluster;
        this.events = cluster.getEvents();
        this.requests = cluster.getRequests();
        this.operator =
                cluster.getOptions().controlPlane() == null ? null : new SimulatedOperator(cluster, random.split());
    }

    /** Runs one seed on a fixed placement. */
    public static Summary runSeed(long seed, Function<RandomGenerator, Workload> workloadFactory) {
        return runSeed(seed, workloadFactory, SimulationMode.FIXED_PLACEMENT);
    }

    /** A violated invariant throws AssertionError, and any exception of a replica propagates. */
    public static Summary runSeed(long seed, Function<RandomGenerator, Workload> workloadFactory, SimulationMode mode) {
        SplittableRandom random = new SplittableRandom(seed);
        Workload workload = workloadFactory.apply(random.split());
        ClusterOptions options = ClusterOptions.drawOptions(random, workload.allowsExpiredRequests());
        if (mode == SimulationMode.RELAYS) {
            options = FanInGenerator.addRelays(options, random);
        }
        if (mode == SimulationMode.CONTROL_PLANE
                || mode == SimulationMode.DEPLOYS
                || (mode != SimulationMode.FIXED_PLACEMENT && random.nextInt(3) == 0)) {
            options = SimulatedOperator.addControlPlane(options, random);
        }
        Catalog catalog = new Catalog(workload.getApplication(), 0, workload.getMonitor());
        try (SimulatedCluster cluster =
                new SimulatedCluster(random.nextLong(), catalog, options, selectInitialVersion(seed))) {
            if (mode == SimulationMode.INJECTED_ERRORS) {
                cluster.setErrorInjector(new ErrorInjector(random.split()));
            }
            Simulation simulation = new Simulation(random, workload, cluster);
            if (mode == SimulationMode.DEPLOYS) {
                simulation.deploys = SimulatedDeploys.startWithRandomJars(cluster, workload, random.split());
            }
            SplittableRandom backupRandom = new SplittableRandom(~seed);
            int backupKind = backupRandom.nextInt(4);
            if (workload.checksBackups() && backupKind < 3) {
                simulation.backups = new BackupChecker(cluster, workload, backupRandom, backupKind == 2);
            }
            if (new SplittableRandom(-seed).nextBoolean()) {
                simulation.startFeeds();
            }
            return simulation.runPhases();
        }
    }

    /** Adds consumers of the change feed, which the liveness phase checks. */
    private void startFeeds() {
        cluster.waitUntilHealthy(RECOVERY_TIMEOUT_MS);
        feeds = new FeedChecker(cluster, random.split(), false);
    }

    private Summary runPhases() {
        // After a lost disk, a restart can block a shard until the liveness phase.
        boolean damagesDisks = random.nextInt(5) < 2;
        startTraffic();
        int durationMs = random.nextInt(2000, 8000);
        if (cluster.getOptions().relayFramesPerSecond() > 0) {
            new FanInGenerator(cluster, random.split()).scheduleNextLoad();
            durationMs += random.nextBoolean() ? RELAY_SWITCH_OFF_DELAY_MS : 0;
        }
        if (!damagesDisks && random.nextInt(3) == 0) {
            runWithReturningMachines();
        } else {
            startOperator();
            runWithFaults(fault -> damagesDisks || !fault.damagesDisk(), durationMs);
        }
        if (operator != null) {
            operator.stopActions();
        }
        if (deploys != null) {
            deploys.stopActions();
        }
        runLivenessPhase();
        if (backups != null) {
            backups.checkBackups();
        }
        return new Summary(
                events.getDigest(),
                events.getEventCount(),
                requests.getResultCount(),
                faultCount,
                backups == null ? 0 : backups.getBackupCount(),
                cluster.getLatestState().getVersion(),
                cluster.hasUsedArbiters(),
                cluster.getRelayCounts().callFrameCount(),
                cluster.getRelayCounts().linkFrameCount(),
                sumEarlyGrants(EarlyGrantStatus::earlyGrantCount),
                sumEarlyGrants(EarlyGrantStatus::restoredLoanCount),
                deploys == null ? 0 : deploys.getChecker().getDeployCount());
    }

    private long sumEarlyGrants(ToLongFunction<EarlyGrantStatus> counter) {
        return cluster.getShards().stream()
                .mapToLong(shard -> shard.sumEarlyGrants(counter))
                .sum();
    }

    private void runWithReturningMachines() {
        if (operator != null) {
            operator.disableDiskDamage();
            operator.addSpareNodes();
        }
        ReturningMachines machines = new ReturningMachines(cluster, random.split(), this::runWithChecks);
        // A restart during a replacement blocks the shard, so several replacements rarely complete among other faults.
        boolean replacesBeforeFaults = random.nextInt(3) > 0;
        if (replacesBeforeFaults) {
            machines.replaceVoters();
        }
        startOperator();
        runWithFaults(fault -> !fault.damagesDisk(), () -> {
            if (!replacesBeforeFaults) {
                machines.replaceVoters();
            }
            machines.returnMachines(this::runWithBackups);
        });
    }

    private void startOperator() {
        if (operator != null) {
            operator.scheduleNextAction();
        }
        if (deploys != null) {
            deploys.startActions();
        }
    }

    /** Loads the workload's data, and submits its requests until the liveness phase. */
    void startTraffic() {
        cluster.waitUntilHealthy(RECOVERY_TIMEOUT_MS);
        workload.loadData(requests);
        scheduleTraffic(1 << random.nextInt(5));
    }

    /** Injects some of the kinds of fault that pass filter for durationMs, and then ends all faults. */
    void runWithFaults(Predicate<Fault> filter, int durationMs) {
        runWithFaults(filter, () -> runWithBackups(durationMs));
    }

    private void runWithFaults(Predicate<Fault> filter, Runnable safetyPhase) {
        // With few kinds of fault, each is frequent enough to hit the rare states that the others would mask.
        double faultProbability = random.nextDouble(0.08, 0.5);
        List<Fault> faults = Arrays.stream(Fault.values())
                .filter(fault -> random.nextDouble() < (fault == Fault.LOST_LOAN_RECORDS ? 0.75 : faultProbability)
                        && filter.test(fault))
                .toList();
        events.trace("{} with faults={}", cluster.getOptions(), faults);
        FaultInjector injector = new FaultInjector(cluster, random.split(), faults);
        if (workload.allowsWrongClocks() && random.nextBoolean()) {
            injector.offsetAllClocks();
        }
        injector.scheduleNextFault();
        ErrorInjector errors = cluster.findErrorInjector();
        if (errors == null) {
            safetyPhase.run();
        } else {
            faultCount += errors.runWithErrors(safetyPhase);
        }
        events.trace("the faults end");
        injector.stopFaults();
        faultCount += injector.getFaultCount();
    }

    /** Submits bursts of requests, at a mean rate of about 80 per second whatever their size. */
    private void scheduleTraffic(int maxBurstSize) {
        events.schedule(events.drawDurationNs(0.05, 40.0 * maxBurstSize), () -> {
            if (trafficEnabled) {
                for (int remaining = random.nextInt(maxBurstSize); remaining >= 0; remaining--) {
                    if (requests.getPendingCallCount() < MAX_PENDING_CALLS) {
                        workload.submitRequest(requests);
                    }
                }
                scheduleTraffic(maxBurstSize);
            }
        });
    }

    private void runWithChecks(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += CHECK_INTERVAL_MS) {
            events.runFor(CHECK_INTERVAL_MS);
            checkShards();
        }
    }

    private void runWithBackups(int durationMs) {
        if (backups == null) {
            runWithChecks(durationMs);
            return;
        }
        for (int delayMs = CHECK_INTERVAL_MS; delayMs <= durationMs; delayMs += CHECK_INTERVAL_MS) {
            events.schedule(delayMs * EventQueue.MS, this::checkShards);
        }
        backups.takeBackups(durationMs);
    }

    private void checkShards() {
        cluster.getShards().forEach(SimulatedShard::checkSingleLeaderPerTerm);
        cluster.getShards().forEach(SimulatedShard::sampleEarlyGrants);
        cluster.getShards().forEach(SimulatedShard::sampleVerifiedReplicas);
        cluster.getShards().forEach(SimulatedShard::checkSingleTimeline);
        cluster.getShards().forEach(SimulatedShard::checkCaughtUpFollowers);
        if (operator == null) {
            cluster.getShards().forEach(SimulatedShard::checkNoSuffixIsKeptWithoutDamage);
        }
        if (events.isTracing()) {
            events.trace("status:{}", cluster.describeShards());
        }
    }

    /** Ends the traffic, waits for the cluster to recover, and checks all invariants. */
    void runLivenessPhase() {
        runWithChecks(random.nextInt(1000));
        trafficEnabled = false;
        // By then every delayed frame has arrived.
        runWithChecks(SETTLE_TIME_MS);
        cluster.waitForReopenings();
        cluster.startDeclaringLostDisks();
        if (operator != null) {
            operator.waitUntilSettled();
        }
        if (deploys != null) {
            deploys.waitUntilDeployed();
        }
        cluster.waitUntilHealthy(RECOVERY_TIMEOUT_MS);
        events.runUntil(
                () -> requests.getPendingCallCount() == 0,
                RECOVERY_TIMEOUT_MS,
                () -> requests.getPendingCallCount() + " requests have no result:" + cluster.describeShards());
        runWithChecks(2 * SCHEDULED_CALL_HORIZON_MS);
        cluster.waitUntilIdle(RECOVERY_TIMEOUT_MS);
        if (random.nextBoolean()) {
            // The remaining checks then see what the disks hold.
            cluster.restartAfterPowerLoss();
            cluster.waitUntilHealthy(RECOVERY_TIMEOUT_MS);
        }
        workload.checkInvariants(requests);
        cluster.waitUntilIdle(RECOVERY_TIMEOUT_MS);
        events.runUntil(
                () -> cluster.getShards().stream().allMatch(shard -> shard.isIdle() && !shard.hasOpenBatch()),
                RECOVERY_TIMEOUT_MS,
                () -> "a leader has not closed its batch:" + cluster.describeShards());
        cluster.getShards().forEach(SimulatedShard::checkEqualRows);
        if (operator != null) {
            operator.checkPlacement();
        }
        if (feeds != null) {
            feeds.checkFeeds();
            if (cluster.getInitialClusterVersion() >= ClusterVersions.V3) {
                workload.checkFeedStates(feeds.listStates());
            }
        }
    }

    /** Every fourth run starts at an earlier cluster version, until the simulated operator finalizes the upgrade. */
    private static int selectInitialVersion(long seed) {
        ClusterVersions versions = ClusterVersions.SUPPORTED;
        return Math.floorMod(seed, 4) == 3
                ? versions.oldest() + Math.floorMod(seed / 4, versions.latest() - versions.oldest())
                : versions.latest();
    }
}
