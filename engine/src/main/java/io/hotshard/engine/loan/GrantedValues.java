package io.hotshard.engine.loan;

import io.hotshard.api.codec.ByteReader;
import io.hotshard.api.codec.ByteWriter;
import io.hotshard.api.codec.MalformedDataException;
import io.hotshard.storage.rows.RowStore;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The values of a grant, which a call reads in place: {@code offset:4[rowCount + 1] bytes}. A value lies between two
 * consecutive offsets. The second has its sign bit set if the row is absent. An interval has its {@link ExcludedKeys}.
 */
final class GrantedValues {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int ABSENT_BIT = Integer.MIN_VALUE;

    private GrantedValues() {}

    /** Returns the values of the loan's rows whose index has a bit in rowMask, or null if they exceed maxBytes. */
    static byte @Nullable [] encodeValues(RowStore rows, Loan loan, long rowMask, int maxBytes, ByteWriter scratch) {
        scratch.clear();
        int entryOffset = scratch.reserveBytes((Long.bitCount(rowMask) + 1) * Integer.BYTES);
        scratch.setInt(entryOffset, scratch.getLength());
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            int length = readRow(rows, loan, Long.numberOfTrailingZeros(mask), scratch);
            if (scratch.getLength() > maxBytes) {
                return null;
            }
            entryOffset += Integer.BYTES;
            scratch.setInt(entryOffset, scratch.getLength() | (length == RowStore.ABSENT ? ABSENT_BIT : 0));
        }
        return scratch.toByteArray();
    }

    /** Returns the length of what {@link #encodeValues} would return. */
    static int measureValues(RowStore rows, Loan loan, long rowMask) {
        int byteCount = (Long.bitCount(rowMask) + 1) * Integer.BYTES;
        for (long mask = rowMask; mask != 0; mask &= mask - 1) {
            byteCount += Math.max(0, readRow(rows, loan, Long.numberOfTrailingZeros(mask), null));
        }
        return byteCount;
    }

    private static int readRow(RowStore rows, Loan loan, int index, @Nullable ByteWriter output) {
        RowKeys keys = loan.keys;
        if (!keys.isSingleKey(index)) {
            byte[] excludedKeys = loan.getExcludedKeys(index);
            if (excludedKeys != null && output != null) {
                output.writeBytes(excludedKeys);
            }
            return excludedKeys == null ? RowStore.ABSENT : excludedKeys.length;
        }
        return rows.get(
                keys.getPartitionHash(index),
                keys.getTableId(index),
                keys.getFirstKey(index),
                keys.getSecondKey(index),
                output);
    }

    static void validateValues(byte[] values, int rowCount) {
        ByteReader entries = new ByteReader(values);
        int minOffset = (rowCount + 1) * Integer.BYTES;
        for (int index = 0; index <= rowCount; index++) {
            int offset = entries.readInt() & ~ABSENT_BIT;
            if (offset < minOffset || offset > values.length) {
                throw new MalformedDataException(
                        "a granted value's offset=" + offset + " is outside " + minOffset + ".." + values.length);
            }
            minOffset = offset;
        }
    }

    static int getOffset(byte[] values, int valueIndex) {
        return getEntry(values, valueIndex) & ~ABSENT_BIT;
    }

    /** Returns RowStore.ABSENT if the row does not exist. */
    static int getLength(byte[] values, int valueIndex) {
        int endOffset = getEntry(values, valueIndex + 1);
        return endOffset < 0 ? RowStore.ABSENT : endOffset - getOffset(values, valueIndex);
    }

    private static int getEntry(byte[] values, int index) {
        return (int) INT.get(values, index * Integer.BYTES);
    }
}
