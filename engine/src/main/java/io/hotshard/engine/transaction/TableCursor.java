package io.hotshard.engine.transaction;

import io.hotshard.api.Table;
import io.hotshard.engine.transaction.WriteSet.Write;
import org.jspecify.annotations.Nullable;

/**
 * The row of one table that a function accessed last outside the {@link RowCache}. A put usually follows a get of the
 * same row, and then repeats none of its checks and searches.
 */
final class TableCursor {
    static final long NO_EXECUTION = 0;

    final Table<?> table;

    /** The other fields are valid only during this execution. */
    long executionNumber = NO_EXECUTION;

    long partitionId;
    long partitionHash;
    long firstKey;
    long secondKey;

    /** The row's index in {@link LendableAccesses}, or NO_ACCESS. */
    int accessIndex;

    @Nullable
    Write write;

    TableCursor(Table<?> table) {
        this.table = table;
    }

    boolean isAt(long otherPartitionId, long otherFirstKey, long otherSecondKey) {
        return partitionId == otherPartitionId && firstKey == otherFirstKey && secondKey == otherSecondKey;
    }
}
