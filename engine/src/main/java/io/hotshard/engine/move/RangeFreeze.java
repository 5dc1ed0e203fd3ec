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
    private static final long MIN_TIMEOUT_NS = 60_000_000;

    /** The return of a lent row needs commits of both shards, as a chunk does. */
    private static final int ROUND_TRIPS_PER_TIMEOUT = 3;

    private static final int MAX_TIMEOUT_DOUBLINGS = 5;
    private static final long RETRY_INTERVAL_NS = 1_000_000_000;

    private final RangeCopy copy;
    private final Ownership ownership;
    private final ShardMetadata metadata;
    private final ToLongFunction<ShardRange> oldestLoanId;
    private boolean frozen;
    private boolean isHandoffDue;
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
        return frozen;
    }

    int getAttemptCount() {
        return timeoutCount + 1;
    }

    long computePauseMs(long nowNs) {
        return TimeUnit.NANOSECONDS.toMillis(nowNs - startNs);
    }

    void updateFreeze(long nowNs) {
        if (frozen && nowNs - Math.max(startNs, copy.getLastAcknowledgementNs()) >= computeTimeoutNs()) {
            timeoutCount++;
            lastTimeoutNs = nowNs;
            lastOverdueLoanId = metadata.getLastId();
            isHandoffDue = false;
            nextHandoffAttemptNs = nowNs + RETRY_INTERVAL_NS;
            endFreeze();
        } else if (frozen || copy.isAdvancingSince(lastTimeoutNs)) {
            if (!isHandoffDue && copy.isScanAcknowledged() && nowNs >= nextHandoffAttemptNs) {
                isHandoffDue = oldestLoanId.applyAsLong(copy.range) > lastOverdueLoanId;
                nextHandoffAttemptNs = nowNs + RETRY_INTERVAL_NS;
            }
            long throttleBytes = copy.getThrottleBytes();
            if (!isHandoffDue && copy.getChangeBytes() <= (frozen ? throttleBytes / 4 * 3 : throttleBytes)) {
                endFreeze();
            } else if (!frozen) {
                frozen = true;
                startNs = nowNs;
                ownership.setFrozenRange(copy.range);
            }
        }
    }

    private void endFreeze() {
        if (frozen) {
            frozen = false;
            ownership.setFrozenRange(null);
        }
    }

    private long computeTimeoutNs() {
        return Math.max(MIN_TIMEOUT_NS, ROUND_TRIPS_PER_TIMEOUT * copy.getMinRoundTripNs())
                << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLINGS);
    }
}
