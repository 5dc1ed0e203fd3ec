package io.hotshard.testkit;

import static io.hotshard.testkit.TicketingScenario.assertAtMost;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.Empty;
import io.hotshard.api.PartitionId;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionContext;
import io.hotshard.api.TransactionFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** One partition's scheduled calls do not delay those of another. All times are simulated. */
final class ScheduledCallFairnessTest {
    record Balance(@PartitionId long id, long count) {}

    /** Describes stepCount calls. Each takes durationUs, and increments the balance of walletId unless that is NO_WALLET. */
    record Job(long id, int stepCount, long delayMs, long durationUs, long walletId, boolean isFailing) {
        Job(long id, int stepCount, long delayMs, long durationUs) {
            this(id, stepCount, delayMs, durationUs, NO_WALLET, false);
        }
    }

    record Step(Job job, int index, long dueMs) {}

    record Execution(Step step, long latenessMs) {}

    private static final long NO_WALLET = -1;
    private static final int HOME_SHARD_ID = 0;
    private static final int MAX_LATENESS_MS = 100;
    private static final PartitionKind KIND = PartitionKind.define("job");
    private static final Table<Balance> BALANCES = Table.defineLendable(1, "balances", KIND, Balance.class);
    private static final TransactionFunction<Balance, Balance> GET_BALANCE = TransactionFunction.define(
                    "getBalance", Balance.class, Balance.class)
            .homeIn(KIND, Balance::id)
            .reads((context, request) -> Result.ok(
                    Objects.requireNonNullElse(context.get(BALANCES, request.id()), new Balance(request.id(), 0))));

    private final List<Execution> executions = new ArrayList<>();

    private final TransactionFunction<Step, Empty> runStep = TransactionFunction.define(
                    "runStep", Step.class, Empty.class)
            .homeIn(KIND, step -> step.job().id())
            .writes(this::executeStep);
    private final TransactionFunction<Job, Empty> scheduleSteps = TransactionFunction.define(
                    "scheduleSteps", Job.class, Empty.class)
            .homeIn(KIND, Job::id)
            .writes((context, job) -> {
                long dueMs = context.getTimeMs() + job.delayMs();
                for (int index = 0; index < job.stepCount(); index++) {
                    context.schedule(dueMs, runStep, new Step(job, index, dueMs));
                }
                return Result.ok();
            });
    /** A scheduled call schedules the steps, so they have no permits. */
    private final TransactionFunction<Job, Empty> startBacklog = TransactionFunction.define(
                    "startBacklog", Job.class, Empty.class)
            .homeIn(KIND, Job::id)
            .writes((context, job) -> {
                context.schedule(context.getTimeMs(), scheduleSteps, job);
                return Result.ok();
            });

    @AutoClose
    private final SimulatedCluster cluster = new SimulatedCluster(
            1,
            new CatalogUpdateTest.Version(
                    List.of(BALANCES), List.of(runStep, scheduleSteps, startBacklog, GET_BALANCE)),
            new ClusterOptions(
                    3, 3, 1, 2, 0.1, 1, ClusterOptions.createUnreplicated(1).shardOptions()));

    private final Requests requests = cluster.getRequests();
    private final long[] jobIds = findPartitionIds(HOME_SHARD_ID);

    @BeforeEach
    void waitForCluster() {
        cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
    }

    @ParameterizedTest(name = "durationUs={0}")
    @ValueSource(longs = {1_000, 25_000})
    void limitsBacklogToOneFifthOfTimeBesideClientCalls(long durationUs) {
        requests.executeRequest(scheduleSteps, new Job(jobIds[1], 1_000, 60_000, 0));
        requests.executeRequest(startBacklog, new Job(jobIds[0], 5_000, 0, durationUs));
        long startMs = cluster.getEvents().getWallTimeMs();
        while (cluster.getEvents().getWallTimeMs() < startMs + 5_000) {
            requests.executeRequest(scheduleSteps, new Job(jobIds[1], 10, 60_000, 0));
            cluster.runFor(10);
        }

        assertEquals(0.2, executions.size() * durationUs / 5e6, 0.02);
    }

    @ParameterizedTest(name = "jobIndex={0}")
    @ValueSource(ints = {0, 1})
    void startsCallsOfClientOnTimeBesideBacklog(int jobIndex) {
        requests.executeRequest(startBacklog, new Job(jobIds[0], 15_000, 0, 100));
        Job job = new Job(jobIds[jobIndex], 5_000, 1_000, 0);
        requests.executeRequest(scheduleSteps, job);
        cluster.runFor(1_200);

        assertRanOnTime(job);
    }

    @Test
    void startsStreamOfClientCallsOnTimeBesideLargeBacklog() {
        assertStartsStreamOnTime(new Job(jobIds[0], 15_000, 500, 100));
    }

    @Test
    @ExpectedToFail(
            value = "a client's call that is due within 20 ms of a small backlog waits for it",
            withExceptions = AssertionFailedError.class)
    void startsStreamOfClientCallsOnTimeBesideFewSlowCalls() {
        assertStartsStreamOnTime(new Job(jobIds[0], 100, 500, 5_000));
    }

