package io.hotshard.cluster;

import io.hotshard.engine.batch.BatchCounters;
import io.hotshard.replication.Replica;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.SegmentedLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Periodically ends the log's files and asks for a checkpoint, so that a shard with few writes also compacts its deleted
 * values. The first interval after an opening starts at the log's first batch. See journal/design/delete-partition.md.
 */
final class LogAgeLimit {
    private static final int READ_BYTES = 4096;

    /** A new replica first catches up, for at most this long and a hundredth of the interval. */
    private static final long MAX_SEARCH_DELAY_MS = 60_000;

    private final SegmentedLog log;
    private final boolean isNewLog;
    private @Nullable Long intervalStartNs;

    /** The last entry of the files that it has ended last. */
    private long requiredIndex;

    private boolean isFirstInterval = true;

    /** The shard's time in the log's first batch, or null until that has been read. */
    private @Nullable Long firstBatchTimeMs;

    /** The log has no batch through this index. */
    private long searchedIndex;

    private boolean reading;

    LogAgeLimit(SegmentedLog log) {
        this.log = log;
        this.isNewLog = log.getLastIndex() == 0;
    }

    /** A wrong timeMs can only shorten the first interval. */
    void poll(long nowNs, long timeMs, long intervalMs) {
        if (intervalStartNs == null) {
            intervalStartNs = nowNs;
        }
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(nowNs - intervalStartNs);
        long searchDelayMs = isNewLog ? Math.min(MAX_SEARCH_DELAY_MS, intervalMs / 100) : 0;
        if (isFirstInterval && firstBatchTimeMs == null && elapsedMs >= searchDelayMs) {
            searchFirstBatch();
        }
        if (elapsedMs >= intervalMs || (isFirstInterval && isFirstBatchOlderThan(intervalMs, timeMs))) {
            isFirstInterval = false;
            intervalStartNs = nowNs;
            requireCheckpoint(log.getLastIndex());
        }
    }

    /** Makes a checkpoint due that replaces all present files of the log, and that includes minIndex once the log does. */
    void requireCheckpoint(long minIndex) {
        requiredIndex = Math.max(minIndex, log.getLastIndex());
        log.endFiles();
    }

    boolean isCheckpointDue(long checkpointIndex, long appliedIndex) {
        // A new leader can have removed the last of those entries.
        long remainingIndex = Math.min(requiredIndex, log.getLastIndex());
        return checkpointIndex < remainingIndex && remainingIndex <= appliedIndex;
    }

    /** A batch that is as far in the future has an unknown age, and counts as old. */
    private boolean isFirstBatchOlderThan(long ageMs, long timeMs) {
        return firstBatchTimeMs != null && Math.abs(timeMs - firstBatchTimeMs) >= ageMs;
    }

    private void searchFirstBatch() {
        long fromIndex = Math.max(searchedIndex, log.getStartPosition().index()) + 1;
        if (!reading && fromIndex <= log.getLastIndex()) {
            reading = true;
            log.readEntries(fromIndex, READ_BYTES, this::searchEntries, () -> {
                reading = false;
                return true;
            });
        }
    }

    private void searchEntries(List<LogEntry> entries) {
        reading = false;
        for (LogEntry entry : entries) {
            long timeMs = Replica.isBatch(entry)
                    ? BatchCounters.readFrom(entry.payload()).timeMs()
                    : 0;
            if (timeMs != 0) {
                firstBatchTimeMs = timeMs;
                return;
            }
            searchedIndex = entry.index();
        }
    }
}
