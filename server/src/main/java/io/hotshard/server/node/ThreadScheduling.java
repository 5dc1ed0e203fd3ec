package io.hotshard.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/** Tells the kernel how to schedule the calling thread. On Linux, the JVM ignores {@link Thread#setPriority}. */
@SuppressWarnings("restricted")
public final class ThreadScheduling {
    /** The kernel's minimum. */
    static final long MIN_TIME_SLICE_NS = 100_000;

    private static final int BACKGROUND_NICE_VALUE = 10;
    private static final int MAX_NICE_VALUE = 19;
    /** The C library has no function for sched_setattr before glibc 2.41. The number of sched_getattr is the next. */
    private static final Map<String, Long> SETATTR_NUMBERS_BY_PLATFORM =
            Map.of("Linux amd64", 314L, "Linux aarch64", 274L);
    // The layout of struct sched_attr.
    private static final int ATTRIBUTE_BYTES = 48;
    private static final int RUNTIME_OFFSET = 24;

    private static final MethodHandle NICE = findFunction("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle SYSCALL = findFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));

    private ThreadScheduling() {}

    /** Gives the calling thread, and all that it starts later, only the CPU time that others leave. Irreversible. */
    public static void lowerPriority() {
        addNiceValue(MAX_NICE_VALUE);
    }

    /**
     * Gives the calling thread a tenth of a contended CPU. Commits then pass its work, which still ends. Irreversible.
     */
    static void markBackgroundThread() {
        addNiceValue(BACKGROUND_NICE_VALUE);
    }

    /**
     * Requests time slices of sliceNs. On waking, the thread then preempts one with a longer slice, instead of waiting
     * for up to 3 ms. Its share of the CPU stays the same. Linux ignores the request before 6.12, and so may a sandbox.
     */
    static void requestTimeSlice(long sliceNs) {
        Long setattrNumber =
                SETATTR_NUMBERS_BY_PLATFORM.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (setattrNumber == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
            // Reading the attributes first preserves the nice value.
            if ((long) SYSCALL.invokeExact(setattrNumber + 1, 0L, attributes, (long) ATTRIBUTE_BYTES, 0L) == 0) {
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNs);
                long _ = (long) SYSCALL.invokeExact((long) setattrNumber, 0L, attributes, 0L, 0L);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("sched_setattr failed for sliceNs=" + sliceNs, e);
        }
    }

    private static void addNiceValue(int increment) {
        try {
            int _ = (int) NICE.invokeExact(increment);
        } catch (Throwable e) {
            throw new IllegalStateException("nice failed for increment=" + increment, e);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
