package io.hotshard.testkit;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import io.hotshard.api.Table;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.client.FutureCallback;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import io.hotshard.client.core.CancellationCallFactory;
import io.hotshard.client.core.ExportCall;
import io.hotshard.client.core.ExportRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Sends a workload's requests as a web tier would: through any client, with retries that keep the request ID. */
public final class Requests {
    private static final int MAX_TIMEOUT_MS = 5000;
    private static final int MAX_RETRY_DELAY_MS = 200;
    private static final int WRITES_PER_CANCELLATION = 8;
    private static final int MAX_DUPLICATE_DELAY_MS = 4000;
    /** Leaves most of a simulation's pending calls to the workload's other requests. */
    private static final int MAX_PENDING_CALLS_FOR_READS = 60;

    static final Set<ErrorCode> FINAL_ERRORS = Set.of(
            ErrorCode.FUNCTION_FAILED, ErrorCode.INVALID_ARGUMENT, ErrorCode.TOO_LARGE, ErrorCode.REQUEST_CANCELLED);

    private final EventQueue events;
    private final List<SimulatedClient> clients;
    private final RandomGenerator random;
    private final long resultRetentionMs;

    /** If set, the first client makes no writes, so a stale leader that only it reaches has no write to wait for. */
    private final boolean firstClientReadOnly;

    private final List<Runnable> actionsAfterNextResult = new ArrayList<>();
    private final List<Request<?, ?>> answeredWrites = new ArrayList<>();
    private int pendingCallCount;
    private int resultCount;

    Requests(EventQueue events, List<SimulatedClient> clients, RandomGenerator random, long resultRetentionMs) {
        this.resultRetentionMs = resultRetentionMs;
        this.events = events;
        this.clients = clients;
        this.random = random;
        firstClientReadOnly = clients.size() > 1 && random.nextBoolean();
    }

    /**
     * Starts a request, and passes the outcome of each of its calls to listener. It is retried until it has a result,
     * expires, or is abandoned after only NOT_APPLIED errors.
     * Some requests are sent again, during or long after the first call.
     */
    public <A extends Record, V extends Record> void submitRequest(
            TransactionFunction<A, V> function, A arguments, Consumer<CallOutcome<V>> listener) {
        startRequest(new Request<>(function, arguments, listener, false));
    }

    /** Starts count identical reads at random times within maxDelayMs, so that clients and relays merge some. */
    public <A extends Record, V extends Record> void submitIdenticalReads(
            TransactionFunction<A, V> function,
            A arguments,
            int count,
            int maxDelayMs,
            Consumer<CallOutcome<V>> listener) {
        for (int index = 0; index < count && pendingCallCount < MAX_PENDING_CALLS_FOR_READS; index++) {
            new Request<>(function, arguments, listener, false)
                    .scheduleCall(random.nextLong(maxDelayMs * EventQueue.MS + 1));
        }
    }

    /** Watches a read through any client for at least durationMs. listener gets its results as those of linearizable reads. */
    public <A extends Record, V extends Record> void watchFunction(
            TransactionFunction<A, V> function, A arguments, int durationMs, Consumer<CallOutcome<V>> listener) {
        if (pendingCallCount < MAX_PENDING_CALLS_FOR_READS) {
            pendingCallCount++;
            new SimulatedWatch<>(events, clients.get(random.nextInt(clients.size())), function, arguments, listener)
                    .closeAfter(events.getMonotonicNs() + durationMs * EventQueue.MS, () -> pendingCallCount--);
        }
    }

    /** Does what {@link #submitRequest} does, and cancels some writes at any stage. listener gets a cancellation's outcome only if it is an answer. */
    public <A extends Record, V extends Record> void submitCancellableRequest(
            TransactionFunction<A, V> function, A arguments, Consumer<CallOutcome<V>> listener) {
        Request<A, V> request = new Request<>(function, arguments, listener, false);
        startRequest(request);
        if (!function.isReadOnly() && random.nextInt(WRITES_PER_CANCELLATION) == 0) {
            request.scheduleCancellation(random.nextBoolean() ? 0 : events.drawDurationNs(1, MAX_DUPLICATE_DELAY_MS));
        }
    }

