package io.hotshard.engine.batch;

import io.hotshard.api.Catalog;
import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.protocol.ShardRange;
import io.hotshard.replication.Replica;
import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.rows.RowStore;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A shard's time, expiry floor, ID counter and catalog version. Every logged batch ends with their current values. */
public final class ShardMetadata {
    /** Other shards can have seen this many IDs above the committed counter, in early grants. */
    public static final long RESERVED_ID_COUNT = 4096;

    /** A request ID that is further ahead of the time is not executed. */
    public static final long MAX_ID_LEAD_MS = 60_000;

    private static final long NANOS_PER_MILLI = 1_000_000;

    /** Bounds how long an idle shard keeps expired results, at the cost of one small batch per interval. */
    private static final long FLOOR_LOGGING_INTERVAL_MS = 10_000;

    private static final int CATALOG_VERSION_OFFSET = 3 * Long.BYTES;

    private final ByteWriter encoded = new ByteWriter();
    private final ShardTime time;
    private final RequestExpiry expiry;
    private final InheritedBounds inheritedBounds;
    private final IdCounter ids;
    private final ShardLineage lineage;
    private CatalogFloor catalogFloor;
    private CatalogFloor loggedCatalogFloor;
    /** That of the leader's catalog. */
    private long pauseRevision;

    private PauseRow pause;
    private PauseRow loggedPause;

    private long loggedTimeMs;
    private long loggedFloorMs;
    private boolean loggingRequired;
    private boolean followsRecovery;
    private long monotonicMs;
    private long termStartId;

    /** @param maxClockTimeMs see {@link Replica#getMaxClockTimeMs} */
    public ShardMetadata(
            RowStore rows,
            ResultStore results,
            long clusterCreationTimeMs,
            long retentionMs,
            LongSupplier maxClockTimeMs) {
        ShardCounters stored = readCounters(rows, clusterCreationTimeMs);
        boolean isNewShard = MetadataRows.readRow(rows, MetadataRows.COUNTERS_KEY, encoded) == null;
        loggedTimeMs = stored.timeMs();
        loggedFloorMs = stored.expiryFloorMs();
        catalogFloor = CatalogFloor.readFloor(rows, encoded);
        loggedCatalogFloor = catalogFloor;
        pauseRevision = catalogFloor.pauseRevision();
        pause = PauseRow.readRow(rows);
        loggedPause = pause;
        time = new ShardTime(loggedTimeMs, maxClockTimeMs);
        expiry = new RequestExpiry(rows, results, time, loggedFloorMs, isNewShard, clusterCreationTimeMs, retentionMs);
        inheritedBounds = new InheritedBounds(rows, time, expiry);
        ids = new IdCounter(rows, stored);
        lineage = new ShardLineage(rows);
    }

    public void setResultRetentionMs(long retentionMs) {
        expiry.setRetentionMs(retentionMs);
    }

    public RetentionHistory getRetentions() {
        return expiry.getRetentions();
    }

    /** Adds the retentions of the shard from which a range arrives. */
    public void inheritRetentions(RetentionHistory retentions) {
        expiry.inheritRetentions(retentions);
    }

    /** Returns the expiry floor in rows, or Long.MIN_VALUE before the first batch. */
    public static long readExpiryFloorMs(RowStore rows, ByteWriter scratch) {
        scratch.clear();
        return rows.get(SystemTables.PARTITION_HASH, SystemTables.METADATA, MetadataRows.COUNTERS_KEY, 0, scratch)
                        == RowStore.ABSENT
                ? Long.MIN_VALUE
                : new ByteReader(scratch.getArray()).readLong();
    }

    /** Returns the highest version of the application that has executed on rows. */
    public static long readCatalogVersion(RowStore rows, ByteWriter scratch) {
        return MetadataRows.readRow(rows, MetadataRows.COUNTERS_KEY, scratch) == null
                ? 0
                : new ByteReader(scratch.getArray(), CATALOG_VERSION_OFFSET, Long.BYTES).readLong();
    }

    /** Returns the counters in rows, which are 0 before the first batch. idOriginMs applies unless rows have a lower one. */
    public static ShardCounters readCounters(RowStore rows, long idOriginMs) {
        long originMs = Math.min(idOriginMs, IdCounter.readOriginMs(rows, idOriginMs));
        ByteReader reader = MetadataRows.readRow(rows, MetadataRows.COUNTERS_KEY, new ByteWriter());
        if (reader == null) {
            return new ShardCounters(0, RequestExpiry.NO_FLOOR, 0, originMs);
        }
        long expiryFloorMs = reader.readLong();
        long timeMs = reader.readLong();
        return new ShardCounters(timeMs, expiryFloorMs, reader.readLong(), originMs);
    }

