package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.key.RowKey;
import io.hotshard.storage.rows.RowStore;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The granted value of an interval: the keys within its bounds that are not lent with it, because they have a row or are
 * in use by themselves. An interval without such keys has no value.
 *
 * <pre>
 * { firstKey:8 secondKey:8 }* [0:1]     in key order; the last byte also excludes all keys above the last one
 * </pre>
 *
 * An instance collects them on the owner. Reusable.
 */
final class ExcludedKeys implements RowStore.KeyVisitor {
    /** Bounds the owner's time for one interval, and the size of its value. */
    private static final int MAX_KEY_COUNT = 1024;

    private static final int KEY_BYTES = 2 * Long.BYTES;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final KeyInterval interval = new KeyInterval();
    private final NavigableSet<RowKey> keys = new TreeSet<>();
    private int visitedKeyCount;

    /** Returns the value of newInterval, or null. busyRows must have the tracked rows of its table. */
    byte @Nullable [] encodeKeys(KeyInterval newInterval, RowStore rows, List<OwnedRow> busyRows) {
        interval.setInterval(newInterval, newInterval.spans);
        visitedKeyCount = 0;
        rows.scanKeys(
                interval.partitionHash, interval.tableId, interval.getMinFirstKey(), interval.getMinSecondKey(), this);
        return keys.isEmpty() && busyRows.isEmpty() ? null : takeEncodedKeys(busyRows);
    }

    @Override
    public boolean visitKey(long firstKey, long secondKey) {
        long maxFirstKey = interval.getMaxFirstKey();
        if (firstKey > maxFirstKey || (firstKey == maxFirstKey && secondKey > interval.getMaxSecondKey())) {
            return false;
        }
        visitedKeyCount++;
        if (visitedKeyCount == MAX_KEY_COUNT || interval.containsComponents(firstKey, secondKey)) {
            keys.add(new RowKey(interval.partitionHash, interval.tableId, firstKey, secondKey));
        }
        return visitedKeyCount < MAX_KEY_COUNT;
    }

    private byte @Nullable [] takeEncodedKeys(List<OwnedRow> busyRows) {
        RowKey lastScannedKey = visitedKeyCount == MAX_KEY_COUNT ? keys.last() : interval.getMaxKey();
        for (OwnedRow row : busyRows) {
            if (row.isSingleKey() && interval.containsKey(row) && row.getKey().compareTo(lastScannedKey) <= 0) {
                keys.add(row.getKey());
            }
        }
        if (keys.isEmpty()) {
            return null;
        }
        boolean isTruncated = visitedKeyCount == MAX_KEY_COUNT || keys.size() > MAX_KEY_COUNT;
        byte[] value = new byte[Math.min(keys.size(), MAX_KEY_COUNT) * KEY_BYTES + (isTruncated ? 1 : 0)];
        for (int offset = 0; offset + KEY_BYTES <= value.length; offset += KEY_BYTES) {
            RowKey key = keys.removeFirst();
            LONG.set(value, offset, key.firstKey());
            LONG.set(value, offset + Long.BYTES, key.secondKey());
        }
        keys.clear();
        return value;
    }

    /** Returns whether the value at offset excludes key. length is negative if the interval has no value. */
    static boolean isExcluded(KeyView key, byte[] values, int offset, int length) {
        int keyCount = length / KEY_BYTES;
        int lowIndex = 0;
        for (int endIndex = keyCount; lowIndex < endIndex; ) {
            int index = (lowIndex + endIndex) >>> 1;
            int comparison = compareKey(key, values, offset + index * KEY_BYTES);
            if (comparison == 0) {
                return true;
            } else if (comparison > 0) {
                lowIndex = index + 1;
            } else {
                endIndex = index;
            }
        }
        return lowIndex == keyCount && length % KEY_BYTES > 0;
    }

    private static int compareKey(KeyView key, byte[] values, int offset) {
        long firstKey = (long) LONG.get(values, offset);
        return key.firstKey != firstKey
                ? Long.compare(key.firstKey, firstKey)
                : Long.compare(key.secondKey, (long) LONG.get(values, offset + Long.BYTES));
    }
}
