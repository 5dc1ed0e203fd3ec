package io.hotshard.engine.batch;

import io.hotshard.storage.results.ResultStore;
import io.hotshard.storage.rows.RowStore;
import java.util.Objects;

/**
 * Decides which request IDs a shard refuses as expired: those below its floor, and those with an expired timestamp.
 * Results below the floor are deleted. If wrong clocks have moved the floor into the future, it returns, and the
 * timestamps of those results become expired. See journal/bugs/clocks-and-ids/wrong-shard-time.md.
 */
final class RequestExpiry {
    /** The floor of a shard that has never had a quorum's time. */
    static final long NO_FLOOR = 0;

    /** Limits how many stored results a wall clock that jumps ahead can expire. */
    private static final int MAX_FLOOR_SPEED = 2;

    /** Timestamps are recorded in intervals of this length, so a busy shard logs them about once per interval. */
    static final long RESOLUTION_MS = 1_000;

    /**
     * The logged state besides the floor.
     *
     * @param usedTimestamps those of all IDs that have ever had a result on this shard
     * @param formerFloorMs the highest floor that was lowered, or NO_FLOOR
     */
    record Stored(TimestampSet usedTimestamps, TimestampSet expiredTimestamps, long formerFloorMs) {
        TimestampSet listExpiredTimestamps(long floorMs) {
            return expiredTimestamps.mergeWith(usedTimestamps.selectBefore(floorMs));
        }
    }

    private final ShardTime time;
    private final ResultStore results;
    private final long clusterCreationTimeMs;
    private long retentionMs;
    private RetentionHistory retentions;
    private boolean hasRetentionChanges;
    private long floorMs;
    private long formerFloorMs = NO_FLOOR;
    private TimestampSet usedTimestamps = TimestampSet.EMPTY;
    /** The timestamps from this one up to knownUsedEndMs are in usedTimestamps. That spares most results a search. */
    private long knownUsedStartMs;

    private long knownUsedEndMs;

    private TimestampSet expiredTimestamps = TimestampSet.EMPTY;
    /** Whether the shard has batches of system schema 2 or earlier, and no estimate of their timestamps yet. */
    private boolean needsEstimate;

    private boolean hasChanges;
    private long floorUpdatedMs;
    /** The term's first quorum time minus the monotonic time, which later clock steps do not affect. */
    private long termOffsetMs;

    private long termStartMs;
    /** The lowest such difference in this term. */
    private long minOffsetMs;
    /** How far the next result can raise the floor at once. */
    private long maxJumpFloorMs;

    /** isNewShard is whether rows have no batch. */
    RequestExpiry(
            RowStore rows,
            ResultStore results,
            ShardTime time,
            long floorMs,
            boolean isNewShard,
            long clusterCreationTimeMs,
            long retentionMs) {
        this.results = results;
        this.time = time;
        this.floorMs = floorMs;
        this.clusterCreationTimeMs = clusterCreationTimeMs;
        this.retentionMs = retentionMs;
        retentions = Objects.requireNonNullElse(
                MetadataRows.readRecord(rows, MetadataRows.RETENTION_KEY, RetentionHistory.class),
                RetentionHistory.EMPTY);
        Stored stored = MetadataRows.readRecord(rows, MetadataRows.EXPIRY_KEY, Stored.class);
        if (stored != null) {
            usedTimestamps = stored.usedTimestamps();
            expiredTimestamps = stored.expiredTimestamps();
            formerFloorMs = stored.formerFloorMs();
        }
        needsEstimate = stored == null && !isNewShard;
        hasChanges = isNewShard;
    }

    /** Returns the timestamps that must stay expired on a shard with these rows and floorMs. */
    static TimestampSet readExpiredTimestamps(RowStore rows, long floorMs) {
        Stored stored = MetadataRows.readRecord(rows, MetadataRows.EXPIRY_KEY, Stored.class);
        return stored == null ? TimestampSet.EMPTY.withInterval(0, floorMs) : stored.listExpiredTimestamps(floorMs);
    }

    /** Returns timestamps with the interval around timestampMs added, as far as that is below endMs. */
    static TimestampSet addTimestamp(TimestampSet timestamps, long timestampMs, long endMs) {
        long startMs = timestampMs - timestampMs % RESOLUTION_MS;
        return timestamps.withInterval(startMs, Math.min(startMs + RESOLUTION_MS, endMs));
    }

