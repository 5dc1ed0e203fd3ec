package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.replication.Replica;
import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.rows.RowStore;

/** A shard's time, expiry floor, ID counter and catalog version. Every logged batch ends with their current values. */
public final class ShardMetadata {
    /** Other shards can have seen this many IDs above the committed counter, in early grants. */
    public static final long RESERVED_ID_COUNT = 4096;

    private static final long NANOS_PER_MILLI = 1_000_000;
    /** Limits how many stored results a wall clock that jumps ahead can expire. */
    private static final int MAX_FLOOR_SPEED = 2;

    /** More IDs than an executor can allocate in a millisecond. At this rate, IDs stay below 2^53 for 69 years. */
    private static final long MAX_IDS_PER_MILLI = 4096;

    /** Bounds how long an idle shard keeps expired results, at the cost of one small batch per interval. */
    private static final long FLOOR_LOGGING_INTERVAL_MS = 10_000;

    private static final int CATALOG_VERSION_OFFSET = 3 * Long.BYTES;

    /** The first key of the row that holds idOriginMs, which only the shards of a restored cluster have. */
    private static final long ID_ORIGIN_KEY = 2;

    private final long retentionMs;
    private final ByteWriter encoded = new ByteWriter();
    private long timeMs;
    private long expiryFloorMs;
    private long lastId;
    private long idOriginMs;
    private long catalogVersion;
    private long loggedTimeMs;
    private long loggedFloorMs;
    private boolean loggingRequired;
    private long floorUpdatedMs;
    private boolean hasSkippedIds;

    public ShardMetadata(RowStore rows, long clusterCreationTimeMs, long retentionMs, long nowNs) {
        this.retentionMs = retentionMs;
        idOriginMs = rows.get(SystemTables.PARTITION_HASH, SystemTables.METADATA, ID_ORIGIN_KEY, 0, encoded)
                        == RowStore.ABSENT
                ? clusterCreationTimeMs
                : new ByteReader(encoded.getArray()).readLong();
        encoded.clear();
        if (rows.get(SystemTables.PARTITION_HASH, SystemTables.METADATA, 0, 0, encoded) == RowStore.ABSENT) {
            expiryFloorMs = clusterCreationTimeMs - retentionMs;
            timeMs = clusterCreationTimeMs;
        } else {
            ByteReader reader = new ByteReader(encoded.getArray(), 0, encoded.getLength());
            expiryFloorMs = reader.readLong();
            timeMs = reader.readLong();
            lastId = reader.readLong();
            catalogVersion = reader.readLong();
        }
        loggedTimeMs = timeMs;
        loggedFloorMs = expiryFloorMs;
        floorUpdatedMs = nowNs / NANOS_PER_MILLI;
    }

    /** Returns the expiry floor in rows, or Long.MIN_VALUE before the first batch. */
    public static long readExpiryFloorMs(RowStore rows, ByteWriter scratch) {
        scratch.clear();
        return rows.get(SystemTables.PARTITION_HASH, SystemTables.METADATA, 0, 0, scratch) == RowStore.ABSENT
                ? Long.MIN_VALUE
                : new ByteReader(scratch.getArray()).readLong();
    }

    /** Returns the highest version of the application that has executed on rows. */
    public static long readCatalogVersion(RowStore rows, ByteWriter scratch) {
        scratch.clear();
        return rows.get(SystemTables.PARTITION_HASH, SystemTables.METADATA, 0, 0, scratch) == RowStore.ABSENT
                ? 0
                : new ByteReader(scratch.getArray(), CATALOG_VERSION_OFFSET, Long.BYTES).readLong();
    }

    /** Returns the counters in rows, which must include a batch. */
    public static ShardCounters readCounters(RowStore rows, long idOriginMs) {
        ShardMetadata stored = new ShardMetadata(rows, idOriginMs, 0, 0);
        return new ShardCounters(stored.timeMs, stored.expiryFloorMs, stored.lastId, stored.idOriginMs);
    }

    public static long readLastId(RowStore rows) {
        return readCounters(rows, 0).lastId();
    }

    public long getCatalogVersion() {
        return catalogVersion;
    }

    /** Logs a new version with the open batch, so that no later leader executes an older one. */
    public void raiseCatalogVersion(long version) {
        if (version > catalogVersion) {
            catalogVersion = version;
            loggingRequired = true;
        }
    }

