package io.hotshard.engine.export;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.RowKey;
import io.hotshard.protocol.ExportFrame;
import io.hotshard.protocol.ReplyFrame;
import io.hotshard.storage.rows.RowStore;
import org.jspecify.annotations.Nullable;

/** One page of a table, in the format of {@link ExportFrame}. */
public final class ExportPage {
    /** Bounds the time for which a page occupies the executor. */
    public static final int MAX_VISITED_ROWS = 4096;

    /** After this many consecutive rows of other tables, the scan seeks the next row of the exported one. */
    private static final int SEEK_COST_ROWS = 3;

    private static final int FULL_PAGE_BYTES = 128 * 1024;

    private final RowKey startKey;
    private int visitedRowCount;
    private int skippedRowCount;
    private boolean isFull;
    private @Nullable RowKey seekKey;
    private @Nullable RowKey nextPageKey;

    public ExportPage(RowKey startKey) {
        this.startKey = startKey;
    }

    /** Writes the reply, from selectedHashes or else all partitions. The page ends before endKey, unless that is null. */
    public void writePage(RowStore rows, long[] selectedHashes, @Nullable RowKey endKey, ByteWriter reply) {
        reply.writeByte(ReplyFrame.RESULT);
        nextPageKey = endKey;
        if (selectedHashes.length == 0) {
            writeRows(rows, startKey, endKey, reply);
        }
        for (int index = 0; index < selectedHashes.length && !isFull; index++) {
            writePartition(rows, selectedHashes[index], endKey, reply);
        }
        writeKey(reply, null);
        writeKey(reply, nextPageKey);
    }

    public int getVisitedRowCount() {
        return visitedRowCount;
    }

    private void writePartition(RowStore rows, long partitionHash, @Nullable RowKey endKey, ByteWriter reply) {
        if (partitionHash < startKey.partitionHash() || (endKey != null && partitionHash > endKey.partitionHash())) {
            return;
        }
        visitedRowCount += SEEK_COST_ROWS;
        writeRows(
                rows,
                partitionHash == startKey.partitionHash() ? startKey : getFirstKey(partitionHash),
                endKey != null && partitionHash == endKey.partitionHash() ? endKey : findFirstKeyAfter(partitionHash),
                reply);
    }

    private void writeRows(RowStore rows, RowKey fromKey, @Nullable RowKey endKey, ByteWriter reply) {
        seekKey = fromKey;
        while (seekKey != null) {
            RowKey scanStart = seekKey;
            seekKey = null;
            skippedRowCount = 0;
            rows.scanAll(
                    scanStart.partitionHash(),
                    scanStart.tableId(),
                    scanStart.firstKey(),
                    scanStart.secondKey(),
                    (partitionHash, tableId, firstKey, secondKey, value, length) -> visitRow(
                            new RowKey(partitionHash, tableId, firstKey, secondKey), value, length, endKey, reply));
        }
    }

    private boolean visitRow(RowKey key, byte[] value, int length, @Nullable RowKey endKey, ByteWriter reply) {
        if (endKey != null && key.compareTo(endKey) >= 0) {
            return false;
        }
        if (++visitedRowCount > MAX_VISITED_ROWS || reply.getLength() >= FULL_PAGE_BYTES) {
            nextPageKey = findKeyInTable(key);
            isFull = true;
            return false;
        }
        if (key.tableId() == startKey.tableId()) {
            skippedRowCount = 0;
            writeKey(reply, key);
            reply.writeSizedBytes(value, 0, length);
        } else if (++skippedRowCount == SEEK_COST_ROWS) {
            visitedRowCount += SEEK_COST_ROWS;
            seekKey = findKeyInTable(key);
            return false;
        }
        return true;
    }

    /** Returns the lowest key of the exported table from key on, or null if there is none. */
    private @Nullable RowKey findKeyInTable(RowKey key) {
        int tableId = startKey.tableId();
        if (key.tableId() == tableId) {
            return key;
        }
        return key.tableId() < tableId ? getFirstKey(key.partitionHash()) : findFirstKeyAfter(key.partitionHash());
    }

    private RowKey getFirstKey(long partitionHash) {
        return new RowKey(partitionHash, startKey.tableId(), Long.MIN_VALUE, Long.MIN_VALUE);
    }

    private @Nullable RowKey findFirstKeyAfter(long partitionHash) {
        return partitionHash == Long.MAX_VALUE ? null : getFirstKey(partitionHash + 1);
    }

    private static void writeKey(ByteWriter reply, @Nullable RowKey key) {
        reply.writeBoolean(key != null);
        if (key != null) {
            reply.writeLong(key.partitionHash());
            reply.writeLong(key.firstKey());
            reply.writeLong(key.secondKey());
        }
    }
}
