package io.hotshard.testkit;

import io.hotshard.api.Table;
import java.util.List;

/**
 * The tables of a backup, or of a cluster that was restored from it.
 *
 * @param startNs when the backup began
 * @param isRestored whether a restored cluster has since run the backup's scheduled calls
 */
public record BackupContent(long startNs, boolean isRestored, TableExporter tables) {
    /** Returns all rows of a table. */
    public interface TableExporter {
        <R extends Record> List<R> exportTable(Table<R> table);
    }
}
