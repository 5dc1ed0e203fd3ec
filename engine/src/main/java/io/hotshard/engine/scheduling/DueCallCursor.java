package io.hotshard.engine.scheduling;

import io.hotshard.api.ScheduledCall;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.storage.rows.RowStore;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Reads the rows of scheduled calls in key order. */
final class DueCallCursor {
    static final ScheduledCall FIRST_KEY = new ScheduledCall(Long.MIN_VALUE, 0);

    private static final Comparator<ScheduledCall> KEY_ORDER =
            Comparator.comparingLong(ScheduledCall::timeMs).thenComparingLong(ScheduledCall::callId);

    /** Bounds the duration of one search. */
    private static final int MAX_SKIPPED_ROW_COUNT = 1024;

    interface RowFilter {
        boolean acceptsRow(ScheduledCall key, long homeHash);
    }

    record Row(ScheduledCall key, long homeHash) {}

    private ScheduledCall position;
    private long nextDueMs = Long.MIN_VALUE;
    private int skippedRowCount;
    private @Nullable Row foundRow;

    DueCallCursor(ScheduledCall position) {
        this.position = position;
    }

    static boolean isBefore(ScheduledCall key, ScheduledCall otherKey) {
        return KEY_ORDER.compare(key, otherKey) < 0;
    }

    static ScheduledCall computeNextKey(ScheduledCall key) {
        return new ScheduledCall(key.timeMs(), key.callId() + 1);
    }

    /** Returns the key below which all rows have been read. */
    ScheduledCall getPosition() {
        return position;
    }

    /** Returns a time before which no unread call is due, or Long.MAX_VALUE if no row is left. */
    long getNextDueMs() {
        return nextDueMs;
    }

    /** Returns how many rows the filter of the latest search has refused. */
    int getSkippedRowCount() {
        return skippedRowCount;
    }

    /** Makes the row of key unread. A new call can precede the position, which may be in another shard's IDs. */
    void includeKey(ScheduledCall key) {
        nextDueMs = Math.min(nextDueMs, key.timeMs());
        if (isBefore(key, position)) {
            position = key;
        }
    }

    void advancePast(ScheduledCall key) {
        position = computeNextKey(key);
    }

    /**
     * Advances to the first row before endKey that filter accepts, and returns it. That row stays unread. Returns null if
     * there is none, or if the search must be continued.
     */
    @Nullable
    Row findRow(RowStore rows, ScheduledCall endKey, RowFilter filter) {
        nextDueMs = Long.MAX_VALUE;
        skippedRowCount = 0;
        foundRow = null;
        rows.scanPartition(
                SystemTables.PARTITION_HASH,
                SystemTables.SCHEDULED_CALLS,
                position.timeMs(),
                position.callId(),
                (_, _, timeMs, callId, value, _) -> {
                    ScheduledCall key = new ScheduledCall(timeMs, callId);
                    if (isBefore(key, endKey) && skippedRowCount < MAX_SKIPPED_ROW_COUNT) {
                        long homeHash = SystemTables.readHomeHash(value, 0);
                        if (!filter.acceptsRow(key, homeHash)) {
                            skippedRowCount++;
                            advancePast(key);
                            return true;
                        }
                        position = key;
                        foundRow = new Row(key, homeHash);
                    }
                    nextDueMs = timeMs;
                    return false;
                });
        return foundRow;
    }

    /** Returns whether the latest search has read all rows before its endKey. */
    boolean hasReachedEnd() {
        return foundRow == null && skippedRowCount < MAX_SKIPPED_ROW_COUNT;
    }
}
