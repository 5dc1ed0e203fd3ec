package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.engine.key.KeyInterval;
import io.hotshard.engine.key.KeySpans;
import io.hotshard.engine.key.KeyView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reusable list of {@link KeyInterval}s, most of which are single keys, without an object for each. */
public final class RowKeys {
    /** The partition hash; the spans and the table ID; and the two key components. */
    private static final int FIELD_COUNT = 4;

    private static final int FIELDS_PER_CACHE_LINE = 8;

    /** Encoding fewer keys again costs less than a cache miss on their last encoding. */
    private static final int MIN_KEPT_ENCODING_KEY_COUNT = 8;

    private long[] fields;
    private int keyCount;
    /** A loan's record usually has all the keys of its acquire. */
    private byte @Nullable [] lastEncoding;

    private long lastEncodedRowMask;

    public RowKeys(int initialCapacity) {
        fields = new long[FIELD_COUNT * initialCapacity];
    }

    public int getKeyCount() {
        return keyCount;
    }

    public void clear() {
        keyCount = 0;
        lastEncoding = null;
    }

    /** Returns the index of the new key. */
    public int addKey(long partitionHash, int tableId, long firstKey, long secondKey) {
        return addInterval(partitionHash, tableId, firstKey, secondKey, KeySpans.NONE);
    }

    public int addInterval(KeyInterval interval) {
        return addInterval(
                interval.partitionHash, interval.tableId, interval.firstKey, interval.secondKey, interval.spans);
    }

    public int addInterval(long partitionHash, int tableId, long firstKey, long secondKey, int spans) {
        int offset = FIELD_COUNT * keyCount;
        if (offset == fields.length) {
            fields = Arrays.copyOf(fields, 2 * offset + FIELD_COUNT);
        }
        fields[offset] = partitionHash;
        fields[offset + 1] = packTableField(tableId, spans);
        fields[offset + 2] = firstKey;
        fields[offset + 3] = secondKey;
        return keyCount++;
    }

    public void setSpans(int index, int spans) {
        fields[FIELD_COUNT * index + 1] = packTableField(getTableId(index), spans);
        lastEncoding = null;
    }

    private static long packTableField(int tableId, int spans) {
        return (long) spans << Integer.SIZE | tableId;
    }

    /** Copies the element at index to target, and returns that. */
    public KeyInterval readKey(int index, KeyInterval target) {
        target.setKey(getPartitionHash(index), getTableId(index), getFirstKey(index), getSecondKey(index));
        target.spans = getSpans(index);
        return target;
    }

    /** Returns a copy of each element. */
    public List<KeyInterval> listKeys() {
        List<KeyInterval> keys = new ArrayList<>(keyCount);
        for (int index = 0; index < keyCount; index++) {
            keys.add(readKey(index, new KeyInterval()));
        }
        return keys;
    }

    public boolean containsKey(KeyView key) {
        for (int index = 0; index < keyCount; index++) {
            if (containsKeyAt(index, key)) {
                return true;
            }
        }
        return false;
    }

    /** Ignores the spans. */
    public boolean hasSameKeys(RowKeys other) {
        for (int index = 0; index < keyCount; index++) {
            if (!hasSameKeyAt(index, other)) {
                return false;
            }
        }
        return keyCount == other.keyCount;
    }

    /** Ignores the spans. other can be shorter. */
    public boolean hasSameKeyAt(int index, RowKeys other) {
        return hasSameTableAt(index, other)
                && getFirstKey(index) == other.getFirstKey(index)
                && getSecondKey(index) == other.getSecondKey(index);
    }

    /** Returns whether other has an element at index, with the same partition and table. */
    public boolean hasSameTableAt(int index, RowKeys other) {
        return index < other.keyCount
                && getPartitionHash(index) == other.getPartitionHash(index)
                && getTableId(index) == other.getTableId(index);
    }

    public RowKeys copyKeys() {
        RowKeys copy = new RowKeys(keyCount);
        copy.addKeys(this);
        return copy;
    }

