package io.hotshard.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * The C allocator. An Arena would zero each allocation, and closing a shared one requires a handshake with every
 * thread.
 */
@SuppressWarnings("restricted")
public final class NativeAllocator {
    private static final MethodHandle ALIGNED_ALLOC =
            linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));

    private NativeAllocator() {}

    /** Returns uninitialized memory. alignment is a power of two, and byteCount is a multiple of it. */
    public static long allocate(long byteCount, long alignment) {
        long address;
        try {
            address = (long) ALIGNED_ALLOC.invokeExact(alignment, byteCount);
        } catch (Throwable e) {
            throw new IllegalStateException("aligned_alloc failed for byteCount=" + byteCount, e);
        }
        if (address == 0) {
            throw new OutOfMemoryError("cannot allocate byteCount=" + byteCount + " of native memory");
        }
        return address;
    }

    /**
     * Allocates byteCount bytes, a power of two, and starts to map their pages. Call it well before their first use.
     */
    public static long allocateAhead(long byteCount) {
        long address = allocate(byteCount, Math.min(byteCount, Prefaulter.HUGE_PAGE_BYTES));
        Prefaulter.prefaultMemory(address, byteCount);
        return address;
    }

    public static void free(long address) {
        try {
            FREE.invokeExact(address);
        } catch (Throwable e) {
            throw new IllegalStateException("free failed for address=" + address, e);
        }
    }

    static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
