package io.hotshard.api.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/** Reads the encodings of {@link ByteWriter}. Malformed input throws {@link MalformedDataException}. */
public final class ByteReader {
    private byte[] array;
    private int position;
    private int limit;

    public ByteReader() {
        this(new byte[0]);
    }

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        this.position = offset;
        this.limit = offset + length;
    }

    /** Points this reader at other bytes and returns it. */
    public ByteReader wrap(byte[] newArray, int offset, int length) {
        array = newArray;
        position = offset;
        limit = offset + length;
        return this;
    }

    public byte[] getArray() {
        return array;
    }

    /** Returns the offset of the next byte in {@link #getArray}. */
    public int getPosition() {
        return position;
    }

    public int getRemainingBytes() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Skips byteCount bytes and returns their offset in {@link #getArray}. */
    public int skipBytes(int byteCount) {
        int offset = position;
        if (byteCount < 0 || byteCount > limit - offset) {
            throw createTruncationError(byteCount);
        }
        position = offset + byteCount;
        return offset;
    }

    /** Returns the next byte as a value from 0 to 255. */
    public int readByte() {
        return array[skipBytes(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public char readChar() {
        int offset = skipBytes(Character.BYTES);
        return (char) ((array[offset] & 0xFF) | array[offset + 1] << Byte.SIZE);
    }

    public int readInt() {
        return (int) ByteWriter.INT.get(array, skipBytes(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONG.get(array, skipBytes(Long.BYTES));
    }

    public long readVarLong() {
        int offset = position;
        if (offset < limit && array[offset] >= 0) {
            position = offset + 1;
            return array[offset];
        }
        return readMultiByteVarLong();
    }

    /** Loads one word, because the exit of a loop over the bytes is unpredictable. */
    private long readMultiByteVarLong() {
        int offset = position;
        if (offset <= array.length - Long.BYTES) {
            long word = (long) ByteWriter.LONG.get(array, offset);
            long endBits = ~word & ByteWriter.CONTINUATION_BITS;
            int lastOffset = offset + (Long.numberOfTrailingZeros(endBits) >>> 3);
            if (endBits != 0 && lastOffset < limit) {
                position = lastOffset + 1;
                return joinGroups(word & (endBits ^ (endBits - 1)));
            }
        }
        return readVarLongByByte();
    }

    /** Concatenates the low 7 bits of each byte. */
    private static long joinGroups(long word) {
        long groups = (word & 0x007F007F007F007FL) | ((word >>> 1) & 0x3F803F803F803F80L);
        groups -= 3 * ((groups >>> 2) & 0x0FFFC0000FFFC000L);
        return (groups & 0xFFFFFFFFL) | (groups >>> Integer.SIZE << 28);
    }

    private long readVarLongByByte() {
        byte[] bytes = array;
        int offset = position;
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            if (offset == limit) {
                position = offset;
                throw createTruncationError(1);
            }
            byte next = bytes[offset++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                position = offset;
                return value;
            }
        }
        throw new MalformedDataException("variable-width integer exceeds 10 bytes");
    }

    public long readSignedVarLong() {
        long zigzag = readVarLong();
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }

    public int readSignedVarInt() {
        long value = readSignedVarLong();
        if (value != (int) value) {
            throw new MalformedDataException("value=" + value + " is not a 32-bit integer");
        }
        return (int) value;
    }

    public double readDouble() {
        return Double.longBitsToDouble(readLong());
    }

    public UUID readUuid() {
        return new UUID(readLong(), readLong());
    }

    /** Reads a variable-width integer from 0 to Integer.MAX_VALUE. */
    public int readVarInt() {
        long value = readVarLong();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new MalformedDataException("value=" + value + " is not a non-negative 32-bit integer");
        }
        return (int) value;
    }

    /** Reads a byte or element count, which cannot exceed the remaining bytes and so is safe to allocate. */
    public int readLength() {
        int length = readVarInt();
        if (length > limit - position) {
            throw createTruncationError(length);
        }
        return length;
    }

    /** Reads one byte as an index into constants. */
    public <E extends Enum<E>> E readEnum(E[] constants) {
        return getConstant(constants, readByte());
    }

    /** Skips the remaining bytes, which must be zero: each is an absent optional component of a later version. */
    public void skipAbsentComponents(String recordName) {
        while (hasRemaining()) {
            int byteCount = getRemainingBytes();
            if (readByte() != 0) {
                throw new MalformedDataException(byteCount + " bytes follow the last component of " + recordName);
            }
        }
    }

    static <E> E getConstant(E[] constants, int ordinal) {
        if (ordinal >= constants.length) {
            throw new MalformedDataException("ordinal=" + ordinal + " is not a constant of "
                    + constants.getClass().getComponentType().getSimpleName());
        }
        return constants[ordinal];
    }

    public byte[] readBytes(int byteCount) {
        int offset = skipBytes(byteCount);
        return Arrays.copyOfRange(array, offset, offset + byteCount);
    }

    public byte[] readSizedBytes() {
        return readBytes(readLength());
    }

    public String readString() {
        int byteCount = readLength();
        return new String(array, skipBytes(byteCount), byteCount, StandardCharsets.UTF_8);
    }

    private MalformedDataException createTruncationError(int byteCount) {
        return new MalformedDataException("expected " + byteCount + " bytes but " + getRemainingBytes() + " remain");
    }
}
