package io.hotshard.cluster;

import io.hotshard.engine.batch.BatchFormat;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.replication.Replica;
import io.hotshard.storage.checkpoint.ChangedRows;
import io.hotshard.storage.disk.ReadRetrier;
import io.hotshard.storage.log.LogEntry;
import io.hotshard.storage.log.LogPosition;
import io.hotshard.storage.log.SegmentedLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log after a checkpoint, to find how much of it an incremental checkpoint can replace within the free space.
 * That frees a disk on which no whole checkpoint fits. See journal/bugs/storage/log-fills-disk.md.
 */
final class IncrementPlanner implements EffectSink {
    private static final int MAX_PART_BYTES = 256 * 1024;
    private static final int MIN_PARTS_PER_SEGMENT = 8;

    /** Once the keys take this much memory, the remaining log can only supersede them. */
    private static final long MAX_KEY_MEMORY_BYTES = 64L << 20;

    private final SegmentedLog log;
    private final ReadRetrier retrier;
    private final long checkpointIndex;
    private final long endIndex;
    private final ChangedRows changes = new ChangedRows();
    private final List<LogPosition> partEndPositions = new ArrayList<>();
    private long nextIndex;
    private boolean addsKeys = true;
    private boolean reading;
    private boolean closed;

    /** endIndex must be committed and applied. */
    IncrementPlanner(SegmentedLog log, ReadRetrier retrier, long checkpointIndex, long endIndex) {
        this.log = log;
        this.retrier = retrier;
        this.checkpointIndex = checkpointIndex;
        this.endIndex = endIndex;
        this.nextIndex = checkpointIndex + 1;
    }

    long getCheckpointIndex() {
        return checkpointIndex;
    }

    /** Starts the next read, unless one is running. */
    void continueReading() {
        if (!reading && nextIndex <= endIndex) {
            reading = true;
            int partBytes = Math.min(MAX_PART_BYTES, log.getSegmentBytes() / MIN_PARTS_PER_SEGMENT);
            log.readEntries(
                    nextIndex,
                    partBytes,
                    entries -> {
                        reading = false;
                        if (!closed && !entries.isEmpty()) {
                            addPart(entries.stream()
                                    .filter(entry -> entry.index() <= endIndex)
                                    .toList());
                        }
                    },
                    () -> retrier.scheduleRetry(() -> reading = false));
        }
    }

    boolean isComplete() {
        return nextIndex > endIndex;
    }

    private void addPart(List<LogEntry> entries) {
        LogEntry lastEntry = entries.getLast();
        addsKeys &= changes.getMemoryBytes() < MAX_KEY_MEMORY_BYTES;
        if (addsKeys) {
            changes.startPart();
            partEndPositions.add(new LogPosition(lastEntry.term(), lastEntry.index()));
        }
        entries.stream().filter(Replica::isBatch).forEach(entry -> BatchFormat.applyBatch(entry.payload(), this));
        nextIndex = lastEntry.index() + 1;
    }

    /**
     * Selects up to maxBytes of {@link #getChanges}. Returns the increment's start, or null if that frees no segment. It is
     * the first part that frees its last segment, since the rows of later ones would be stored twice.
     */
    @Nullable
    LogPosition selectStartPosition(long maxBytes) {
        int partCount = changes.countPartsWithin(maxBytes);
        long freedBytes = getFreedBytes(partCount);
        while (partCount > 0 && getFreedBytes(partCount - 1) == freedBytes) {
            partCount--;
        }
        changes.selectParts(partCount);
        return partCount == 0 ? null : partEndPositions.get(partCount - 1);
    }

    private long getFreedBytes(int partCount) {
        return log.getReclaimableBytes(
                partCount == 0
                        ? checkpointIndex
                        : partEndPositions.get(partCount - 1).index());
    }

    ChangedRows getChanges() {
        return changes;
    }

    /** Frees the changes, which no store may have taken over. */
    void close() {
        closed = true;
        changes.close();
    }

    @Override
    public void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        recordWrite(partitionHash, tableId, firstKey, secondKey, length);
    }

    @Override
    public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        recordWrite(partitionHash, tableId, firstKey, secondKey, 0);
    }

    @Override
    public void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        // Every checkpoint has all results.
    }

    private void recordWrite(long partitionHash, int tableId, long firstKey, long secondKey, int valueLength) {
        if (addsKeys) {
            changes.addWrite(partitionHash, tableId, firstKey, secondKey, valueLength);
        } else {
            changes.removeKey(partitionHash, tableId, firstKey, secondKey);
        }
    }
}
