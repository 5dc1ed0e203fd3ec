package io.hotshard.server.http;

import io.hotshard.api.ErrorCode;
import io.hotshard.api.HotshardException;
import io.hotshard.protocol.RateLimitedLog;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Counts a node's failed HTTP calls, which may have reached no shard, and logs them and slow ones. Thread-safe. */
public final class HttpCallMonitor {
    private final AtomicLongArray countsByCode = new AtomicLongArray(ErrorCode.values().length);
    private final RateLimitedLog slowCallLog =
            new RateLimitedLog(LoggerFactory.getLogger(HttpCallMonitor.class)::warn, "Slow HTTP call");
    private final RateLimitedLog failedCallLog =
            new RateLimitedLog(LoggerFactory.getLogger(HttpCallMonitor.class)::warn, "Failed HTTP call");

    public Map<String, Long> getCounts() {
        Map<String, Long> counts = new TreeMap<>();
        for (ErrorCode code : ErrorCode.values()) {
            counts.put(code.name(), countsByCode.get(code.ordinal()));
        }
        return counts;
    }

    void recordCall(JsonCall call, long startNs, @Nullable Throwable failure) {
        long nowNs = System.nanoTime();
        Supplier<String> details = () -> call + " forwardedMs=" + TimeUnit.NANOSECONDS.toMillis(nowNs - startNs);
        if (failure instanceof HotshardException error) {
            countsByCode.incrementAndGet(error.getErrorCode().ordinal());
            failedCallLog.logWarning(
                    nowNs, () -> details.get() + " error=" + error.getErrorCode() + ": " + error.getMessage());
        } else if (nowNs - startNs >= RateLimitedLog.SLOW_CALL_NS) {
            slowCallLog.logWarning(nowNs, details);
        }
    }
}
