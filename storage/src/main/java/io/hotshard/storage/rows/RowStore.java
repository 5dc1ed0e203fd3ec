package io.hotshard.storage.rows;

import io.hotshard.api.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One shard's rows, off-heap, in signed order of (partitionHash, tableId, firstKey, secondKey). tableId is from 0 to
 * 255. A value has from 0 to {@link #MAX_VALUE_BYTES} bytes. One thread at a time.
 *
 * <p>A put or a delete can save the previous value for an undo. It copies one of up to {@link #MAX_COPIED_VALUE_BYTES}. A
 * longer one is retained: it stays in its block, and the caller gets an 8-byte handle, which it must pass once to
 * {@link #releaseValue} or {@link #restoreValue} unless the store closes first.
 */
public interface RowStore extends AutoCloseable {
    int ABSENT = -1;
    int MAX_VALUE_BYTES = 8 * 1024 * 1024;
    int MAX_COPIED_VALUE_BYTES = Cell.MAX_INLINE_LENGTH;

    /** Receives rows in key order. It must not modify the store, and value is valid only during the call. */
    @FunctionalInterface
    interface RowVisitor {
        /** Returns whether to continue. */
        boolean visitRow(long partitionHash, int tableId, long firstKey, long secondKey, byte[] value, int length);
    }

    /** Receives keys in order. It must not use the store. */
    @FunctionalInterface
    interface KeyVisitor {
        /** Returns whether to continue. */
        boolean visitKey(long firstKey, long secondKey);
    }

    /** Also accepts consecutive rows of a partition as one run, which saves decoding them. */
    interface RunVisitor extends RowVisitor {
        /** The key is the first row's, and run is for {@link RowLoader#appendRun}. Returns whether to continue. */
        boolean visitRun(long partitionHash, int tableId, long firstKey, long secondKey, byte[] run, int length);
    }

    /** Appends the row's value to output, unless that is null, and returns its length, or returns ABSENT. */
    int get(long partitionHash, int tableId, long firstKey, long secondKey, @Nullable ByteWriter output);

    /** Stores a row. Appends the previous value or its handle to previousValue and returns its length, or returns ABSENT. */
    int put(
            long partitionHash,
            int tableId,
            long firstKey,
            long secondKey,
            byte[] value,
            int offset,
            int length,
            @Nullable ByteWriter previousValue);

    /** Removes a row. Appends its value or its handle to previousValue and returns its length, or returns ABSENT. */
    int delete(long partitionHash, int tableId, long firstKey, long secondKey, @Nullable ByteWriter previousValue);

    /** Frees a retained value of length bytes. */
    void releaseValue(long handle, int length);

    /** Stores a row whose value is a retained one of length bytes, without copying it. */
    void restoreValue(long partitionHash, int tableId, long firstKey, long secondKey, long handle, int length);

    /** Announces an access to a row, which need not exist. A prefetch affects only speed. */
    void queuePrefetch(long partitionHash, int tableId, long firstKey, long secondKey);

    /** Announces an access to unknown rows of a partition: probably one without a key, and a new last one. */
    default void queuePrefetch(long partitionHash) {
        queuePrefetch(partitionHash, RowPrefetcher.UNKNOWN_TABLE_ID, 0, 0);
    }

    /** Loads the queued rows into the processor's cache. Their cache misses overlap, unlike those of a get. */
    void runPrefetches();

    /** Visits the rows of one table in one partition, from the given key inclusive. */
    void scanPartition(long partitionHash, int tableId, long firstKey, long secondKey, RowVisitor visitor);

    /** Like {@link #scanPartition}, but reads no value and allocates nothing. */
    void scanKeys(long partitionHash, int tableId, long firstKey, long secondKey, KeyVisitor visitor);

    /** Visits the rows of all partitions and tables, from the given key inclusive. */
    void scanAll(long partitionHash, int tableId, long firstKey, long secondKey, RowVisitor visitor);

    /** Like {@link #scanAll}, but passes most rows in runs of at most maxRunBytes. */
    void scanRuns(long partitionHash, int tableId, long firstKey, long secondKey, int maxRunBytes, RunVisitor visitor);

    long getRowCount();

    /** Returns the off-heap bytes that hold rows and their index, not counting free blocks and retained values. */
    long getUsedBytes();

    /** Returns {@link #getUsedBytes} plus the free blocks between the rows, which only blocks of equal size can reuse. */
    long getResidentBytes();

    /**
     * Does a bounded step toward freeing the gaps between rows, if they are excessive. It changes no row and no handle.
     * Returns whether work remains. Call it regularly, but not during a scan.
     */
    boolean compactRows();

    /** Frees the memory. */
    @Override
    void close();
}
