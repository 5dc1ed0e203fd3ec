package io.hotshard.engine.execution;

import io.hotshard.engine.call.ClientCall;
import io.hotshard.engine.loan.LoanManager;
import io.hotshard.engine.request.RequestDeduplicator;
import io.hotshard.protocol.Frames;
import io.hotshard.protocol.RateLimitedLog;
import java.util.Comparator;
import org.slf4j.LoggerFactory;

/** Logs the call that has waited longest for rows. While their shard is down, it has no reply that would be logged. */
final class SlowCallDetector {
    private static final long CHECK_INTERVAL_NS = 1_000_000_000;

    private final RateLimitedLog log =
            new RateLimitedLog(LoggerFactory.getLogger(SlowCallDetector.class)::warn, "Slow call");
    private final RequestDeduplicator requests;
    private final LoanManager loans;
    private long nextCheckNs = Long.MIN_VALUE;
    private long lastSliceNs;

    SlowCallDetector(RequestDeduplicator requests, LoanManager loans) {
        this.requests = requests;
        this.loans = loans;
    }

    void logSlowestCall(long nowNs) {
        if (nowNs - lastSliceNs >= RateLimitedLog.SLOW_CALL_NS) {
            // This executor was stalled, and has yet to read the grants that arrived meanwhile.
            nextCheckNs = nowNs + CHECK_INTERVAL_NS;
        }
        lastSliceNs = nowNs;
        if (nowNs >= nextCheckNs) {
            nextCheckNs = nowNs + CHECK_INTERVAL_NS;
            requests.listWaitingCalls().stream()
                    .filter(call -> call.isParked() && nowNs - call.startNs >= RateLimitedLog.SLOW_CALL_NS)
                    .min(Comparator.comparingLong(call -> call.startNs))
                    .ifPresent(call -> log.logWarning(nowNs, () -> call.createTrace(nowNs) + describeWait(call)));
        }
    }

    private String describeWait(ClientCall call) {
        int shardId = loans.getAwaitedShardId(call);
        return shardId == Frames.NO_SHARD
                ? " waits for rows that are moving or fenced"
                : " waits for rows of shardId=" + shardId;
    }
}