    /** Returns the bounds that hold for all partitions of a shard with these rows. */
    public static TimeBounds readTimeBounds(RowStore rows) {
        ShardCounters counters = readCounters(rows, 0);
        TimestampSet expired = RequestExpiry.readExpiredTimestamps(rows, counters.expiryFloorMs());
        TimeBounds ownBounds = new TimeBounds(counters.timeMs(), counters.expiryFloorMs(), expired);
        return InheritedBounds.readEntries(rows).stream()
                .map(InheritedBounds.Entry::bounds)
                .reduce(ownBounds, TimeBounds::mergeWith);
    }

    public static long readLastId(RowStore rows) {
        return readCounters(rows, 0).lastId();
    }

    public static long readLastScheduledCallId(RowStore rows) {
        return IdCounter.readLastScheduledCallId(rows, readLastId(rows));
    }

    public long getCatalogVersion() {
        return catalogFloor.version();
    }

    /** Returns the floor as of the last batch that was closed. */
    CatalogFloor getLoggedCatalogFloor() {
        return loggedCatalogFloor;
    }

    public ShardLineage getLineage() {
        return lineage;
    }

    /** Records the leader's catalog, and logs its version, pause and schemas unless it must not execute. */
    public void updateCatalog(Catalog catalog) {
        lineage.setCatalogLineage(catalog.getLineage());
        pauseRevision = catalog.getPause().revision();
        if (!isCatalogStale(catalog.getVersion())) {
            raiseCatalogFloor(new CatalogFloor(catalog.getVersion(), pauseRevision));
            pause = PauseRow.createRow(catalog.getPause());
            loggingRequired |= !pause.equals(loggedPause);
            lineage.mergeLineage(catalog.getLineage());
        }
    }

    /** Returns whether the leader's catalog, which has version, is older than the rows or unchecked against their schemas. */
    public boolean isCatalogStale(long version) {
        return version < catalogFloor.version()
                || pauseRevision < catalogFloor.pauseRevision()
                || !lineage.isCatalogAdmitted();
    }

    /** Logs a new version with the open batch, so that no later leader executes an older one. */
    public void raiseCatalogVersion(long version) {
        raiseCatalogFloor(new CatalogFloor(Math.max(version, catalogFloor.version()), catalogFloor.pauseRevision()));
    }

    private void raiseCatalogFloor(CatalogFloor floor) {
        if (!floor.equals(catalogFloor)) {
            catalogFloor = floor;
            loggingRequired = true;
        }
    }

    /** Returns whether a deploy or a pause needs a batch of its own, since its command waits also for an idle shard. */
    boolean isCatalogLoggingDue() {
        return loggingRequired
                && !(catalogFloor.equals(loggedCatalogFloor) && pause.equals(loggedPause))
                && canAllocateIds();
    }

    /**
     * Makes the term's first known time start an ID epoch, and raise the floor without a speed limit. A recovery can have
     * lost the entries of a higher floor, whose results are deleted.
     */
    public void recordRecovery() {
        followsRecovery = true;
        ids.skipEpochOf(ids.getLastId());
    }

    /** Precedes {@link #observePeerTime}, or a stall since the last slice would count as skew. */
    public void setMonotonicTime(long nowNs) {
        monotonicMs = nowNs / NANOS_PER_MILLI;
    }

    /**
     * A term's first known time also skips every ID that the shard can have allocated by then. A shard cannot tell
     * whether it was restored from copies, and only the clocks keep running across a restore.
     */
    public void advanceTime(long quorumTimeMs, long nowNs) {
        setMonotonicTime(nowNs);
        if (quorumTimeMs == Replica.UNKNOWN_TIME) {
            return;
        }
        boolean isFirstTime = !time.hasQuorumTime();
        time.advanceTime(quorumTimeMs, monotonicMs);
        if (isFirstTime) {
            ids.skipIds(quorumTimeMs);

            termStartId = ids.getLastId();
            expiry.startTerm(monotonicMs);
            if (followsRecovery) {
                expiry.raiseFloor(Long.MAX_VALUE);
                loggingRequired = true;
            }
        }
        ids.adjustOrigin(quorumTimeMs, monotonicMs);
        expiry.advanceFloor(monotonicMs);
        inheritedBounds.updateEntries();
        // A backup must not copy the counters without these changes.
        loggingRequired |= expiry.hasChanges() || ids.hasChanges();
    }

