package io.hotshard.server.warmup;

import io.hotshard.api.Application;
import io.hotshard.api.Call;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.client.ClusterFile;
import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.net.Transports;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Sends an application's warm-up calls as a crowd does: over many connections, in frames of all sizes, some twice. */
final class WarmUpClients implements AutoCloseable {
    private static final int CLIENT_COUNT = 32;
    private static final int CALLS_PER_DUPLICATE = 64;
    private static final int CALLS_PER_HTTP_CALL = 8;

    private final IntFunction<List<Call<?, ?>>> roundSource;
    private final EventLoopGroup loop = Transports.createEventLoopGroup(1, "warm-up-clients");
    private final List<HotshardClient> clients;
    private final WarmUpHttpClient httpClient;
    private final AtomicLong resultCount = new AtomicLong();
    private int nextRound;
    private boolean hasMoreRounds = true;

    /** roundSource has the contract of {@link Application#createWarmUpCalls}. */
    WarmUpClients(ClusterFile cluster, IntFunction<List<Call<?, ?>>> roundSource) {
        this.roundSource = roundSource;
        this.clients = Stream.generate(() -> HotshardClient.create(cluster, ClientOptions.DEFAULT, loop))
                .limit(CLIENT_COUNT)
                .toList();
        this.httpClient = new WarmUpHttpClient(cluster, loop);
    }

    /**
     * Submits the next rounds, with request IDs that are requestAgeMs old. The future completes when their calls and
     * all follow-ups have ended.
     */
    CompletableFuture<?> submitRounds(int roundCount, long requestAgeMs) {
        Burst burst = new Burst(new SplittableRandom(nextRound), requestAgeMs);
        List<List<Call<?, ?>>> rounds = Stream.generate(() -> roundSource.apply(nextRound++))
                .limit(roundCount)
                .takeWhile(calls -> !calls.isEmpty())
                .toList();
        hasMoreRounds = rounds.size() == roundCount;
        loop.execute(() -> {
            rounds.forEach(burst::submitCalls);
            burst.endCall();
        });
        return burst.completion;
    }

    /** Blocks until it has read all rows of table. */
    void exportTable(Table<?> table) {
        clients.getFirst().exportTable(table, _ -> {});
    }

    boolean hasMoreRounds() {
        return hasMoreRounds;
    }

    /** Returns the number of distinct calls that had a result. */
    long getResultCount() {
        return resultCount.get();
    }

    long getHttpResponseCount() {
        return httpClient.getOkResponseCount();
    }

    @Override
    public void close() {
        clients.forEach(HotshardClient::close);
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Loop thread only. */
    private final class Burst {
        private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
        private final SplittableRandom random;
        private final long requestAgeMs;
        /** The submission itself counts as one call. */
        private int pendingCount = 1;

        Burst(SplittableRandom random, long requestAgeMs) {
            this.random = random;
            this.requestAgeMs = requestAgeMs;
        }

        void submitCalls(List<Call<?, ?>> calls) {
            for (Call<?, ?> call : calls) {
                RequestId requestId = RequestId.create(System.currentTimeMillis() - requestAgeMs, random);
                submitCall(call, requestId, false);
                if (random.nextInt(CALLS_PER_DUPLICATE) == 0) {
                    submitCall(call, requestId, true);
                }
                if (random.nextInt(CALLS_PER_HTTP_CALL) == 0) {
                    httpClient.offerCall(call, requestId);
                }
            }
        }

        void endCall() {
            if (--pendingCount == 0) {
                completion.complete(true);
            }
        }

        private <A extends Record, V extends Record> void submitCall(
                Call<A, V> call, RequestId requestId, boolean duplicate) {
            pendingCount++;
            // The first client sends large frames, and the others small ones.
            int clientIndex = random.nextInt(4) == 0 ? random.nextInt(CLIENT_COUNT) : 0;
            clients.get(clientIndex).submitCall(call.function(), call.arguments(), requestId, new CallCallback<>() {
                @Override
                public void handleResult(Result<V> result) {
                    try {
                        if (!duplicate) {
                            resultCount.incrementAndGet();
                            submitCalls(call.followUps().apply(result));
                        }
                    } finally {
                        endCall();
                    }
                }

                @Override
                public void handleError(CallException error) {
                    endCall();
                }
            });
        }
    }
}
