package io.hotshard.api;

/** Thrown by an argument record's constructor, or by a function, to refuse a call with INVALID_ARGUMENT. */
public final class InvalidArgumentException extends HotshardException {
    /** The message names the field and its value. */
    public InvalidArgumentException(String message) {
        super(ErrorCode.INVALID_ARGUMENT, Outcome.NOT_APPLIED, message);
    }
}
