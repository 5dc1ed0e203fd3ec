package io.hotshard.client;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.client.core.ChangeConsumer;
import io.hotshard.client.core.ChangeConsumer.EncodedPage;
import io.hotshard.client.core.Subscription;
import io.hotshard.client.core.UnreadableShard;
import io.hotshard.client.net.ClientTls;
import io.hotshard.client.net.SystemClock;
import io.hotshard.protocol.MemoryLease;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ChangeConsumer} on an event loop, for a reader on another thread. It is a {@link ChangeFeed} whose rows stay
 * in their binary form. Applications do not need it.
 */
public final class EncodedChangeFeed implements AutoCloseable {
    public static final int DEFAULT_BUFFER_BYTES = 4 * 1024 * 1024;

    private final EventLoop eventLoop;
    private final NettyConnector connector;
    private final ChangeConsumer consumer;
    private final Consumer<EncodedChangeFeed> onClosed;
    private final NodeSourcePoller nodeSourcePoller;

    /** Completes with the error that every later method throws. */
    private final CompletableFuture<RuntimeException> termination = new CompletableFuture<>();

    private volatile CompletableFuture<?> awaitedResult = new CompletableFuture<>();
    private Runnable waiter = () -> {};
    private @Nullable Future<?> timer;

    EncodedChangeFeed(
            ClusterFile cluster,
            Map<Integer, String> seedAddresses,
            Subscription subscription,
            @Nullable MemoryLease pageLease,
            EventLoop eventLoop,
            LongSupplier tokenListVersion,
            Consumer<EncodedChangeFeed> onClosed) {
        this.eventLoop = eventLoop;
        this.onClosed = onClosed;
        this.connector = new NettyConnector(
                eventLoop,
                cluster.caCertificate() == null ? null : ClientTls.createContext(cluster.caCertificate()),
                tokenListVersion,
                this::pollConsumer,
                this::handleFailure);
        this.consumer = new ChangeConsumer(
                seedAddresses,
                cluster.clusterId(),
                cluster.getPrivilegedToken(),
                subscription,
                connector,
                SystemClock.INSTANCE,
                new SplittableRandom());
        consumer.setPageLease(pageLease);
        this.nodeSourcePoller =
                new NodeSourcePoller(cluster.nodeSource(), eventLoop, () -> !consumer.hasConnection(), this::addSeeds);
    }

    /** See {@link ChangeFeed#readPage}. It releases the lease of the previous page. */
    public EncodedPage readPage(Duration timeout) {
        runUnlessShutDown(consumer::releaseTakenPage);
        return runAfterWait(consumer::hasPage, timeout, consumer::takePage);
    }

    /** Throws UNAVAILABLE if {@link ChangeConsumer#detectUnreachableShard}, or if isIdle and {@link ChangeConsumer#isStalled}. */
    public void requireReadableShards(boolean isIdle, Predicate<UnreadableShard> isServing) {
        runAfterWait(() -> true, Duration.ZERO, () -> {
            if (consumer.detectUnreachableShard(isServing) || (isIdle && consumer.isStalled())) {
                throw new HotshardException(
                        ErrorCode.UNAVAILABLE,
                        Outcome.NOT_APPLIED,
                        "the change feed cannot read all shards: " + consumer.describeWait());
            }
            return this;
        });
    }

    @Override
    public void close() {
        terminateFeed(new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, "the change feed is closed"));
    }

    /** Throws the error of a cursor that cannot be continued. */
    void awaitStart(Duration timeout) {
        runAfterWait(consumer::isStarted, timeout, () -> {
            HotshardException failure = consumer.isStarted()
                    ? consumer.getFailure()
                    : new HotshardException(
                            ErrorCode.UNAVAILABLE,
                            Outcome.NOT_APPLIED,
                            "the change feed did not start in time: " + consumer.describeWait());
            if (failure != null) {
                throw failure;
            }
            return this;
        });
    }

    /** Runs action on the event loop once condition holds or timeout has passed, and returns its result. */
    private <T> T runAfterWait(BooleanSupplier condition, Duration timeout, Supplier<T> action) {
        if (eventLoop.inEventLoop()) {
            throw new IllegalStateException("blocking on the client's event loop would deadlock");
        }
        CompletableFuture<Boolean> wait = new CompletableFuture<>();
        CompletableFuture<T> result = wait.completeOnTimeout(
                        false, TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)
                .thenApplyAsync(unused -> action.get(), eventLoop);
        awaitedResult = result;
        // Either terminateFeed finds result, or this test finds the termination.
        if (termination.isDone()) {
            throw termination.join();
        }
        eventLoop.execute(() -> {
            waiter = () -> {
                if (!wait.isDone() && condition.getAsBoolean()) {
                    wait.complete(true);
                }
            };
            pollConsumer();
        });
        T value = Futures.awaitResult(result);
        runUnlessShutDown(this::pollConsumer);
        return value;
    }

    private CompletableFuture<?> addSeeds(Map<Integer, String> addressesByNodeId) {
        return CompletableFuture.runAsync(
                () -> {
                    consumer.addSeeds(addressesByNodeId);
                    pollConsumer();
                },
                eventLoop);
    }

    private void pollConsumer() {
        if (timer != null) {
            timer.cancel(false);
        }
        if (termination.isDone()) {
            connector.closeConnections();
            return;
        }
        try {
            long wakeTimeNs = consumer.poll();
            connector.flushConnections();
            waiter.run();
            if (wakeTimeNs != Long.MAX_VALUE) {
                long delayNs = wakeTimeNs - SystemClock.INSTANCE.getMonotonicNs();
                timer = eventLoop.schedule(this::pollConsumer, delayNs, TimeUnit.NANOSECONDS);
            }
        } catch (RuntimeException | Error e) {
            handleFailure(e);
        }
    }

    /** The consumer's state is undefined, so it must return no further cursor. */
    private void handleFailure(Throwable failure) {
        terminateFeed(new IllegalStateException("the change feed has failed", failure));
        CoreDriver.reportIfOutOfMemory(failure);
    }

    private void terminateFeed(RuntimeException error) {
        if (termination.complete(error)) {
            nodeSourcePoller.stopPolling();
            awaitedResult.completeExceptionally(error);
            runUnlessShutDown(this::pollConsumer);
            onClosed.accept(this);
        }
    }

    private void runUnlessShutDown(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException e) {
            // The event loop has closed its connections.
        }
    }
}
