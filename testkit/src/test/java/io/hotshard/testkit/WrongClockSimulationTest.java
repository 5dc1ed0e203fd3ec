package io.hotshard.testkit;

import static io.hotshard.testkit.CounterApplication.GET_TIME;
import static io.hotshard.testkit.CounterApplication.INCREMENT_WITH_TIME;
import static io.hotshard.testkit.CounterApplication.READ;
import static io.hotshard.testkit.Scenario.HOUR_MS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.hotshard.api.ErrorCode;
import io.hotshard.protocol.ShardRange;
import io.hotshard.testkit.CounterApplication.Command;
import io.hotshard.testkit.CounterApplication.CounterId;
import io.hotshard.testkit.ScriptedCommand.Interceptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Steps the clocks of random nodes and of the client in both directions, among moves, restores and power losses. No
 * request may execute twice or after its expiry, and once the clocks are correct, so must the time be.
 */
final class WrongClockSimulationTest {
    private static final int SHARD_COUNT = 3;
    private static final int RETENTION_MS = 3000;
    private static final int STEP_COUNT = 60;
    private static final long[] OFFSETS_MS = {-HOUR_MS, -70_000, -8000, 0, 8000, 70_000, HOUR_MS};

    /** Partition i is the one that shard i has at the start. */
    private static final class Request {
        final int partition;
        final CounterId counter;
        final DirectCall call;
        List<Long> firstResult;
        boolean isExpired;

        Request(int partition, CounterId counter, DirectCall call) {
            this.partition = partition;
            this.counter = counter;
            this.call = call;
        }
    }

    private final List<Request> requests = new ArrayList<>();
    private final Set<List<Long>> partitionsAndIds = new HashSet<>();
    private final int[] ownerShardIds = {0, 1, 2};
    private SplittableRandom random;
    private Scenario scenario;
    private List<ShardRange> ranges;
    /** The correct time minus the simulator's, which starts again with each cluster. */
    private long correctOffsetMs;

