package io.hotshard.engine.move;

import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.protocol.ShardRange;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Decides when the range of a {@link RangeCopy} is not served: before its handoff, and while its changes are far ahead
 * of the destination. A freeze lasts as long as the copy makes progress. After a timeout, the next one waits until the
 * cause has ended, so a shard that is down costs the range one pause.
 */
final class RangeFreeze {
    private enum State {
        SERVING,
        /** Frozen until the destination has caught up with the changes. */
        THROTTLED,
        /** Frozen until the handoff, or a timeout. */
        AWAITING_HANDOFF;

        boolean allowsTransitionTo(State next) {
            return next != this && (this != AWAITING_HANDOFF || next == SERVING);
        }
    }

    private static final long MIN_TIMEOUT_NS = 60_000_000;

    /** The return of a lent row needs commits of both shards, as a chunk does. */
    private static final int ROUND_TRIPS_PER_TIMEOUT = 3;

    private static final int MAX_TIMEOUT_DOUBLINGS = 5;
    private static final long RETRY_INTERVAL_NS = 1_000_000_000;

    private final RangeCopy copy;
    private final Ownership ownership;
    private final ShardMetadata metadata;
    private final ToLongFunction<ShardRange> oldestLoanId;
    private State state = State.SERVING;
    private int timeoutCount;
    private long startNs;
    private long nextHandoffAttemptNs;
    private long lastTimeoutNs = Long.MIN_VALUE;

    /** The loans through this ID can have caused the last timeout. */
    private long lastOverdueLoanId = Long.MIN_VALUE;

    RangeFreeze(RangeCopy copy, MoveContext context) {
        this.copy = copy;
        this.ownership = context.ownership();
        this.metadata = context.metadata();
        this.oldestLoanId = context.oldestLoanId();
    }

    boolean isFrozen() {
        return state != State.SERVING;
    }

    int getAttemptCount() {
        return timeoutCount + 1;
    }

    long computePauseMs(long nowNs) {
        return TimeUnit.NANOSECONDS.toMillis(nowNs - startNs);
    }

    void updateFreeze(long nowNs) {
        if (isFrozen() && nowNs - Math.max(startNs, copy.getLastAcknowledgementNs()) >= computeTimeoutNs()) {
            timeoutCount++;
            lastTimeoutNs = nowNs;
            lastOverdueLoanId = metadata.getLastId();
            nextHandoffAttemptNs = nowNs + RETRY_INTERVAL_NS;
            transitionTo(State.SERVING, nowNs);
        } else if (state == State.THROTTLED || (state == State.SERVING && copy.isAdvancingSince(lastTimeoutNs))) {
            State next = selectNextState(nowNs);
            if (next != state) {
                transitionTo(next, nowNs);
            }
        }
    }

    private State selectNextState(long nowNs) {
        if (copy.isScanAcknowledged() && nowNs >= nextHandoffAttemptNs) {
            nextHandoffAttemptNs = nowNs + RETRY_INTERVAL_NS;
            if (oldestLoanId.applyAsLong(copy.range) > lastOverdueLoanId) {
                return State.AWAITING_HANDOFF;
            }
        }
        long maxChangeBytes = isFrozen() ? copy.getThrottleBytes() / 4 * 3 : copy.getThrottleBytes();
        return copy.getChangeBytes() <= maxChangeBytes ? State.SERVING : State.THROTTLED;
    }

    private void transitionTo(State next, long nowNs) {
        assert state.allowsTransitionTo(next) : "a range's freeze cannot go from " + state + " to " + next;
        if (next == State.SERVING) {
            ownership.setFrozenRange(null);
        } else if (state == State.SERVING) {
            startNs = nowNs;
            ownership.setFrozenRange(copy.range);
        }
        state = next;
    }

    private long computeTimeoutNs() {
        return Math.max(MIN_TIMEOUT_NS, ROUND_TRIPS_PER_TIMEOUT * copy.getMinRoundTripNs())
                << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLINGS);
    }
}
