package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.rows.RowStore;
import java.time.Duration;
import java.time.Instant;

/**
 * A shard's IDs. The time since the origin, at a fixed rate, gives the clock's ID, which exceeds every ID that the shard
 * has allocated, also in entries that it has lost. See journal/bugs/clocks-and-ids/restore-repeats-ids.md.
 */
final class IdCounter {
    /** The latest origin of any cluster. It is a constant, so no clock determines it, and no loss of data affects it. */
    static final long MAX_ORIGIN_MS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    /** More IDs than an executor can allocate in a millisecond. */
    private static final long MAX_IDS_PER_MILLI = 4096;

    /** Reached after 65 years. A later clock is ignored, which leaves 2^49 IDs below 2^53. */
    private static final long MAX_CLOCK_ID = (1L << 53) - (1L << 49);

    /** Bounds the IDs that are used up when the clocks go back, for example to 1970. */
    private static final long MAX_ORIGIN_SHIFT_MS = Duration.ofDays(366).toMillis();

    /** What the clock's ID advances in about three days. */
    private static final long MIN_RESTORE_GAP = 1L << 40;

    /** About 37 hours. Its IDs are fewer than MIN_RESTORE_GAP, so that gap covers one recovery. */
    private static final long MAX_RECOVERY_SKIP_MS = MIN_RESTORE_GAP / 2 / MAX_IDS_PER_MILLI;

    private long lastId;
    private long originMs;
    /** How far the origin is lowered because the counter was ahead of the clocks, which may have been behind. */
    private long shiftMs;
    /** The lowest difference between the quorum's time and the monotonic time since shiftMs was last reduced. */
    private long minClockOffsetMs = Long.MAX_VALUE;

    private long loggedOriginMs;
    private long loggedShiftMs;

    IdCounter(RowStore rows, ShardCounters stored) {
        lastId = stored.lastId();
        ByteReader reader = MetadataRows.readRow(rows, MetadataRows.ID_ORIGIN_KEY, new ByteWriter());
        if (reader != null) {
            reader.skipBytes(Long.BYTES);
            // The row of system schema 2 ends after the origin.
            shiftMs = reader.hasRemaining() ? reader.readLong() : 0;
        }
        originMs = Math.min(stored.idOriginMs() + shiftMs, MAX_ORIGIN_MS);
        loggedOriginMs = originMs;
        loggedShiftMs = shiftMs;
    }

    /** Returns the logged origin with its shift, or defaultOriginMs if the shard has never lowered it. */
    static long readOriginMs(RowStore rows, long defaultOriginMs) {
        ByteReader reader = MetadataRows.readRow(rows, MetadataRows.ID_ORIGIN_KEY, new ByteWriter());
        return reader == null ? defaultOriginMs : reader.readLong();
    }

    long getLastId() {
        return lastId;
    }

    /** Excludes the shift, which the next owner of a range derives from its own clocks. */
    long getOriginMs() {
        return originMs;
    }

    long allocateId() {
        return ++lastId;
    }

    void raiseLastId(long minLastId) {
        lastId = Math.max(lastId, minLastId);
    }

    /** Skips every ID that the shard can have allocated by quorumTimeMs. */
    void skipIds(long quorumTimeMs) {
        if (computeLeadMs(quorumTimeMs) <= 0) {
            shiftMs = 0;
        }
        long clockId = computeClockId(quorumTimeMs);
        if (clockId <= MAX_CLOCK_ID) {
            raiseLastId(clockId);
        }
    }

    /**
     * Skips the IDs that lost entries can have allocated from loggedTimeMs to quorumTimeMs, if the counter is too far ahead
     * for a shift of the origin. {@link #skipIds} then has no effect.
     */
    void continueAfterRecovery(long loggedTimeMs, long quorumTimeMs) {
        if (computeLeadMs(quorumTimeMs) - shiftMs > MAX_ORIGIN_SHIFT_MS) {
            lastId += Math.clamp(quorumTimeMs - loggedTimeMs, 0, MAX_RECOVERY_SKIP_MS) * MAX_IDS_PER_MILLI;
        }
    }

    /**
     * Keeps the clock's ID above a counter that has followed clocks that were ahead, here or on another shard. Clocks
     * that are behind look the same, so a step forward reduces the shift again.
     */
    void adjustOrigin(long quorumTimeMs, long monotonicMs) {
        long clockOffsetMs = quorumTimeMs - monotonicMs;
        minClockOffsetMs = Math.min(minClockOffsetMs, clockOffsetMs);
        if (clockOffsetMs - minClockOffsetMs > ShardTime.MAX_SKEW_MS) {
            minClockOffsetMs = clockOffsetMs;
            shiftMs = Math.clamp(computeLeadMs(quorumTimeMs), 0, shiftMs);
        }
        increaseShift(quorumTimeMs);
    }

    /** Continues the IDs of the shard from which a range arrives. */
    void continueAfterMove(long otherLastId, long otherOriginMs) {
        originMs = Math.min(originMs, otherOriginMs);
        raiseLastId(otherLastId);
    }

    /** Continues above the IDs that a backup's cluster has allocated, also after the backup. */
    void continueAfterRestore(ShardCounters backup, long quorumTimeMs) {
        continueAfterMove(backup.lastId(), backup.idOriginMs());
        long clockId = computeClockId(quorumTimeMs);
        skipIds(quorumTimeMs);
        if (backup.lastId() >= clockId && computeLeadMs(backup.timeMs()) > MAX_ORIGIN_SHIFT_MS) {
            // Together, the old cluster's recoveries can have skipped the IDs of all the time since the backup.
            lastId += Math.clamp(quorumTimeMs - backup.timeMs(), 0, MAX_ORIGIN_SHIFT_MS) * MAX_IDS_PER_MILLI;
        }
        if (backup.lastId() >= clockId || backup.timeMs() > quorumTimeMs || clockId > MAX_CLOCK_ID) {
            // The clocks of one cluster were wrong. The gap varies, so that two restores of one backup differ too.
            lastId += MIN_RESTORE_GAP + Math.floorMod(clockId, MIN_RESTORE_GAP);
            // No correction of the clocks closes this gap.
            increaseShift(quorumTimeMs);
            originMs -= shiftMs;
            shiftMs = 0;
        }
    }

    boolean hasChanges() {
        return originMs != loggedOriginMs || shiftMs != loggedShiftMs;
    }

    void writeChanges(EffectWriter effects) {
        if (hasChanges()) {
            loggedOriginMs = originMs;
            loggedShiftMs = shiftMs;
            ByteWriter value = new ByteWriter();
            value.writeLong(originMs - shiftMs);
            value.writeLong(shiftMs);
            effects.putSystemRow(SystemTables.METADATA, MetadataRows.ID_ORIGIN_KEY, 0, value);
        }
    }

    private void increaseShift(long quorumTimeMs) {
        long increaseMs = computeLeadMs(quorumTimeMs) - shiftMs;
        if (increaseMs > ShardTime.MAX_SKEW_MS && increaseMs <= MAX_ORIGIN_SHIFT_MS) {
            shiftMs += increaseMs;
        }
    }

    /** Returns the shift at which the clock's ID at timeMs reaches the counter. */
    private long computeLeadMs(long timeMs) {
        return Math.ceilDiv(lastId, MAX_IDS_PER_MILLI) - (timeMs - originMs);
    }

    private long computeClockId(long timeMs) {
        return (timeMs - originMs + shiftMs) * MAX_IDS_PER_MILLI;
    }
}
