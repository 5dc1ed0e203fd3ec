package io.hotshard.engine.call;

import io.hotshard.api.Empty;
import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.PartitionKind;
import io.hotshard.api.TransactionFunction;
import io.hotshard.engine.statistics.CallStatistics;
import io.hotshard.protocol.CallError;

/**
 * Replaces the arguments of a call that this version of the application cannot execute. Another version may have
 * executed the request, so the call is routed and looked up like any write, and is refused only if it has no result.
 *
 * @param outcome UNKNOWN if the constructor has failed for a reason that a later attempt need not have
 * @param isUndecodable whether the arguments do not fit this version's schema, so that they can fit a later one's
 */
public record InvalidCall(long partitionHash, ErrorCode code, Outcome outcome, String message, boolean isUndecodable) {
    private static final PartitionKind KIND = PartitionKind.define("unknown");

    public static final TransactionFunction<InvalidCall, Empty> FUNCTION = TransactionFunction.define(
                    CallStatistics.INVALID_CALL_NAME, InvalidCall.class, Empty.class)
            .homeIn(KIND, call -> KIND.getPartitionId(call.partitionHash()))
            .writes((_, call) -> {
                throw new IllegalStateException(call + " cannot be executed");
            });

    /**
     * Returns whether the error becomes the request's result. A client takes these codes as proof that none of its
     * attempts has an effect, so a delayed attempt must not execute under another version.
     */
    public boolean isFinal() {
        if (outcome == Outcome.UNKNOWN || isUndecodable) {
            return false;
        }
        return code == ErrorCode.INVALID_ARGUMENT || code == ErrorCode.TOO_LARGE || code == ErrorCode.FUNCTION_FAILED;
    }

    public boolean isTransient() {
        return outcome == Outcome.UNKNOWN || code == ErrorCode.OVERLOADED;
    }

    public CallError createError() {
        return new CallError(code, outcome, message);
    }
}
