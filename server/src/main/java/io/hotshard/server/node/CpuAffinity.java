package io.hotshard.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** The CPUs on which the threads of this process may run. Linux only. Thread IDs are the kernel's. */
final class CpuAffinity {
    /** The size of cpu_set_t. */
    private static final int MASK_WORD_COUNT = 16;

    private static final FunctionDescriptor DESCRIPTOR = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle GET = ThreadScheduling.findFunction("sched_getaffinity", DESCRIPTOR);
    private static final MethodHandle SET = ThreadScheduling.findFunction("sched_setaffinity", DESCRIPTOR);

    private CpuAffinity() {}

    static int getCurrentThreadId() {
        try {
            return Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                    .getFileName()
                    .toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<Integer> listThreadIds() {
        return Arrays.stream(Objects.requireNonNullElse(new File("/proc/self/task").list(), new String[0]))
                .map(Integer::valueOf)
                .toList();
    }

    /** Returns no CPUs if the kernel refuses. */
    static BitSet getCpus(int threadId) {
        return exchangeMask(GET, threadId, new BitSet());
    }

    /** Has no effect if the thread has ended or the kernel refuses. */
    static void setCpus(int threadId, BitSet cpus) {
        var _ = exchangeMask(SET, threadId, cpus);
    }

    private static BitSet exchangeMask(MethodHandle function, int threadId, BitSet cpus) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_WORD_COUNT));
            int _ = (int) function.invokeExact(threadId, mask.byteSize(), mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot access the CPU affinity of threadId=" + threadId, e);
        }
    }
}
