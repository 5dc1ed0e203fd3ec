package io.hotshard.api;

/** A {@link FunctionMonitor} refused to start an execution. Applications do not throw it. */
public final class FunctionRefusedException extends HotshardException {
    public FunctionRefusedException(ErrorCode errorCode, Outcome outcome, String message) {
        super(errorCode, outcome, message);
    }
}
