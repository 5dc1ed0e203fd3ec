package io.hotshard.bench.order;

import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.TransactionFunction;
import io.hotshard.bench.executor.BulkCaller;
import io.hotshard.bench.history.CallPipeline;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends calls as fast as the cluster answers them, from threads that each have a client and a {@link CallPipeline}. */
final class ClosedLoopCaller implements BulkCaller, AutoCloseable {
    private record Sender(HotshardClient client, CallPipeline pipeline) {}

    /** More than a leader lets wait for rows, so the rates include the cost of refusals. */
    private static final int MAX_OUTSTANDING_CALLS = 32_768;

    private static final ScopedValue<Sender> SENDER = ScopedValue.newInstance();

    private final List<HotshardClient> clients;

    ClosedLoopCaller(ClusterFile cluster, int threadCount) {
        clients = Stream.generate(() -> HotshardClient.connect(cluster))
                .limit(threadCount)
                .toList();
    }

    @Override
    public void runCalls(int callCount, IntConsumer sender) {
        CompletableFuture.allOf(IntStream.range(0, clients.size())
                        .mapToObj(threadIndex -> CompletableFuture.runAsync(
                                () -> runShare(threadIndex, callCount, sender), Thread.ofPlatform()::start))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    /** Only a sender of {@link #runCalls} may call this. */
    @Override
    public <A extends Record, V extends Record> void sendCall(
            TransactionFunction<A, V> function, A arguments, Consumer<Result<V>> onResult) {
        Sender sender = SENDER.get();
        RequestId requestId = function.isReadOnly() ? null : RequestId.generate();
        sender.pipeline.submitCall(
                callback -> sender.client.submitCall(function, arguments, requestId, callback), onResult);
    }

    @Override
    public void close() {
        clients.forEach(HotshardClient::close);
    }

    private void runShare(int threadIndex, int callCount, IntConsumer sender) {
        HotshardClient client = clients.get(threadIndex);
        CallPipeline pipeline = new CallPipeline(client, Math.ceilDiv(MAX_OUTSTANDING_CALLS, clients.size()));
        ScopedValue.where(SENDER, new Sender(client, pipeline)).run(() -> {
            for (int index = threadIndex; index < callCount; index += clients.size()) {
                sender.accept(index);
            }
        });
        pipeline.waitUntilDrained();
    }
}
