package io.hotshard.cluster;

import io.hotshard.storage.log.SegmentedLog;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Periodically ends the log's last segment and asks for a checkpoint, so that a shard with few writes also compacts its deleted
 * values. See journal/design/delete-partition.md.
 */
final class LogAgeLimit {
    private final SegmentedLog log;
    private @Nullable Long intervalStartNs;

    /** The last entry of the segment that it has ended last. */
    private long requiredIndex;

    LogAgeLimit(SegmentedLog log) {
        this.log = log;
    }

    void poll(long nowNs, long intervalMs) {
        if (intervalStartNs == null) {
            intervalStartNs = nowNs;
        } else if (nowNs - intervalStartNs >= TimeUnit.MILLISECONDS.toNanos(intervalMs)) {
            intervalStartNs = nowNs;
            requiredIndex = log.getLastIndex();
            log.endSegment();
        }
    }

    boolean isCheckpointDue(long checkpointIndex, long appliedIndex) {
        return checkpointIndex < requiredIndex && requiredIndex <= appliedIndex;
    }
}
