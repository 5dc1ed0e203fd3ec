package io.hotshard.client.core;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * The calls whose callback has not started. It is independent of the collections of {@link ClientCore}, from which an
 * exception can drop calls. A call removes itself when it completes. Adding and removing allocate nothing.
 */
public final class IncompleteCalls {
    private @Nullable PendingCall<?> first;

    public void addCall(PendingCall<?> call) {
        call.owner = this;
        call.next = first;
        if (first != null) {
            first.previous = call;
        }
        first = call;
    }

    public void moveCallsTo(IncompleteCalls target) {
        for (PendingCall<?> call; (call = first) != null; ) {
            removeCall(call);
            target.addCall(call);
        }
    }

    /** Fails all calls with UNAVAILABLE. Their core must not run again. Any call that was ever sent is UNKNOWN. */
    public void failCalls(String message) {
        for (PendingCall<?> call; (call = first) != null; ) {
            if (call.lastSentNs != Long.MAX_VALUE) {
                call.outcome = Outcome.UNKNOWN;
            }
            call.reportError(ErrorCode.UNAVAILABLE, message);
        }
    }

    void removeCall(PendingCall<?> call) {
        if (call.previous == null) {
            first = call.next;
        } else {
            call.previous.next = call.next;
        }
        if (call.next != null) {
            call.next.previous = call.previous;
        }
        call.owner = null;
        call.previous = null;
        call.next = null;
    }
}
