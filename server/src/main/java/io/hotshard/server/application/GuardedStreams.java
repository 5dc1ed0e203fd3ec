package io.hotshard.server.application;

import java.util.Objects;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts a step for each element of a stream that the JDK generates. No collection bounds such a stream, and its
 * pipeline need not call application code. An application's method of the same name can return null. {@link GuardInserter} inserts the calls.
 */
public final class GuardedStreams {
    /** A shorter range ends within microseconds, so it is spared the additional pipeline stage. */
    private static final int MIN_GUARDED_RANGE_LENGTH = 4096;

    private GuardedStreams() {}

    public static <T> @Nullable Stream<T> guardStream(@Nullable Stream<T> stream) {
        return stream == null ? null : stream.peek(_ -> ExecutionGuard.countStep());
    }

    public static @Nullable IntStream guardStream(@Nullable IntStream stream) {
        return stream == null ? null : stream.peek(_ -> ExecutionGuard.countStep());
    }

    public static @Nullable LongStream guardStream(@Nullable LongStream stream) {
        return stream == null ? null : stream.peek(_ -> ExecutionGuard.countStep());
    }

    public static @Nullable DoubleStream guardStream(@Nullable DoubleStream stream) {
        return stream == null ? null : stream.peek(_ -> ExecutionGuard.countStep());
    }

    public static IntStream createRange(int start, int end, boolean includesEnd) {
        IntStream range = includesEnd ? IntStream.rangeClosed(start, end) : IntStream.range(start, end);
        return isShortRange(start, end) ? range : Objects.requireNonNull(guardStream(range));
    }

    public static LongStream createRange(long start, long end, boolean includesEnd) {
        LongStream range = includesEnd ? LongStream.rangeClosed(start, end) : LongStream.range(start, end);
        return isShortRange(start, end) ? range : Objects.requireNonNull(guardStream(range));
    }

    private static boolean isShortRange(long start, long end) {
        return Long.compareUnsigned(end - start, MIN_GUARDED_RANGE_LENGTH) < 0;
    }
}
