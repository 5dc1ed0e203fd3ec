package io.hotshard.cluster;

import io.hotshard.replication.Replica;
import io.hotshard.storage.log.RetainedLog;
import io.hotshard.storage.log.TimeMarker;

/**
 * Gives the retained files of earlier openings their age. This node's wall clock alone ages nothing, because it can be wrong.
 * Until a time is confirmed, only the last batch's time and this replica's uptime count.
 */
final class RetainedLogDater {
    /** Without a confirmed time, each restart loses up to this much uptime. */
    private static final long UNCONFIRMED_STORE_INTERVAL_MS = 1_000;

    private static final long CONFIRMED_STORE_INTERVAL_MS = 10_000;

    private final RetainedLog retained;

    /** A time that the shard has reached, minus the monotonic time. */
    private long offsetMs = Long.MIN_VALUE;

    RetainedLogDater(RetainedLog retained) {
        this.retained = retained;
    }

    /** confirmedTimeMs is {@link Replica#getConfirmedTimeMs}, and batchTimeMs the time of the last applied batch. */
    void dateSegments(long monotonicMs, long wallTimeMs, long confirmedTimeMs, long batchTimeMs) {
        if (confirmedTimeMs != Replica.UNKNOWN_TIME) {
            retained.dateRecoveredSegments(monotonicMs, confirmedTimeMs, batchTimeMs);
            retained.finishDating();
            storeTime(confirmedTimeMs, batchTimeMs, CONFIRMED_STORE_INTERVAL_MS);
            return;
        }
        offsetMs = Math.max(
                offsetMs, Math.max(batchTimeMs, retained.getTimeMarker().getTimeMs()) - monotonicMs);
        long reachedTimeMs = monotonicMs + offsetMs;
        // reachedTimeMs can precede a file's correct time, so a later file gets the age 0.
        retained.dateRecoveredSegments(monotonicMs, Math.min(reachedTimeMs, wallTimeMs), reachedTimeMs);
        storeTime(reachedTimeMs, batchTimeMs, UNCONFIRMED_STORE_INTERVAL_MS);
    }

    /** The batches of a busy shard make the marker unnecessary. */
    private void storeTime(long timeMs, long batchTimeMs, long intervalMs) {
        TimeMarker marker = retained.getTimeMarker();
        boolean isMarkerAhead = marker.getTimeMs() > timeMs + intervalMs;
        if (isMarkerAhead
                || (retained.getSizeBytes() > 0 && timeMs >= Math.max(batchTimeMs, marker.getTimeMs()) + intervalMs)) {
            marker.storeTime(timeMs);
        }
    }
}