    /**
     * A term's first known time also skips every ID that the shard can have allocated by then. A shard cannot tell
     * whether it was restored from copies, and only the clocks keep running across a restore.
     */
    public void advanceTime(long quorumTimeMs, long nowNs) {
        if (!hasSkippedIds && quorumTimeMs != Replica.UNKNOWN_TIME) {
            hasSkippedIds = true;
            raiseLastId((quorumTimeMs - idOriginMs) * MAX_IDS_PER_MILLI);
        }
        timeMs = Math.max(timeMs, quorumTimeMs);
        long nowMs = nowNs / NANOS_PER_MILLI;
        long floorLimitMs = expiryFloorMs + MAX_FLOOR_SPEED * (nowMs - floorUpdatedMs);
        expiryFloorMs = Math.clamp(timeMs - retentionMs, expiryFloorMs, floorLimitMs);
        floorUpdatedMs = nowMs;
    }

    /** Returns the time for the engine's own use, on which no reply depends unless a batch is logged. */
    public long getTimeMs() {
        return timeMs;
    }

    /** Returns the time to a function. The open batch is then logged, so that no later leader sees an earlier time. */
    public long observeTimeMs() {
        loggingRequired |= timeMs != loggedTimeMs;
        return timeMs;
    }

    /** Returns the timestamp below which a request ID is never executed. */
    public long getExpiryFloorMs() {
        return expiryFloorMs;
    }

    /** Returns whether timestampMs is below the floor. That floor is then logged, so that every later leader agrees. */
    public boolean observeExpiry(long timestampMs) {
        boolean expired = timestampMs < expiryFloorMs;
        loggingRequired |= expired && timestampMs >= loggedFloorMs;
        return expired;
    }

    public long getLastId() {
        return lastId;
    }

    public void raiseLastId(long minLastId) {
        lastId = Math.max(lastId, minLastId);
    }

    /** Returns false until {@link #advanceTime} has had a known time. An ID allocated earlier could repeat a lost one. */
    public boolean canAllocateIds() {
        return hasSkippedIds;
    }

    /** Returns the next ID for a transaction, a scheduled call or a loan. An ID that commits is never reused. */
    public long allocateId() {
        return ++lastId;
    }

    /** Returns the next ID, for a use that may write no row: the open batch is logged regardless. */
    public long allocateLoggedId() {
        loggingRequired = true;
        return allocateId();
    }

    /** Catches up with the shard from which a range arrives, so that nothing goes backwards for its partitions. */
    public void raiseTo(long otherTimeMs, long otherExpiryFloorMs, long otherLastId) {
        timeMs = Math.max(timeMs, otherTimeMs);
        expiryFloorMs = Math.max(expiryFloorMs, otherExpiryFloorMs);
        raiseLastId(otherLastId);
    }

    /** Returns the creation time of this cluster, or of the first one from whose backup it descends. */
    public long getIdOriginMs() {
        return idOriginMs;
    }

    /** Skips, now and in every later term, the IDs that a cluster created at originMs can have allocated. */
    public void lowerIdOrigin(long originMs, EffectWriter effects) {
        if (originMs < idOriginMs) {
            idOriginMs = originMs;
            raiseLastId((timeMs - originMs) * MAX_IDS_PER_MILLI);
            encoded.clear();
            encoded.writeLong(originMs);
            effects.putSystemRow(SystemTables.METADATA, ID_ORIGIN_KEY, 0, encoded);
        }
    }

    /** Returns whether the floor needs a batch of its own. Replicas delete results only below a committed floor. */
    boolean isFloorLoggingDue(ResultStore results) {
        return expiryFloorMs - loggedFloorMs >= FLOOR_LOGGING_INTERVAL_MS && results.hasResultsFrom(loggedFloorMs);
    }

    boolean needsLogging() {
        return loggingRequired;
    }

    void writeRow(EffectWriter effects) {
        encoded.clear();
        encoded.writeLong(expiryFloorMs);
        encoded.writeLong(timeMs);
        // Each batch takes an ID, so that the counter identifies a position in the log.
        encoded.writeLong(allocateId());
        encoded.writeLong(catalogVersion);
        effects.putSystemRow(SystemTables.METADATA, 0, 0, encoded);
        loggedTimeMs = timeMs;
        loggedFloorMs = expiryFloorMs;
        loggingRequired = false;
    }
}
