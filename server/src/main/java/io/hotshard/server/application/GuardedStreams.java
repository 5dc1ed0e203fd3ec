package io.hotshard.server.application;

import java.util.Optional;
import java.util.Spliterator;
import java.util.function.Function;
import java.util.stream.BaseStream;
import java.util.stream.DoubleStream;
import java.util.stream.Gatherer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Counts a step for each element of a stream that the JDK generates. No collection bounds such a stream, and its
 * pipeline need not call application code. An application's method of the same name can return null. {@link GuardInserter} and
 * {@link ParallelCallRewriter} insert the calls.
 *
 * <p>If a stream knows its size, toArray, toList and sorted allocate for all elements before the first step. Once a call has created a stream
 * that can be too long for that, a filter hides the size from those three methods. Others keep it, so that count needs no iteration.
 */
public final class GuardedStreams {
    /** A shorter range ends within microseconds, so it is spared the additional pipeline stage. */
    private static final int MIN_GUARDED_RANGE_LENGTH = 4096;
    /** Below this length, an array of ints or references is within the allocation limit. */
    static final int MIN_LONG_STREAM_LENGTH = 1 << 25;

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

    /** Follows a generator of the JDK. Only its spliterator tells the size, so an equivalent stream replaces it. */
    public static <T> @Nullable Stream<T> inspectSize(@Nullable Stream<T> stream) {
        return stream == null
                ? null
                : StreamSupport.stream(inspectSource(stream.spliterator()), stream.isParallel())
                        .onClose(stream::close);
    }

    public static @Nullable IntStream inspectSize(@Nullable IntStream stream) {
        return stream == null
                ? null
                : StreamSupport.intStream(inspectSource(stream.spliterator()), stream.isParallel())
                        .onClose(stream::close);
    }

    public static @Nullable LongStream inspectSize(@Nullable LongStream stream) {
        return stream == null
                ? null
                : StreamSupport.longStream(inspectSource(stream.spliterator()), stream.isParallel())
                        .onClose(stream::close);
    }

    public static @Nullable DoubleStream inspectSize(@Nullable DoubleStream stream) {
        return stream == null
                ? null
                : StreamSupport.doubleStream(inspectSource(stream.spliterator()), stream.isParallel())
                        .onClose(stream::close);
    }

    /** An endless random stream reports Long.MAX_VALUE, and usually gets a small limit. */
    private static <S extends Spliterator<?>> S inspectSource(S source) {
        long size = source.getExactSizeIfKnown();
        if (size >= MIN_LONG_STREAM_LENGTH && size != Long.MAX_VALUE) {
            ExecutionGuard.recordLongStream();
        }
        return source;
    }

    public static <T> Stream<T> hideSize(Stream<T> stream) {
        return ExecutionGuard.isInCallWithLongStream() ? stream.filter(_ -> true) : stream;
    }

    public static IntStream hideSize(IntStream stream) {
        return ExecutionGuard.isInCallWithLongStream() ? stream.filter(_ -> true) : stream;
    }

    public static LongStream hideSize(LongStream stream) {
        return ExecutionGuard.isInCallWithLongStream() ? stream.filter(_ -> true) : stream;
    }

    public static DoubleStream hideSize(DoubleStream stream) {
        return ExecutionGuard.isInCallWithLongStream() ? stream.filter(_ -> true) : stream;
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
                        : downstream.push(applyMapper(mapper, element)),
                (state, downstream) ->
                        state.ifPresent(value -> concurrent.finisher().accept(value, downstream)));
    }

    /** Wraps what the JDK's gatherer wraps, except the errors by whose type the node recognizes exhausted resources. */
    private static <T, R> R applyMapper(Function<? super T, ? extends R> mapper, T element) {
        try {
            return mapper.apply(element);
        } catch (RuntimeException | ResourceLimitError | OutOfMemoryError e) {
            throw e;
        } catch (Throwable thrown) {
            throw new RuntimeException(thrown);
        }
    }

    public static IntStream createRange(int start, int end, boolean includesEnd) {
        IntStream range = includesEnd ? IntStream.rangeClosed(start, end) : IntStream.range(start, end);
        return inspectRange(start, end) ? range.peek(_ -> ExecutionGuard.countStep()) : range;
    }

    public static LongStream createRange(long start, long end, boolean includesEnd) {
        LongStream range = includesEnd ? LongStream.rangeClosed(start, end) : LongStream.range(start, end);
        return inspectRange(start, end) ? range.peek(_ -> ExecutionGuard.countStep()) : range;
    }

    /** Records a long range, and returns whether the range must count steps. */
    private static boolean inspectRange(long start, long end) {
        if (end < start) {
            return false;
        }
        if (Long.compareUnsigned(end - start, MIN_LONG_STREAM_LENGTH) >= 0) {
            ExecutionGuard.recordLongStream();
        }
        return Long.compareUnsigned(end - start, MIN_GUARDED_RANGE_LENGTH) >= 0;
    }
}
