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

/** The HISTORY system table. A row holds a {@link HistoryPosition}, a {@link LoggedCheck} or an {@link AcceptedLoss}. */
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
        /** Unused: b781a51f stored its witness check here, and an upgrade starts a new timeline. */
        CHECKED_TIMELINE,
        /** By shard ID. */
        ACCEPTED_LOSS,
        /** By term: the position after which it allocated its IDs. An earlier release wrote none. */
        TERM_START,
        /** At key 0. */
        WITNESS_CHECK,
        /** By shard ID: the start of this shard's latest term that has acted on that one's frames. From cluster version 3 on. */
        SHARED_TERM
    }

    /**
     * The progress of the {@link WitnessCheck}, which a later leader in the same timeline continues.
     *
     * @param resumeLastId the ID counter when the shard last began to serve after it may have lost commits
     * @param destroyedNodeIds the witnesses that an operator has declared destroyed during the present wait
     */
    record LoggedCheck(long timelineId, WitnessCheckState state, long resumeLastId, List<Integer> destroyedNodeIds) {}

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
    LoggedCheck readWitnessCheck() {
        ByteReader row = readRow(RowKind.WITNESS_CHECK, 0);
        return row == null ? null : Codecs.getCodec(LoggedCheck.class).decode(row);
    }

    void writeWitnessCheck(LoggedCheck check) {
        scratch.clear();
        Codecs.getCodec(LoggedCheck.class).encode(check, scratch);
        effects.putSystemRow(SystemTables.HISTORY, RowKind.WITNESS_CHECK.ordinal(), 0, scratch);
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
        return listTermEnds(effects.getRows());
    }

    static List<HistoryPosition> listTermEnds(RowStore rows) {
        List<HistoryPosition> termEnds = new ArrayList<>();
        int kindOrdinal = RowKind.TERM_END.ordinal();
        rows.scanPartition(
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
