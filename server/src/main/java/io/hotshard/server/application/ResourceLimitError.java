package io.hotshard.server.application;

/** Thrown inside application code that has exceeded a limit of {@link ExecutionGuard}. */
final class ResourceLimitError extends Error {
    ResourceLimitError(String message) {
        super(message);
    }
}
