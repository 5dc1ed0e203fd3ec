package io.hotshard.client.core;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import io.hotshard.api.Priority;
import io.hotshard.api.RequestId;
import io.hotshard.api.TransactionFunction;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.protocol.CallError;
import io.hotshard.protocol.Directory;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.transport.read.ReadGroup;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A call from its submission to its callback. It is in exactly one collection: the calls that wait for the directory,
 * the calls in backoff, a {@link ShardRoute}'s queue, a {@link NodeConnection}'s unanswered calls, or {@link MergedReads}.
 */
public abstract sealed class PendingCall<T> permits FunctionCall, ExportCall {
    static final String RESULT_MISMATCH = "the result does not match the client's declaration: ";

    final CallCallback<T> callback;
    /** For the log. Null for an export, and for a call that a node forwards. */
    @Nullable
    TransactionFunction<?, ?> function;

    /** Null until the submission, unless the call is forwarded for another caller. */
    private @Nullable SeenPositions positions;

    /** Null unless a node forwards the call for another caller. */
    private @Nullable BooleanSupplier revocationCheck;

    long submittedNs;
    long lastSentNs = Long.MAX_VALUE;
    long deadlineNs;
    /** When the call last entered a {@link CallQueue}. */
    long queuedNs;
    /** In backoff, the time of the retry; in flight, the time at which the attempt counts as lost. */
    long retryTimeNs;
    /** The shard and ID of the latest attempt. */
    int shardId;

    int callId;
    int refusalCount;
    /** The latest refusal by a leader, which explains a failure better than a redirect that follows it. */
    @Nullable
    CallError leaderRefusal;
    /** UNKNOWN from the first attempt that was sent and not definitely refused. It never changes back. */
    Outcome outcome = Outcome.NOT_APPLIED;

    boolean isComplete;

    /** Set only for a failure that is logged. */
    long failedNs = Long.MIN_VALUE;

    /** The reads for which this call is sent. Only they count toward the client's limits. */
    @Nullable
    ReadGroup<?> carriedGroup;

    // The links of IncompleteCalls.
    @Nullable
    IncompleteCalls owner;

    @Nullable
    PendingCall<?> previous;

    @Nullable
    PendingCall<?> next;

    PendingCall(CallCallback<T> callback) {
        this.callback = callback;
    }

    /** Sets the caller's positions, unless the call has some. */
    public final void bindPositions(SeenPositions callerPositions) {
        if (positions == null) {
            positions = callerPositions;
        }
    }

    public final void setRevocationCheck(BooleanSupplier isRevoked) {
        revocationCheck = isRevoked;
    }

    final boolean isRevoked() {
        return revocationCheck != null && revocationCheck.getAsBoolean();
    }

    final SeenPositions getPositions() {
        return Objects.requireNonNull(positions);
    }

    final HistoryPosition getSeenPosition() {
        return getPositions().getPosition(shardId);
    }

    final void recordPosition(int replyShardId, HistoryPosition position) {
        getPositions().recordPosition(replyShardId, position);
    }

    abstract int findShardId(Directory directory);

    abstract long getPartitionHash();

    abstract Priority getPriority();

    abstract boolean requiresAdminToken();

    abstract int getArgumentBytes();

    abstract @Nullable RequestId getRequestId();

    abstract T decodeResult(ByteReader reader);

    /** Fails a call that {@link ClientCore} does not hold, or no longer holds. */
    public final void reportError(ErrorCode code, String message) {
        deliverError(new CallException(code, outcome, message, getRequestId(), 0));
    }

    final void reportError(CallError error) {
        Outcome finalOutcome = error.isFinal() ? error.outcome() : outcome;
        deliverError(new CallException(
                error.code(), finalOutcome, error.message(), getRequestId(), error.retryDelayMs(), error.isFinal()));
    }

    /** Fails this call with the error of the call that was sent for it. */
    final void repeatError(CallException error) {
        deliverError(new CallException(
                error.getErrorCode(),
                error.getOutcome(),
                String.valueOf(error.getMessage()),
                getRequestId(),
                error.getRetryDelayMs(),
                error.isFinal()));
    }

    final void reportResult(ByteReader reader) {
        T result;
        try {
            result = decodeResult(reader);
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (Throwable e) {
            outcome = Outcome.UNKNOWN;
            reportError(ErrorCode.FUNCTION_FAILED, RESULT_MISMATCH + e);
            return;
        }
        markComplete();
        callback.handleResult(result);
    }

    private void deliverError(CallException error) {
        markComplete();
        if (failedNs != Long.MIN_VALUE) {
            CallLog.recordFailure(this, error.getErrorCode(), failedNs);
        }
        callback.handleError(error);
    }

    private void markComplete() {
        isComplete = true;
        if (owner != null) {
            owner.removeCall(this);
        }
    }
}
