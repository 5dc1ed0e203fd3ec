package io.hotshard.api.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/** A growable output buffer. Fixed-width integers are little-endian; variable-width ones are LEB128. */
public final class ByteWriter {
    static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    static final int MAX_VAR_LONG_BYTES = 10;
    static final int VAR_BITS_PER_WORD = 7 * Long.BYTES;
    static final long CONTINUATION_BITS = 0x8080808080808080L;

    private byte[] array;
    private int length;
    private long maxLength = Long.MAX_VALUE;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    /** Returns the backing array, which any later write can replace. */
    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    /** Discards the bytes from newLength on, or the capacity that {@link #ensureCapacity} provided from there on. */
    public void truncate(int newLength) {
        length = newLength;
    }

    public void clear() {
        length = 0;
    }

    /** Does {@link #clear}, and drops a backing array of more than maxCapacity bytes. */
    public void clearAndTrim(int maxCapacity) {
        length = 0;
        if (array.length > maxCapacity) {
            array = new byte[Math.min(maxCapacity, 1024)];
        }
    }

    /**
     * Until {@link #removeLimit}, a write throws {@link LengthLimitException} instead of growing the array for output that
     * exceeds byteCount further bytes. Output that fits in the array passes, so the caller must still check its length.
     */
    public void limitAppendedBytes(int byteCount) {
        maxLength = (long) length + byteCount;
    }

    public void removeLimit() {
        maxLength = Long.MAX_VALUE;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }

    /** Appends byteCount unspecified bytes and returns their offset in {@link #getArray}. */
    public int reserveBytes(int byteCount) {
        ensureCapacity(byteCount);
        int offset = length;
        length = offset + byteCount;
        return offset;
    }

    public void writeByte(int value) {
        int offset = reserveBytes(1);
        array[offset] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    public void writeChar(char value) {
        int offset = reserveBytes(Character.BYTES);
        array[offset] = (byte) value;
        array[offset + 1] = (byte) (value >>> Byte.SIZE);
    }

    public void writeInt(int value) {
        int offset = reserveBytes(Integer.BYTES);
        INT.set(array, offset, value);
    }

    public void setInt(int offset, int value) {
        INT.set(array, offset, value);
    }

    public void writeLong(long value) {
        int offset = reserveBytes(Long.BYTES);
        LONG.set(array, offset, value);
    }

    /** Writes value as an unsigned integer of 1 to 10 bytes. */
    public void writeVarLong(long value) {
        if ((value & ~0x7FL) == 0) {
            writeByte((int) value);
        } else {
            length = putMultiByteVarLong(ensureCapacity(MAX_VAR_LONG_BYTES), length, value);
        }
    }

    /**
     * Stores at offset what {@link #writeSignedVarLong} appends, and returns the next offset. It can overwrite 10 bytes. A
     * series of these needs one {@link #ensureCapacity} before it and one {@link #truncate} after it.
     */
    public static int putSignedVarLong(byte[] target, int offset, long value) {
        long zigzag = encodeZigzag(value);
        if ((zigzag & ~0x7FL) != 0) {
            return putMultiByteVarLong(target, offset, zigzag);
        }
        target[offset] = (byte) zigzag;
        return offset + 1;
    }

    /** Like {@link #putSignedVarLong}, for {@link #writeBoolean}. */
    public static int putBoolean(byte[] target, int offset, boolean value) {
        return putByte(target, offset, value ? 1 : 0);
    }

    /** Like {@link #putSignedVarLong}, for a count and that many values. It can overwrite {@link #measureMaxBytes} bytes. */
    public static int putSignedVarInts(byte[] target, int offset, int[] values) {
        int nextOffset = values.length <= Byte.MAX_VALUE
                ? putByte(target, offset, values.length)
                : putMultiByteVarLong(target, offset, values.length);
        for (int value : values) {
            nextOffset = putSignedVarLong(target, nextOffset, value);
        }
        return nextOffset;
    }

    public static int measureMaxBytes(int[] values) {
        return Math.multiplyExact(values.length + 1, MAX_VAR_LONG_BYTES);
    }

    private static int putByte(byte[] target, int offset, int value) {
        target[offset] = (byte) value;
        return offset + 1;
    }

    /** Stores one word, because the exit of a loop over the bytes is unpredictable. */
    private static int putMultiByteVarLong(byte[] target, int offset, long value) {
        if (value >>> VAR_BITS_PER_WORD != 0) {
            return putWideVarLong(target, offset, value);
        }
        long groups = spreadGroups(value);
        int unusedBytes = Long.numberOfLeadingZeros(groups) >>> 3;
        LONG.set(target, offset, groups | (CONTINUATION_BITS >>> Byte.SIZE >>> (unusedBytes * Byte.SIZE)));
        return offset + Long.BYTES - unusedBytes;
    }

    private static int putWideVarLong(byte[] target, int offset, long value) {
        LONG.set(target, offset, spreadGroups(value & ((1L << VAR_BITS_PER_WORD) - 1)) | CONTINUATION_BITS);
        // The value's highest bit doubles as this byte's continuation bit.
        target[offset + Long.BYTES] = (byte) (value >>> VAR_BITS_PER_WORD);
        target[offset + Long.BYTES + 1] = 1;
        return offset + Long.BYTES + 1 + (int) (value >>> (Long.SIZE - 1));
    }

    /** Moves each of eight 7-bit groups into its own byte. Adding 2^n - 1 times some bits shifts them left by n. */
    private static long spreadGroups(long bits) {
        bits += 15 * (bits & ~0xFFFFFFFL);
        bits += 3 * (bits & 0x0FFFC0000FFFC000L);
        return bits + (bits & 0x3F803F803F803F80L);
    }

    private static long encodeZigzag(long value) {
        return (value << 1) ^ (value >> 63);
    }

    /** Writes value in zigzag form, so that a small negative value is short too. */
    public void writeSignedVarLong(long value) {
        writeVarLong(encodeZigzag(value));
    }

    public void writeSignedVarInt(int value) {
        writeSignedVarLong(value);
    }

    public void writeDouble(double value) {
        writeLong(Double.doubleToLongBits(value));
    }

    public void writeUuid(UUID value) {
        writeLong(value.getMostSignificantBits());
        writeLong(value.getLeastSignificantBits());
    }

    public void writeBytes(byte[] source) {
        writeBytes(source, 0, source.length);
    }

    public void writeBytes(byte[] source, int sourceOffset, int byteCount) {
        int offset = reserveBytes(byteCount);
        System.arraycopy(source, sourceOffset, array, offset, byteCount);
    }

    /** Writes byteCount and then the bytes. */
    public void writeSizedBytes(byte[] source, int sourceOffset, int byteCount) {
        writeVarLong(byteCount);
        writeBytes(source, sourceOffset, byteCount);
    }

    public void writeSizedBytes(byte[] source) {
        writeSizedBytes(source, 0, source.length);
    }

    public void writeString(String value) {
        writeSizedBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the backing array, which has room for byteCount more bytes. */
    public byte[] ensureCapacity(int byteCount) {
        if (byteCount > array.length - length) {
            growArray(byteCount);
        }
        return array;
    }

    /** Separate, so that the compiler does not copy it into every write. */
    private void growArray(int byteCount) {
        // An encoder can reserve MAX_VAR_LONG_BYTES for each byte that it writes.
        if ((long) length + byteCount / MAX_VAR_LONG_BYTES > maxLength) {
            throw new LengthLimitException(maxLength);
        }
        array = Arrays.copyOf(array, Math.max(Math.addExact(length, byteCount), 2 * array.length));
    }
}