    boolean isInTableAt(int index, KeyView key) {
        return getPartitionHash(index) == key.partitionHash && getTableId(index) == key.tableId;
    }

    boolean containsKeyAt(int index, KeyView key) {
        return isInTableAt(index, key)
                && KeySpans.containsValue(getFirstKey(index), KeySpans.getFirstSpan(getSpans(index)), key.firstKey)
                && KeySpans.containsValue(getSecondKey(index), KeySpans.getSecondSpan(getSpans(index)), key.secondKey);
    }

    public void addKeys(RowKeys keys) {
        int offset = FIELD_COUNT * keyCount;
        int length = FIELD_COUNT * keys.keyCount;
        ensureCapacity(offset, length);
        System.arraycopy(keys.fields, 0, fields, offset, length);
        keyCount += keys.keyCount;
    }

    /** Adds those of keys whose index has a bit in keyMask. */
    void addKeys(RowKeys keys, long keyMask) {
        int offset = FIELD_COUNT * keyCount;
        int length = FIELD_COUNT * Long.bitCount(keyMask);
        ensureCapacity(offset, length);
        long[] source = keys.fields;
        long[] target = fields;
        for (long mask = keyMask; mask != 0; mask &= mask - 1, offset += FIELD_COUNT) {
            int sourceOffset = FIELD_COUNT * Long.numberOfTrailingZeros(mask);
            for (int field = 0; field < FIELD_COUNT; field++) {
                target[offset + field] = source[sourceOffset + field];
            }
        }
        keyCount += Long.bitCount(keyMask);
    }

    private void ensureCapacity(int offset, int length) {
        if (offset + length > fields.length) {
            fields = Arrays.copyOf(fields, 2 * offset + length);
        }
    }

    int getHeapBytes() {
        return fields.length * Long.BYTES + (lastEncoding == null ? 0 : lastEncoding.length);
    }

    long prefetchState() {
        long sum = lastEncoding == null ? 0 : lastEncoding.length;
        for (int offset = FIELD_COUNT * keyCount - 1; offset >= 0; offset -= FIELDS_PER_CACHE_LINE) {
            sum += fields[offset];
        }
        return sum;
    }

    boolean isSingleKey(int index) {
        return getSpans(index) == KeySpans.NONE;
    }

    int getSpans(int index) {
        return (int) (fields[FIELD_COUNT * index + 1] >>> Integer.SIZE);
    }

    public long getPartitionHash(int index) {
        return fields[FIELD_COUNT * index];
    }

    public int getTableId(int index) {
        return (int) fields[FIELD_COUNT * index + 1];
    }

    public long getFirstKey(int index) {
        return fields[FIELD_COUNT * index + 2];
    }

    public long getSecondKey(int index) {
        return fields[FIELD_COUNT * index + 3];
    }

    /** Writes the keys whose index has a bit in rowMask. */
    void encode(ByteWriter writer, long rowMask) {
        if (lastEncoding != null && lastEncodedRowMask == rowMask) {
            writer.writeBytes(lastEncoding);
            return;
        }
        int offset = writer.getLength();
        RowKeysFormat.writeKeys(this, rowMask, writer);
        keepEncoding(rowMask, writer.getArray(), offset, writer.getLength());
    }

    private void keepEncoding(long rowMask, byte[] array, int offset, int endOffset) {
        if (Long.bitCount(rowMask) >= MIN_KEPT_ENCODING_KEY_COUNT) {
            lastEncoding = Arrays.copyOfRange(array, offset, endOffset);
            lastEncodedRowMask = rowMask;
        }
    }

    /** Reads the keys whose index has a bit in rowMask. The others are zero. */
    static RowKeys decode(ByteReader reader, long rowMask) {
        int offset = reader.getPosition();
        RowKeys keys = RowKeysFormat.readKeys(reader, rowMask);
        keys.keepEncoding(rowMask, reader.getArray(), offset, reader.getPosition());
        return keys;
    }
}
