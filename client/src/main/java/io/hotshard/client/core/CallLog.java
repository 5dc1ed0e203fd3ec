package io.hotshard.client.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.TransactionFunction;
import io.hotshard.protocol.RateLimitedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the slow and failed calls of all clients in the process. No node sees the time that a call waits for credit. */
final class CallLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(CallLog.class);
    private static final RateLimitedLog SLOW_CALLS = new RateLimitedLog(LOGGER::warn, "Slow call");
    private static final RateLimitedLog FAILED_CALLS = new RateLimitedLog(LOGGER::warn, "Failed call");

    private CallLog() {}

    static void recordResult(PendingCall<?> call, long nowNs) {
        if (nowNs - call.submittedNs >= RateLimitedLog.SLOW_CALL_NS) {
            logCall(SLOW_CALLS, call, null, nowNs);
        }
    }

    /** TOO_LARGE is how a bulk function tells its caller to divide the work. */
    static void recordFailure(PendingCall<?> call, ErrorCode code, long nowNs) {
        if (code != ErrorCode.TOO_LARGE || call.function == null || !call.function.isBulk()) {
            logCall(FAILED_CALLS, call, code, nowNs);
        }
    }

    private static void logCall(RateLimitedLog log, PendingCall<?> call, @Nullable ErrorCode code, long nowNs) {
        TransactionFunction<?, ?> function = call.function;
        if (function != null) {
            long sentNs = Math.min(call.lastSentNs, nowNs);
            log.logWarning(
                    nowNs,
                    () -> "requestId=" + call.getRequestId() + " function=" + function + " partition="
                            + function.getHomeKind().formatPartition(call.getPartitionHash()) + " beforeLastAttemptMs="
                            + NANOSECONDS.toMillis(sentNs - call.submittedNs) + " lastAttemptMs="
                            + NANOSECONDS.toMillis(nowNs - sentNs) + (code == null ? "" : " error=" + code));
        }
    }
}
