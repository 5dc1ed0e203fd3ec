package io.hotshard.engine.batch;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.engine.batch.legacy.Schema3Bounds;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TimeBounds} of ranges that have arrived from another shard or a backup, until the shard's own time and
 * floor imply them. Each applies only to its range, so wrong clocks elsewhere do not affect the other partitions.
 */
final class InheritedBounds {
    private static final int MAX_ENTRY_COUNT = 64;

    record Entry(ShardRange range, TimeBounds bounds) {
        Entry mergeWith(Entry other) {
            long firstHash = Math.min(range.firstHash(), other.range.firstHash());
            long lastHash = Math.max(range.lastHash(), other.range.lastHash());
            return new Entry(new ShardRange(firstHash, lastHash, range.shardId()), bounds.mergeWith(other.bounds));
        }
    }

    record Stored(List<Entry> entries) {}

    private final ShardTime time;
    private final RequestExpiry expiry;
    private final List<Entry> entries;
    private boolean hasChanges;
    private boolean hasSchema3Row;

    InheritedBounds(RowStore rows, ShardTime time, RequestExpiry expiry) {
        this.time = time;
        this.expiry = expiry;
        this.entries = new ArrayList<>(readEntries(rows));
        this.hasSchema3Row = !readSchema3Entries(rows).isEmpty();
    }

    static List<Entry> readEntries(RowStore rows) {
        Stored stored = MetadataRows.readRecord(rows, MetadataRows.INHERITED_BOUNDS_KEY, Stored.class);
        return stored == null ? readSchema3Entries(rows) : stored.entries();
    }

    private static List<Entry> readSchema3Entries(RowStore rows) {
        ByteReader reader = MetadataRows.readRow(rows, MetadataRows.SCHEMA_3_BOUNDS_KEY, new ByteWriter());
        return reader == null
                ? List.of()
                : Codecs.getCodec(Stored.class)
                        .decode(Schema3Bounds.convertRow(reader))
                        .entries();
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

    /** Returns the range of an entry that makes timestampMs expired in the partition, or null. It then stays expired for good. */
    @Nullable
    ShardRange observeExpiredRange(long partitionHash, long timestampMs) {
        for (int index = 0; index < entries.size(); index++) {
            Entry entry = entries.get(index);
            TimeBounds bounds = entry.bounds();
            if (!entry.range().containsHash(partitionHash)) {
                continue;
            }
            if (bounds.expiredTimestamps().containsTimestamp(timestampMs)) {
                return entry.range();
            }
            if (timestampMs < bounds.expiryFloorMs()) {
                TimestampSet expired =
                        RequestExpiry.addTimestamp(bounds.expiredTimestamps(), timestampMs, bounds.expiryFloorMs());
                replaceBounds(index, bounds.withExpiredTimestamps(expired));
                return entry.range();
            }
        }
        return null;
    }

    /** Returns the highest time below which an entry expires all timestamps, wherever its floor is. */
    long getFirstUnexpiredMs() {
        return entries.stream()
                .mapToLong(entry -> entry.bounds().expiredTimestamps().findFirstGapMs())
                .max()
                .orElse(0);
    }

    /** Does for each entry what {@link RequestExpiry#resetFloor} does for the shard. */
    void resetFloors(long startMs) {
        for (int index = 0; index < entries.size(); index++) {
            TimeBounds bounds = entries.get(index).bounds();
            TimestampSet expired = bounds.expiredTimestamps();
            replaceBounds(
                    index, bounds.withExpiredTimestamps(expired.withoutInterval(startMs, expired.findFirstGapMs())));
        }
    }

    /** Lowers the floors of all entries to the shard's own. */
    void lowerFloors() {
        for (int index = 0; index < entries.size(); index++) {
            TimeBounds bounds = entries.get(index).bounds();
            long floorMs = Math.min(bounds.expiryFloorMs(), expiry.getFloorMs());
            replaceBounds(index, new TimeBounds(bounds.timeMs(), floorMs, bounds.expiredTimestamps()));
        }
    }

    /** Drops the times and floors that are wrong by this shard's clocks, and the entries that its own values imply. */
    void updateEntries() {
        for (int index = entries.size() - 1; index >= 0; index--) {
            TimeBounds bounds = entries.get(index).bounds();
            long timeMs = time.isWrongTime(bounds.timeMs()) ? 0 : bounds.timeMs();
            long floorMs = time.isWrongFloor(bounds.expiryFloorMs()) ? RequestExpiry.NO_FLOOR : bounds.expiryFloorMs();
            TimestampSet expired = bounds.expiredTimestamps();
            if (timeMs <= time.getTimeMs() && Math.max(floorMs, expired.getEndMs()) <= expiry.getFloorMs()) {
                expiry.addExpiredTimestamps(expired);
                entries.remove(index);
                hasChanges = true;
            } else if (timeMs != bounds.timeMs() || floorMs != bounds.expiryFloorMs()) {
                replaceBounds(index, new TimeBounds(timeMs, floorMs, expired));
            }
        }
    }

    boolean hasChanges() {
        return hasChanges;
    }

    void writeChanges(EffectWriter effects) {
        if (hasChanges && hasSchema3Row) {
            effects.deleteSystemRow(SystemTables.METADATA, MetadataRows.SCHEMA_3_BOUNDS_KEY, 0);
            hasSchema3Row = false;
        }
        if (hasChanges && entries.isEmpty()) {
            effects.deleteSystemRow(SystemTables.METADATA, MetadataRows.INHERITED_BOUNDS_KEY, 0);
        } else if (hasChanges) {
            MetadataRows.writeRecord(effects, MetadataRows.INHERITED_BOUNDS_KEY, Stored.class, new Stored(entries));
        }
        hasChanges = false;
    }

    private void replaceBounds(int index, TimeBounds bounds) {
        entries.set(index, new Entry(entries.get(index).range(), bounds));
        hasChanges = true;
    }
}
