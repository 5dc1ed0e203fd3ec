package io.hotshard.bench.history;

import io.hotshard.client.HotshardClient;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes many calls in a closed loop, for loading and auditing, and retries those that are refused. */
public final class CallPipeline {
    private static final int DEFAULT_MAX_OUTSTANDING_CALLS = 16_384;
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
    private static final int MIN_RETRY_DELAY_MS = 50;

    private final HotshardClient client;
    private final int maxOutstandingCalls;
    private final Semaphore permits;
    private final AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();

    public CallPipeline(HotshardClient client) {
        this(client, DEFAULT_MAX_OUTSTANDING_CALLS);
    }

    public CallPipeline(HotshardClient client, int maxOutstandingCalls) {
        this.maxOutstandingCalls = maxOutstandingCalls;
        this.permits = new Semaphore(maxOutstandingCalls);
        this.client = client;
    }

    /**
     * Starts a call, and first waits if too many are outstanding.
     *
     * @param attempt submits the call with the given callback, with the same request ID each time
     * @param resultHandler runs on the client's event loop; its exception is thrown by a later method of this class
     */
    public <T> void submitCall(Consumer<CallCallback<T>> attempt, Consumer<T> resultHandler) {
        throwFirstFailure();
        permits.acquireUninterruptibly();
        long deadlineNs = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        attempt.accept(new CallCallback<>() {
            @Override
            public void handleResult(T result) {
                try {
                    resultHandler.accept(result);
                } catch (RuntimeException exception) {
                    firstFailure.compareAndSet(null, exception);
                }
                permits.release();
            }

            @Override
            public void handleError(CallException error) {
                if (error.getErrorCode().isRetryable() && System.nanoTime() - deadlineNs < 0) {
                    int delayMs = Math.max(MIN_RETRY_DELAY_MS, error.getRetryDelayMs());
                    var _ = client.getEventLoop().schedule(() -> attempt.accept(this), delayMs, TimeUnit.MILLISECONDS);
                } else {
                    firstFailure.compareAndSet(null, error);
                    permits.release();
                }
            }
        });
    }

    public void waitUntilDrained() {
        permits.acquireUninterruptibly(maxOutstandingCalls);
        permits.release(maxOutstandingCalls);
        throwFirstFailure();
    }

    private void throwFirstFailure() {
        RuntimeException failure = firstFailure.get();
        if (failure != null) {
            throw failure;
        }
    }
}
