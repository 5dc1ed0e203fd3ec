package io.hotshard.bench.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * One call as its client saw it: a line of a history file. It has a result, or else an error and an outcome.
 *
 * @param groupId calls of different groups access disjoint rows
 * @param requestId shared by all calls of one request; null for a read
 * @param startNs a time before the call was sent, on the clock of the whole history
 * @param endNs a time after the call ended
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record CallRecord(
        Phase phase,
        long groupId,
        int clientIndex,
        @Nullable String requestId,
        String function,
        JsonNode arguments,
        long startNs,
        long endNs,
        @Nullable JsonNode result,
        @Nullable ErrorCode error,
        @Nullable Outcome outcome) {
    enum Phase {
        /** Faults are allowed, and a request may end without a result. */
        LOAD,
        /** The faults have ended, so every request must get a result. */
        RECOVERY,
        /** Reads of all rows, after every other call and every scheduled call. */
        FINAL_READ
    }

    CallRecord {
        // Jackson reads an absent JsonNode as NullNode.
        result = result == null || result.isNull() ? null : result;
        if (function == null || arguments == null || phase == null || (result == null) == (error == null)) {
            throw new IllegalArgumentException("a call needs phase, function, arguments, and one of result and error");
        }
    }

    /** Returns whether this is the stored answer of its request, which every retry must repeat. */
    boolean hasAnswer() {
        return result != null || error == ErrorCode.FUNCTION_FAILED;
    }

    boolean mayHaveExecuted() {
        return hasAnswer() || outcome != Outcome.NOT_APPLIED;
    }
}
