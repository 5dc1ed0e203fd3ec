package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.replication.Replica;
import io.hotshard.storage.rows.RowStore;
import java.time.Instant;

/**
 * A shard's IDs, as {@link IdEpochs} lays them out. The time since the origin, at a fixed rate, gives the clock's counter. It
 * exceeds that of every ID that the shard has allocated in the current epoch, also in entries that it has lost.
 */
final class IdCounter {
    /** The latest origin of any cluster. It is a constant, so no clock determines it, and no loss of data affects it. */
    static final long MAX_ORIGIN_MS = Instant.parse("2025-01-01T00:00:00Z").toEpochMilli();

    /** More IDs than an executor can allocate in a millisecond. */
    private static final long MAX_IDS_PER_MILLI = 4096;

    /** Reached after 65 years. A later clock is ignored, which leaves 2^49 IDs in the epoch. */
    private static final long MAX_CLOCK_COUNTER = (1L << IdEpochs.COUNTER_BITS) - (1L << 49);

    /** What an executor can allocate in a second, and so after its last report to a witness. */
    private static final long MAX_UNREPORTED_ID_COUNT = 1000 * MAX_IDS_PER_MILLI;

    /**
     * The row at {@link MetadataRows#ID_ORIGIN_KEY}. That of system schema 2 has only the first field, and that of schema 3 two.
     *
     * @param originMs includes the shift
     */
    private record Row(long originMs, long shiftMs, long scheduledCallLead, long minEpoch) {
        static Row readRow(RowStore rows, long defaultOriginMs) {
            ByteReader reader = MetadataRows.readRow(rows, MetadataRows.ID_ORIGIN_KEY, new ByteWriter());
            return reader == null
                    ? new Row(defaultOriginMs, 0, 0, 0)
                    : new Row(reader.readLong(), readField(reader), readField(reader), readField(reader));
        }

        private static long readField(ByteReader reader) {
            return reader.hasRemaining() ? reader.readLong() : 0;
        }

        void writeRow(EffectWriter effects) {
            ByteWriter value = new ByteWriter();
            value.writeLong(originMs);
            value.writeLong(shiftMs);
            value.writeLong(scheduledCallLead);
            value.writeLong(minEpoch);
            effects.putSystemRow(SystemTables.METADATA, MetadataRows.ID_ORIGIN_KEY, 0, value);
        }
    }

    private final long inheritedScheduledCallLead;

    private long lastId;
    private long originMs;
    /** How far the origin is lowered because the counter was ahead of the clocks, which may have been behind. */
    private long shiftMs;
    /** The lowest difference between the quorum's time and the monotonic time since shiftMs was last reduced. */
    private long minClockOffsetMs = Long.MAX_VALUE;
    /** A scheduled call's ID has no bits for the epoch. It is the counter plus this, and never decreases. */
    private long scheduledCallLead;
    /** The epoch to start once the time is known. It is logged, since the term can end before that. */
    private int minEpoch;

    private long quorumTimeMs = Replica.UNKNOWN_TIME;
    private Row loggedRow;

    IdCounter(RowStore rows, ShardCounters stored) {
        Row row = Row.readRow(rows, stored.idOriginMs());
        lastId = stored.lastId();
        shiftMs = row.shiftMs();
        originMs = Math.min(stored.idOriginMs() + shiftMs, MAX_ORIGIN_MS);
        scheduledCallLead = row.scheduledCallLead();
        inheritedScheduledCallLead = scheduledCallLead;
        minEpoch = (int) row.minEpoch();
        loggedRow = createRow();
    }

    /** Returns the logged origin with its shift, or defaultOriginMs if the shard has never lowered it. */
    static long readOriginMs(RowStore rows, long defaultOriginMs) {
        return Row.readRow(rows, defaultOriginMs).originMs();
    }

    static long readLastScheduledCallId(RowStore rows, long lastId) {
        return IdEpochs.getCounter(lastId) + Row.readRow(rows, 0).scheduledCallLead();
    }

    long getLastId() {
        return lastId;
    }

    long getLastScheduledCallId() {
        return IdEpochs.getCounter(lastId) + scheduledCallLead;
    }

    /** Excludes the shift, which the next owner of a range derives from its own clocks. */
    long getOriginMs() {
        return originMs;
    }

    long allocateId() {
        return ++lastId;
    }

    void releaseId(long id) {
        lastId -= id == lastId ? 1 : 0;
    }

    void raiseLastId(long minLastId) {
        if (IdEpochs.getEpoch(minLastId) > getEpoch()) {
            startEpoch(minLastId);
        } else if (minLastId > lastId) {
            setLastId(minLastId);
        }
    }

    /** Skips every ID that the shard can have allocated by the term's first known time. */
    void skipIds(long newQuorumTimeMs) {
        quorumTimeMs = newQuorumTimeMs;
        if (computeLeadMs() <= 0) {
            shiftMs = 0;
        }
        raiseLastId(IdEpochs.createId(getEpoch(), computeClockCounter()));
        startMinEpoch();
    }

    /**
     * Skips the IDs that any cluster with correct clocks has allocated in this epoch, since all have the same origin. A later epoch
     * starts at the clock's counter too.
     */
    void skipIdsOfOtherClusters() {
        raiseLastId(IdEpochs.createId(getEpoch(), computeClockCounter()));
    }

    /** Continues above every ID that a lost history can have allocated in the epoch of lostId. */
    void skipEpochOf(long lostId) {
        raiseMinEpoch(IdEpochs.getEpoch(lostId) + 1);
    }

