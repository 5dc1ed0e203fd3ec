package io.hotshard.client;

import io.hotshard.api.ErrorCode;
import io.hotshard.client.core.ClientCore;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.core.PendingCall;
import io.hotshard.client.net.ClientTls;
import io.hotshard.client.net.SystemClock;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link ClientCore} on an event loop. A poll is queued behind the loop's other tasks, so everything that is
 * submitted in one iteration of the loop leaves in one batch. Thread-safe.
 */
final class CoreDriver {
    private static final SecureRandom SEED_SOURCE = new SecureRandom();

    private final EventLoop eventLoop;
    private final int maxHandOffCount;
    private final NettyConnector connector;
    private final ClientCore core;
    private final Runnable pollTask = this::pollCore;
    private final Runnable timerTask = this::handleTimer;
    /** Calls in the event loop's task queue, which has no bound of its own. */
    private final AtomicInteger handOffCount = new AtomicInteger();
    /** Each runs after every poll until it returns true. */
    private final List<BooleanSupplier> waiters = new ArrayList<>();

    private boolean pollQueued;
    private @Nullable Future<?> timer;
    private long timerTimeNs = Long.MAX_VALUE;

    CoreDriver(ClusterFile cluster, String token, ClientOptions options, EventLoop eventLoop) {
        this(
                cluster,
                cluster.nodes().stream().collect(Collectors.toMap(ClusterFile.Node::id, ClusterFile.Node::address)),
                token,
                options,
                eventLoop);
    }

    /** Contacts seedAddresses instead of the nodes of cluster. */
    CoreDriver(
            ClusterFile cluster,
            Map<Integer, String> seedAddresses,
            String token,
            ClientOptions options,
            EventLoop eventLoop) {
        SslContext tlsContext =
                cluster.caCertificate() == null ? null : ClientTls.createContext(cluster.caCertificate());
        this.eventLoop = eventLoop;
        this.maxHandOffCount = options.maxPendingCalls();
        this.connector = new NettyConnector(eventLoop, tlsContext, this::requestPoll);
        this.core = new ClientCore(
                seedAddresses,
                cluster.clusterId(),
                token,
                options,
                connector,
                SystemClock.INSTANCE,
                new SplittableRandom(SEED_SOURCE.nextLong()));
        eventLoop.execute(pollTask);
    }

    void submitCall(PendingCall<?> call, long timeoutNs) {
        if (eventLoop.inEventLoop()) {
            core.submitCall(call, timeoutNs);
            requestPoll();
        } else if (handOffCount.incrementAndGet() > maxHandOffCount) {
            handOffCount.decrementAndGet();
            call.reportError(ErrorCode.OVERLOADED, "the client has reached maxPendingCalls=" + maxHandOffCount);
        } else {
            handOffCall(call, timeoutNs);
        }
    }

    /** Runs action on the event loop. */
    <T> CompletableFuture<T> invokeCore(Function<ClientCore, T> action) {
        return CompletableFuture.supplyAsync(
                () -> {
                    requestPoll();
                    return action.apply(core);
                },
                eventLoop);
    }

    /** Returns a future that completes after the first poll at which condition holds, or after timeoutNs. */
    CompletableFuture<Boolean> waitUntil(Predicate<ClientCore> condition, long timeoutNs) {
        CompletableFuture<Boolean> reached = new CompletableFuture<>();
        eventLoop.execute(() -> {
            waiters.add(() -> reached.isDone() || (condition.test(core) && reached.complete(true)));
            requestPoll();
        });
        return reached.completeOnTimeout(false, timeoutNs, TimeUnit.NANOSECONDS);
    }

    /** Closes the core in a task of its own, because the caller can be one of the core's callbacks. */
    Future<?> closeCore() {
        return eventLoop.submit(() -> {
            core.close();
            cancelTimer();
        });
    }

    private void handOffCall(PendingCall<?> call, long timeoutNs) {
        try {
            eventLoop.execute(() -> {
                handOffCount.decrementAndGet();
                submitCall(call, timeoutNs);
            });
        } catch (RejectedExecutionException e) {
            handOffCount.decrementAndGet();
            call.reportError(ErrorCode.UNAVAILABLE, "the client is closed");
        }
    }

    private void requestPoll() {
        if (!pollQueued && !eventLoop.isShutdown()) {
            pollQueued = true;
            eventLoop.execute(pollTask);
        }
    }

    private void pollCore() {
        pollQueued = false;
        long wakeTimeNs = core.poll();
        connector.flushConnections();
        waiters.removeIf(BooleanSupplier::getAsBoolean);
        // A timer that is too early stays, since one needless poll costs less than a new timer at every poll.
        if (wakeTimeNs < timerTimeNs) {
            cancelTimer();
            timerTimeNs = wakeTimeNs;
            timer = eventLoop.schedule(
                    timerTask, wakeTimeNs - SystemClock.INSTANCE.getMonotonicNs(), TimeUnit.NANOSECONDS);
        }
    }

    private void handleTimer() {
        timer = null;
        timerTimeNs = Long.MAX_VALUE;
        requestPoll();
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }
}
