package io.hotshard.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * Little-endian access to native memory by absolute address. Nothing detects a wrong address, but array ranges are
 * checked.
 *
 * <p>A node's JVM exports the package that Agrona's UnsafeApi needs, and then an access is one instruction. Any other
 * JVM, such as one that runs the test kit, uses a segment that spans the address space, which is slower.
 */
@SuppressWarnings("restricted")
public final class NativeMemory {
    public static final long NULL = 0;
    public static final int CACHE_LINE_BYTES = 64;

    private static final boolean HAS_UNSAFE =
            Object.class.getModule().isExported("jdk.internal.misc", UnsafeApi.class.getModule());
    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    /** Up to this length, a range is copied as four overlapping words, because the JVM's routine has more branches. */
    private static final int MAX_SHORT_COPY_BYTES = 4 * Long.BYTES;

    static {
        if (ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
            throw new UnsupportedOperationException("Hotshard requires a little-endian processor");
        }
    }

    private NativeMemory() {}

    public static int getUnsignedByte(long address) {
        return (HAS_UNSAFE ? UnsafeApi.getByte(address) : ALL.get(JAVA_BYTE, address)) & 0xFF;
    }

    public static void setUnsignedByte(long address, int value) {
        if (HAS_UNSAFE) {
            UnsafeApi.putByte(address, (byte) value);
        } else {
            ALL.set(JAVA_BYTE, address, (byte) value);
        }
    }

    public static int getUnsignedShort(long address) {
        return HAS_UNSAFE ? UnsafeApi.getChar(address) : ALL.get(JAVA_CHAR_UNALIGNED, address);
    }

    public static void setUnsignedShort(long address, int value) {
        if (HAS_UNSAFE) {
            UnsafeApi.putChar(address, (char) value);
        } else {
            ALL.set(JAVA_CHAR_UNALIGNED, address, (char) value);
        }
    }

    public static int getInt(long address) {
        return HAS_UNSAFE ? UnsafeApi.getInt(address) : ALL.get(JAVA_INT_UNALIGNED, address);
    }

    public static void setInt(long address, int value) {
        if (HAS_UNSAFE) {
            UnsafeApi.putInt(address, value);
        } else {
            ALL.set(JAVA_INT_UNALIGNED, address, value);
        }
    }

    public static long getLong(long address) {
        return HAS_UNSAFE ? UnsafeApi.getLong(address) : ALL.get(JAVA_LONG_UNALIGNED, address);
    }

    public static void setLong(long address, long value) {
        if (HAS_UNSAFE) {
            UnsafeApi.putLong(address, value);
        } else {
            ALL.set(JAVA_LONG_UNALIGNED, address, value);
        }
    }

    /** Loads each cache line of an aligned range, so that the misses overlap. The caller must store the result. */
    public static int prefetchLines(long address, int byteCount) {
        int sum = 0;
        for (long line = address; line < address + byteCount; line += CACHE_LINE_BYTES) {
            sum += getUnsignedByte(line);
        }
        return sum;
    }

    /**
     * Loads the cache line of each of the first count addresses. The loop is so short that the processor's reorder buffer
     * holds dozens of its misses. The caller must store the result.
     */
    public static int prefetchAddresses(long[] addresses, int count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getUnsignedByte(addresses[index]);
        }
        return sum;
    }

    /** The ranges can overlap. */
    public static void copyBytes(long sourceAddress, long targetAddress, long byteCount) {
        if (HAS_UNSAFE) {
            UnsafeApi.copyMemory(sourceAddress, targetAddress, byteCount);
        } else {
            MemorySegment.copy(ALL, sourceAddress, ALL, targetAddress, byteCount);
        }
    }

    public static void readBytes(long address, byte[] target, int offset, int byteCount) {
        if (!HAS_UNSAFE) {
            MemorySegment.copy(ALL, JAVA_BYTE, address, target, offset, byteCount);
            return;
        }
        long start = getArrayOffset(target, offset, byteCount);
        if (byteCount < Integer.BYTES || byteCount > MAX_SHORT_COPY_BYTES) {
            UnsafeApi.copyMemory(null, address, target, start, byteCount);
        } else if (byteCount < 2 * Long.BYTES) {
            long second = getSecondIntOffset(byteCount);
            long last = (long) byteCount - Integer.BYTES;
            UnsafeApi.putIntUnaligned(target, start, getInt(address));
            UnsafeApi.putIntUnaligned(target, start + second, getInt(address + second));
            UnsafeApi.putIntUnaligned(target, start + last - second, getInt(address + last - second));
            UnsafeApi.putIntUnaligned(target, start + last, getInt(address + last));
        } else {
            long last = (long) byteCount - Long.BYTES;
            UnsafeApi.putLongUnaligned(target, start, getLong(address));
            UnsafeApi.putLongUnaligned(target, start + Long.BYTES, getLong(address + Long.BYTES));
            UnsafeApi.putLongUnaligned(target, start + last - Long.BYTES, getLong(address + last - Long.BYTES));
            UnsafeApi.putLongUnaligned(target, start + last, getLong(address + last));
        }
    }

    public static void writeBytes(long address, byte[] source, int offset, int byteCount) {
        if (!HAS_UNSAFE) {
            MemorySegment.copy(source, offset, ALL, JAVA_BYTE, address, byteCount);
            return;
        }
        long start = getArrayOffset(source, offset, byteCount);
        if (byteCount < Integer.BYTES || byteCount > MAX_SHORT_COPY_BYTES) {
            UnsafeApi.copyMemory(source, start, null, address, byteCount);
        } else if (byteCount < 2 * Long.BYTES) {
            long second = getSecondIntOffset(byteCount);
            long last = (long) byteCount - Integer.BYTES;
            setInt(address, UnsafeApi.getIntUnaligned(source, start));
            setInt(address + second, UnsafeApi.getIntUnaligned(source, start + second));
            setInt(address + last - second, UnsafeApi.getIntUnaligned(source, start + last - second));
            setInt(address + last, UnsafeApi.getIntUnaligned(source, start + last));
        } else {
            long last = (long) byteCount - Long.BYTES;
            setLong(address, UnsafeApi.getLongUnaligned(source, start));
            setLong(address + Long.BYTES, UnsafeApi.getLongUnaligned(source, start + Long.BYTES));
            setLong(address + last - Long.BYTES, UnsafeApi.getLongUnaligned(source, start + last - Long.BYTES));
            setLong(address + last, UnsafeApi.getLongUnaligned(source, start + last));
        }
    }

    /** Returns 0 for 4 to 7 bytes, which the first and the last int cover, and 4 for 8 to 15. */
    private static long getSecondIntOffset(int byteCount) {
        return (byteCount & Long.BYTES) / 2;
    }

    private static long getArrayOffset(byte[] array, int offset, int byteCount) {
        return ARRAY_BASE_OFFSET + Objects.checkFromIndexSize(offset, byteCount, array.length);
    }
}
