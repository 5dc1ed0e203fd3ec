package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeyView;
import io.hotshard.engine.key.RowKey;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows that calls have inserted in a tracked interval while it is here. Reusable. */
final class InsertedRows {
    /** The rows return as one value, so a full interval provides no further keys. */
    private static final int FULL_BYTES = 1024 * 1024;

    private static final int HEAP_BYTES_PER_ROW = 100;

    private Map<RowKey, byte[]> valuesByKey = Map.of();
    private int heapBytes;

    /** It exceeds the encoded length. */
    int getHeapBytes() {
        return heapBytes;
    }

    boolean isFull() {
        return heapBytes >= FULL_BYTES;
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
    }
}
