package io.hotshard.client;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.codec.Decoder;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.ClientCore;
import io.hotshard.client.core.ClientOptions;
import io.hotshard.client.core.EncodedCall;
import io.hotshard.client.core.IncompleteCalls;
import io.hotshard.client.core.LatestPositions;
import io.hotshard.client.core.PendingCall;
import io.hotshard.client.core.SeenPositions;
import io.hotshard.client.core.Watch;
import io.hotshard.client.core.WatchListener;
import io.hotshard.client.core.WatchTable;
import io.hotshard.client.core.Watcher;
import io.hotshard.client.net.ClientTls;
import io.hotshard.client.net.SystemClock;
import io.hotshard.protocol.Hello;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.FutureListener;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link ClientCore} on an event loop. A poll is queued behind the loop's other tasks, so everything that is
 * submitted in one iteration of the loop leaves in one batch. Thread-safe.
 *
 * <p>If anything is thrown through the core, all its calls fail and a new core replaces it.
 */
final class CoreDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(CoreDriver.class);
    private static final String CLOSED_MESSAGE = "the client is closed";
    /** A failure that recurs must not open connections without a pause. */
    private static final long MIN_REPLACEMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final SecureRandom SEED_SOURCE = new SecureRandom();

    private final EventLoop eventLoop;
    private final int maxHandOffCount;
    private final NettyConnector connector;
    private final Function<Map<Integer, String>, ClientCore> coreFactory;
    private final Map<String, Consumer<ClientCore>> settingsByKey = new LinkedHashMap<>();
    private final IncompleteCalls incompleteCalls = new IncompleteCalls();
    /** The calls of a replaced core that have not been failed yet. */
    private final IncompleteCalls lostCalls = new IncompleteCalls();
    /** An event loop that is shut down cancels the timer. */
    private final FutureListener<Object> terminationListener = future -> failRemainingCalls();

    /** Outlives the replacement of the core. */
    private final SeenPositions positions;

    /** Also outlives it. */
    private final WatchTable watches;

    private final NodeSourcePoller nodeSourcePoller;

    private final Runnable pollTask = this::pollCore;
    private final Runnable timerTask = this::handleTimer;
    /** Calls in the event loop's task queue, which has no bound of its own. */
    private final AtomicInteger handOffCount = new AtomicInteger();
    /** Each runs after every poll until it returns true. */
    private final List<BooleanSupplier> waiters = new ArrayList<>();

    private ClientCore core;
    /** What has interrupted the core, whose state is then undefined. */
    private @Nullable Throwable coreFailure;

    private long nextReplacementTimeNs = SystemClock.INSTANCE.getMonotonicNs();
    private boolean closed;
    private boolean pollQueued;
    private @Nullable Future<?> timer;
    private long timerTimeNs = Long.MAX_VALUE;

    CoreDriver(ClusterFile cluster, String token, ClientOptions options, EventLoop eventLoop) {
        this(
                cluster,
                listAddresses(cluster.nodes()),
                token,
                options,
                eventLoop,
                new LatestPositions(),
                () -> Hello.NO_TOKEN_LIST_VERSION);
    }

    /** Contacts seedAddresses instead of the nodes of cluster. */
    CoreDriver(
            ClusterFile cluster,
            Map<Integer, String> seedAddresses,
            String token,
            ClientOptions options,
            EventLoop eventLoop,
            SeenPositions positions,
            LongSupplier tokenListVersion) {
        SslContext tlsContext =
                cluster.caCertificate() == null ? null : ClientTls.createContext(cluster.caCertificate());
        this.eventLoop = eventLoop;
        this.positions = positions;
        this.maxHandOffCount = options.maxPendingCalls();
        this.connector =
                new NettyConnector(eventLoop, tlsContext, tokenListVersion, this::requestPoll, this::handleFailure);
        this.coreFactory = addresses -> new ClientCore(
                addresses,
                cluster.clusterId(),
                token,
                options.zone() == null ? options.withZone(cluster.zone()) : options,
                connector,
                SystemClock.INSTANCE,
                new SplittableRandom(SEED_SOURCE.nextLong()));
        long pollTimeoutNs = TimeUnit.NANOSECONDS.convert(options.timeout());
        this.watches = new WatchTable(
                call -> submitCall(call, pollTimeoutNs),
                SystemClock.INSTANCE,
                new SplittableRandom(SEED_SOURCE.nextLong()));
        this.core = coreFactory.apply(seedAddresses);
        this.nodeSourcePoller = new NodeSourcePoller(
                cluster.nodeSource(),
                eventLoop,
                () -> coreFailure == null && core.countConnectedNodes() == 0,
                this::addSeeds);
        eventLoop.execute(pollTask);
        eventLoop.terminationFuture().addListener(terminationListener);
    }

    static Map<Integer, String> listAddresses(List<ClusterFile.Node> nodes) {
        return nodes.stream().collect(Collectors.toMap(ClusterFile.Node::id, ClusterFile.Node::address));
    }

    /** Returns at once a driver with another token, which also contacts the nodes that this one has discovered. */
    CoreDriver createSibling(ClusterFile cluster, String token, ClientOptions options, LongSupplier tokenListVersion) {
        CoreDriver sibling = new CoreDriver(
                cluster, listAddresses(cluster.nodes()), token, options, eventLoop, positions, tokenListVersion);
        var unused = invokeCore(ClientCore::getContactAddresses).thenCompose(sibling::addSeeds);
        return sibling;
    }

    private CompletableFuture<?> addSeeds(Map<Integer, String> addressesByNodeId) {
        return invokeCore(currentCore -> {
            currentCore.addSeeds(addressesByNodeId);
            return currentCore;
        });
    }

    SeenPositions getSeenPositions() {
        return positions;
    }

    void submitCall(PendingCall<?> call, long timeoutNs) {
        call.bindPositions(positions);
        if (eventLoop.inEventLoop()) {
            submitOnLoop(call, timeoutNs);
        } else if (handOffCount.incrementAndGet() > maxHandOffCount) {
            handOffCount.decrementAndGet();
            call.reportError(ErrorCode.OVERLOADED, "the client has reached maxPendingCalls=" + maxHandOffCount);
        } else {
            handOffCall(call, timeoutNs);
        }
    }

    <T> Watch startWatch(EncodedCall call, Decoder<T> decoder, long intervalNs, WatchListener<T> listener) {
        Watcher<T> watcher = new Watcher<>(listener, eventLoop::inEventLoop);
        Runnable starter = () -> {
            if (closed) {
                watcher.deliverError(createClosedCallError());
            } else {
                watches.addWatcher(call, decoder, intervalNs, watcher);
                requestPoll();
            }
        };
        if (eventLoop.inEventLoop()) {
            starter.run();
            return new SystemClockWatch(watcher);
        }
        try {
            eventLoop.execute(starter);
        } catch (RejectedExecutionException e) {
            watcher.deliverError(createClosedCallError());
        }
        return new SystemClockWatch(watcher);
    }

    /** Runs action on the event loop. The future fails with UNAVAILABLE if the client is closed. */
    <T> CompletableFuture<T> invokeCore(Function<ClientCore, T> action) {
        try {
            return CompletableFuture.supplyAsync(
                    () -> {
                        if (closed) {
                            throw createClosedError();
                        }
                        requestPoll();
                        return action.apply(core);
                    },
                    eventLoop);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(createClosedError());
        }
    }

    /** Applies setting to the core and to those that replace it. It supersedes a setting with an equal key. */
    CompletableFuture<ClientCore> configureCore(String key, Consumer<ClientCore> setting) {
        return invokeCore(currentCore -> {
            settingsByKey.put(key, setting);
            setting.accept(currentCore);
            return currentCore;
        });
    }

    /** Returns a future that completes after the first poll at which condition holds, after timeoutNs, or on close. */
    CompletableFuture<Boolean> waitUntil(Predicate<ClientCore> condition, long timeoutNs) {
        CompletableFuture<Boolean> reached = new CompletableFuture<>();
        BooleanSupplier waiter = () ->
                reached.isDone() || (closed ? reached.complete(false) : condition.test(core) && reached.complete(true));
        var unused = invokeCore(currentCore -> waiters.add(waiter)).exceptionally(failure -> reached.complete(false));
        return reached.completeOnTimeout(false, timeoutNs, TimeUnit.NANOSECONDS);
    }

    /** Closes the core in a task of its own, because the caller can be one of the core's callbacks. */
    CompletableFuture<Void> closeCore() {
        try {
            return CompletableFuture.runAsync(this::closeOnLoop, eventLoop);
        } catch (RejectedExecutionException e) {
            // terminationListener fails the calls.
            return CompletableFuture.completedFuture(null);
        }
    }

    /** Passes an OutOfMemoryError to the thread's uncaught exception handler, which halts a node. Netty only logs it. */
    static void reportIfOutOfMemory(Throwable failure) {
        if (failure instanceof OutOfMemoryError) {
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
        }
    }

    static HotshardException createClosedError() {
        return new HotshardException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, CLOSED_MESSAGE);
    }

    private static CallException createClosedCallError() {
        return new CallException(ErrorCode.UNAVAILABLE, Outcome.NOT_APPLIED, CLOSED_MESSAGE, null, 0);
    }

    private void submitOnLoop(PendingCall<?> call, long timeoutNs) {
        if (closed) {
            call.reportError(ErrorCode.UNAVAILABLE, CLOSED_MESSAGE);
            return;
        }
        incompleteCalls.addCall(call);
        try {
            if (coreFailure == null) {
                core.submitCall(call, timeoutNs);
            }
            requestPoll();
        } catch (Throwable failure) {
            handleFailure(failure);
        }
    }

    private void closeOnLoop() {
        closed = true;
        nodeSourcePoller.stopPolling();
        eventLoop.terminationFuture().removeListener(terminationListener);
        try {
            watches.closeWatches(createClosedCallError());
            if (coreFailure == null) {
                core.close();
            }
        } catch (Throwable failure) {
            reportIfOutOfMemory(failure);
            LOGGER.error("cannot close the client's core", failure);
        }
        failRemainingCalls();
        connector.closeConnections();
        cancelTimer();
    }

    private void failRemainingCalls() {
        closed = true;
        watches.closeWatches(createClosedCallError());
        lostCalls.failCalls(CLOSED_MESSAGE);
        incompleteCalls.failCalls(CLOSED_MESSAGE);
        waiters.removeIf(BooleanSupplier::getAsBoolean);
    }

    /** The core is replaced in a later task, since a call that a callback submits runs inside the core's methods. */
    private void handleFailure(Throwable failure) {
        coreFailure = failure;
        reportIfOutOfMemory(failure);
        connector.closeConnections();
        setTimer(nextReplacementTimeNs);
    }

    private void replaceCore(Throwable failure) {
        long nowNs = SystemClock.INSTANCE.getMonotonicNs();
        if (nowNs < nextReplacementTimeNs) {
            setTimer(nextReplacementTimeNs);
            return;
        }
        nextReplacementTimeNs = nowNs + MIN_REPLACEMENT_INTERVAL_NS;
        connector.closeConnections();
        incompleteCalls.moveCallsTo(lostCalls);
        try {
            core = coreFactory.apply(core.getContactAddresses());
            settingsByKey.values().forEach(setting -> setting.accept(core));
            coreFailure = null;
        } finally {
            lostCalls.failCalls(
                    "the client has restarted after " + failure.getClass().getName());
        }
        LOGGER.error("the client has failed its pending calls and restarted", failure);
    }

    private void handOffCall(PendingCall<?> call, long timeoutNs) {
        try {
            eventLoop.execute(() -> {
                handOffCount.decrementAndGet();
                submitCall(call, timeoutNs);
            });
        } catch (RejectedExecutionException e) {
            handOffCount.decrementAndGet();
            call.reportError(ErrorCode.UNAVAILABLE, CLOSED_MESSAGE);
        }
    }

    private void requestPoll() {
        if (!pollQueued && !closed && !eventLoop.isShutdown()) {
            eventLoop.execute(pollTask);
            pollQueued = true;
        }
    }

    private void pollCore() {
        pollQueued = false;
        try {
            if (coreFailure != null && !closed) {
                replaceCore(coreFailure);
            }
            if (coreFailure == null && !closed) {
                watches.startDuePolls();
                long wakeTimeNs = Math.min(core.poll(), watches.getNextPollNs());
                connector.flushConnections();
                waiters.removeIf(BooleanSupplier::getAsBoolean);
                setTimer(wakeTimeNs);
            }
        } catch (Throwable failure) {
            handleFailure(failure);
        }
    }

    /** A timer that is too early stays, since one needless poll costs less than a new timer at every poll. */
    private void setTimer(long wakeTimeNs) {
        if (wakeTimeNs < timerTimeNs) {
            Future<?> newTimer = eventLoop.schedule(
                    timerTask, wakeTimeNs - SystemClock.INSTANCE.getMonotonicNs(), TimeUnit.NANOSECONDS);
            cancelTimer();
            timer = newTimer;
            timerTimeNs = wakeTimeNs;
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
