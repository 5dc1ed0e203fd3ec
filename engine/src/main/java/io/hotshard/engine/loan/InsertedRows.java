package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.key.RowKey;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that calls have inserted in a tracked interval while it is here. They are logged and returned as one value, so a
 * full interval provides no key until it has returned. A call can therefore add its write set to at most FULL_BYTES, and
 * its 64 intervals have at most 3 MiB of earlier rows. Reusable.
 */
final class InsertedRows {
    private static final int FULL_BYTES = 1024 * 1024;

    // While all intervals together have FULL_TOTAL_BYTES, a write fills an interval at MIN_FULL_BYTES.
    private static final int FULL_TOTAL_BYTES = 2 * FULL_BYTES;
    private static final int MIN_FULL_BYTES = 16 * 1024;

    private static final int HEAP_BYTES_PER_ROW = 100;

    private Map<RowKey, byte[]> valuesByKey = Map.of();
    private int heapBytes;
    private boolean isFull;

    /** It exceeds the encoded length. */
    int getHeapBytes() {
        return heapBytes;
    }

    boolean isFull() {
        return isFull;
    }

    /** Follows each write. totalBytes is the heap of the rows of all present intervals. */
    void updateFullness(long totalBytes) {
        isFull |= heapBytes >= (totalBytes < FULL_TOTAL_BYTES ? FULL_BYTES : MIN_FULL_BYTES);
    }

    byte @Nullable [] findValue(KeyView key) {
        return valuesByKey.isEmpty() ? null : valuesByKey.get(key.getKey());
    }

    /** Deletes the row if length is negative. */
    void writeValue(KeyView key, byte[] value, int offset, int length) {
        if (valuesByKey.isEmpty()) {
            valuesByKey = LinkedHashMap.newLinkedHashMap(1);
        }
        byte[] previousValue = length < 0
                ? valuesByKey.remove(key.getKey())
                : valuesByKey.put(key.getKey(), Arrays.copyOfRange(value, offset, offset + length));
        heapBytes += (length < 0 ? 0 : length + HEAP_BYTES_PER_ROW)
                - (previousValue == null ? 0 : previousValue.length + HEAP_BYTES_PER_ROW);
    }

    /** Returns the value of interval in {@link ReturnedRows}. */
    ByteWriter encodeRows(KeyInterval interval) {
        ByteWriter output = new ByteWriter();
        valuesByKey.forEach((key, value) -> ReturnedRows.writeInsertedRow(
                interval, key.firstKey(), key.secondKey(), value, 0, value.length, output));
        return output;
    }

    void clear() {
        valuesByKey = Map.of();
        heapBytes = 0;
        isFull = false;
    }
}
