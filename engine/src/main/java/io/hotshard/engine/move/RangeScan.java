package io.hotshard.engine.move;

import io.hotshard.engine.batch.SystemTables;
import io.hotshard.engine.key.RowKey;
import io.hotshard.protocol.ShardRange;
import io.hotshard.storage.rows.RowStore;
import org.jspecify.annotations.Nullable;

/** Walks, in bounded steps, the rows that belong to a hash range: its partitions' rows, then their scheduled calls. */
final class RangeScan {
    private static final int MAX_ROWS_PER_STEP = 1024;
    private static final int MAX_BYTES_PER_STEP = 64 * 1024;
    private static final RowKey FIRST_SCHEDULED_CALL =
            new RowKey(SystemTables.PARTITION_HASH, SystemTables.SCHEDULED_CALLS, Long.MIN_VALUE, Long.MIN_VALUE);

    private final RowStore rows;
    private final ShardRange range;
    private @Nullable RowKey nextKey;
    private boolean scansScheduledCalls;
    private int stepRowCount;
    private int stepBytes;

    RangeScan(RowStore rows, ShardRange range) {
        this.rows = rows;
        this.range = range;
        this.nextKey = new RowKey(range.firstHash(), 0, Long.MIN_VALUE, Long.MIN_VALUE);
    }

    boolean isComplete() {
        return nextKey == null;
    }

    /** Returns the hashes whose rows have not all been visited, or null. */
    @Nullable
    ShardRange getUnscannedRange() {
        return nextKey == null || scansScheduledCalls
                ? null
                : new ShardRange(nextKey.partitionHash(), range.lastHash(), range.shardId());
    }

    /** Passes the next rows to visitor, whose result is ignored. */
    void visitNextRows(RowStore.RowVisitor visitor) {
        RowKey startKey = nextKey;
        if (startKey == null) {
            return;
        }
        stepRowCount = 0;
        stepBytes = 0;
        nextKey = null;
        rows.scanAll(
                startKey.partitionHash(),
                startKey.tableId(),
                startKey.firstKey(),
                startKey.secondKey(),
                (partitionHash, tableId, firstKey, secondKey, value, length) -> {
                    if (scansScheduledCalls
                            ? !startKey.isInTable(partitionHash, tableId)
                            : partitionHash > range.lastHash()) {
                        return false;
                    }
                    if (++stepRowCount > MAX_ROWS_PER_STEP || stepBytes >= MAX_BYTES_PER_STEP) {
                        nextKey = new RowKey(partitionHash, tableId, firstKey, secondKey);
                        return false;
                    }
                    if (scansScheduledCalls
                            ? range.containsHash(SystemTables.readHomeHash(value, 0))
                            : !SystemTables.isSystemTable(tableId)) {
                        stepBytes += length;
                        visitor.visitRow(partitionHash, tableId, firstKey, secondKey, value, length);
                    }
                    return true;
                });
        if (nextKey == null && !scansScheduledCalls) {
            scansScheduledCalls = true;
            nextKey = FIRST_SCHEDULED_CALL;
        }
    }
}
