package io.hotshard.engine.history;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectWriter;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.storage.rows.RowStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The HISTORY system table. Each row holds one {@link HistoryPosition}. */
final class HistoryTable {
    /** A row's first key is the ordinal of its kind. */
    enum RowKind {
        /** At key 0: the start of this shard's latest term that logged a batch. */
        LATEST_TERM,
        /** By term: the end of each earlier one. */
        TERM_END,
        /** By shard ID: that shard's history on which this one depends. */
        DEPENDENCY,
        /** By shard ID: this shard's lost history on which that one depends. */
        CONFLICT
    }

    private final EffectWriter effects;
    private final ByteWriter scratch = new ByteWriter();

    HistoryTable(EffectWriter effects) {
        this.effects = effects;
    }

    /** Returns NONE if the row is absent. */
    HistoryPosition readPosition(RowKind kind, long key) {
        scratch.clear();
        int length =
                effects.getRows().get(SystemTables.PARTITION_HASH, SystemTables.HISTORY, kind.ordinal(), key, scratch);
        return length == RowStore.ABSENT
                ? HistoryPosition.NONE
                : HistoryPosition.decode(new ByteReader(scratch.getArray(), 0, length));
    }

    static Map<Integer, HistoryPosition> readPositionsByShardId(RowStore rows, RowKind kind) {
        Map<Integer, HistoryPosition> positions = new TreeMap<>();
        rows.scanPartition(
                SystemTables.PARTITION_HASH,
                SystemTables.HISTORY,
                kind.ordinal(),
                0,
                (_, _, ordinal, shardId, value, length) -> {
                    if (ordinal == kind.ordinal()) {
                        positions.put((int) shardId, HistoryPosition.decode(new ByteReader(value, 0, length)));
                    }
                    return ordinal == kind.ordinal();
                });
        return positions;
    }

    void writePosition(RowKind kind, long key, HistoryPosition position) {
        scratch.clear();
        position.encode(scratch);
        effects.putSystemRow(SystemTables.HISTORY, kind.ordinal(), key, scratch);
    }

    void deletePosition(RowKind kind, long key) {
        effects.deleteSystemRow(SystemTables.HISTORY, kind.ordinal(), key);
    }

    List<Integer> listShardIds(RowKind kind) {
        return List.copyOf(readPositionsByShardId(effects.getRows(), kind).keySet());
    }
}