    /** Does the same for a write whose ID expires soon, and always cancels it. {@link #retryAnsweredWrites} omits it. */
    <A extends Record, V extends Record> void submitExpiringRequest(
            TransactionFunction<A, V> function, A arguments, Consumer<CallOutcome<V>> listener) {
        Request<A, V> request = new Request<>(function, arguments, listener, true);
        startRequest(request);
        request.scheduleCancellation(events.drawDurationNs(1, MAX_DUPLICATE_DELAY_MS));
    }

    private RequestId createExpiringRequestId() {
        long remainingMs = events.drawDurationNs(10, FaultInjector.MAX_CLOCK_OFFSET_MS) / EventQueue.MS;
        return RequestId.create(events.getWallTimeMs() + Math.min(0, remainingMs - resultRetentionMs), random);
    }

    private void startRequest(Request<?, ?> request) {
        request.scheduleCall(0);
        if (!request.function.isReadOnly() && random.nextInt(5) == 0) {
            request.scheduleCall(events.drawDurationNs(1, MAX_DUPLICATE_DELAY_MS));
        }
    }

    /** Makes one call and runs the simulation until it ends, which must be with a result. */
    public <A extends Record, V extends Record> CallOutcome<V> executeRequest(
            TransactionFunction<A, V> function, A arguments) {
        CallOutcome<V> outcome =
                submitCall(function, arguments, createRequestId(function)).get();
        outcome.requireResult();
        return outcome;
    }

    /** Starts one call. The returned supplier runs the simulation until the call ends. */
    public <A extends Record, V extends Record> Supplier<CallOutcome<V>> submitCall(
            TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId) {
        return submitAwaitedCall(function, arguments, requestId, false);
    }

    /** Starts one cancellation, like {@link #submitCall}. */
    public <A extends Record, V extends Record> Supplier<CallOutcome<V>> submitCancellation(
            TransactionFunction<A, V> function, A arguments, RequestId requestId) {
        return submitAwaitedCall(function, arguments, requestId, true);
    }

    private <A extends Record, V extends Record> Supplier<CallOutcome<V>> submitAwaitedCall(
            TransactionFunction<A, V> function, A arguments, @Nullable RequestId requestId, boolean isCancellation) {
        CompletableFuture<CallOutcome<V>> outcome = new CompletableFuture<>();
        startCall(
                function, arguments, requestId, isCancellation, 2 * MAX_TIMEOUT_MS * EventQueue.MS, outcome::complete);
        return () -> awaitCall(outcome, function);
    }

    /** Runs the simulation until all rows of table have been read, in the order of their stored keys. */
    public <R extends Record> List<R> exportTable(Table<R> table) {
        return exportRange(table, ExportRange.selectAll(Long.MIN_VALUE, Long.MAX_VALUE));
    }

    <R extends Record> List<R> exportRange(Table<R> table, ExportRange range) {
        List<R> rows = new ArrayList<>();
        ExportRange remainder = range;
        while (remainder != null) {
            CompletableFuture<ByteReader> page = new CompletableFuture<>();
            ExportCall call = new ExportCall(table.getId(), remainder, new FutureCallback<>(page));
            clients.getFirst().submitCall(call, 2 * MAX_TIMEOUT_MS * EventQueue.MS);
            remainder = ExportCall.readPage(table, awaitCall(page, table), remainder, rows::add);
        }
        return rows;
    }

    private <T> T awaitCall(CompletableFuture<T> future, Object subject) {
        events.runUntil(future::isDone, 4 * MAX_TIMEOUT_MS, () -> "the client never ended its call for " + subject);
        return future.join();
    }