    private long clientErrorMs;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("simulation.clockSeedCount", 20));
    }

    @AfterEach
    void closeScenario() {
        scenario.close();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void executesEachRequestOnceAndRecovers(long seed) throws IOException {
        random = new SplittableRandom(seed);
        correctOffsetMs = drawOffsetMs();
        startCluster(drawOffsetMs());
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
        }
        scenario.setWallOffsetMs(correctOffsetMs);
        clientErrorMs = 0;
        // A time that is less than 60 s ahead stands still.
        scenario.cluster.runFor(61_000);
        IntStream.range(0, SHARD_COUNT).forEach(this::checkRecovery);
        requests.forEach(this::sendRequest);
        scenario.checkConvergence();
    }

    private void runStep() throws IOException {
        switch (random.nextInt(10)) {
            case 0, 1 -> stepClocks();
            case 2, 3 -> scenario.cluster.runFor(random.nextInt(4 * RETENTION_MS));
            case 4 -> moveRange(random.nextInt(SHARD_COUNT), random.nextInt(SHARD_COUNT));
            case 5 -> restartCluster();
            case 6, 7 -> {
                // The larger bursts fill files, which expiry deletes.
                int partition = random.nextInt(SHARD_COUNT);
                IntStream.range(0, 1 << random.nextInt(8)).forEach(_ -> sendRequest(createRequest(partition)));
            }
            default -> retryRequestsAtTheirTime();
        }
    }

    private long drawOffsetMs() {
        return OFFSETS_MS[random.nextInt(OFFSETS_MS.length)];
    }

    private void startCluster(long errorMs) {
        scenario = Scenario.startWithWitnesses(RETENTION_MS, correctOffsetMs + errorMs);
        ranges = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shardId -> scenario.getLeader(shardId)
                        .findStatus()
                        .ranges()
                        .owned()
                        .getFirst())
                .toList();
        IntStream.range(0, SHARD_COUNT).forEach(shardId -> ownerShardIds[shardId] = shardId);
    }

    private void stepClocks() {
        long errorMs = drawOffsetMs();
        boolean affectsAll = random.nextBoolean();
        scenario.cluster
                .getNodes()
                .forEach(node ->
                        node.setWallOffsetMs(correctOffsetMs + (affectsAll || random.nextBoolean() ? errorMs : 0)));
        clientErrorMs = random.nextBoolean() ? errorMs : 0;
        scenario.cluster.runFor(100);
    }

    private void moveRange(int partition, int shardId) {
        ShardRange range = ranges.get(partition).withShardId(shardId);
        ReplicaHost source = scenario.getLeader(ownerShardIds[partition]);
        scenario.waitUntil(() -> {
            source.deliverInput(replica -> replica.startMove(range));
            return range.overlapsAny(
                    scenario.getLeader(shardId).findStatus().ranges().owned());
        });
        ownerShardIds[partition] = shardId;
        scenario.cluster.waitUntilIdle(Scenario.TIMEOUT_MS);
    }

    private void restartCluster() throws IOException {
        if (random.nextInt(3) > 0) {
            scenario.cluster.restartAfterPowerLoss();
            scenario.cluster.waitUntilHealthy(Scenario.TIMEOUT_MS);
            scenario.cluster.runFor(2000);
            return;
        }
        SimulatedBackup backup = new ScriptedCommand(scenario.cluster, Interceptor.NONE).takeBackup();
        correctOffsetMs = getCorrectTimeMs() - EventQueue.START_WALL_TIME_MS;
        scenario.close();
        startCluster(drawOffsetMs());
        new ScriptedCommand(scenario.cluster, Interceptor.NONE).restoreBackup(backup);
        // A restore can give the shards the ranges that they had in the backup.
        Arrays.setAll(ownerShardIds, this::findOwnerShardId);
    }

    private int findOwnerShardId(int partition) {
        return IntStream.range(0, SHARD_COUNT)
                .filter(shardId -> ranges.get(partition)
                        .overlapsAny(scenario.getLeader(shardId)
                                .findStatus()
                                .ranges()
                                .owned()))
                .findFirst()
                .orElseThrow();
    }

    /** A shard is most likely to execute a request again while its clocks show the request's timestamp. */
    private void retryRequestsAtTheirTime() {
        if (requests.isEmpty()) {
            return;
        }
        int index = random.nextInt(requests.size());
        scenario.setWallOffsetMs(requests.get(index).call.getRequestId().getTimestampMs()
                - scenario.cluster.getEvents().getWallTimeMs());
        scenario.cluster.runFor(100);
        requests.subList(index, Math.min(requests.size(), index + 10)).forEach(this::sendRequest);
    }

    private Request createRequest(int partition) {
        CounterId counter = scenario.getCounterId(partition, requests.size());
        Command command = scenario.createCommand(partition, List.of(counter), 0);
        DirectCall call = new DirectCall(
                scenario.cluster,
                INCREMENT_WITH_TIME,
                command,
                scenario.createRequestId(correctOffsetMs + clientErrorMs));
        requests.add(new Request(partition, counter, call));
        return requests.getLast();
    }

    private void sendRequest(Request request) {
        DirectCall attempt = sendToOwner(request.call.copyTo(scenario.cluster), request.partition);
        scenario.waitUntil(attempt::isAnswered);
        if (!attempt.hasResult()) {
            request.isExpired |= attempt.awaitError().code() == ErrorCode.REQUEST_EXPIRED;
        } else if (request.firstResult == null) {
            assertFalse(request.isExpired, "an expired request has executed");
            request.firstResult = attempt.awaitCounts();
            assertTrue(partitionsAndIds.add(List.of((long) request.partition, request.firstResult.getLast())));
        } else {
            assertEquals(request.firstResult, attempt.awaitCounts());
        }
        DirectCall read = scenario.createCall(READ, request.partition, request.counter);
        assertEquals(
                request.firstResult == null ? 0 : 1,
                sendToOwner(read, request.partition).awaitCount());
    }

    private void checkRecovery(int partition) {
        long sendTimeMs = getCorrectTimeMs();
        long timeMs =
                sendToOwner(scenario.createCall(GET_TIME, partition), partition).awaitCount();
        assertTrue(sendTimeMs <= timeMs && timeMs <= getCorrectTimeMs(), "errorMs=" + (timeMs - sendTimeMs));
        // A client that was ahead can have used the present timestamps.
        while (requests.stream()
                .map(request -> request.call.getRequestId().getTimestampMs())
                .anyMatch(timestampMs -> Math.abs(timestampMs - getCorrectTimeMs()) <= 1100)) {
            scenario.cluster.runFor(500);
        }
        Request request = createRequest(partition);
        sendRequest(request);
        assertTrue(request.firstResult != null, "a new request has no result");
    }

    private DirectCall sendToOwner(DirectCall call, int partition) {
        return call.sendTo(scenario.getLeader(ownerShardIds[partition]));
    }

    private long getCorrectTimeMs() {
        return scenario.cluster.getEvents().getWallTimeMs() + correctOffsetMs;
    }
}
