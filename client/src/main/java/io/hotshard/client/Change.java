package io.hotshard.client;

import io.hotshard.api.ChangeType;
import io.hotshard.api.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change of a table. A RESET concerns the table's rows from {@link #firstHash} through lastHash.
 *
 * @param key the row's partition ID, followed by its keys, each a Long, String, UUID or byte[]; empty for a RESET
 * @param row null for a DELETE or a RESET
 * @param lastHash equals partitionHash, except in a RESET
 * @param timeMs the shard's time at the commit; 0 for a RESET
 * @param commitId never decreases within a partition, except at a RESET, where it is 0
 */
public record Change(
        ChangeType type,
        Table<?> table,
        List<Object> key,
        @Nullable Record row,
        long partitionHash,
        long lastHash,
        long timeMs,
        long commitId) {
    public long firstHash() {
        return partitionHash;
    }
}