    /**
     * Repeats on another cluster the writes that were answered before endNs. Each must get the same answer, or be expired
     * if its ID is older than expiryFloorMs.
     */
    void retryAnsweredWrites(Requests otherCluster, long endNs, long expiryFloorMs) {
        List<Request<?, ?>> writes = answeredWrites.stream()
                .filter(write -> write.answeredNs < endNs)
                .toList();
        // Groups keep the small queues of a simulated cluster from overflowing.
        writes.stream()
                .gather(Gatherers.windowFixed(16))
                .forEach(group -> group.stream()
                        .map(write -> write.startRetry(otherCluster, expiryFloorMs))
                        .toList()
                        .forEach(Runnable::run));
    }

    /** Makes every call like that of a new client, which cannot notice a loss of commits. */
    void ignorePositions() {
        clients.forEach(SimulatedClient::ignorePositions);
    }

    void runAfterNextResult(Runnable action) {
        actionsAfterNextResult.add(action);
    }

    int getPendingCallCount() {
        return pendingCallCount;
    }

    int getResultCount() {
        return resultCount;
    }

    /** Returns a new ID with the simulated time, or null if function is read-only. */
    public @Nullable RequestId createRequestId(TransactionFunction<?, ?> function) {
        return function.isReadOnly() ? null : RequestId.create(events.getWallTimeMs(), random);
    }

    <A extends Record, V extends Record> void startCall(
            TransactionFunction<A, V> function,
            A arguments,
            @Nullable RequestId requestId,
            boolean isCancellation,
            long timeoutNs,
            Consumer<CallOutcome<V>> listener) {
        long startNs = events.getMonotonicNs();
        CallCallback<Result<V>> callback = new CallCallback<>() {
            @Override
            public void handleResult(Result<V> result) {
                resultCount++;
                if (!actionsAfterNextResult.isEmpty()) {
                    events.schedule(0, actionsAfterNextResult.removeFirst());
                }
                listener.accept(new CallOutcome<>(requestId, startNs, events.getMonotonicNs(), result, null));
            }

            @Override
            public void handleError(CallException error) {
                listener.accept(new CallOutcome<>(requestId, startNs, events.getMonotonicNs(), null, error));
            }
        };
        int minClientIndex = firstClientReadOnly && !function.isReadOnly() ? 1 : 0;
        SimulatedClient client = clients.get(random.nextInt(minClientIndex, clients.size()));
        if (isCancellation) {
            client.submitCall(
                    CancellationCallFactory.createCall(
                            function, arguments, Objects.requireNonNull(requestId), callback),
                    timeoutNs);
        } else {
            client.submitCall(function, arguments, requestId, timeoutNs, callback);
        }
    }

    private final class Request<A extends Record, V extends Record> {
        private final TransactionFunction<A, V> function;
        private final A arguments;
        private final Consumer<CallOutcome<V>> listener;
        private final @Nullable RequestId requestId;
        private final boolean expiresSoon;
        private @Nullable Object firstAnswer;
        private long answeredNs;
        private boolean mayBeApplied;
        /** The calls, other than cancellations, that have not been refused with NOT_APPLIED. */
        private int unrefusedCallCount;

        Request(
                TransactionFunction<A, V> function,
                A arguments,
                Consumer<CallOutcome<V>> listener,
                boolean expiresSoon) {
            this.expiresSoon = expiresSoon;
            this.function = function;
            this.arguments = arguments;
            this.listener = listener;
            this.requestId = expiresSoon ? createExpiringRequestId() : createRequestId(function);
        }

        void scheduleCall(long delayNs) {
            pendingCallCount++;
            unrefusedCallCount++;
            long timeoutNs = events.drawDurationNs(20, MAX_TIMEOUT_MS);
            events.schedule(
                    delayNs, () -> startCall(function, arguments, requestId, false, timeoutNs, this::handleOutcome));
        }

