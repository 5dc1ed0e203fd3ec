package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/** Formats large results as JSON on a thread of their own, so that they delay no event loop. Thread-safe. */
final class ResultFormatter {
    /** Takes about a millisecond to format. */
    static final int MAX_INLINE_BYTES = 64 * 1024;
    /** No further result is queued beyond this, which is about two seconds of work. */
    static final long MAX_QUEUED_BYTES = 32 << 20;

    private static final Executor EXECUTOR = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("result-formatter").daemon().factory());

    private final AtomicLong queuedBytes = new AtomicLong();

    /** The future fails with OVERLOADED if result is large and the queue is full. */
    CompletableFuture<byte[]> formatResult(byte[] result, UnaryOperator<byte[]> format) {
        if (result.length <= MAX_INLINE_BYTES) {
            return CompletableFuture.completedFuture(format.apply(result));
        }
        if (queuedBytes.getAndAdd(result.length) >= MAX_QUEUED_BYTES) {
            queuedBytes.addAndGet(-result.length);
            return CompletableFuture.failedFuture(new HotshardException(
                    ErrorCode.OVERLOADED,
                    Outcome.UNKNOWN,
                    "the node dropped the result, because too many large results wait to be formatted"));
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    queuedBytes.addAndGet(-result.length);
                    return format.apply(result);
                },
                EXECUTOR);
    }
}
