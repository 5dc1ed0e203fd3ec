package io.hotshard.api;

/** Why a request has no result. Ordinals are wire and storage values, so add new constants at the end. */
public enum ErrorCode {
    INVALID_ARGUMENT,
    INVALID_REQUEST_ID,
    UNAUTHENTICATED,
    PERMISSION_DENIED,
    UNKNOWN_FUNCTION,
    TOO_LARGE,
    REQUEST_ID_CONFLICT,
    REQUEST_EXPIRED,
    OVERLOADED,
    UNAVAILABLE,
    TIMEOUT,
    FUNCTION_FAILED,
    /** A cancellation is the request's result, so it has had no effect and never will. */
    REQUEST_CANCELLED,
    /** The shard lacks a commit that this client has seen. Its calls there fail until an operator restores or gives up that commit. */
    COMMIT_MISSING,
    /** An operator has given up a commit that this client has seen. Its later calls proceed without that commit. */
    COMMIT_LOST,
    /** No replica has the changes that follow a cursor of the change feed. */
    CURSOR_EXPIRED,
    /** The cluster lacks commits on which a cursor of the change feed depends. */
    HISTORY_LOST,
    /** An operator has paused the function. The request ID stays unused. */
    FUNCTION_PAUSED;

    /** Returns whether a retry with the same request ID can produce a result. */
    public boolean isRetryable() {
        return this == OVERLOADED || this == UNAVAILABLE || this == TIMEOUT;
    }
}
