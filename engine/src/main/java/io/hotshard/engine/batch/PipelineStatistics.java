package io.hotshard.engine.batch;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.hotshard.engine.statistics.CallTrace;
import io.hotshard.engine.statistics.PendingLatencies;
import io.hotshard.protocol.RateLimitedLog;
import org.slf4j.LoggerFactory;

/** Counts logged batches and released replies, and logs slow calls. */
public final class PipelineStatistics {

    private final RateLimitedLog slowCallLog =
            new RateLimitedLog(LoggerFactory.getLogger(PipelineStatistics.class)::warn, "Slow call");
    private long batchCount;
    private long batchBytes;
    private long replyCount;
    private CatalogFloor committedCatalogFloor = CatalogFloor.INITIAL;

    void recordBatch(int byteCount) {
        batchCount++;
        batchBytes += byteCount;
    }

    void recordRelease(int releasedReplyCount, PendingLatencies latencies, long nowNs) {
        replyCount += releasedReplyCount;
        CallTrace call = latencies.recordRelease(nowNs);
        if (call != null && nowNs - call.arrivalNs() >= RateLimitedLog.SLOW_CALL_NS) {
            slowCallLog.logWarning(nowNs, () -> call + " commitMs=" + NANOSECONDS.toMillis(nowNs - call.endNs()));
        }
    }

    void recordCommittedCatalogFloor(CatalogFloor floor) {
        committedCatalogFloor = floor;
    }

    /** Valid while the replica leads, when its rows can have a higher floor that has yet to commit. */
    public CatalogFloor getCommittedCatalogFloor() {
        return committedCatalogFloor;
    }

    public long countReplies() {
        return replyCount;
    }

    public long getBatchCount() {
        return batchCount;
    }

    public long getBatchBytes() {
        return batchBytes;
    }
}
