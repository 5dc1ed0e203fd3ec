package io.hotshard.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the kernel map new native memory, in huge pages, before a shard thread touches it. A page fault costs as much as
 * several transactions, and in a virtual machine a huge one can take milliseconds. This never changes the memory's
 * content, so it is safe while the memory is in use and after it has been freed.
 */
public final class Prefaulter {
    public static final long HUGE_PAGE_BYTES = 2 * 1024 * 1024;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final MethodHandle MADVISE =
            NativeAllocator.linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private static volatile @Nullable Consumer<Runnable> executor;

    private Prefaulter() {}

    /** Makes all stores of this process prefault on backgroundExecutor. Until then, none does. */
    public static void startPrefaulting(Consumer<Runnable> backgroundExecutor) {
        executor = backgroundExecutor;
    }

    static void prefaultMemory(long address, long byteCount) {
        Consumer<Runnable> current = executor;
        if (current != null && byteCount >= HUGE_PAGE_BYTES) {
            current.accept(() -> mapPages(address, address + byteCount));
        }
    }

    /** Maps one huge page per call, because a call holds a lock that other threads need to allocate. */
    private static void mapPages(long startAddress, long endAddress) {
        adviseKernel(startAddress, endAddress - startAddress, MADV_HUGEPAGE);
        for (long address = startAddress; address < endAddress; address += HUGE_PAGE_BYTES) {
            adviseKernel(address, Math.min(HUGE_PAGE_BYTES, endAddress - address), MADV_POPULATE_WRITE);
        }
    }

    /** A kernel that lacks the advice refuses it, which costs only speed. */
    static void adviseKernel(long address, long byteCount, int advice) {
        try {
            int _ = (int) MADVISE.invokeExact(address, byteCount, advice);
        } catch (Throwable e) {
            throw new IllegalStateException("madvise failed for advice=" + advice, e);
        }
    }
}
