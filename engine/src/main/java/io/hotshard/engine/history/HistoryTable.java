package io.hotshard.engine.history;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The HISTORY system table. A row holds a {@link HistoryPosition}, a {@link CheckedTimeline} or an {@link AcceptedLoss}. */
final class HistoryTable {
    /** A row's first key is the ordinal of its kind. */
    enum RowKind {
        /** At key 0: the start of this shard's latest term that logged a batch. */
        LATEST_TERM,
        /** By term: the end of each earlier one. */
        TERM_END,
        /** By shard ID: this shard's lost history on which that one depends. */
        CONFLICT,
        /** By node ID: this shard's lost history that this witness has recorded. */
        WITNESS_CONFLICT,
        /** At key 0. */
        CHECKED_TIMELINE,
        /** By shard ID. */
        ACCEPTED_LOSS,
        /** By term: the position after which it allocated its IDs. An earlier release wrote none. */
        TERM_START
    }

    /**
     * The latest timeline in which the shard has stopped waiting for its witnesses, or was created or recovered.
     *
     * @param isWaiting whether the wait that follows a creation or a recovery has yet to end
     * @param isOpen whether answers are missing
     * @param resumeLastId the ID counter when the shard last resumed in a way that can lose commits
     */
    record CheckedTimeline(long timelineId, boolean isWaiting, boolean isOpen, long resumeLastId) {}

    private final EffectWriter effects;
    private final ByteWriter scratch = new ByteWriter();

    HistoryTable(EffectWriter effects) {
        this.effects = effects;
    }

    /** Returns NONE if the row is absent. */
    HistoryPosition readPosition(RowKind kind, long key) {
        ByteReader row = readRow(kind, key);
        return row == null ? HistoryPosition.NONE : HistoryPosition.decode(row);
    }

    @Nullable
    CheckedTimeline readCheckedTimeline() {
        ByteReader row = readRow(RowKind.CHECKED_TIMELINE, 0);
        return row == null ? null : Codecs.getCodec(CheckedTimeline.class).decode(row);
    }

    void writeCheckedTimeline(CheckedTimeline timeline) {
        scratch.clear();
        Codecs.getCodec(CheckedTimeline.class).encode(timeline, scratch);
        effects.putSystemRow(SystemTables.HISTORY, RowKind.CHECKED_TIMELINE.ordinal(), 0, scratch);
    }

    @Nullable
    AcceptedLoss readAcceptedLoss(int peerShardId) {
        ByteReader row = readRow(RowKind.ACCEPTED_LOSS, peerShardId);
        return row == null ? null : Codecs.getCodec(AcceptedLoss.class).decode(row);
    }

    void writeAcceptedLoss(AcceptedLoss loss) {
        scratch.clear();
        Codecs.getCodec(AcceptedLoss.class).encode(loss, scratch);
        effects.putSystemRow(SystemTables.HISTORY, RowKind.ACCEPTED_LOSS.ordinal(), loss.peerShardId(), scratch);
    }

    private @Nullable ByteReader readRow(RowKind kind, long key) {
        scratch.clear();
        int length =
                effects.getRows().get(SystemTables.PARTITION_HASH, SystemTables.HISTORY, kind.ordinal(), key, scratch);
        return length == RowStore.ABSENT ? null : new ByteReader(scratch.getArray(), 0, length);
    }

    void writePosition(RowKind kind, long key, HistoryPosition position) {
        scratch.clear();
        position.encode(scratch);
        effects.putSystemRow(SystemTables.HISTORY, kind.ordinal(), key, scratch);
    }

    void deletePosition(RowKind kind, long key) {
        effects.deleteSystemRow(SystemTables.HISTORY, kind.ordinal(), key);
    }

    /** Returns the ends of the earlier terms, oldest first. */
    List<HistoryPosition> listTermEnds() {
        List<HistoryPosition> termEnds = new ArrayList<>();
        int kindOrdinal = RowKind.TERM_END.ordinal();
        effects.getRows()
                .scanPartition(
                        SystemTables.PARTITION_HASH,
                        SystemTables.HISTORY,
                        kindOrdinal,
                        0,
                        (_, _, ordinal, _, value, length) -> ordinal == kindOrdinal
                                && termEnds.add(HistoryPosition.decode(new ByteReader(value, 0, length))));
        return termEnds;
    }

    /** Returns the keys of kind, which for WITNESS_CONFLICT are node IDs. */
    List<Integer> listShardIds(RowKind kind) {
        List<Integer> shardIds = new ArrayList<>();
        effects.getRows()
                .scanPartition(
                        SystemTables.PARTITION_HASH,
                        SystemTables.HISTORY,
                        kind.ordinal(),
                        0,
                        (_, _, ordinal, shardId, _, _) -> ordinal == kind.ordinal() && shardIds.add((int) shardId));
        return shardIds;
    }
}