    /** Does the same for the last lost ID that another node knows, which also bounds the IDs of scheduled calls. */
    void skipLostIds(long lostId) {
        skipEpochOf(lostId);
        // Only the last epoch needs this.
        raiseLastId(lostId + MAX_UNREPORTED_ID_COUNT);
        skipScheduledCallIds(IdEpochs.getCounter(lostId), inheritedScheduledCallLead + MAX_UNREPORTED_ID_COUNT);
    }

    /** A lost history that started an epoch can have had a greater lead than the inherited one. */
    void skipLostScheduledCallIds(long lostId) {
        skipScheduledCallIds(lostId, MAX_UNREPORTED_ID_COUNT);
    }

    /**
     * Keeps the clock's counter above one that has followed clocks that were ahead, here or on another shard. Clocks that
     * are behind look the same, so a step forward reduces the shift again.
     */
    void adjustOrigin(long newQuorumTimeMs, long monotonicMs) {
        quorumTimeMs = newQuorumTimeMs;
        long clockOffsetMs = quorumTimeMs - monotonicMs;
        minClockOffsetMs = Math.min(minClockOffsetMs, clockOffsetMs);
        if (clockOffsetMs - minClockOffsetMs > ShardTime.MAX_SKEW_MS) {
            minClockOffsetMs = clockOffsetMs;
            shiftMs = Math.clamp(computeLeadMs(), 0, shiftMs);
        }
        // A time before the origin, such as 1970, is certainly wrong.
        if (computeLeadMs() - shiftMs > ShardTime.MAX_SKEW_MS && quorumTimeMs >= originMs) {
            shiftMs = computeLeadMs();
        }
    }

    /** Continues the IDs of the shard from which a range arrives. */
    void continueAfterMove(long otherLastId, long otherOriginMs) {
        originMs = Math.min(originMs, otherOriginMs);
        raiseLastId(otherLastId);
    }

    /** Continues above the IDs that a backup's cluster has allocated, also after the backup. Requires a known time. */
    void continueAfterRestore(ShardCounters backup, long lastScheduledCallId) {
        originMs = Math.min(originMs, backup.idOriginMs());
        raiseMinEpoch(Math.max(getEpoch() + 1, IdEpochs.getEpoch(backup.lastId()) + IdEpochs.RESTORE_INCREMENT));
        long elapsedMs = Math.clamp(quorumTimeMs - backup.timeMs(), 0, computeClockCounter() / MAX_IDS_PER_MILLI);
        skipScheduledCallIds(lastScheduledCallId, elapsedMs * MAX_IDS_PER_MILLI);
    }

    boolean hasChanges() {
        return originMs - shiftMs != loggedRow.originMs()
                || shiftMs != loggedRow.shiftMs()
                || scheduledCallLead != loggedRow.scheduledCallLead()
                || minEpoch != loggedRow.minEpoch();
    }

    void writeChanges(EffectWriter effects) {
        if (hasChanges()) {
            loggedRow = createRow();
            loggedRow.writeRow(effects);
        }
    }

    private Row createRow() {
        return new Row(originMs - shiftMs, shiftMs, scheduledCallLead, minEpoch);
    }

    private int getEpoch() {
        return IdEpochs.getEpoch(lastId);
    }

    private void raiseMinEpoch(int epoch) {
        minEpoch = Math.clamp(epoch, minEpoch, IdEpochs.MAX_EPOCH);
        startMinEpoch();
    }

    private void startMinEpoch() {
        if (quorumTimeMs != Replica.UNKNOWN_TIME) {
            raiseLastId(IdEpochs.createId(minEpoch, 0));
        }
    }

    /** The counter returns to the clock's, so that two histories which start this epoch at different times differ. */
    private void startEpoch(long minLastId) {
        shiftMs = 0;
        setLastId(Math.max(minLastId, IdEpochs.createId(IdEpochs.getEpoch(minLastId), computeClockCounter())));
    }

    private void setLastId(long id) {
        long lastScheduledCallId = getLastScheduledCallId();
        lastId = id;
        // The lead must not carry into the bits of the shard ID.
        scheduledCallLead = Math.clamp(MAX_CLOCK_COUNTER - IdEpochs.getCounter(id), 0, scheduledCallLead);
        raiseLastScheduledCallId(lastScheduledCallId);
    }

    private void skipScheduledCallIds(long knownId, long laterIdCount) {
        raiseLastScheduledCallId(Math.max(knownId, Math.min(knownId + laterIdCount, MAX_CLOCK_COUNTER)));
    }

    private void raiseLastScheduledCallId(long minId) {
        scheduledCallLead = Math.max(scheduledCallLead, minId - IdEpochs.getCounter(lastId));
    }

    /** Returns the shift at which the clock's counter reaches that of lastId. */
    private long computeLeadMs() {
        return Math.ceilDiv(IdEpochs.getCounter(lastId), MAX_IDS_PER_MILLI) - (quorumTimeMs - originMs);
    }

    /** Returns 0 if the time is unknown or out of range. */
    private long computeClockCounter() {
        long ageMs = quorumTimeMs - originMs + shiftMs;
        boolean isInRange = ageMs >= 0 && ageMs <= MAX_CLOCK_COUNTER / MAX_IDS_PER_MILLI;
        return quorumTimeMs != Replica.UNKNOWN_TIME && isInRange ? ageMs * MAX_IDS_PER_MILLI : 0;
    }
}