    /** A longer retention lowers no floor, since the results below it are deleted. */
    void setRetentionMs(long newRetentionMs) {
        retentionMs = newRetentionMs;
    }

    RetentionHistory getRetentions() {
        return retentions;
    }

    void inheritRetentions(RetentionHistory other) {
        setRetentions(
                retentions.withRetention(retentionMs, time.getTimeMs()).addEarlierHistory(other, time.getTimeMs()));
    }

    private void setRetentions(RetentionHistory newRetentions) {
        hasRetentionChanges |= !newRetentions.equals(retentions);
        retentions = newRetentions;
    }

    long getFloorMs() {
        return floorMs;
    }

    /** Returns the time below which all timestamps are expired, wherever the floor is. */
    long getFirstUnexpiredMs() {
        return expiredTimestamps.findFirstGapMs();
    }

    /** Returns a time above the timestamp of every ID that has had a result. */
    long getUsedEndMs() {
        return usedTimestamps.getEndMs();
    }

    /** Returns the timestamps that must stay expired, wherever the floor goes. */
    TimestampSet listExpiredTimestamps() {
        return new Stored(usedTimestamps, expiredTimestamps, formerFloorMs).listExpiredTimestamps(floorMs);
    }

    /** Must follow the term's first quorum time. */
    void startTerm(long monotonicMs) {
        termOffsetMs = time.getQuorumTimeMs() - monotonicMs;
        minOffsetMs = termOffsetMs;
        termStartMs = monotonicMs;
        floorUpdatedMs = monotonicMs;
        if (needsEstimate) {
            needsEstimate = false;
            usedTimestamps = usedTimestamps.withInterval(0, estimateUsedEndMs());
            hasChanges = true;
        } else if (floorMs == NO_FLOOR) {
            // Either clock alone could be ahead, and would expire the IDs of clients whose clocks are correct.
            raiseFloor(Math.min(clusterCreationTimeMs, time.getQuorumTimeMs()) - retentionMs);
        }
    }

    /**
     * Returns a time above the timestamps that can have had results under system schema 2 or earlier, which has no record of
     * them. A floor in the future counts too, since the present clocks can be the wrong ones.
     */
    private long estimateUsedEndMs() {
        long admissibleEndMs = time.getQuorumTimeMs() + ShardMetadata.MAX_ID_LEAD_MS;
        return Math.max(admissibleEndMs, Math.max(floorMs, results.getMaxTimestampMs() + 1));
    }

    /** Makes the timestamps from startMs up to {@link #getFirstUnexpiredMs} unused. */
    void resetFloor(long startMs) {
        long endMs = getFirstUnexpiredMs();
        if (startMs < endMs) {
            usedTimestamps = usedTimestamps.withoutInterval(startMs, endMs);
            knownUsedEndMs = 0;
            expiredTimestamps = expiredTimestamps.withoutInterval(startMs, endMs);
            formerFloorMs = NO_FLOOR;
            hasChanges = true;
        }
    }

    /** Must follow each reading of the quorum's time. */
    void advanceFloor(long monotonicMs) {
        if (retentions.retentionMs() != retentionMs) {
            setRetentions(retentions.withRetention(retentionMs, time.getQuorumTimeMs()));
        }
        long targetMs = time.getQuorumTimeMs() - retentionMs;
        if (time.isWrongFloor(floorMs)) {
            formerFloorMs = Math.max(formerFloorMs, floorMs);
            lowerFloorToRetention();
        }
        long floorLimitMs = floorMs + MAX_FLOOR_SPEED * (monotonicMs - floorUpdatedMs);
        floorMs = Math.clamp(targetMs, floorMs, floorLimitMs);
        floorUpdatedMs = monotonicMs;
        minOffsetMs = Math.min(minOffsetMs, time.getQuorumTimeMs() - monotonicMs);
        if (monotonicMs - termStartMs >= retentionMs) {
            // The lag is an outage's. Were it a clock error, MAX_FLOOR_SPEED would have deleted all results by now too.
            raiseFloor(monotonicMs + minOffsetMs - retentionMs);
        }
        if (floorMs < Math.min(targetMs, formerFloorMs)) {
            restoreFormerFloor();
        }
        maxJumpFloorMs = floorMs < targetMs && !results.hasResultsFrom(floorMs)
                ? Math.min(targetMs, monotonicMs + termOffsetMs - retentionMs)
                : NO_FLOOR;
    }

