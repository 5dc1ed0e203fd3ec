package io.hotshard.engine.statistics;

import java.util.Collections;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A histogram of the times from a call's arrival to the release of its reply. Each bucket's bound is twice the last. */
public record Latencies(List<Long> bucketCounts, long sumUs) {
    public static final int BUCKET_COUNT = 19;
    public static final Latencies EMPTY = new Latencies(Collections.nCopies(BUCKET_COUNT, 0L), 0);

    private static final long FIRST_BOUND_US = 128;

    static int getBucket(long latencyUs) {
        return Math.min(Long.SIZE - Long.numberOfLeadingZeros(latencyUs / FIRST_BOUND_US), BUCKET_COUNT - 1);
    }

    /** The last bucket also counts the latencies above its bound. */
    public static long getUpperBoundUs(int bucket) {
        return FIRST_BOUND_US << bucket;
    }

    public Latencies addCounts(Latencies other) {
        return combineCounts(other, Long::sum);
    }

    public Latencies subtractCounts(Latencies earlier) {
        return combineCounts(earlier, (count, earlierCount) -> Math.max(0, count - earlierCount));
    }

    /** Interpolates within a bucket, as Prometheus does. Returns null if the histogram is empty. */
    public @Nullable Double estimateQuantileMs(double quantile) {
        double rank =
                quantile * bucketCounts.stream().mapToLong(Long::longValue).sum();
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            long count = bucketCounts.get(bucket);
            if (count > 0 && rank <= count) {
                return getUpperBoundUs(bucket) / 2_000.0 * (1 + rank / count);
            }
            rank -= count;
        }
        return null;
    }

    private Latencies combineCounts(Latencies other, LongBinaryOperator operator) {
        return new Latencies(
                IntStream.range(0, BUCKET_COUNT)
                        .mapToObj(bucket ->
                                operator.applyAsLong(bucketCounts.get(bucket), other.bucketCounts.get(bucket)))
                        .toList(),
                operator.applyAsLong(sumUs, other.sumUs));
    }
}
