package io.hotshard.engine.batch;

import io.hotshard.api.FunctionPause;
import io.hotshard.storage.rows.RowStore;
import java.util.List;

/**
 * The value of {@link MetadataRows#PAUSE_KEY}: the pause under which a shard has executed its last batch. Nodes give their
 * catalogs a positive revision from cluster version 3 on, and no shard has the row before.
 *
 * @param functionNames sorted
 */
public record PauseRow(long revision, List<String> functionNames) {
    private static final PauseRow ABSENT = new PauseRow(0, List.of());

    public static PauseRow readRow(RowStore rows) {
        PauseRow row = MetadataRows.readRecord(rows, MetadataRows.PAUSE_KEY, PauseRow.class);
        return row == null ? ABSENT : row;
    }

    static PauseRow createRow(FunctionPause pause) {
        return pause.revision() > 0
                ? new PauseRow(
                        pause.revision(),
                        pause.functionNames().stream().sorted().toList())
                : ABSENT;
    }
}
