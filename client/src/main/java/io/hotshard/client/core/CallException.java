package io.hotshard.client.core;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.api.Outcome;
import io.hotshard.api.RequestId;
import org.jspecify.annotations.Nullable;

/** The error that ended a call. Its outcome covers all the attempts of that call. */
public final class CallException extends HotshardException {
    private final transient @Nullable RequestId requestId;
    private final int retryDelayMs;
    private final boolean isFinal;

    public CallException(
            ErrorCode errorCode, Outcome outcome, String message, @Nullable RequestId requestId, int retryDelayMs) {
        this(errorCode, outcome, message, requestId, retryDelayMs, false);
    }

    public CallException(
            ErrorCode errorCode,
            Outcome outcome,
            String message,
            @Nullable RequestId requestId,
            int retryDelayMs,
            boolean isFinal) {
        super(errorCode, outcome, message);
        this.isFinal = isFinal;
        this.requestId = requestId;
        this.retryDelayMs = retryDelayMs;
    }

    /** Returns the ID with which to retry. It is never null for a write whose outcome is UNKNOWN. */
    public @Nullable RequestId getRequestId() {
        return requestId;
    }

    /** Returns the least delay that the shard asked for before a retry, or 0. */
    public int getRetryDelayMs() {
        return retryDelayMs;
    }

    /** Returns whether the error is the request's result, so that its outcome covers all calls with the request ID. */
    public boolean isFinal() {
        return isFinal;
    }
}
