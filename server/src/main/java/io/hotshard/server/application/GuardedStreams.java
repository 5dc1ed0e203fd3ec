package io.hotshard.server.application;

import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.BaseStream;
import java.util.stream.DoubleStream;
import java.util.stream.Gatherer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts a step for each element of a stream that the JDK generates. No collection bounds such a stream, and its
 * pipeline need not call application code. An application's method of the same name can return null. {@link GuardInserter} and
 * {@link ParallelCallRewriter} insert the calls.
 *
 * <p>If a stream knows its size, toArray, toList and sorted allocate for all elements before the first step. A filter hides the size. An
 * initializer keeps it, because a growing buffer needs more memory, and a jar that is deployed must keep loading.
 */
public final class GuardedStreams {
    /** A shorter range ends within microseconds, so it is spared the additional pipeline stage. */
    private static final int MIN_GUARDED_RANGE_LENGTH = 4096;
    /** Up to this length, an array of all elements is within the allocation limit. */
    private static final int MIN_UNSIZED_RANGE_LENGTH = 1 << 24;

    private GuardedStreams() {}

    public static <T> @Nullable Stream<T> guardStream(@Nullable Stream<T> stream) {
        return stream == null ? null : stream.peek(_ -> ExecutionGuard.countStep());
    }

    public static @Nullable IntStream guardStream(@Nullable IntStream stream) {
        if (stream == null) {
            return null;
        }
        return !ExecutionGuard.isInCall() ? stream.peek(_ -> acceptElement()) : stream.filter(_ -> acceptElement());
    }

    public static @Nullable LongStream guardStream(@Nullable LongStream stream) {
        if (stream == null) {
            return null;
        }
        return !ExecutionGuard.isInCall() ? stream.peek(_ -> acceptElement()) : stream.filter(_ -> acceptElement());
    }

    public static @Nullable DoubleStream guardStream(@Nullable DoubleStream stream) {
        if (stream == null) {
            return null;
        }
        return !ExecutionGuard.isInCall() ? stream.peek(_ -> acceptElement()) : stream.filter(_ -> acceptElement());
    }

    /** Follows a call that can return a parallel stream. */
    public static void makeSequential(@Nullable BaseStream<?, ?> stream) {
        if (stream != null && stream.isParallel() && ExecutionGuard.isInCall()) {
            // The JDK's streams return themselves.
            var _ = stream.sequential();
        }
    }

    /** Replaces {@link Gatherers#mapConcurrent}, which runs mapper on virtual threads. */
    public static <T, R> Gatherer<T, ?, R> mapConcurrent(int maxConcurrency, Function<? super T, ? extends R> mapper) {
        return bypassInCalls(Gatherers.<T, R>mapConcurrent(maxConcurrency, mapper), mapper);
    }

    /** It decides when the stream is evaluated, because a call can use a gatherer that an initializer has created. */
    private static <T, S, R> Gatherer<T, ?, R> bypassInCalls(
            Gatherer<T, S, R> concurrent, Function<? super T, ? extends R> mapper) {
        return Gatherer.<T, Optional<S>, R>ofSequential(
                () -> ExecutionGuard.isInCall()
                        ? Optional.empty()
                        : Optional.of(concurrent.initializer().get()),
                (state, element, downstream) -> state.isPresent()
                        ? concurrent.integrator().integrate(state.get(), element, downstream)
                        : downstream.push(mapper.apply(element)),
                (state, downstream) ->
                        state.ifPresent(value -> concurrent.finisher().accept(value, downstream)));
    }

    public static IntStream createRange(int start, int end, boolean includesEnd) {
        IntStream range = includesEnd ? IntStream.rangeClosed(start, end) : IntStream.range(start, end);
        if (isShorter(start, end, MIN_GUARDED_RANGE_LENGTH)) {
            return range;
        }
        return canKeepSize(start, end) ? range.peek(_ -> acceptElement()) : Objects.requireNonNull(guardStream(range));
    }

    public static LongStream createRange(long start, long end, boolean includesEnd) {
        LongStream range = includesEnd ? LongStream.rangeClosed(start, end) : LongStream.range(start, end);
        if (isShorter(start, end, MIN_GUARDED_RANGE_LENGTH)) {
            return range;
        }
        return canKeepSize(start, end) ? range.peek(_ -> acceptElement()) : Objects.requireNonNull(guardStream(range));
    }

    /** The JDK refuses an array for a range beyond the int values, and count needs no iteration if the size is known. */
    private static boolean canKeepSize(long start, long end) {
        return isShorter(start, end, MIN_UNSIZED_RANGE_LENGTH) || !isShorter(start, end, Integer.MAX_VALUE + 1L);
    }

    private static boolean isShorter(long start, long end, long length) {
        return Long.compareUnsigned(end - start, length) < 0;
    }

    private static boolean acceptElement() {
        ExecutionGuard.countStep();
        return true;
    }
}
