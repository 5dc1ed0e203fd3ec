package io.hotshard.engine.move;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.rows.RowStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated state of range ownership and moves, as records in the MOVES system table. */
public final class MoveTable {
    /** What system schema 1 has in place of {@link Claims}. It is only read. */
    record Ranges(List<ShardRange> ranges) {}

    /** A range that has been given away, until its new owner confirms that it serves it. */
    record Handoff(long moveId, ShardRange range) {}

    /** A range that is being received; range.shardId is its source. */
    record Incoming(long moveId, ShardRange range, long nextSequence) {}

    /** The part of the {@link Incoming} range whose partitions can still lack rows. */
    record Unscanned(ShardRange range) {}

    /** The last move that one source began here. It fences the delayed messages of earlier ones. */
    record LastMove(long moveId) {}

    /** Ranges that this shard does not own but still has rows of. */
    record Garbage(List<ShardRange> ranges) {}

    /** The result epoch of each range, in place of its shard ID. See {@link ResultEpochs}. */
    record Epochs(List<ShardRange> ranges, int lastEpoch) {}

    /** The ranges that this shard owns, and for those that it has given away, the shard that took them. */
    record Claims(List<Claim> claims) {}

    /** The shards to or from which a range has ever moved. */
    record Partners(List<Integer> shardIds) {}

    /** The shards that know of a move that this one has lost. */
    record Conflicts(List<Integer> shardIds) {}

    /** The last recovery epoch in which {@link RangeRecovery} finished. */
    record Recovered(long recoveryEpoch) {}

    /** The backup that this shard loads or has loaded. See {@link ShardRestore}. */
    record Restore(long backupId, boolean hasChunks, boolean isFinished) {}

    /** How much this shard has loaded from one shard of that backup. */
    record LoadedChunks(long chunkCount) {}

    /**
     * What {@link RangeImages} has kept of a range that moved to range.shardId.
     *
     * @param timestampMs that of the request IDs of its parts
     */
    record Image(ShardRange range, long moveId, long timestampMs, long byteCount, Phase phase) {
        enum Phase {
            WRITING,
            COMPLETE,
            ABANDONED
        }

        Image withProgress(long addedBytes, Phase newPhase) {
            return new Image(range, moveId, timestampMs, byteCount + addedBytes, newPhase);
        }
    }

    record Images(List<Image> images) {}

    /** The progress of {@link ImageReceiver} in an unfinished recovery. */
    record AdoptedClaims(List<Claim> claims, List<ShardRange> lostArrivals) {}

    /** The range that has only some rows of an image. */
    record PartialImage(ShardRange range) {}

    /** See {@link RangeStatus#lostArrivals}. */
    record LostArrivals(List<ShardRange> ranges) {}

    /** At key 0, the latest moves that this shard has activated, newest first. At a move's ID, the earlier ones with that ID. */
    record Arrivals(List<StoredMoves.Arrival> arrivals) {}

    /** The shards of that backup whose chunks have all committed on this shard. */
    record CompletedSources(List<Integer> shardIds) {}

    /** A record type's index is its row's first key. */
    private static final List<Class<?>> RECORD_TYPES = List.of(
            Ranges.class,
            Handoff.class,
            Incoming.class,
            LastMove.class,
            Garbage.class,
            Epochs.class,
            Claims.class,
            Partners.class,
            Conflicts.class,
            Recovered.class,
            Unscanned.class,
            Restore.class,
            LoadedChunks.class,
            Images.class,
            AdoptedClaims.class,
            PartialImage.class,
            LostArrivals.class,
            Arrivals.class,
            CompletedSources.class);

    private final EffectWriter effects;

    public MoveTable(EffectWriter effects) {
        this.effects = effects;
    }

    RowStore getRows() {
        return effects.getRows();
    }

    <R extends Record> @Nullable R readRecord(Class<R> type) {
        return readRecord(type, 0);
    }

    <R extends Record> @Nullable R readRecord(Class<R> type, int shardId) {
        return readRecord(effects.getRows(), type, shardId);
    }

    static <R extends Record> @Nullable R readRecord(RowStore rows, Class<R> type, long secondKey) {
        ByteWriter value = new ByteWriter();
        int length =
                rows.get(SystemTables.PARTITION_HASH, SystemTables.MOVES, RECORD_TYPES.indexOf(type), secondKey, value);
        return length == RowStore.ABSENT ? null : Codecs.getCodec(type).decode(new ByteReader(value.toByteArray()));
    }

    /** Returns null, and leaves value unread, unless the row with tableId and firstKey holds this type. */
    static <R extends Record> @Nullable R decodeRecord(Class<R> type, int tableId, long firstKey, ByteReader value) {
        return tableId == SystemTables.MOVES && firstKey == RECORD_TYPES.indexOf(type)
                ? Codecs.getCodec(type).decode(value)
                : null;
    }

    <R extends Record> void writeRecord(Class<R> type, @Nullable R record) {
        writeRecord(type, 0, record);
    }

    /** Deletes the row if record is null. */
    <R extends Record> void writeRecord(Class<R> type, long secondKey, @Nullable R record) {
        if (record == null) {
            effects.deleteSystemRow(SystemTables.MOVES, RECORD_TYPES.indexOf(type), secondKey);
        } else {
            ByteWriter value = new ByteWriter();
            Codecs.getCodec(type).encode(record, value);
            effects.putSystemRow(SystemTables.MOVES, RECORD_TYPES.indexOf(type), secondKey, value);
        }
    }
}
