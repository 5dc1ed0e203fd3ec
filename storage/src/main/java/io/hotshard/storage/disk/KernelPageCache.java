package io.hotshard.storage.disk;

import static io.hotshard.storage.NativeAllocator.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/**
 * Keeps write-once files from growing the kernel's page cache. A virtual machine's first use of a page is a fault on its
 * host, which makes a write several times as costly. See journal/design/page-cache.md.
 */
final class KernelPageCache {
    private static final int O_RDONLY_CLOEXEC = 0x80000;
    private static final int POSIX_FADV_DONTNEED = 4;

    private static final MethodHandle OPEN = linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle FADVISE =
            linkFunction("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

    private KernelPageCache() {}

    /** Frees the clean pages of path. A failure costs only speed, and is ignored. */
    static void evictFile(String path) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path), O_RDONLY_CLOEXEC);
            if (descriptor >= 0) {
                FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("posix_fadvise failed for path=" + path, e);
        }
    }
}