    /** A client's calls are due every 10 ms, before and after the calls of backlog. */
    private void assertStartsStreamOnTime(Job backlog) {
        List<Job> jobs = IntStream.range(0, 150)
                .mapToObj(index -> new Job(backlog.id(), 1, 200 + 10L * index, 0))
                .toList();
        jobs.stream()
                .map(job -> requests.submitCall(scheduleSteps, job, requests.createRequestId(scheduleSteps)))
                .toList()
                .forEach(call -> call.get().requireResult());
        requests.executeRequest(startBacklog, backlog);
        cluster.runFor(12_000);

        assertRanOnceInOrder(backlog);
        jobs.forEach(this::assertRanOnTime);
    }

    @Test
    void startsCallOfClientOnTimeBesideBacklogsOfManyPartitions() {
        List<Job> backlogs = IntStream.range(1, jobIds.length)
                .mapToObj(index -> new Job(jobIds[index], 10, 3_000, 200))
                .toList();
        backlogs.forEach(backlog -> requests.executeRequest(startBacklog, backlog));
        cluster.runFor(3_000);
        Job job = new Job(jobIds[0], 1, 200, 0);
        requests.executeRequest(scheduleSteps, job);
        cluster.runFor(400);

        assertRanOnTime(job);
        cluster.runFor(10_000);
        backlogs.forEach(this::assertRanOnceInOrder);
    }

    @Test
    void dividesPaceBetweenBacklogsByTime() {
        requests.executeRequest(startBacklog, new Job(jobIds[0], 1_000, 0, 25_000));
        Job job = new Job(jobIds[1], 1_000, 0, 100);
        requests.executeRequest(startBacklog, job);
        cluster.runFor(2_000);

        assertRanOnceInOrder(job);
    }

    @Test
    void startsCallOfClientOnTimeBesideSlowRetries() {
        requests.executeRequest(scheduleSteps, new Job(jobIds[0], 100, 0, 10_000, NO_WALLET, true));
        cluster.runFor(3_000);
        for (int index = 0; index < 100; index++) {
            Job job = new Job(jobIds[1], 1, 200 + index, 0);
            requests.executeRequest(scheduleSteps, job);
            cluster.runFor(job.delayMs() + MAX_LATENESS_MS);
            assertRanOnTime(job);
        }
    }

    @Test
    void continuesOtherCallsWhileOwnerIsUnavailable() {
        long unavailableWalletId = findPartitionIds(1)[0];
        long availableWalletId = findPartitionIds(2)[0];
        SimulatedNode owner = cluster.getShards().get(1).findLeader().getNode();
        owner.crashProcess(false);
        for (int index = 0; index < 4; index++) {
            requests.executeRequest(startBacklog, new Job(jobIds[0], 10_000, 0, 0, unavailableWalletId, false));
        }
        requests.executeRequest(startBacklog, new Job(jobIds[0], 100, 10, 0, availableWalletId, false));
        Job job = new Job(jobIds[1], 1, 3_000, 0);
        requests.executeRequest(scheduleSteps, job);
        cluster.runFor(3_200);

        assertRanOnTime(job);
        Balance availableBalance = new Balance(availableWalletId, 100);
        assertEquals(
                availableBalance,
                requests.executeRequest(GET_BALANCE, availableBalance)
                        .requireResult()
                        .getValue());
        var statistics =
                cluster.getShards().getFirst().findLeader().findStatus().engine();
        assertEquals(0, statistics.failedScheduledCallCount());
        assertAtMost(16_000, statistics.parkedCallCount(), "parkedCallCount");

        cluster.runFor(70_000);
        owner.startProcess();
        cluster.runFor(8_000);
        List<Balance> balances = requests.exportTable(BALANCES);
        assertTrue(balances.contains(new Balance(unavailableWalletId, 40_000)), balances::toString);
        assertTrue(balances.contains(availableBalance), balances::toString);
    }

    private Result<Empty> executeStep(TransactionContext context, Step step) {
        Job job = step.job();
        if (job.walletId() != NO_WALLET) {
            Balance balance = context.get(BALANCES, job.walletId());
            context.put(BALANCES, new Balance(job.walletId(), balance == null ? 1 : balance.count() + 1));
        }
        cluster.getShards()
                .get(HOME_SHARD_ID)
                .getHosts()
                .getFirst()
                .getNode()
                .getCpu()
                .chargeTime(1_000 * job.durationUs());
        if (job.isFailing()) {
            throw new IllegalStateException("planted defect");
        }
        executions.add(new Execution(step, context.getTimeMs() - step.dueMs()));
        return Result.ok();
    }

    private void assertRanOnTime(Job job) {
        assertRanOnceInOrder(job);
        listExecutions(job)
                .forEach(execution -> assertAtMost(MAX_LATENESS_MS, (double) execution.latenessMs(), "latenessMs"));
    }

    private void assertRanOnceInOrder(Job job) {
        List<Execution> jobExecutions = listExecutions(job);
        assertEquals(job.stepCount(), jobExecutions.size());
        for (int index = 0; index < job.stepCount(); index++) {
            assertEquals(index, jobExecutions.get(index).step().index());
        }
    }

    private List<Execution> listExecutions(Job job) {
        return executions.stream()
                .filter(execution -> execution.step().job().equals(job))
                .toList();
    }

    private long[] findPartitionIds(int shardId) {
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> cluster.getDirectory().findShardId(KIND.hashPartition(id)) == shardId)
                .limit(600)
                .toArray();
    }
}
