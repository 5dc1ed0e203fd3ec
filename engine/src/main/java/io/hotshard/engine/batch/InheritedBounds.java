package io.hotshard.engine.batch;

import io.hotshard.protocol.Frames;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link TimeBounds} of ranges that have arrived from another shard or a backup, until the shard's own time and
 * floor imply them. Each applies only to its range, so wrong clocks elsewhere do not affect the other partitions.
 * While the shard's own legacy floor is above its floor, an entry for all hashes applies that too.
 */
final class InheritedBounds {
    private static final int MAX_ENTRY_COUNT = 64;
    private static final ShardRange ALL_HASHES = new ShardRange(Long.MIN_VALUE, Long.MAX_VALUE, Frames.NO_SHARD);

    record Entry(ShardRange range, TimeBounds bounds) {
        Entry mergeWith(Entry other) {
            long firstHash = Math.min(range.firstHash(), other.range.firstHash());
            long lastHash = Math.max(range.lastHash(), other.range.lastHash());
            return new Entry(new ShardRange(firstHash, lastHash, range.shardId()), bounds.mergeWith(other.bounds));
        }

        boolean containsAllHashes() {
            return range.firstHash() == Long.MIN_VALUE && range.lastHash() == Long.MAX_VALUE;
        }
    }

    record Stored(List<Entry> entries) {}

    private final ShardTime time;
    private final RequestExpiry expiry;
    private final List<Entry> entries;
    private boolean hasChanges;

    InheritedBounds(RowStore rows, ShardTime time, RequestExpiry expiry) {
        this.time = time;
        this.expiry = expiry;
        this.entries = new ArrayList<>(readEntries(rows));
    }

    static List<Entry> readEntries(RowStore rows) {
        Stored stored = MetadataRows.readRecord(rows, MetadataRows.INHERITED_BOUNDS_KEY, Stored.class);
        return stored == null ? List.of() : stored.entries();
    }

    void addBounds(ShardRange range, TimeBounds bounds) {
        Entry entry = new Entry(range, bounds);
        entries.add(entries.size() < MAX_ENTRY_COUNT ? entry : entry.mergeWith(entries.removeLast()));
        hasChanges = true;
        updateEntries();
    }

    /** Returns ownBounds, merged with those of the entries that overlap range. */
    TimeBounds mergeBounds(ShardRange range, TimeBounds ownBounds) {
        return entries.stream()
                .filter(entry -> entry.range().overlapsAny(List.of(range)))
                .map(Entry::bounds)
                .reduce(ownBounds, TimeBounds::mergeWith);
    }

    /** Returns the time of the partition, which is at least the shard's. */
    long getTimeMs(long partitionHash) {
        long timeMs = time.getTimeMs();
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            if (entry.range().containsHash(partitionHash)) {
                timeMs = Math.max(timeMs, entry.bounds().timeMs());
            }
        }
        return timeMs;
    }

    /** Returns whether an entry makes timestampMs expired in the partition. It then stays expired for good. */
    boolean observeExpiry(long partitionHash, long timestampMs) {
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            TimeBounds bounds = entry.bounds();
            if (!entry.range().containsHash(partitionHash)) {
                continue;
            }
            if (bounds.expiredTimestamps().containsTimestamp(timestampMs)) {
                return true;
            }
            long floorMs = Math.max(bounds.expiryFloorMs(), expiry.computeConfirmedFloorMs(bounds.legacyFloorMs()));
            if (timestampMs < floorMs) {
                TimestampSet expired = RequestExpiry.addTimestamp(bounds.expiredTimestamps(), timestampMs, floorMs);
                replaceBounds(
                        index,
                        new TimeBounds(bounds.timeMs(), bounds.expiryFloorMs(), expired, bounds.legacyFloorMs()));
                return true;
            }
        }
        return false;
    }

    boolean isBelowLegacyFloor(long partitionHash, long timestampMs) {
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            if (entry.range().containsHash(partitionHash)
                    && timestampMs < entry.bounds().legacyFloorMs()) {
                return true;
            }
        }
        return false;
    }

    /**
     * Drops the times and floors that are wrong by this shard's clocks, and the entries that its own values imply. Raises
     * each floor toward its legacy floor.
     */
    void updateEntries() {
        if (expiry.getLegacyFloorMs() > expiry.getFloorMs() && !hasOwnLegacyFloor()) {
            entries.addFirst(new Entry(
                    ALL_HASHES,
                    new TimeBounds(0, RequestExpiry.NO_FLOOR, TimestampSet.EMPTY, expiry.getLegacyFloorMs())));
            hasChanges = true;
        }
        for (int index = entries.size() - 1; index >= 0; index--) {
            TimeBounds bounds = entries.get(index).bounds();
            long timeMs = time.isWrongTime(bounds.timeMs()) ? 0 : bounds.timeMs();
            long floorMs = time.isWrongFloor(bounds.expiryFloorMs()) ? RequestExpiry.NO_FLOOR : bounds.expiryFloorMs();
            floorMs = Math.max(floorMs, computeLoggedFloorMs(bounds.legacyFloorMs()));
            long impliedLegacyFloorMs = entries.get(index).containsAllHashes()
                    ? expiry.getFloorMs()
                    : Math.max(expiry.getFloorMs(), expiry.getLegacyFloorMs());
            TimestampSet expired = bounds.expiredTimestamps();
            if (timeMs <= time.getTimeMs()
                    && Math.max(floorMs, expired.getEndMs()) <= expiry.getFloorMs()
                    && bounds.legacyFloorMs() <= impliedLegacyFloorMs) {
                expiry.addExpiredTimestamps(expired);
                entries.remove(index);
                hasChanges = true;
            } else if (timeMs != bounds.timeMs() || floorMs != bounds.expiryFloorMs()) {
                replaceBounds(index, new TimeBounds(timeMs, floorMs, expired, bounds.legacyFloorMs()));
            }
        }
    }

    boolean hasChanges() {
        return hasChanges;
    }

    void writeChanges(EffectWriter effects) {
        if (hasChanges && entries.isEmpty()) {
            effects.deleteSystemRow(SystemTables.METADATA, MetadataRows.INHERITED_BOUNDS_KEY, 0);
        } else if (hasChanges) {
            MetadataRows.writeRecord(effects, MetadataRows.INHERITED_BOUNDS_KEY, Stored.class, new Stored(entries));
        }
        hasChanges = false;
    }

    private boolean hasOwnLegacyFloor() {
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            if (entry.containsAllHashes() && entry.bounds().legacyFloorMs() >= expiry.getLegacyFloorMs()) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns the confirmed part of legacyFloorMs, or NO_FLOOR if the shard's floor implies it. It is logged so that it
     * outlasts a step back of the clocks, and rounded down so that it changes at most once per RESOLUTION_MS.
     */
    private long computeLoggedFloorMs(long legacyFloorMs) {
        long floorMs = expiry.computeConfirmedFloorMs(legacyFloorMs);
        if (floorMs < legacyFloorMs) {
            floorMs -= floorMs % RequestExpiry.RESOLUTION_MS;
        }
        return floorMs > expiry.getFloorMs() ? floorMs : RequestExpiry.NO_FLOOR;
    }

    private void replaceBounds(int index, TimeBounds bounds) {
        entries.set(index, new Entry(entries.get(index).range(), bounds));
        hasChanges = true;
    }
}
