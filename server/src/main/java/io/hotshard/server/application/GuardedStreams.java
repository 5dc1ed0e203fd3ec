package io.hotshard.server.application;

import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Counts a step for each element of a stream that the JDK generates. No collection bounds such a stream, and its
 * pipeline need not call application code. {@link GuardInserter} inserts the calls.
 */
public final class GuardedStreams {
    /** A shorter range ends within microseconds, so it is spared the additional pipeline stage. */
    private static final int MIN_GUARDED_RANGE_LENGTH = 4096;

    private GuardedStreams() {}

    public static <T> Stream<T> guardStream(Stream<T> stream) {
        return stream.peek(_ -> ExecutionGuard.countStep());
    }

    public static IntStream guardStream(IntStream stream) {
        return stream.peek(_ -> ExecutionGuard.countStep());
    }

    public static LongStream guardStream(LongStream stream) {
        return stream.peek(_ -> ExecutionGuard.countStep());
    }

    public static DoubleStream guardStream(DoubleStream stream) {
        return stream.peek(_ -> ExecutionGuard.countStep());
    }

    public static IntStream createRange(int start, int end, boolean includesEnd) {
        IntStream range = includesEnd ? IntStream.rangeClosed(start, end) : IntStream.range(start, end);
        return isShortRange(start, end) ? range : guardStream(range);
    }

    public static LongStream createRange(long start, long end, boolean includesEnd) {
        LongStream range = includesEnd ? LongStream.rangeClosed(start, end) : LongStream.range(start, end);
        return isShortRange(start, end) ? range : guardStream(range);
    }

    private static boolean isShortRange(long start, long end) {
        return Long.compareUnsigned(end - start, MIN_GUARDED_RANGE_LENGTH) < 0;
    }
}
