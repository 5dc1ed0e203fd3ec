package io.hotshard.bench.generator;

import io.hotshard.api.Result;
import io.hotshard.bench.history.CallRecord;
import io.hotshard.bench.history.Status;
import io.hotshard.bench.workload.Operation;
import io.hotshard.bench.workload.Traffic.FollowUp;
import io.hotshard.client.core.CallCallback;
import io.hotshard.client.core.CallException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call from its creation to its result. It is its own callback, which saves an allocation. */
final class PendingCall extends CallRecord implements CallCallback<Result<?>> {
    final TrafficSender sender;
    final List<FollowUp> followUps;
    long scheduledUs;
    /** The expiry of the hold that the call names, or 0. */
    long holdExpiresAtUs;
    /** The client of the latest attempt, among those of sender. */
    int clientIndex;
    /** The other call with the same request ID. */
    @Nullable
    PendingCall twin;

    boolean isDuplicate;
    boolean isFollowUp;

    /** Whether another process sends the request too. */
    boolean isShared;
    /** Whether an error has been counted. Later attempts only find out the outcome, for the audit. */
    boolean hasFailed;

    PendingCall(Operation operation, TrafficSender sender, List<FollowUp> followUps) {
        super(operation);
        this.sender = sender;
        this.followUps = followUps;
    }

    @Override
    public void handleResult(Result<?> result) {
        sender.handleResult(this, result);
    }

    @Override
    public void handleError(CallException error) {
        sender.handleError(this, error);
    }

    /** Returns whether the call is a checkout that was scheduled while its hold was live, and was shed or executed too late. */
    boolean isFailedCheckout() {
        return operation == Operation.CHECKOUT_HOLD
                && scheduledUs < holdExpiresAtUs
                && (!status.isResult() || status == Status.HOLD_NOT_FOUND);
    }
}
