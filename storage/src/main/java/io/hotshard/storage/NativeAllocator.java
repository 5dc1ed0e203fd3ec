package io.hotshard.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/**
 * The C allocator. An Arena would zero each allocation, and closing a shared one requires a handshake with every
 * thread.
 */
@SuppressWarnings("restricted")
public final class NativeAllocator {
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_NOHUGEPAGE = 15;
    /** Each range with other advice than its neighbors is a mapping, of which a process can have 65,530. */
    private static final long ADVICE_RANGE_BYTES = 32L << 20;

    private static final MethodHandle ALIGNED_ALLOC =
            linkFunction("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG));

    /** Only glibc has this function, and needs it. */
    private static final Optional<MethodHandle> MALLOC_TRIM = Linker.nativeLinker()
            .defaultLookup()
            .find("malloc_trim")
            .map(address -> Linker.nativeLinker().downcallHandle(address, FunctionDescriptor.ofVoid(JAVA_LONG)));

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

    /** Returns whole pages of an allocation to the kernel. They lose their content, and are mapped again on their next use. */
    public static void releasePages(long address, long byteCount) {
        // The kernel would otherwise fill the gap in the background, to form a huge page again.
        Prefaulter.adviseKernel(address & -ADVICE_RANGE_BYTES, ADVICE_RANGE_BYTES, MADV_NOHUGEPAGE);
        Prefaulter.adviseKernel(address, byteCount, MADV_DONTNEED);
    }

    /** Returns freed memory to the kernel, since a thread cannot reuse what another has allocated and freed. It is slow. */
    public static void trimFreeMemory() {
        try {
            if (MALLOC_TRIM.isPresent()) {
                MALLOC_TRIM.get().invokeExact(0L);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("malloc_trim failed", e);
        }
    }

    public static void free(long address) {
        try {
            FREE.invokeExact(address);
        } catch (Throwable e) {
            throw new IllegalStateException("free failed for address=" + address, e);
        }
    }

    public static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
