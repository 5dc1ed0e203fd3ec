package io.hotshard.storage.results;

import io.hotshard.storage.Prefaulter;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Zeroed native memory from calloc, whose pages the kernel maps on first use. {@code Arena.allocate} would touch every
 * page at once, a pause of milliseconds for one generation.
 */
final class ZeroPages {
    private static final MethodHandle CALLOC = linkFunction(
            "calloc", FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG));
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ValueLayout.ADDRESS));

    private ZeroPages() {}

    static MemorySegment allocateSegment(long sizeBytes) {
        MemorySegment segment;
        try {
            segment = (MemorySegment) CALLOC.invokeExact(1L, sizeBytes);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call calloc with sizeBytes=" + sizeBytes, failure);
        }
        if (segment.address() == 0) {
            throw new OutOfMemoryError("calloc refused sizeBytes=" + sizeBytes);
        }
        Prefaulter.prefaultMemory(segment.address(), sizeBytes);
        return segment.reinterpret(sizeBytes);
    }

    /** Frees segment, which no thread may access afterwards. */
    static void freeSegment(MemorySegment segment) {
        try {
            FREE.invokeExact(segment);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call free with segment=" + segment, failure);
        }
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
