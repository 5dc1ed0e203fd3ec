package io.hotshard.engine.scheduling;

import io.hotshard.api.ScheduledCall;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.storage.rows.RowStore;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads the rows of scheduled calls in key order, each once it is due, up to an exclusive end key. */
final class DueCallCursor {
    static final ScheduledCall LAST_KEY = new ScheduledCall(Long.MAX_VALUE, Long.MAX_VALUE);
    private static final Comparator<ScheduledCall> KEY_ORDER =
            Comparator.comparingLong(ScheduledCall::timeMs).thenComparingLong(ScheduledCall::callId);

    private final ScheduledCall endKey;
    private ScheduledCall position = new ScheduledCall(Long.MIN_VALUE, 0);
    private long nextDueMs = Long.MIN_VALUE;

    DueCallCursor(ScheduledCall endKey) {
        this.endKey = endKey;
    }

    /** Returns the key below which all rows have been read. */
    ScheduledCall getPosition() {
        return position;
    }

    /** Returns a time before which no unread call is due, or Long.MAX_VALUE if none is left. */
    long getNextDueMs() {
        return nextDueMs;
    }

    void includeKey(ScheduledCall newKey) {
        nextDueMs = Math.min(nextDueMs, newKey.timeMs());
        if (KEY_ORDER.compare(newKey, position) < 0) {
            // The cursor has passed a call of a range that is still arriving.
            position = newKey;
        }
    }

    /** Returns the hash of the home partition of each call. */
    Map<ScheduledCall, Long> readDueRows(RowStore rows, long shardTimeMs, int maxRowCount) {
        Map<ScheduledCall, Long> dueRows = new LinkedHashMap<>();
        nextDueMs = Long.MAX_VALUE;
        rows.scanPartition(
                SystemTables.PARTITION_HASH,
                SystemTables.SCHEDULED_CALLS,
                position.timeMs(),
                position.callId(),
                (_, _, timeMs, callId, value, _) -> {
                    ScheduledCall key = new ScheduledCall(timeMs, callId);
                    if (KEY_ORDER.compare(key, endKey) >= 0) {
                        return false;
                    }
                    if (timeMs > shardTimeMs || dueRows.size() == maxRowCount) {
                        nextDueMs = timeMs;
                        return false;
                    }
                    dueRows.put(key, SystemTables.readHomeHash(value, 0));
                    position = new ScheduledCall(timeMs, callId + 1);
                    return true;
                });
        return dueRows;
    }
}
