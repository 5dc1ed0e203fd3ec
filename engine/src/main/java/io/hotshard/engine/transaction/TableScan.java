package io.hotshard.engine.transaction;

import io.hotshard.api.FunctionMonitor;
import io.hotshard.engine.key.RowKey;
import io.hotshard.storage.rows.RowStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Merges the stored rows of one table and partition with a transaction's writes to them. */
final class TableScan<R> implements RowStore.RowVisitor {
    interface StoredRowReader<R> {
        /** Returns null to skip the row. */
        @Nullable
        R readRow(long firstKey, long secondKey, byte[] value, int length);
    }

    private final List<RowAccess> sortedWrites;
    private final RowKey startKey;
    private final int limit;
    private final FunctionMonitor monitor;
    private final Function<RowAccess, @Nullable R> writeReader;
    private final StoredRowReader<R> storedRowReader;
    private final List<R> found = new ArrayList<>();
    private int writeIndex;
    private long lastFirstKey;
    private long lastSecondKey;

    /** writeReader returns null for a deletion. */
    TableScan(
            List<RowAccess> sortedWrites,
            RowKey startKey,
            int limit,
            FunctionMonitor monitor,
            Function<RowAccess, @Nullable R> writeReader,
            StoredRowReader<R> storedRowReader) {
        this.sortedWrites = sortedWrites;
        this.startKey = startKey;
        this.limit = limit;
        this.monitor = monitor;
        this.writeReader = writeReader;
        this.storedRowReader = storedRowReader;
        recordKey(startKey.firstKey(), startKey.secondKey());
    }

    /** Returns the first limit rows from startKey on. */
    List<R> readRows(RowStore rows) {
        rows.scanPartition(
                startKey.partitionHash(), startKey.tableId(), startKey.firstKey(), startKey.secondKey(), this);
        addWritesThrough(Long.MAX_VALUE, Long.MAX_VALUE);
        if (found.size() < limit) {
            recordKey(Long.MAX_VALUE, Long.MAX_VALUE);
        }
        return found;
    }

    /**
     * Returns the last key on which the outcome of {@link #readRows} depends, also if that has thrown. A decoded row can have
     * another key, which its constructor has changed.
     */
    RowKey getLastKey() {
        return new RowKey(startKey.partitionHash(), startKey.tableId(), lastFirstKey, lastSecondKey);
    }

    @Override
    public boolean visitRow(long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int length) {
        monitor.recordStep();
        if (!addWritesThrough(firstKey, secondKey) && found.size() < limit) {
            recordKey(firstKey, secondKey);
            addRow(storedRowReader.readRow(firstKey, secondKey, value, length));
        }
        return found.size() < limit;
    }

    /** Returns whether one of the writes has exactly this key. */
    private boolean addWritesThrough(long firstKey, long secondKey) {
        boolean isKeyWritten = false;
        for (; writeIndex < sortedWrites.size() && found.size() < limit; writeIndex++) {
            RowAccess write = sortedWrites.get(writeIndex);
            if (write.firstKey > firstKey || (write.firstKey == firstKey && write.secondKey > secondKey)) {
                break;
            }
            isKeyWritten = write.firstKey == firstKey && write.secondKey == secondKey;
            monitor.recordStep();
            recordKey(write.firstKey, write.secondKey);
            addRow(writeReader.apply(write));
        }
        return isKeyWritten;
    }

    private void recordKey(long firstKey, long secondKey) {
        lastFirstKey = firstKey;
        lastSecondKey = secondKey;
    }

    private void addRow(@Nullable R row) {
        if (row != null) {
            found.add(row);
        }
    }
}
