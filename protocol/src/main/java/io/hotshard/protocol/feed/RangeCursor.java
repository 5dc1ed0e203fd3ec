package io.hotshard.protocol.feed;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.protocol.ShardRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How far a consumer has read one range of hashes.
 *
 * @param logIndex the last delivered entry of range.shardId, which then owned all of the range; or NO_INDEX
 * @param position that of the last batch through logIndex
 * @param handoff a move whose activation batch on range.shardId has the range's next changes
 * @param snapshotKey null unless a snapshot of the range is unfinished
 */
public record RangeCursor(
        ShardRange range,
        long logIndex,
        HistoryPosition position,
        @Nullable Handoff handoff,
        @Nullable SnapshotKey snapshotKey) {
    public static final long NO_INDEX = -1;

    public record Handoff(int sourceShardId, long moveId) {}

    /** Returns the cursor of a range whose owner has yet to name its present position. */
    public static RangeCursor createUnlocated(ShardRange range, boolean needsSnapshot) {
        SnapshotKey key = needsSnapshot ? SnapshotKey.createPartitionStart(range.firstHash()) : null;
        return new RangeCursor(range, NO_INDEX, HistoryPosition.NONE, null, key);
    }

    public boolean isUnlocated() {
        return logIndex == NO_INDEX && handoff == null;
    }

    public RangeCursor withPosition(long newLogIndex, HistoryPosition newPosition) {
        return new RangeCursor(range, newLogIndex, newPosition, handoff, snapshotKey);
    }

    public RangeCursor withHandoff(@Nullable Handoff newHandoff) {
        return new RangeCursor(range, logIndex, position, newHandoff, snapshotKey);
    }

    public RangeCursor withSnapshotKey(@Nullable SnapshotKey key) {
        return new RangeCursor(range, logIndex, position, handoff, key);
    }

    /** Returns this cursor for the hashes that it shares with other, and with the shard of other. Null if there are none. */
    public @Nullable RangeCursor intersectWith(ShardRange other) {
        long firstHash = Math.max(range.firstHash(), other.firstHash());
        long lastHash = Math.min(range.lastHash(), other.lastHash());
        if (firstHash > lastHash) {
            return null;
        }
        SnapshotKey key = snapshotKey == null || snapshotKey.partitionHash() > lastHash ? null : snapshotKey;
        if (key != null && key.partitionHash() < firstHash) {
            key = SnapshotKey.createPartitionStart(firstHash);
        }
        return new RangeCursor(new ShardRange(firstHash, lastHash, other.shardId()), logIndex, position, handoff, key);
    }

    /** Returns this cursor for the hashes that other lacks, in ascending order. */
    private List<RangeCursor> subtractRange(ShardRange other) {
        List<RangeCursor> parts = new ArrayList<>();
        if (range.firstHash() < other.firstHash()) {
            parts.add(intersectWith(new ShardRange(Long.MIN_VALUE, other.firstHash() - 1, range.shardId())));
        }
        if (range.lastHash() > other.lastHash()) {
            parts.add(intersectWith(new ShardRange(other.lastHash() + 1, Long.MAX_VALUE, range.shardId())));
        }
        return parts;
    }

    /** Returns cursors for the hashes that other lacks, in the same order. */
    public static List<RangeCursor> subtractRange(List<RangeCursor> cursors, ShardRange other) {
        return cursors.stream()
                .flatMap(cursor -> cursor.subtractRange(other).stream())
                .toList();
    }

    public static List<RangeCursor> sortByHash(List<RangeCursor> cursors) {
        return cursors.stream()
                .sorted(Comparator.comparingLong(cursor -> cursor.range.firstHash()))
                .toList();
    }

    /** Returns the one of cursors whose range has partitionHash, or null. */
    public static @Nullable RangeCursor findByHash(List<RangeCursor> cursors, long partitionHash) {
        return cursors.stream()
                .filter(cursor -> cursor.range.containsHash(partitionHash))
                .findFirst()
                .orElse(null);
    }

    /** Returns one cursor that is equivalent to this one and a later one of the same shard, or null. */
    public @Nullable RangeCursor mergeWith(RangeCursor next) {
        boolean canMerge = range.lastHash() + 1 == next.range.firstHash()
                && logIndex == next.logIndex
                && position.equals(next.position)
                && Objects.equals(handoff, next.handoff)
                && snapshotKey == null;
        ShardRange merged = new ShardRange(range.firstHash(), next.range.lastHash(), range.shardId());
        return canMerge ? new RangeCursor(merged, logIndex, position, handoff, next.snapshotKey) : null;
    }

    public static void encodeList(List<RangeCursor> cursors, ByteWriter writer) {
        writer.writeVarLong(cursors.size());
        cursors.forEach(cursor -> cursor.encode(writer));
    }

    /** Throws MalformedDataException unless there are ranges, and they ascend without overlapping. */
    public static List<RangeCursor> decodeList(ByteReader reader) {
        List<RangeCursor> cursors = new ArrayList<>();
        for (int count = reader.readLength(); cursors.size() < Math.max(1, count); ) {
            RangeCursor cursor = decode(reader);
            if (!cursors.isEmpty() && cursors.get(cursors.size() - 1).range.lastHash() >= cursor.range.firstHash()) {
                throw new MalformedDataException(cursor.range + " does not follow the previous range");
            }
            cursors.add(cursor);
        }
        return cursors;
    }

    private void encode(ByteWriter writer) {
        range.encode(writer);
        writer.writeSignedVarLong(logIndex);
        position.encode(writer);
        writer.writeBoolean(handoff != null);
        if (handoff != null) {
            writer.writeVarLong(handoff.sourceShardId);
            writer.writeVarLong(handoff.moveId);
        }
        writer.writeBoolean(snapshotKey != null);
        if (snapshotKey != null) {
            snapshotKey.encode(writer);
        }
    }

    private static RangeCursor decode(ByteReader reader) {
        RangeCursor cursor = new RangeCursor(
                ShardRange.decode(reader),
                reader.readSignedVarLong(),
                HistoryPosition.decode(reader),
                reader.readBoolean() ? new Handoff(reader.readVarInt(), reader.readVarLong()) : null,
                reader.readBoolean() ? SnapshotKey.decode(reader) : null);
        if (cursor.logIndex < NO_INDEX
                || cursor.range.shardId() < 0
                || (cursor.snapshotKey != null && !cursor.range.containsHash(cursor.snapshotKey.partitionHash()))) {
            throw new MalformedDataException(cursor + " has a value out of range");
        }
        return cursor;
    }
}