    /** Lowers the floor to what the present retention requires. The timestamps of deleted results stay expired. */
    void lowerFloorToRetention() {
        expiredTimestamps = listExpiredTimestamps();
        hasChanges = true;
        floorMs = Math.min(floorMs, Math.max(time.getQuorumTimeMs() - retentionMs, NO_FLOOR));
        results.lowerExpiryFloor(floorMs);
    }

    /**
     * Returns toward the former floor once clocks that were behind are corrected. It deletes no result, and stays a whole
     * retention below any that was stored since, in case the clocks are ahead instead.
     */
    private void restoreFormerFloor() {
        long oldestMs = usedTimestamps.findFirstOutside(expiredTimestamps, floorMs);
        raiseFloor(oldestMs >= formerFloorMs ? formerFloorMs : oldestMs - retentionMs);
    }

    /** Raises the floor to minFloorMs, as far as the quorum's time confirms that. */
    void raiseFloor(long minFloorMs) {
        floorMs = Math.max(floorMs, Math.min(minFloorMs, time.getQuorumTimeMs() - retentionMs));
    }

    /**
     * Notes a new result. If it is the only one, a floor that lags catches up at once: that deletes nothing, and the
     * ID's timestamp confirms the clocks.
     */
    void recordResult(long timestampMs) {
        if (maxJumpFloorMs != NO_FLOOR) {
            raiseFloor(Math.min(maxJumpFloorMs, timestampMs - retentionMs));
            maxJumpFloorMs = NO_FLOOR;
        }
        if (timestampMs < knownUsedStartMs || timestampMs >= knownUsedEndMs) {
            markUsed(timestampMs);
        }
    }

    private void markUsed(long timestampMs) {
        if (!usedTimestamps.containsTimestamp(timestampMs)) {
            usedTimestamps = addTimestamp(usedTimestamps, timestampMs, Long.MAX_VALUE);
            hasChanges = true;
        }
        TimestampSet.Interval latest = usedTimestamps.intervals().getLast();
        knownUsedStartMs = latest.startMs();
        knownUsedEndMs = latest.endMs();
    }

    boolean isExpired(long timestampMs) {
        return timestampMs < floorMs || expiredTimestamps.containsTimestamp(timestampMs);
    }

    /**
     * Expires timestampMs for good if it has expired, or is older than a retention that has applied to it. Returns whether it
     * did. Another shard must have expired it, which confirms this shard's clocks although its floor lags.
     */
    boolean tryConfirmExpiry(long timestampMs) {
        if (isExpired(timestampMs)) {
            recordRefusal(timestampMs);
        } else if (isOlderThanRetention(timestampMs)) {
            addExpiredTimestamps(addTimestamp(TimestampSet.EMPTY, timestampMs, timestampMs + 1));
        }
        return isExpired(timestampMs);
    }

    private boolean isOlderThanRetention(long timestampMs) {
        return timestampMs < time.getQuorumTimeMs() - retentions.findShortestRetentionMs(timestampMs, retentionMs);
    }

    /** Keeps an expired timestamp expired for good. */
    void recordRefusal(long timestampMs) {
        if (!expiredTimestamps.containsTimestamp(timestampMs)) {
            addExpiredTimestamps(addTimestamp(TimestampSet.EMPTY, timestampMs, floorMs));
        }
    }

    void addExpiredTimestamps(TimestampSet timestamps) {
        expiredTimestamps = expiredTimestamps.mergeWith(timestamps);
        hasChanges = true;
    }

    boolean hasChanges() {
        return (hasChanges || hasRetentionChanges) && !needsEstimate;
    }

    void writeChanges(EffectWriter effects) {
        if (hasRetentionChanges) {
            hasRetentionChanges = false;
            MetadataRows.writeRecord(effects, MetadataRows.RETENTION_KEY, RetentionHistory.class, retentions);
        }
        if (hasChanges()) {
            hasChanges = false;
            Stored stored = new Stored(usedTimestamps, expiredTimestamps, formerFloorMs);
            MetadataRows.writeRecord(effects, MetadataRows.EXPIRY_KEY, Stored.class, stored);
        }
    }
}