    /** Follows another shard's time if the difference is mere skew, so that the time does not go back on a lent row. */
    public void observePeerTime(long peerTimeMs) {
        time.observePeerTime(peerTimeMs, monotonicMs);
    }

    /** Returns the time for the engine's own use, on which no reply depends unless a batch is logged. */
    public long getTimeMs() {
        return time.getTimeMs();
    }

    /** Returns the time to a function. The open batch is then logged, so that no later leader sees an earlier time. */
    public long observeTimeMs(long partitionHash) {
        loggingRequired |= time.getTimeMs() != loggedTimeMs;
        return inheritedBounds.getTimeMs(partitionHash);
    }

    /** Returns the timestamp below which no request ID is executed. It decreases only if it is ahead of all clocks. */
    public long getExpiryFloorMs() {
        return expiry.getFloorMs();
    }

    /** Returns whether timestampMs has expired in the partition. That is then logged, so that every later leader agrees. */
    public boolean observeExpiry(long partitionHash, long timestampMs) {
        if (expiry.isExpired(timestampMs)) {
            expiry.recordRefusal(timestampMs);
        } else if (inheritedBounds.observeExpiredRange(partitionHash, timestampMs) == null) {
            return false;
        }
        loggingRequired |= expiry.hasChanges() || inheritedBounds.hasChanges();
        return true;
    }

    /**
     * Logs the expiry of timestampMs, which another shard has expired, for the partitions from firstHash through at most
     * lastHash. Returns the last of them, or nothing if the partition of firstHash must still retain such results.
     */
    public OptionalLong confirmExpiry(long firstHash, long lastHash, long timestampMs) {
        long confirmedHash = lastHash;
        if (!expiry.tryConfirmExpiry(timestampMs)) {
            ShardRange expiredRange = inheritedBounds.observeExpiredRange(firstHash, timestampMs);
            if (expiredRange == null) {
                return OptionalLong.empty();
            }
            confirmedHash = Math.min(lastHash, expiredRange.lastHash());
        }
        loggingRequired |= expiry.hasChanges() || inheritedBounds.hasChanges();
        return OptionalLong.of(confirmedHash);
    }

    /**
     * Returns a floor that expires every admissible request ID in some partition, or 0. Such a floor has no record of the
     * used timestamps below it, so only {@link #resetFutureFloor} lowers it. See journal/design/expiry-floor-reset.md.
     */
    public long getFutureFloorMs() {
        long floorMs = Math.max(expiry.getFirstUnexpiredMs(), inheritedBounds.getFirstUnexpiredMs());
        return time.hasQuorumTime() && floorMs > time.getTimeMs() + MAX_ID_LEAD_MS + ShardTime.MAX_SKEW_MS
                ? floorMs
                : 0;
    }

    /** Requires an operator's confirmation that the clocks are correct. The IDs that are admissible by now stay expired. */
    public void resetFutureFloor() {
        if (getFutureFloorMs() != 0) {
            long startMs = time.getTimeMs() + MAX_ID_LEAD_MS + 1;
            expiry.resetFloor(startMs);
            inheritedBounds.resetFloors(startMs);
            loggingRequired = true;
        }
    }

    /** Returns whether a request ID with timestampMs is too far ahead to execute in the partition. */
    public boolean isInFuture(long partitionHash, long timestampMs) {
        return timestampMs > inheritedBounds.getTimeMs(partitionHash) + MAX_ID_LEAD_MS;
    }

    /** Returns at least the timestamp of every request ID that has a result, also from before a correction of the time. */
    public long getMaxAdmittedTimestampMs() {
        return Math.max(time.getTimeMs() + MAX_ID_LEAD_MS, expiry.getUsedEndMs() - 1);
    }

    public long getLastId() {
        return ids.getLastId();
    }

    /** Returns the ID counter when this term became able to allocate IDs. Requires {@link #canAllocateIds}. */
    public long getTermStartId() {
        return termStartId;
    }

    public void raiseLastId(long minLastId) {
        ids.raiseLastId(minLastId);
    }

    /** See {@link IdCounter#skipIdsOfOtherClusters}. */
    public void skipIdsOfOtherClusters() {
        ids.skipIdsOfOtherClusters();
    }

    /** Continues in a later epoch than that of lostId, which is the last ID of a lost history that another node knows. */
    public void skipLostIds(long lostId) {
        ids.skipLostIds(lostId);
        loggingRequired |= ids.hasChanges();
    }

    /** Continues above lostId, the last scheduled-call ID that a witness knows, and above those that can have followed it. */
    public void skipLostScheduledCallIds(long lostId) {
        ids.skipLostScheduledCallIds(lostId);
        loggingRequired |= ids.hasChanges();
    }

