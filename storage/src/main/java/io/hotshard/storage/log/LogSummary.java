package io.hotshard.storage.log;

import io.hotshard.storage.disk.FileSystem;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the getters of {@link Log} would return once a closed log has opened. */
public record LogSummary(byte @Nullable [] hardState, long startIndex, long commitIndex, List<LogEntry> pinnedEntries) {
    /**
     * Reads all segments and writes nothing. Blocks.
     *
     * @throws IOException also if the log is damaged, because the records after the damage can have a higher commitIndex
     */
    public static LogSummary readFrom(FileSystem files) throws IOException {
        return LogRecovery.readSummary(files);
    }
}
