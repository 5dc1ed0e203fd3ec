package io.hotshard.client;

import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Reads a {@link NodeSource} while a connection pool has no connection. All known nodes can have been replaced while this
 * process was paused or cut off.
 */
final class NodeSourcePoller {
    private static final long INTERVAL_MS = 1_000;

    private final Future<?> timer;
    private CompletableFuture<?> pendingRead = CompletableFuture.completedFuture(null);

    /** isDisconnected runs on eventLoop. seedConsumer gets the addresses by node ID, on any thread. */
    NodeSourcePoller(
            NodeSource source,
            EventLoop eventLoop,
            BooleanSupplier isDisconnected,
            Function<Map<Integer, String>, CompletableFuture<?>> seedConsumer) {
        timer = eventLoop.scheduleWithFixedDelay(
                () -> {
                    if (pendingRead.isDone() && isDisconnected.getAsBoolean()) {
                        pendingRead = CompletableFuture.supplyAsync(() -> CoreDriver.listAddresses(source.listNodes()))
                                .thenCompose(seedConsumer::apply);
                    }
                },
                INTERVAL_MS,
                INTERVAL_MS,
                TimeUnit.MILLISECONDS);
    }

    void stopPolling() {
        timer.cancel(false);
    }
}
