package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of {@link TrackedRow}s by key. The rows are its nodes, and are pooled, so it allocates only to resize. All
 * intervals of one table in one partition share a bucket.
 */
final class RowTable<R extends TrackedRow> {
    private static final int MIN_BUCKET_COUNT = 64;
    private static final int PARTITION_TAG_COUNT = 1024;
    private static final int MAX_SPARE_ROWS = 32 * 1024;

    private final Supplier<R> rowFactory;
    private final ArrayDeque<R> spareRows = new ArrayDeque<>();
    private @Nullable TrackedRow[] buckets = new TrackedRow[MIN_BUCKET_COUNT];
    /** Most lookups miss, and this spares them the hash of a whole key. */
    private final int[] rowCountsByPartitionTag = new int[PARTITION_TAG_COUNT];

    private int rowCount;

    RowTable(Supplier<R> rowFactory) {
        this.rowFactory = rowFactory;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns false only if no row of the partition is here. */
    boolean mayContainPartition(long partitionHash) {
        return rowCount != 0 && rowCountsByPartitionTag[getPartitionTag(partitionHash)] != 0;
    }

    @Nullable
    R findRow(KeyView key) {
        return mayContainPartition(key.partitionHash) ? searchBucket(key) : null;
    }

    @SuppressWarnings("unchecked")
    void forEachRow(Consumer<R> action) {
        for (TrackedRow firstRow : buckets) {
            for (TrackedRow row = firstRow; row != null; row = row.nextInBucket) {
                action.accept((R) row);
            }
        }
    }

    @SuppressWarnings("unchecked")
    private @Nullable R searchBucket(KeyView key) {
        TrackedRow row = buckets[getBucket(key.hashKey())];
        while (row != null && !(row.hasKey(key) && row.isSingleKey())) {
            row = row.nextInBucket;
        }
        return (R) row;
    }

    /** Starts an iteration over the intervals in the table and partition of key. */
    @Nullable
    R findFirstInterval(KeyView key) {
        return mayContainPartition(key.partitionHash)
                ? searchIntervals(buckets[getBucket(key.hashTable())], key)
                : null;
    }

    /** No row may have been added or removed since interval was found. */
    @Nullable
    R findNextInterval(R interval) {
        return searchIntervals(interval.nextInBucket, interval);
    }

    @SuppressWarnings("unchecked")
    private @Nullable R searchIntervals(@Nullable TrackedRow firstRow, KeyView key) {
        TrackedRow row = firstRow;
        while (row != null && (row.isSingleKey() || !row.isInTableOf(key))) {
            row = row.nextInBucket;
        }
        return (R) row;
    }

    /** A single key must be absent. The row's other fields are as they were at its last {@link #removeRow}. */
    R addRow(KeyInterval key) {
        if (4 * rowCount == buckets.length) {
            resizeTable(2 * buckets.length);
        }
        R row = spareRows.isEmpty() ? rowFactory.get() : spareRows.pop();
        row.setInterval(key, key.spans);
        row.keyHash = key.isSingleKey() ? key.hashKey() : key.hashTable();
        linkRow(row);
        rowCount++;
        rowCountsByPartitionTag[getPartitionTag(row.partitionHash)]++;
        return row;
    }

    void removeRow(R row) {
        TrackedRow previous = Objects.requireNonNull(buckets[getBucket(row.keyHash)]);
        if (previous == row) {
            buckets[getBucket(row.keyHash)] = row.nextInBucket;
        } else {
            while (previous.nextInBucket != row) {
                previous = Objects.requireNonNull(previous.nextInBucket);
            }
            previous.nextInBucket = row.nextInBucket;
        }
        rowCount--;
        rowCountsByPartitionTag[getPartitionTag(row.partitionHash)]--;
        if (buckets.length > MIN_BUCKET_COUNT && 32 * rowCount < buckets.length) {
            // Every access of a lendable row probes this table, so after a burst it should fit the cache again.
            resizeTable(buckets.length / 2);
        }
        if (spareRows.size() < MAX_SPARE_ROWS) {
            spareRows.push(row);
        }
    }

    @SuppressWarnings("unchecked")
    List<R> listRows() {
        List<R> rows = new ArrayList<>(rowCount);
        for (int bucket = 0; rows.size() < rowCount; bucket++) {
            for (TrackedRow row = buckets[bucket]; row != null; row = row.nextInBucket) {
                rows.add((R) row);
            }
        }
        return rows;
    }

    private void resizeTable(int bucketCount) {
        List<R> rows = listRows();
        buckets = new TrackedRow[bucketCount];
        rows.forEach(this::linkRow);
    }

    private void linkRow(R row) {
        row.nextInBucket = buckets[getBucket(row.keyHash)];
        buckets[getBucket(row.keyHash)] = row;
    }

    private static int getPartitionTag(long partitionHash) {
        return (int) partitionHash & (PARTITION_TAG_COUNT - 1);
    }

    private int getBucket(int keyHash) {
        return keyHash & (buckets.length - 1);
    }
}
