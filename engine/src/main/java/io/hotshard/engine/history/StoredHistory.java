package io.hotshard.engine.history;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.Codecs;
import io.hotshard.engine.batch.ShardMetadata;
import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.history.HistoryTable.LoggedCheck;
import io.hotshard.engine.history.HistoryTable.RowKind;
import io.hotshard.protocol.HistoryPosition;
import io.hotshard.storage.rows.RowStore;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what {@link LocalHistory} has logged, on any replica. */
public final class StoredHistory {
    private StoredHistory() {}

    /** Returns the position of the last batch that rows reflect. */
    public static HistoryPosition readPosition(RowStore rows) {
        HistoryPosition termStart = readRow(rows, RowKind.LATEST_TERM, 0);
        return termStart.equals(HistoryPosition.NONE)
                ? termStart
                : termStart.withLastId(ShardMetadata.readLastId(rows));
    }

    /** Returns a position in the first term that has logged a batch, or NONE. */
    public static HistoryPosition readFirstTerm(RowStore rows) {
        List<HistoryPosition> termEnds = HistoryTable.listTermEnds(rows);
        return termEnds.isEmpty() ? readPosition(rows) : termEnds.getFirst();
    }

    /** Returns whether the log that has produced rows has passed through position. */
    public static boolean containsPosition(RowStore rows, HistoryPosition position) {
        HistoryPosition last = readPosition(rows);
        HistoryPosition termEnd =
                last.term() == position.term() ? last : readRow(rows, RowKind.TERM_END, position.term());
        return position.isInSameTerm(termEnd) && position.lastId() <= termEnd.lastId();
    }

    /** Returns {@link WitnessCheck#isSuspended} as the leader of the last batch has logged it. */
    public static boolean isSuspended(RowStore rows) {
        ByteReader row = findRow(rows, RowKind.WITNESS_CHECK, 0);
        return row != null && Codecs.getCodec(LoggedCheck.class).decode(row).state() != WitnessCheckState.CHECKED;
    }

    /** Returns whether a row holds the start of the term whose first batch writes it. */
    public static boolean isTermStartRow(int tableId, long firstKey) {
        return tableId == SystemTables.HISTORY && firstKey == RowKind.LATEST_TERM.ordinal();
    }

    /** Returns whether a row holds the position of the batch before the one that writes it. */
    public static boolean isTermEndRow(int tableId, long firstKey) {
        return tableId == SystemTables.HISTORY && firstKey == RowKind.TERM_END.ordinal();
    }

    /** Adds the positions in a row of the DEPENDENCIES table to positionsByShardId. */
    public static void decodeDependencies(ByteReader value, Map<Integer, HistoryPosition> positionsByShardId) {
        DependencyLog.decodeRow(value, positionsByShardId);
    }

    private static HistoryPosition readRow(RowStore rows, RowKind kind, long key) {
        ByteReader row = findRow(rows, kind, key);
        return row == null ? HistoryPosition.NONE : HistoryPosition.decode(row);
    }

    private static @Nullable ByteReader findRow(RowStore rows, RowKind kind, long key) {
        ByteWriter value = new ByteWriter();
        int length = rows.get(SystemTables.PARTITION_HASH, SystemTables.HISTORY, kind.ordinal(), key, value);
        return length == RowStore.ABSENT ? null : new ByteReader(value.getArray(), 0, length);
    }
}
