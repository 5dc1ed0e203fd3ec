package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.storage.rows.RowStore;
import java.time.Duration;
import java.time.Instant;

/**
 * A shard's IDs. The time since the origin, at a fixed rate, gives the clock's ID, which exceeds every ID that the shard
 * has allocated, also in entries that it has lost. See journal/bug-restore-repeats-ids.md.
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

    private long lastId;
    private long originMs;
    private long loggedOriginMs;

    IdCounter(long lastId, long storedOriginMs) {
        this.lastId = lastId;
        originMs = Math.min(storedOriginMs, MAX_ORIGIN_MS);
        loggedOriginMs = originMs;
    }

    /** Returns the logged origin, or defaultOriginMs if the shard has never lowered it. */
    static long readOriginMs(RowStore rows, long defaultOriginMs) {
        ByteReader reader = MetadataRows.readRow(rows, MetadataRows.ID_ORIGIN_KEY, new ByteWriter());
        return reader == null ? defaultOriginMs : reader.readLong();
    }

    long getLastId() {
        return lastId;
    }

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
        long clockId = computeClockId(quorumTimeMs);
        if (clockId <= MAX_CLOCK_ID) {
            raiseLastId(clockId);
        }
    }

    /** Keeps the clock's ID above a counter that has followed clocks that were ahead, here or on another shard. */
    void adjustOrigin(long quorumTimeMs) {
        long leadMs = Math.ceilDiv(lastId - computeClockId(quorumTimeMs), MAX_IDS_PER_MILLI);
        if (leadMs > ShardTime.MAX_SKEW_MS && leadMs <= MAX_ORIGIN_SHIFT_MS) {
            originMs -= leadMs;
        }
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
        if (backup.lastId() >= clockId || backup.timeMs() > quorumTimeMs || clockId > MAX_CLOCK_ID) {
            // The clocks of one cluster were wrong. The gap varies, so that two restores of one backup differ too.
            lastId += MIN_RESTORE_GAP + Math.floorMod(clockId, MIN_RESTORE_GAP);
        }
    }

    boolean hasChanges() {
        return originMs != loggedOriginMs;
    }

    void writeChanges(EffectWriter effects) {
        if (hasChanges()) {
            loggedOriginMs = originMs;
            ByteWriter value = new ByteWriter();
            value.writeLong(originMs);
            effects.putSystemRow(SystemTables.METADATA, MetadataRows.ID_ORIGIN_KEY, 0, value);
        }
    }

    private long computeClockId(long timeMs) {
        return (timeMs - originMs) * MAX_IDS_PER_MILLI;
    }
}