    /** Returns false until {@link #advanceTime} has had a known time. An ID allocated earlier could repeat a lost one. */
    public boolean canAllocateIds() {
        return time.hasQuorumTime();
    }

    /** Returns the next ID for a transaction or a loan. An ID that commits is never reused. */
    public long allocateId() {
        return ids.allocateId();
    }

    /** Returns the next ID for a scheduled call, which is below 2^53. */
    public long allocateScheduledCallId() {
        ids.allocateId();
        return ids.getLastScheduledCallId();
    }

    public long getLastScheduledCallId() {
        return ids.getLastScheduledCallId();
    }

    /** Reuses an ID that only a discarded execution has seen, if it is the last. Consecutive keys take less memory. */
    public void releaseId(long id) {
        ids.releaseId(id);
    }

    /** Returns the next ID, for a use that may write no row: the open batch is logged regardless. */
    public long allocateLoggedId() {
        loggingRequired = true;
        return allocateId();
    }

    /** Returns the time from which the clock's lower bound for IDs counts. */
    public long getIdOriginMs() {
        return ids.getOriginMs();
    }

    /** Returns what the next owner of range must inherit. Requires {@link #canAllocateIds}. */
    public TimeBounds getTimeBounds(ShardRange range) {
        TimeBounds ownBounds = new TimeBounds(time.getTimeMs(), expiry.getFloorMs(), expiry.listExpiredTimestamps());
        return inheritedBounds.mergeBounds(range, ownBounds);
    }

    /** Continues from the shard from which range arrives, so that nothing goes backwards for its partitions. */
    public void inheritRange(ShardRange range, TimeBounds bounds, long otherLastId, long otherIdOriginMs) {
        ids.continueAfterMove(otherLastId, otherIdOriginMs);
        inheritBounds(range, bounds);
    }

    /**
     * Continues from a backup, whose results must have been loaded.
     *
     * @param bounds null for a backup of format 1, which has no record of expired timestamps
     */
    public void inheritBackup(
            ShardRange range, ShardCounters counters, @Nullable TimeBounds bounds, long lastScheduledCallId) {
        long floorMs = counters.expiryFloorMs();
        TimestampSet expired =
                bounds == null ? TimestampSet.EMPTY.withInterval(0, floorMs) : bounds.expiredTimestamps();
        ids.continueAfterRestore(counters, lastScheduledCallId);
        inheritBounds(range, new TimeBounds(counters.timeMs(), floorMs, expired));
    }

    /** Precedes the loading of a backup, whose results can be older than a floor that a shorter retention has set. */
    public void lowerFloorForRestore() {
        expiry.lowerFloorToRetention();
        inheritedBounds.lowerFloors();
    }

    /** Must be told of every result that the shard stores. */
    void recordResult(long timestampMs) {
        expiry.recordResult(timestampMs);
    }

    /** Returns whether the floor needs a batch of its own. Replicas delete results only below a committed floor. */
    boolean isFloorLoggingDue(ResultStore results) {
        return expiry.getFloorMs() - loggedFloorMs >= FLOOR_LOGGING_INTERVAL_MS
                && results.hasResultsFrom(loggedFloorMs);
    }

    boolean needsLogging() {
        return loggingRequired || lineage.hasChanges();
    }

    void writeRow(EffectWriter effects) {
        expiry.writeChanges(effects);
        inheritedBounds.writeChanges(effects);
        ids.writeChanges(effects);
        lineage.writeChanges(effects);
        if (!pause.equals(loggedPause)) {
            MetadataRows.writeRecord(effects, MetadataRows.PAUSE_KEY, PauseRow.class, pause);
            loggedPause = pause;
        }
        loggedCatalogFloor = catalogFloor;
        loggedTimeMs = time.getTimeMs();
        loggedFloorMs = expiry.getFloorMs();
        loggingRequired = false;
        encoded.clear();
        encoded.writeLong(loggedFloorMs);
        encoded.writeLong(loggedTimeMs);
        // Each batch takes an ID, so that the counter identifies a position in the log.
        encoded.writeLong(allocateId());
        encoded.writeLong(catalogFloor.version());
        effects.putSystemRow(SystemTables.METADATA, MetadataRows.COUNTERS_KEY, 0, encoded);
    }

    private void inheritBounds(ShardRange range, TimeBounds bounds) {
        // A new shard's floor can lag by the cluster's age.
        expiry.raiseFloor(bounds.expiryFloorMs());
        inheritedBounds.addBounds(range, bounds);
    }
}
