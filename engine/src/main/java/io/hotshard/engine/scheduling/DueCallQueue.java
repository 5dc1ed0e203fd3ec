package io.hotshard.engine.scheduling;

import io.hotshard.api.ScheduledCall;
import io.hotshard.engine.scheduling.DueCallCursor.RowFilter;

/** Due calls that wait for their start, in key order. They are the rows of a key range that filter accepts. */
final class DueCallQueue {
    private static final int MAX_PERMIT_COUNT = 1024;

    /** By this lag, a queue is a backlog rather than some calls with about the same time. */
    private static final long MIN_BACKLOG_LAG_MS = 20;

    /** With this many calls, a queue is a backlog whatever its lag. */
    private static final int MIN_BACKLOG_CALL_COUNT = 256;

    final long partitionHash;
    final DueCallCursor cursor;
    final RowFilter filter;

    /** The exclusive end of the range. */
    ScheduledCall endKey;

    /** How many calls can start unpaced, because clients have scheduled as many. */
    int permitCount;

    /** The queue's balance in the deficit round robin of {@link DueCallQueues}. */
    long creditNs;

    int pacedStartCount;

    /** The calls that were added and have not started. Includes those that were cancelled since. */
    long callCount;

    /** Whether the first call needs loans that no reserved permit covers. */
    boolean requiresPace;

    /** The calls up to this time have waited for the partition lock, and do not wait again. */
    long lockExemptTimeMs = Long.MIN_VALUE;

    /** No call overtakes those before this key. */
    private ScheduledCall orderedEndKey = DueCallCursor.FIRST_KEY;

    DueCallQueue(long partitionHash, ScheduledCall firstKey, ScheduledCall endKey, RowFilter filter) {
        this.partitionHash = partitionHash;
        this.cursor = new DueCallCursor(firstKey);
        this.endKey = endKey;
        this.filter = filter;
    }

    /** With isOrdered, no later call starts before that of key. */
    void addCall(ScheduledCall key, boolean isOrdered) {
        cursor.includeKey(key);
        callCount++;
        if (!DueCallCursor.isBefore(key, endKey)) {
            endKey = DueCallCursor.computeNextKey(key);
        }
        if (isOrdered && !DueCallCursor.isBefore(key, orderedEndKey)) {
            orderedEndKey = DueCallCursor.computeNextKey(key);
        }
    }

    void addPermit() {
        permitCount = Math.min(permitCount + 1, MAX_PERMIT_COUNT);
    }

    boolean isEmpty() {
        return !DueCallCursor.isBefore(cursor.getPosition(), endKey);
    }

    boolean coversKey(ScheduledCall key) {
        return !DueCallCursor.isBefore(key, cursor.getPosition()) && DueCallCursor.isBefore(key, endKey);
    }

    /** Returns whether a call that a client has scheduled for timeMs may start before the calls of this queue. */
    boolean canBeOvertaken(long timeMs) {
        return (callCount >= MIN_BACKLOG_CALL_COUNT || cursor.getPosition().timeMs() <= timeMs - MIN_BACKLOG_LAG_MS)
                && !DueCallCursor.isBefore(cursor.getPosition(), orderedEndKey);
    }
}
