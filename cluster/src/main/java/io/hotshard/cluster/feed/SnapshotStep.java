package io.hotshard.cluster.feed;

import io.hotshard.api.ChangeType;
import io.hotshard.engine.batch.BatchCounters;
import io.hotshard.protocol.ShardRange;
import io.hotshard.protocol.feed.ChangeWriter;
import io.hotshard.protocol.feed.CommitHeader;
import io.hotshard.protocol.feed.SnapshotKey;
import io.hotshard.storage.rows.RowStore;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of one range, as they were at logIndex.
 *
 * @param nextKey null at the end of the range
 * @param scannedBytes includes the rows of other tables
 */
record SnapshotStep(
        long logIndex,
        ShardRange range,
        ChangeWriter rows,
        @Nullable SnapshotKey nextKey,
        int scannedBytes) {
    private static final int ROW_OVERHEAD_BYTES = 16;

    /** Scans about maxBytes from startKey. store must reflect exactly the log through logIndex. */
    static SnapshotStep scanRows(
            RowStore store, long logIndex, ShardRange range, SnapshotKey startKey, BitSet tableIds, int maxBytes) {
        ChangeWriter rows = new ChangeWriter();
        BatchCounters counters = BatchCounters.readFrom(store);
        rows.startCommit(new CommitHeader(
                counters.timeMs(),
                counters.lastId(),
                Math.max(ChangeSource.readWriterVersion(store), counters.catalogVersion())));
        var visitor = new RowStore.RowVisitor() {
            @Nullable
            SnapshotKey nextKey;

            int scannedBytes;

            @Override
            public boolean visitRow(long hash, int tableId, long firstKey, long secondKey, byte[] value, int length) {
                if (hash > range.lastHash()) {
                    return false;
                }
                boolean isSelected = tableIds.get(tableId);
                if (scannedBytes >= maxBytes) {
                    nextKey = isSelected
                            ? new SnapshotKey(hash, tableId, firstKey, secondKey)
                            : new SnapshotKey(hash, tableId + 1, Long.MIN_VALUE, Long.MIN_VALUE);
                    return false;
                }
                scannedBytes += ROW_OVERHEAD_BYTES + length;
                if (isSelected) {
                    rows.writeKey(ChangeType.SNAPSHOT, hash, tableId, firstKey, secondKey);
                    rows.writeValue(value, 0, length);
                }
                return true;
            }
        };
        store.scanAll(startKey.partitionHash(), startKey.tableId(), startKey.firstKey(), startKey.secondKey(), visitor);
        return new SnapshotStep(logIndex, range, rows, visitor.nextKey, visitor.scannedBytes);
    }
}