        void scheduleCancellation(long delayNs) {
            pendingCallCount++;
            long timeoutNs = events.drawDurationNs(20, MAX_TIMEOUT_MS);
            events.schedule(
                    delayNs,
                    () -> startCall(function, arguments, requestId, true, timeoutNs, this::handleCancellationOutcome));
        }

        /** Returns an action that waits for the answer and checks it. */
        Runnable startRetry(Requests otherCluster, long expiryFloorMs) {
            Supplier<CallOutcome<V>> call = otherCluster.submitCall(function, arguments, requestId);
            boolean isExpired = Objects.requireNonNull(requestId).getTimestampMs() < expiryFloorMs;
            return () -> {
                CallOutcome<V> outcome = call.get();
                Object answer = outcome.error() == null
                        ? encodeResult(outcome.requireResult())
                        : outcome.error().getErrorCode();
                if (!answer.equals(isExpired ? ErrorCode.REQUEST_EXPIRED : firstAnswer)) {
                    throw new AssertionError(
                            "the retry of " + function + " with isExpired=" + isExpired + " got " + outcome);
                }
            };
        }

        private void handleOutcome(CallOutcome<V> outcome) {
            pendingCallCount--;
            events.trace("{}({}) ended: {}", function, arguments, outcome);
            listener.accept(outcome);
            HotshardException error = outcome.error();
            if (error != null && error.getOutcome() == Outcome.NOT_APPLIED) {
                unrefusedCallCount--;
            }
            if (error == null) {
                checkAnswer(encodeResult(outcome.requireResult()));
            } else if (FINAL_ERRORS.contains(error.getErrorCode())) {
                checkAnswer(error.getErrorCode());
            } else if (error.getErrorCode().isRetryable()) {
                mayBeApplied |= error.getOutcome() == Outcome.UNKNOWN;
                if (mayBeApplied || random.nextInt(4) > 0) {
                    scheduleCall(events.drawDurationNs(1, MAX_RETRY_DELAY_MS));
                }
            } else if (error.getErrorCode() != ErrorCode.REQUEST_EXPIRED) {
                throw new AssertionError(function + " ended with errorCode=" + error.getErrorCode(), error);
            }
        }

        private void handleCancellationOutcome(CallOutcome<V> outcome) {
            pendingCallCount--;
            events.trace("the cancellation of {}({}) ended: {}", function, arguments, outcome);
            HotshardException error = outcome.error();
            if (error == null && unrefusedCallCount == 0) {
                throw new AssertionError(
                        "requestId=" + requestId + " has a result, although all its calls were refused");
            } else if (error == null || FINAL_ERRORS.contains(error.getErrorCode())) {
                listener.accept(outcome);
                checkAnswer(error == null ? encodeResult(outcome.requireResult()) : error.getErrorCode());
            } else if (error.getOutcome() != Outcome.UNKNOWN) {
                throw new AssertionError(
                        "the failed cancellation of requestId=" + requestId + " is NOT_APPLIED", error);
            } else if (error.getErrorCode().isRetryable()) {
                scheduleCancellation(events.drawDurationNs(1, MAX_RETRY_DELAY_MS));
            } else if (error.getErrorCode() != ErrorCode.REQUEST_EXPIRED) {
                throw new AssertionError("a cancellation ended with errorCode=" + error.getErrorCode(), error);
            }
        }

        private void checkAnswer(Object answer) {
            if (firstAnswer != null && !firstAnswer.equals(answer)) {
                throw new AssertionError("requestId=" + requestId + " of " + function + " got two different results");
            }
            if (firstAnswer == null && requestId != null && !expiresSoon) {
                answeredNs = events.getMonotonicNs();
                answeredWrites.add(this);
            }
            firstAnswer = answer;
        }

        /** A result with an array component does not equal its copy, but its encoding does. */
        private ByteBuffer encodeResult(Result<V> result) {
            ByteWriter writer = new ByteWriter();
            function.getResultCodec().encode(result, writer);
            return ByteBuffer.wrap(writer.toByteArray());
        }
    }
}
