package io.hotshard.cluster.backup;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.batch.EffectSink;
import io.hotshard.storage.rows.OffHeapRowStore;
import io.hotshard.storage.rows.RowStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Merges one shard's scan with the changes that follow it, so that output gets each final row once, and no deleted
 * one. It receives the changes, then the scan, and then the changes again. It wraps an IOException in an UncheckedIOException.
 *
 * <p>It keeps the changed keys in memory, and their values only if they are small. Those take the position of the scanned
 * row, because a row store fills its pages best in key order. For the same reason, a restore also gets the scanned value of a
 * row whose final value is large, which then replaces it in place. If such a row has shrunk, the new cluster may lack memory
 * for its scanned value, so the merge reads the scan and the changes again to load final values in advance.
 */
final class ChangeMerge implements EffectSink, AutoCloseable {
    private enum Pass {
        INDEXING,
        SCANNING,
        SELECTING,
        LOADING,
        REPLAYING
    }

    /** Passes a sink all of the scan, or all of the changes. */
    record Source(TaskRunner.Task<EffectSink> scanReader, TaskRunner.Task<EffectSink> changeReader) {}

    /** The first byte of an index entry. The row is deleted, or output has it already. */
    private static final byte OMITTED = 0;

    /** The final value follows. It is small, or has been loaded. */
    private static final byte SMALL_VALUE = 1;

    /** The ordinal of the put with the final value follows, and then its length. */
    private static final byte LARGE_VALUE = 2;

    /** A LARGE_VALUE that the next pass over the changes loads. */
    private static final byte SELECTED_VALUE = 3;

    private static final byte[] OMITTED_ENTRY = {OMITTED};

    /** A scanned value can exceed the final one by this fraction, which is within a node's allowance during a restore. */
    private static final double MAX_EXCESS_FRACTION = 1.0 / 16;

    /** Each load takes this share of the bytes of the changes' large values, which bounds both its memory and the passes. */
    private static final int MAX_LOAD_COUNT = 4;

    private final EffectSink output;
    private final @Nullable Source source;
    private final RowStore index = new OffHeapRowStore();
    private final ByteWriter entry = new ByteWriter();
    private Pass pass = Pass.INDEXING;
    private long putCount;
    private long largeValueBytes;
    private long selectedBytes;
    private boolean needsReplay;

    /** Without a source, output gets no scanned value of a changed row, and the large final values last. */
    ChangeMerge(EffectSink output, @Nullable Source source) {
        this.output = output;
        this.source = source;
    }

    void beginScan() {
        pass = Pass.SCANNING;
    }

    /** Passes on the small rows that the scan lacked, and runs afterRow with 0 after each. Returns whether to replay. */
    boolean endScan(TaskRunner.Task<Integer> afterRow) {
        pass = Pass.REPLAYING;
        putCount = 0;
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
        return needsReplay;
    }

    @Override
    public void putRow(
            long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int offset, int length) {
        entry.clear();
        switch (pass) {
            case INDEXING -> {
                if (length <= RowStore.MAX_COPIED_VALUE_BYTES) {
                    writeFinalValue(value, offset, length);
                } else {
                    entry.writeByte(LARGE_VALUE);
                    entry.writeLong(putCount++);
                    entry.writeLong(length);
                    largeValueBytes += length;
                    needsReplay = true;
                }
                putEntry(partitionHash, tableId, firstKey, secondKey);
            }
            case SCANNING -> {
                int entryLength = index.get(partitionHash, tableId, firstKey, secondKey, entry);
                if (source != null && entryLength != RowStore.ABSENT && hasShrunk(length)) {
                    loadShrunkValues(source);
                    entry.clear();
                    entryLength = index.get(partitionHash, tableId, firstKey, secondKey, entry);
                }
                if (entryLength == RowStore.ABSENT || (source != null && entry.getArray()[0] == LARGE_VALUE)) {
                    output.putRow(partitionHash, tableId, firstKey, secondKey, value, offset, length);
                } else if (entry.getArray()[0] == SMALL_VALUE) {
                    output.putRow(partitionHash, tableId, firstKey, secondKey, entry.getArray(), 1, entryLength - 1);
                    omitRow(partitionHash, tableId, firstKey, secondKey);
                }
            }
            case SELECTING -> {
                if (selectedBytes <= largeValueBytes / MAX_LOAD_COUNT
                        && index.get(partitionHash, tableId, firstKey, secondKey, entry) != RowStore.ABSENT
                        && hasShrunk(length)) {
                    selectedBytes += readFinalLength();
                    entry.getArray()[0] = SELECTED_VALUE;
                    putEntry(partitionHash, tableId, firstKey, secondKey);
                }
            }
            case LOADING -> {
                if (countFinalPut(SELECTED_VALUE, partitionHash, tableId, firstKey, secondKey, length)) {
                    writeFinalValue(value, offset, length);
                    putEntry(partitionHash, tableId, firstKey, secondKey);
                }
            }
            case REPLAYING -> {
                if (countFinalPut(LARGE_VALUE, partitionHash, tableId, firstKey, secondKey, length)) {
                    output.putRow(partitionHash, tableId, firstKey, secondKey, value, offset, length);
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
        } else if (pass == Pass.SCANNING || pass == Pass.REPLAYING) {
            output.addResult(partitionHash, requestIdHigh, requestIdLow, result, offset, length);
        }
    }

    @Override
    public void close() {
        index.close();
    }

    /** Loads the final values of the next shrunk rows. output has the earlier ones, so the current row is the first. */
    private void loadShrunkValues(Source files) {
        try {
            pass = Pass.SELECTING;
            selectedBytes = 0;
            files.scanReader().run(this);
            pass = Pass.LOADING;
            putCount = 0;
            files.changeReader().run(this);
            pass = Pass.SCANNING;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Counts a put of the changes. Returns whether it is the final one of a row whose index entry has entryType. */
    private boolean countFinalPut(
            byte entryType, long partitionHash, int tableId, long firstKey, long secondKey, int length) {
        if (length <= RowStore.MAX_COPIED_VALUE_BYTES) {
            return false;
        }
        long ordinal = putCount++;
        index.get(partitionHash, tableId, firstKey, secondKey, entry);
        return entry.getArray()[0] == entryType
                && new ByteReader(entry.getArray(), 1, Long.BYTES).readLong() == ordinal;
    }

    /** entry must have the index entry of the scanned row. */
    private boolean hasShrunk(int scannedLength) {
        return entry.getArray()[0] == LARGE_VALUE && scannedLength > readFinalLength() * (1 + MAX_EXCESS_FRACTION);
    }

    private long readFinalLength() {
        return new ByteReader(entry.getArray(), 1 + Long.BYTES, Long.BYTES).readLong();
    }

    private void writeFinalValue(byte[] value, int offset, int length) {
        entry.clear();
        entry.writeByte(SMALL_VALUE);
        entry.writeBytes(value, offset, length);
    }

    private void putEntry(long partitionHash, int tableId, long firstKey, long secondKey) {
        index.put(partitionHash, tableId, firstKey, secondKey, entry.getArray(), 0, entry.getLength(), null);
    }

    private void omitRow(long partitionHash, int tableId, long firstKey, long secondKey) {
        index.put(partitionHash, tableId, firstKey, secondKey, OMITTED_ENTRY, 0, OMITTED_ENTRY.length, null);
    }
}
