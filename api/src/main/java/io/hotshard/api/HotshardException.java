package io.hotshard.api;

import org.jspecify.annotations.Nullable;

/** A call ended without a result. Errors are frequent under overload, so this exception has no stack trace. */
public class HotshardException extends RuntimeException {
    private final ErrorCode errorCode;
    private final Outcome outcome;

    public HotshardException(ErrorCode errorCode, Outcome outcome, String message) {
        super(message, null, false, false);
        this.errorCode = errorCode;
        this.outcome = outcome;
    }

    /** Creates an exception that has a stack trace. */
    protected HotshardException(ErrorCode errorCode, Outcome outcome, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.errorCode = errorCode;
        this.outcome = outcome;
    }

    public ErrorCode getErrorCode() {
        return errorCode;
    }

    public Outcome getOutcome() {
        return outcome;
    }
}
