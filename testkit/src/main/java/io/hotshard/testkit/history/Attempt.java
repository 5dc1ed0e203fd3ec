package io.hotshard.testkit.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call, as its client saw it. All times of a history come from one clock.
 *
 * @param requestId shared by all attempts of a request; null for a read-only call
 * @param startNs a time before the call was sent
 * @param endNs a time after its reply arrived
 * @param observedLists for OK, the elements of each list that each operation observed, in order
 */
public record Attempt(
        @Nullable String requestId,
        Transaction transaction,
        long startNs,
        long endNs,
        Status status,
        List<List<Long>> observedLists) {
    public enum Status {
        OK,
        TOO_SHORT,
        TOO_LONG,
        FUNCTION_FAILED,
        /** No attempt of the request has an effect. */
        REQUEST_CANCELLED,
        /** An error which promises that this attempt has no effect. */
        NOT_APPLIED,
        /** An error after which this attempt may take effect at any time. */
        UNKNOWN;

        /** Returns whether every retry must end with the same status. */
        public boolean isResult() {
            return this != NOT_APPLIED && this != UNKNOWN;
        }
    }
}
