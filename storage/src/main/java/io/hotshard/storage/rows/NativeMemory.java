package io.hotshard.storage.rows;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.hotshard.storage.NativeAllocator;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Little-endian access to native memory by absolute address. All access goes through one constant segment that spans
 * the address space, so the compiler removes the liveness and thread checks, and nothing detects a wrong address.
 */
@SuppressWarnings("restricted")
final class NativeMemory {
    static final long NULL = 0;

    private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final VarHandle CHAR = createHandle(ValueLayout.JAVA_CHAR_UNALIGNED);
    private static final VarHandle INT = createHandle(ValueLayout.JAVA_INT_UNALIGNED);
    private static final VarHandle LONG = createHandle(ValueLayout.JAVA_LONG_UNALIGNED);

    private NativeMemory() {}

    /** Calls each handle once, since the first calls in a process take far longer than a request can wait. */
    static void linkCallSites() {
        long address = NativeAllocator.allocate(Long.BYTES, Long.BYTES);
        writeBytes(address, new byte[Long.BYTES], 0, Long.BYTES);
        setUnsignedShort(address, getUnsignedShort(address));
        setInt(address, getInt(address));
        setLong(address, getLong(address));
        NativeAllocator.free(address);
    }

    static int getUnsignedShort(long address) {
        return (char) CHAR.get(ALL, address);
    }

    static void setUnsignedShort(long address, int value) {
        CHAR.set(ALL, address, (char) value);
    }

    static int getInt(long address) {
        return (int) INT.get(ALL, address);
    }

    static void setInt(long address, int value) {
        INT.set(ALL, address, value);
    }

    static long getLong(long address) {
        return (long) LONG.get(ALL, address);
    }

    static void setLong(long address, long value) {
        LONG.set(ALL, address, value);
    }

    /** The ranges can overlap. */
    static void copyBytes(long sourceAddress, long targetAddress, long byteCount) {
        MemorySegment.copy(ALL, JAVA_BYTE, sourceAddress, ALL, JAVA_BYTE, targetAddress, byteCount);
    }

    static void readBytes(long address, byte[] target, int offset, int byteCount) {
        MemorySegment.copy(ALL, JAVA_BYTE, address, target, offset, byteCount);
    }

    static void writeBytes(long address, byte[] source, int offset, int byteCount) {
        MemorySegment.copy(source, offset, ALL, JAVA_BYTE, address, byteCount);
    }

    private static VarHandle createHandle(ValueLayout layout) {
        return layout.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle().withInvokeExactBehavior();
    }
}
