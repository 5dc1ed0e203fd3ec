package io.hotshard.bench.executor;

import io.hotshard.api.PartitionKind;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientCore;
import io.hotshard.client.core.ClientOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The production clients of an {@link InProcessCluster}.  */
final class InProcessClients implements BulkCaller {
    private static final int CLIENT_COUNT = 64;
    private static final int BULK_CALLS_PER_STEP = 1_000;
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
    /** Suffices for all loans to return, and for the followers to learn of the last commit. */
    private static final int SETTLE_STEP_COUNT = 200;

    private final InProcessCluster cluster;
    private final List<ClientCore> cores;
    private final Map<Long, List<Runnable>> actionsByTimeMs = new HashMap<>();
    private long sentCallCount;
    private long resultCount;

    InProcessClients(InProcessCluster cluster) {
        this.cluster = cluster;
        cores = IntStream.range(0, CLIENT_COUNT).mapToObj(this::createCore).toList();
    }

    long getResultCount() {
        return resultCount;
    }

    /** Returns the first partition ID from minId on that the hot shard owns. */
    long findHotPartitionId(PartitionKind kind, long minId) {
        return LongStream.iterate(minId, id -> id + 1)
                .filter(id ->
                        cluster.getDirectory().findShardId(kind.hashPartition(id)) == InProcessCluster.HOT_SHARD_ID)
                .findFirst()
                .orElseThrow();
    }

    @Override
    public <A extends Record, V extends Record> void sendCall(
            TransactionFunction<A, V> function, A arguments, Consumer<Result<V>> onResult) {
        ClientCore core = cores.get((int) (sentCallCount++ % CLIENT_COUNT));
        core.submitCall(function, arguments, null, TIMEOUT_NS, new CallCallback<>() {
            @Override
            public void handleResult(Result<V> result) {
                resultCount++;
                onResult.accept(result);
            }

            @Override
            public void handleError(CallException error) {
                throw new IllegalStateException("function=" + function + " failed with " + arguments, error);
            }
        });
    }

    @Override
    public void runCalls(int callCount, IntConsumer sender) {
        for (int index = 0; index < callCount; index++) {
            sender.accept(index);
            if (index % BULK_CALLS_PER_STEP == 0) {
                runStep();
            }
        }
        runUntilIdle();
    }

    void runAfter(int delayMs, Runnable action) {
        actionsByTimeMs
                .computeIfAbsent(cluster.getClock().getWallTimeMs() + delayMs, _ -> new ArrayList<>())
                .add(action);
    }

    void runStep() {
        List<Runnable> dueActions = actionsByTimeMs.remove(cluster.getClock().getWallTimeMs());
        if (dueActions != null) {
            dueActions.forEach(Runnable::run);
        }
        cores.forEach(ClientCore::poll);
        cluster.runStep();
    }

    void runUntilIdle() {
        while (resultCount < sentCallCount || !actionsByTimeMs.isEmpty()) {
            runStep();
        }
        for (int step = 0; step < SETTLE_STEP_COUNT; step++) {
            runStep();
        }
    }

    private ClientCore createCore(int seed) {
        Map<Integer, String> seedAddresses = Map.of(0, cluster.getDirectory().getNodeAddress(0));
        return new ClientCore(
                seedAddresses,
                null,
                "token",
                ClientOptions.DEFAULT,
                cluster,
                cluster.getClock(),
                new SplittableRandom(seed));
    }
}
