package io.hotshard.cluster.backup;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;

/**
 * Merges one shard's scan with the changes that follow it, so that output gets each final row once, and no deleted
 * one. It receives the changes, then the scan, and then the changes again.
 *
 * <p>It keeps the changed keys in memory, and their values only if they are small. Those take the position of the scanned
 * row, because a row store fills its pages best in key order. For the same reason, a restore also gets the scanned value of a
 * row whose final value is large, which then replaces it in place.
 */
final class ChangeMerge implements EffectSink, AutoCloseable {
    private enum Pass {
        INDEXING,
        SCANNING,
        REPLAYING
    }

    /** The first byte of an index entry. The row is deleted, or output has it already. */
    private static final byte OMITTED = 0;

    /** The final value follows. */
    private static final byte SMALL_VALUE = 1;

    /** The ordinal of the put with the final value follows, and then its length. */
    private static final byte LARGE_VALUE = 2;

    private static final byte[] OMITTED_ENTRY = {OMITTED};

    /** A scanned value that exceeds the final one by more is omitted, since the new cluster may lack memory for it. */
    private static final int MAX_EXCESS_BYTES = 128;

    private final EffectSink output;
    private final boolean reservesPositions;
    private final RowStore index = new OffHeapRowStore();
    private final ByteWriter entry = new ByteWriter();
    private Pass pass = Pass.INDEXING;
    private long putCount;
    private boolean needsReplay;

    /** Only if reservesPositions can output get a row's scanned value before its final one. */
    ChangeMerge(EffectSink output, boolean reservesPositions) {
        this.output = output;
        this.reservesPositions = reservesPositions;
    }

    void beginScan() {
        pass = Pass.SCANNING;
    }

    /** Passes on the small rows that the scan lacked, and runs afterRow with 0 after each. Returns whether to replay. */
    boolean endScan(TaskRunner.Task<Integer> afterRow) throws IOException {
        pass = Pass.REPLAYING;
        putCount = 0;
        try {
            index.scanAll(
                    Long.MIN_VALUE,
                    0,
                    Long.MIN_VALUE,
                    Long.MIN_VALUE,
                    (partitionHash, tableId, firstKey, secondKey, value, length) -> {
                        if (value[0] == SMALL_VALUE) {
                            output.putRow(partitionHash, tableId, firstKey, secondKey, value, 1, length - 1);
                            try {
                                afterRow.run(0);
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        }
                        return true;
                    });
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        return needsReplay;
    }

    @Override
    public void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        entry.clear();
        switch (pass) {
            case INDEXING -> {
                if (length <= RowStore.MAX_COPIED_VALUE_BYTES) {
                    entry.writeByte(SMALL_VALUE);
                    entry.writeBytes(value, offset, length);
                } else {
                    entry.writeByte(LARGE_VALUE);
                    entry.writeLong(putCount++);
                    entry.writeLong(length);
                    needsReplay = true;
                }
                index.put(partitionHash, tableId, firstKey, secondKey, entry.getArray(), 0, entry.getLength(), null);
            }
            case SCANNING -> {
                int entryLength = index.get(partitionHash, tableId, firstKey, secondKey, entry);
                if (entryLength == RowStore.ABSENT || needsScannedValue(length)) {
                    output.putRow(partitionHash, tableId, firstKey, secondKey, value, offset, length);
                } else if (entry.getArray()[0] == SMALL_VALUE) {
                    output.putRow(partitionHash, tableId, firstKey, secondKey, entry.getArray(), 1, entryLength - 1);
                    omitRow(partitionHash, tableId, firstKey, secondKey);
                }
            }
            case REPLAYING -> {
                if (length > RowStore.MAX_COPIED_VALUE_BYTES) {
                    long ordinal = putCount++;
                    index.get(partitionHash, tableId, firstKey, secondKey, entry);
                    if (entry.getArray()[0] == LARGE_VALUE
                            && new ByteReader(entry.getArray(), 1, Long.BYTES).readLong() == ordinal) {
                        output.putRow(partitionHash, tableId, firstKey, secondKey, value, offset, length);
                    }
                }
            }
        }
    }

    @Override
    public void deleteRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        if (pass == Pass.INDEXING) {
            omitRow(partitionHash, tableId, firstKey, secondKey);
        }
    }

    @Override
    public void addResult(
            long partitionHash, long requestIdHigh, long requestIdLow, byte[] result, int offset, int length) {
        if (pass == Pass.INDEXING) {
            needsReplay = true;
        } else {
            output.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
        }
    }

    @Override
    public void close() {
        index.close();
    }

    /** entry must have the index entry of the scanned row. */
    private boolean needsScannedValue(int scannedLength) {
        return reservesPositions
                && entry.getArray()[0] == LARGE_VALUE
                && scannedLength
                        <= new ByteReader(entry.getArray(), 1 + Long.BYTES, Long.BYTES).readLong() + MAX_EXCESS_BYTES;
    }

    private void omitRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        index.put(partitionHash, tableId, firstKey, secondKey, OMITTED_ENTRY, 0, OMITTED_ENTRY.length, null);
    }
}
