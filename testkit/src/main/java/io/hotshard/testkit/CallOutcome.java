package io.hotshard.testkit;

import io.hotshard.api.HotshardException;
import io.hotshard.api.RequestId;
import io.hotshard.api.Result;
import org.jspecify.annotations.Nullable;

/**
 * How one client's call ended: with a result or else an error. Times are simulated.
 *
 * @param requestId null for a read-only function
 */
public record CallOutcome<V extends Record>(
        @Nullable RequestId requestId,
        long startNs,
        long endNs,
        @Nullable Result<V> result,
        @Nullable HotshardException error) {
    /** Returns the result, or throws AssertionError if the call ended with an error. */
    public Result<V> requireResult() {
        if (result == null) {
            throw new AssertionError("the call has no result", error);
        }
        return result;
    }
}
