package io.hotshard.engine.loan;

import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeySpans;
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
 * { firstKey:8 secondKey:8 }* flags:1     in key order
 * </pre>
 *
 * The flags also exclude all keys below the first one, or above the last, which the owner has not scanned. An instance collects them on the owner. Reusable.
 */
final class ExcludedKeys implements RowStore.KeyVisitor {
    /** Bounds the owner's time for one interval, and the size of its value. */
    private static final int MAX_KEY_COUNT = 1024;

    private static final int EXCLUDES_LOWER_KEYS = 1;
    private static final int EXCLUDES_HIGHER_KEYS = 2;
    private static final int KEY_BYTES = 2 * Long.BYTES;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final KeyInterval interval = new KeyInterval();
    private final NavigableSet<RowKey> keys = new TreeSet<>();
    private int visitedKeyCount;

    /** Returns the value of newInterval, or null. busyRows must have the tracked rows of its table. */
    byte @Nullable [] encodeKeys(KeyInterval newInterval, RowStore rows, List<OwnedRow> busyRows) {
        interval.setInterval(newInterval, newInterval.spans);
        int flags = tryScanInterval(rows) ? 0 : scanStartOfInterval(rows);
        return keys.isEmpty() && busyRows.isEmpty() ? null : takeEncodedKeys(busyRows, flags);
    }

    /** Returns false if the scan has stopped at the last of keys. */
    private boolean tryScanInterval(RowStore rows) {
        keys.clear();
        visitedKeyCount = 0;
        rows.scanKeys(
                interval.partitionHash, interval.tableId, interval.getMinFirstKey(), interval.getMinSecondKey(), this);
        return visitedKeyCount < MAX_KEY_COUNT;
    }

    /**
     * Follows an incomplete scan, and returns the flags. The store scans only upward, so a descending interval is replaced by
     * the widest one from its start that has few enough rows.
     */
    private int scanStartOfInterval(RowStore rows) {
        int spans = interval.spans;
        int firstSpan = KeySpans.getFirstSpan(spans);
        if ((firstSpan != 0 ? firstSpan : KeySpans.getSecondSpan(spans)) > 0) {
            return EXCLUDES_HIGHER_KEYS;
        }
        int span = 0;
        while (tryScanWithSpan(rows, spans, span - 1)) {
            span--;
        }
        int flags = EXCLUDES_LOWER_KEYS | (tryScanWithSpan(rows, spans, span) ? 0 : EXCLUDES_HIGHER_KEYS);
        keys.add(interval.getMinKey());
        return flags;
    }

    /** span replaces the first of spans that is not 0. */
    private boolean tryScanWithSpan(RowStore rows, int spans, int span) {
        interval.spans = KeySpans.getFirstSpan(spans) != 0
                ? KeySpans.packSpans(span, KeySpans.getSecondSpan(spans))
                : KeySpans.packSpans(0, span);
        return tryScanInterval(rows);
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

    private byte @Nullable [] takeEncodedKeys(List<OwnedRow> busyRows, int flags) {
        RowKey lastScannedKey = (flags & EXCLUDES_HIGHER_KEYS) != 0 ? keys.last() : interval.getMaxKey();
        for (OwnedRow row : busyRows) {
            if (row.isSingleKey() && interval.containsKey(row) && row.getKey().compareTo(lastScannedKey) <= 0) {
                keys.add(row.getKey());
            }
        }
        if (keys.isEmpty()) {
            return null;
        }
        byte[] value = new byte[Math.min(keys.size(), MAX_KEY_COUNT) * KEY_BYTES + 1];
        value[value.length - 1] = (byte) (flags | (keys.size() > MAX_KEY_COUNT ? EXCLUDES_HIGHER_KEYS : 0));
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
        if (length <= 0) {
            return false;
        }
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
        int flags = values[offset + length - 1];
        return (lowIndex == 0 && (flags & EXCLUDES_LOWER_KEYS) != 0)
                || (lowIndex == keyCount && (flags & EXCLUDES_HIGHER_KEYS) != 0);
    }

    private static int compareKey(KeyView key, byte[] values, int offset) {
        long firstKey = (long) LONG.get(values, offset);
        return key.firstKey != firstKey
                ? Long.compare(key.firstKey, firstKey)
                : Long.compare(key.secondKey, (long) LONG.get(values, offset + Long.BYTES));
    }
}
