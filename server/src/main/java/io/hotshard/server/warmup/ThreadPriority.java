package io.hotshard.server.warmup;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Sets the kernel's priority of a thread. On Linux, the JVM ignores {@link Thread#setPriority}. */
@SuppressWarnings("restricted")
final class ThreadPriority {
    private static final int MAX_NICE_VALUE = 19;
    private static final MethodHandle NICE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("nice"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private ThreadPriority() {}

    /** Gives the calling thread, and all that it starts later, only the CPU time that others leave. Irreversible. */
    static void lowerPriority() {
        try {
            int _ = (int) NICE.invokeExact(MAX_NICE_VALUE);
        } catch (Throwable e) {
            throw new IllegalStateException("nice failed for increment=" + MAX_NICE_VALUE, e);
        }
    }
}
