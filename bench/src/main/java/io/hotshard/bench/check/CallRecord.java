package io.hotshard.bench.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.bench.check.Caller.Transport;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One call as its client saw it: a line of a history file. It has a result, or else an error.
 *
 * @param groupId calls of different groups access disjoint rows
 * @param requestId shared by all calls of one request; null for a read
 * @param expectedError set if the call is invalid on purpose, so that it must be refused and have no effect
 * @param startNs a time before the call was sent, on the clock of the whole history
 * @param endNs a time after the call ended
 * @param watchId set for a result of a watch, whose startNs is that of the watch
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record CallRecord(
        Phase phase,
        long groupId,
        int clientIndex,
        Transport transport,
        @Nullable String requestId,
        String function,
        JsonNode arguments,
        @Nullable ErrorCode expectedError,
        long startNs,
        long endNs,
        @Nullable JsonNode result,
        @Nullable Failure error,
        @Nullable Long watchId) {
    enum Phase {
        /** Faults are allowed, and a request may end without a result. */
        LOAD,
        /** The faults have ended, so every request must get a result. */
        RECOVERY,
        /** Reads of all rows, after every other call and every scheduled call. */
        FINAL_READ
    }

    record Failure(ErrorCode code, Outcome outcome, String message) {}

    CallRecord {
        // Jackson reads an absent JsonNode as NullNode.
        result = result == null || result.isNull() ? null : result;
        if (function == null || arguments == null || phase == null || (result == null) == (error == null)) {
            throw new IllegalArgumentException("a call needs phase, function, arguments, and one of result and error");
        }
    }

    /** Returns whether this is the stored answer of its request, which every retry must repeat. */
    boolean hasAnswer() {
        return result != null || requireError().code() == ErrorCode.FUNCTION_FAILED;
    }

    boolean mayHaveExecuted() {
        return hasAnswer() || requireError().outcome() != Outcome.NOT_APPLIED;
    }

    /** Returns the error of a call that has no result. */
    Failure requireError() {
        return Objects.requireNonNull(error);
    }
}
